package dev.braid.operators.function;

import dev.braid.operators.plan.UserFunction;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads users' classes as files. Loading one could run its code, even uninitialised, as through an enum in an annotation. */
public final class FunctionClasses {
    /** Braid's own jars, and then the users'. */
    static final List<String> PATH = Stream.of(System.getProperty("java.class.path"), System.getenv("BRAID_CLASSPATH"))
            .filter(Objects::nonNull)
            .flatMap(path -> Stream.of(path.split(File.pathSeparator)))
            .filter(entry -> !entry.isEmpty())
            .flatMap(FunctionClasses::expand)
            .distinct()
            .toList();

    private static final URLClassLoader FILES =
            new URLClassLoader(PATH.stream().map(FunctionClasses::url).toArray(URL[]::new), null);

    private FunctionClasses() {}

    /** The public static methods of that name, in a public class or above it, that are marked as a {@link UserFunction}. */
    public static List<MethodTypeDesc> signatures(String className, String method) {
        try {
            return search(className, method);
        } catch (IOException | IllegalArgumentException | SecurityException _) {
            // A damaged file, which is parsed only as it is read.
            return List.of();
        }
    }

    private static List<MethodTypeDesc> search(String className, String method) throws IOException {
        var found = new ArrayList<MethodTypeDesc>();
        if (className.contains("/")) return found;
        var seen = new HashSet<String>();
        for (String name = className; seen.add(name) && read(name) instanceof ClassModel type; ) {
            if (type.flags().has(AccessFlag.PUBLIC))
                for (MethodModel candidate : type.methods())
                    if (candidate.methodName().equalsString(method)
                            && isFunction(candidate)
                            && !found.contains(candidate.methodTypeSymbol())) found.add(candidate.methodTypeSymbol());
            name = type.superclass().map(above -> above.asInternalName()).orElse(name);
        }
        return found;
    }

    private static boolean isFunction(MethodModel method) {
        return method.flags().has(AccessFlag.PUBLIC)
                && method.flags().has(AccessFlag.STATIC)
                && method.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                        .flatMap(attribute -> attribute.annotations().stream())
                        .anyMatch(mark -> mark.className().equalsString(UserFunction.class.descriptorString()));
    }

    private static @Nullable ClassModel read(String name) throws IOException {
        String file = name.replace('.', '/') + ".class";
        if (FILES.findResource(file) == null) return null;
        try (InputStream in = FILES.getResourceAsStream(file)) {
            return in == null ? null : ClassFile.of().parse(in.readAllBytes());
        }
    }

    /** As the {@code java} command takes {@code folder/*}. */
    private static Stream<String> expand(String entry) {
        if (!entry.equals("*") && !entry.endsWith("/*")) return Stream.of(entry);
        File[] jars = new File(entry.replaceFirst("\\*$", "."))
                .listFiles((_, name) -> name.endsWith(".jar") || name.endsWith(".JAR"));
        return jars == null
                ? Stream.empty()
                : Stream.of(jars).map(File::getPath).sorted();
    }

    private static URL url(String entry) {
        try {
            return new File(entry).toURI().toURL();
        } catch (MalformedURLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
