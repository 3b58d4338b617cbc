package dev.braid.node.shell;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.List;
import java.util.Objects;

/** Tells a thread that runs users' code from the node's own, none of which may vanish. */
final class FunctionThreads {
    private FunctionThreads() {}

    /** Goes by the first code outside the JDK that the thread ran, so a node's thread that has called a function doesn't count. */
    static boolean endedBy(Throwable cause) {
        for (StackTraceElement frame : List.of(cause.getStackTrace()).reversed())
            if (frame.getModuleName() == null) return isUsers(frame.getClassName());
        return false;
    }

    private static boolean isUsers(String className) {
        try {
            Class<?> type = Class.forName(className, false, ClassLoader.getSystemClassLoader());
            if (!(type.getProtectionDomain().getCodeSource() instanceof CodeSource source)) return false;
            Path place = Path.of(source.getLocation().toURI());
            for (String entry : Objects.requireNonNullElse(System.getenv("BRAID_CLASSPATH"), "")
                    .split(":", -1)) {
                if (entry.isEmpty()) continue;
                boolean isFolderOfJars = entry.endsWith("*");
                Path named = Path.of(isFolderOfJars ? entry.substring(0, entry.length() - 1) : entry);
                if (named.toFile().getCanonicalFile().toPath().equals(isFolderOfJars ? place.getParent() : place))
                    return true;
            }
            return false;
        } catch (ClassNotFoundException | URISyntaxException | IOException _) {
            return false;
        }
    }
}
