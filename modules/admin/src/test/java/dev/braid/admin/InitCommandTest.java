package dev.braid.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.platform.Tool;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class InitCommandTest {
    @TempDir
    Path directory;

    private static String run(Tool tool, String... arguments) throws Exception {
        PrintStream standard = System.out;
        var printed = new ByteArrayOutputStream();
        System.setOut(new PrintStream(printed, true, StandardCharsets.UTF_8));
        try {
            new CommandLine(tool).parseArgs(arguments);
            assertThat(tool.call()).isZero();
        } finally {
            System.setOut(standard);
        }
        return printed.toString(StandardCharsets.UTF_8);
    }

    private String check() throws Exception {
        return run(
                new CheckConfigCommand(),
                "--cluster",
                directory.resolve("cluster.yaml").toString());
    }

    @Test
    void writesAClusterThatChecksClean() throws Exception {
        run(new InitCommand(), directory.toString());
        assertThat(check()).contains("3 nodes at 1 site in").doesNotContain("Note");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve("cluster.key"))))
                .isEqualTo("rw-------");
        assertThatThrownBy(() -> run(new InitCommand(), directory.toString())).hasMessageContaining("exists");
    }

    @Test
    void pointsOutWhatWouldGoWrong() throws Exception {
        run(
                new InitCommand(),
                directory.toString(),
                "--site",
                "ams:europe=10.0.0.1,10.0.0.2",
                "--site",
                "syd=10.0.1.1");
        assertThat(check()).contains("loopback addresses only", "syd has consoles and one node");
        Files.writeString(directory.resolve("queries.sql"), "\nCREATE QUERY q AS SELECT * FROM nothing;");
        assertThatThrownBy(this::check).hasMessageContaining("queries.sql, line 2");
    }

    @Test
    void aClustersFirstScriptCannotAskForFeedsThatCouldNeverRun() throws Exception {
        run(new InitCommand(), directory.toString());
        Files.writeString(directory.resolve("queries.sql"), """
                CREATE VIEW seen AS SELECT THIS_SECOND() AS ts, target FROM measurements GROUP BY target;
                CREATE QUERY q WITH (regional_feeds = 'always') AS
                SELECT COUNT(*) AS n FROM LATEST(TABLE seen, DESCRIPTOR(ts), DESCRIPTOR(target));
                """, StandardOpenOption.APPEND);
        assertThatThrownBy(this::check).hasMessageContaining("can't have regional feeds");
    }

    @Test
    void leavesNothingBehindAfterAMistake() {
        assertThatThrownBy(() -> run(new InitCommand(), directory.toString(), "--site", "ams=10.0.0.1"))
                .hasMessageContaining("needs three nodes");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void refusesACertificateThatNoNodeCouldServe() throws Exception {
        run(new InitCommand(), directory.toString());
        Path file = directory.resolve("cluster.yaml");
        Files.writeString(file, Files.readString(file).replace("# tls:", "tls:"));
        assertThat(check()).contains("node.pem can't be read here");
        Files.writeString(directory.resolve("node.pem"), "garbage");
        assertThatThrownBy(this::check).hasMessageContaining("node.pem holds no PEM certificate");
    }
}
