package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs the real launcher, in a home whose library is this test's class path, so that nothing is rebuilt. */
public final class Installation implements AutoCloseable {
    public static final Path ROOT = Path.of(System.getProperty("braid.root"));

    private final Path output;
    private final Process process;
    private final Set<ProcessHandle> descendants = new HashSet<>();

    Installation(Path directory, String... arguments) throws IOException {
        Path home = directory.resolve("home");
        for (String file : List.of("bin/braid", "bin/node.options", "examples/lanternet.sql")) {
            Files.createDirectories(home.resolve(file).getParent());
            Files.copy(ROOT.resolve(file), home.resolve(file), StandardCopyOption.COPY_ATTRIBUTES);
        }
        Path lib = Files.createDirectories(home.resolve("lib"));
        Files.writeString(lib.resolve("id"), "test\n");
        Files.writeString(lib.resolve("node-jars"), "classes.jar\n");
        writeClassPath(lib.resolve("classes.jar"));
        Path launcher = home.resolve("bin/braid");
        output = directory.resolve("output");
        process = new ProcessBuilder(Stream.concat(Stream.of(launcher.toString()), Stream.of(arguments))
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
    }

    private static void writeClassPath(Path jar) throws IOException {
        String entries = Stream.of(System.getProperty("java.class.path").split(":"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" "));
        var manifest = new Manifest();
        manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
        manifest.getMainAttributes().putValue("Class-Path", entries);
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    }

    String output() throws IOException {
        return Files.readString(output);
    }

    void awaitOutput(String text) throws IOException, InterruptedException {
        while (!output().contains(text)) assertThat(hasEnded()).as(output()).isFalse();
    }

    void askToStop() {
        process.destroy();
    }

    void assertSucceedsAndLeavesNoProcess() throws IOException, InterruptedException {
        while (!hasEnded()) Thread.onSpinWait();
        assertThat(process.exitValue()).as(output()).isZero();
        assertThat(descendants).hasSizeGreaterThan(10).noneMatch(ProcessHandle::isAlive);
    }

    private boolean hasEnded() throws InterruptedException {
        process.descendants().forEach(descendants::add);
        return process.waitFor(500, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}
