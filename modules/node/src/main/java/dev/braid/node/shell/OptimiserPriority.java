package dev.braid.node.shell;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM's optimising compiler give way to the node's own threads. It has seconds of work after a start, and on a
 * machine with no core to spare, receipts and windows would wait behind it. The JVM's own option for this needs root.
 */
public final class OptimiserPriority {
    private static final Logger LOG = LoggerFactory.getLogger(OptimiserPriority.class);
    private static final Path THREADS = Path.of("/proc/self/task");
    private static final int PRIO_PROCESS = 0;
    private static final int LOWEST = 19;

    private OptimiserPriority() {}

    @SuppressWarnings("restricted")
    public static void lower() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
            Linker linker = Linker.nativeLinker();
            MethodHandle setPriority = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
            for (Path thread : threads)
                if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler"))
                    setPriority.invokeExact(
                            PRIO_PROCESS, Integer.parseInt(thread.getFileName().toString()), LOWEST);
        } catch (Throwable cause) {
            LOG.debug("The compiler keeps its priority", cause);
        }
    }
}
