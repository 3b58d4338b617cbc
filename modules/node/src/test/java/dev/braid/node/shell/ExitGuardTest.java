package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.CallWatcher;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.logging.LogManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ExitGuardTest {
    private static final int MAINS_STATUS = 7;

    @Test
    void onlyTheMainThreadEndsTheProcessAndTheOthersGiveUpTheirLocks(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-javaagent:" + agentIn(directory),
                        "-cp",
                        System.getProperty("java.class.path"),
                        ExitGuardTest.class.getName())
                .redirectErrorStream(true)
                .start();
        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).lines())
                .containsSubsequence(
                        "with a lock: Refused",
                        "the watcher has heard",
                        "with the same lock: Refused",
                        "by reflection: Refused",
                        "with the logging reset: Refused");
        assertThat(process.waitFor()).isEqualTo(MAINS_STATUS);
    }

    public static void main(String[] arguments) throws InterruptedException {
        attempt("with a lock", ExitGuardTest::exit);
        var watcher = new CallWatcher() {
            @Override
            public void triedToExit() {
                System.out.println("the watcher has heard");
            }
        };
        attempt("with the same lock", () -> watcher.watch(ExitGuardTest::exit));
        attempt("by reflection", () -> System.class.getMethod("exit", int.class).invoke(null, 3));
        LogManager.getLogManager().reset();
        attempt("with the logging reset", ExitGuardTest::exit);
        System.exit(MAINS_STATUS);
    }

    private static synchronized Object exit() {
        System.exit(3);
        return null;
    }

    private static void attempt(String how, Callable<Object> call) throws InterruptedException {
        var task = new FutureTask<>(call);
        new Thread(task).start();
        try {
            task.get();
        } catch (ExecutionException e) {
            Throwable cause = e;
            while (cause.getCause() != null) cause = cause.getCause();
            System.out.println(how + ": " + cause.getClass().getSimpleName());
        }
    }

    private static Path agentIn(Path directory) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", ExitGuard.class.getName());
        manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
        Path jar = directory.resolve("agent.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return jar;
    }
}
