package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class EscapingLogTest {
    @Test
    void noTextCanStartALineOrDriveTheTerminal() {
        var bytes = new ByteArrayOutputStream();
        var log = new EscapingLog(new PrintStream(bytes, true, StandardCharsets.UTF_8));
        String name = "são\n2027 ERROR forged\r" + (char) 0x1b + "[2J" + (char) 0x2028;

        log.println("WARN Waiting for " + name);
        new IllegalStateException(name).printStackTrace(log);

        List<String> lines = List.of(bytes.toString(StandardCharsets.UTF_8).split("\\R"));
        assertThat(lines.getFirst())
                .isEqualTo("WARN Waiting for são|u000a2027 ERROR forged|u000d|u001b[2J|u2028".replace('|', '\\'));
        assertThat(lines.get(1)).startsWith("java.lang.IllegalStateException: são");
        assertThat(lines.subList(2, lines.size())).isNotEmpty().allMatch(line -> line.startsWith("\tat "));
    }
}
