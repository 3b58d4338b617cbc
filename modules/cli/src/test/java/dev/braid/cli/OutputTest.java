package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class OutputTest {
    private static final String ROW = "{\"ts\": 1799145600000, \"target\": \"192.0.2.7\", \"rtt_us\": 1}\n";

    /** The agent's input stays open, as a live feed's does. */
    @ParameterizedTest
    @ValueSource(strings = {"run q.sql --input s=rows.jsonl", "agent --format jsonl --print", "keygen"})
    void aCommandThatCannotWriteItsOutputFails(String words, @TempDir Path directory) throws Exception {
        var full = new File("/dev/full");
        assumeTrue(full.exists());
        Files.writeString(
                directory.resolve("q.sql"),
                "CREATE STREAM s (ts TIMESTAMP NOT NULL); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;");
        Files.writeString(directory.resolve("rows.jsonl"), ROW);
        var command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(words.split(" ")));
        Path errors = directory.resolve("errors");
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectOutput(full)
                .redirectError(errors.toFile())
                .start();
        try {
            if (words.startsWith("agent")) {
                process.getOutputStream().write(ROW.getBytes(StandardCharsets.UTF_8));
                process.getOutputStream().flush();
            }
            assertThat(process.waitFor()).isEqualTo(2);
            assertThat(errors).content().containsOnlyOnce("the output is cut short");
        } finally {
            process.destroyForcibly();
        }
    }
}
