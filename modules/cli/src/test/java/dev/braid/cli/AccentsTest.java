package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Letters that the JVM or a file's encoding has lost would match nothing, and nobody would be told. */
class AccentsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "braid sql \"$(printf 'SELECT Z\\303\\274rich')\"",
                "braid export s out.jsonl --from 1 --to 2 --only \"$(printf 'city=Z\\303\\274rich')\"",
                "printf 'SELECT Z\\374rich' | LC_ALL=C.UTF-8 braid sql",
                "printf '{\"city\": \"Z\\374rich\"}' | LC_ALL=C.UTF-8 braid catalog restore -"
            })
    void textThatCannotBeDecodedIsRefused(String command, @TempDir Path directory) throws Exception {
        var shell = new ProcessBuilder(
                        "bash",
                        "-c",
                        "braid() { \"$JAVA\" -XX:TieredStopAtLevel=1 dev.braid.cli.Main \"$@\"; }; " + command)
                .directory(directory.toFile())
                .redirectErrorStream(true);
        shell.environment().put("LC_ALL", "C");
        shell.environment().put("JAVA", System.getProperty("java.home") + "/bin/java");
        shell.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = shell.start();
        assertThat(new String(process.getInputStream().readAllBytes())).contains("UTF-8");
        assertThat(process.waitFor()).isEqualTo(2);
    }
}
