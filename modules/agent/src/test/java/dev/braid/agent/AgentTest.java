package dev.braid.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class AgentTest {
    private static final String CLEAN = """
            {"ts":1799145600812,"target":"192.0.2.7","rtt_us":18250}
            {"ts":1799145601000,"target":"2001:db8::1","rtt_us":null}
            """;

    @TempDir
    Path directory;

    private static String print(String format, Path file, String... options) throws Exception {
        var agent = new AgentCommand();
        var out = new StringWriter();
        String[] arguments = Stream.concat(
                        Stream.of("--format", format, "--print", file.toString()), Stream.of(options))
                .toArray(String[]::new);
        new CommandLine(agent).setOut(new PrintWriter(out)).parseArgs(arguments);
        agent.call();
        return out.toString();
    }

    private String printText(String format, String text) throws Exception {
        return print(format, Files.writeString(directory.resolve("input"), text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1960-01-01", "1970-01-01", "1970-02-01", "1972-01-01", "2300-01-01", "9999-12-31"})
    void aPrintedTimeIsReadBackAsItself(String day) throws Exception {
        String[] options = {"--stream", "s", "--columns", "ts TIMESTAMP, expires TIMESTAMP"};
        Path file = Files.writeString(directory.resolve("input"), "ts,expires\n1799145600," + day + " 00:00\n");
        String printed = print("csv", file, options);
        assertThat(print("jsonl", Files.writeString(file, printed), options)).isEqualTo(printed);
        assertThat(printed).contains(day);
    }

    private static Path sample(String name) {
        Path file = Path.of(System.getProperty("braid.root"), "../shared/samples", name);
        Assumptions.assumeTrue(Files.exists(file));
        return file;
    }

    @ParameterizedTest
    @CsvSource({
        "atlas,atlas/k-root-2020.json,2932,57",
        "atlas,atlas/anchor-mesh-2020.jsonl,2994,5",
        "atlas,atlas/edge-cases-2026.jsonl,13,10",
        "atlas,atlas/firmware-2012-2014.jsonl,38,4",
        "atlas-traceroute,atlas/not-ping-traceroute.jsonl,50,7",
        "fping,fping/loopback-count.txt,78,12",
        "fping,fping/loopback-vcount.txt,53,7",
        "fping,fping/timestamped-count.txt,2,2",
        "ris-live,ris-live/stream-2019.jsonl,787,2394",
        "ris-live,ris-live/as-set-2019.jsonl,1,0",
        "bgpdump,bgpdump/updates.et-header.2015.head.txt,1996,0"
    })
    void samplesGiveTheirCounts(String format, String name, long answeredOrAnnounced, long lostOrWithdrawn)
            throws Exception {
        List<JsonNode> rows = new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(print(format, sample(name)))
                .readAll();
        long bad = rows.stream()
                .filter(row ->
                        row.path("rtt_us").isNull() || row.path("kind").asText().equals("withdraw"))
                .count();
        assertThat(List.of(rows.size() - bad, bad)).containsExactly(answeredOrAnnounced, lostOrWithdrawn);
    }

    @ParameterizedTest
    @CsvSource({
        "atlas,atlas/not-ping-traceroute.jsonl,traceroute",
        "bgpdump,mrt/updates.20100722.2015.gz,bgpdump -m",
        "bgpdump,bgpdump/bview.ipv4_unicast_add_path.txt,table snapshot",
        "fping,fping/loopback-interval.txt,interval reports",
        "csv,labelled/11119.csv,target"
    })
    void otherSamplesAreRefusedWithTheCause(String format, String name, String cause) {
        Path file = sample(name);
        assertThatThrownBy(() -> print(format, file)).hasMessageContaining(cause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ts,target,rtt_us\n1799145600812,192.0.2.7,18250\n1799145601000,2001:db8::1,\n",
                "\uFEFFts;target;rtt_us\r\n\r\n1799145600.812;192.0.2.7;18250,0\r\n;;\r\n1799145601;2001:DB8:0::1;N/A",
                "Pings, January\n\n\"Target\"\t\"RTT us\"\tTS\tnote\n192.0.2.7\t18 250\t2027-01-05 10:40:00.812\ta\n2001:db8::1\t\t2027-01-05T11:40:01+01:00\tb\n"
            })
    void tablesAsPeopleSaveThemGiveTheSameRows(String text) throws Exception {
        assertThat(printText("csv", text)).isEqualTo(CLEAN);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "01/02/2027 10:40;192.0.2.7;5|--time-pattern",
                "1799145600812;192.0.2.7;18.000|thousands",
                "1.79915E+12;192.0.2.7;5|lost its last digits",
                "1799145600812;192.0.2.7|2 values",
                "1799145600812;host;5|not an IP address"
            })
    void whatCouldBeMisreadIsRefusedWithItsLine(String row, String cause) {
        assertThatThrownBy(() -> printText("csv", "ts;target;rtt_us\n\n" + row + "\n"))
                .hasMessageContainingAll("line 3", cause);
    }

    @Test
    void jsonLinesKeepTheirValuesAndAMisspeltColumnIsNoLoss() throws Exception {
        assertThat(printText("jsonl", "\uFEFF" + CLEAN.replace("\n", "\r\n\r\n")))
                .isEqualTo(CLEAN);
        assertThatThrownBy(() -> printText("jsonl", CLEAN.replace("rtt_us", "rtt")))
                .hasMessageContaining("no column rtt");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"r": [{"to": "::1", "rtt_us": 5}]}               | there is no column /r/0/rtt_us, and rtt_us is missing
            {"r": [{"to": "::1", "more": {"rtt": 5}}]}        | there is no column /r/0/more, and rtt_us is missing
            {"r": [{"to": "::1", "at": 1799145600}], "rtt_us": 5} | there is no column /r/0/at, and ts is missing
            {"r": [{"to": "::1", "more": {}}], "rtt_us": 5}   |
            {"r": [{"to": "::1"}, {"to": "::2"}]}             |
            """)
    void aFieldInsideAnObjectMakesNoOtherOfItsFieldsKnown(String line, String complaint) throws Exception {
        Path file = Files.writeString(directory.resolve("input"), line);
        if (complaint == null)
            assertThat(print("jsonl", file, "--field=target=/r/0/to")).contains("::1");
        else
            assertThatThrownBy(() -> print("jsonl", file, "--field=target=/r/0/to"))
                    .hasMessageContaining(complaint);
    }

    @Test
    void aLineWithNoTimeMayHaveAFurtherFieldUnlessThatCouldBeItsTime() throws Exception {
        String line = "{\"target\": \"::1\", \"rtt_us\": 7, %s}";
        assertThat(printText("jsonl", line.formatted("\"ttl\": 57"))).contains("\"rtt_us\":7");
        assertThatThrownBy(() -> printText("jsonl", line.formatted("\"time\": 1799145600")))
                .hasMessageContaining("ts is missing");
    }

    @Test
    void aGzipFileThatIsCutAnywhereOrDamagedIsRefusedByName() throws Exception {
        for (String format : List.of("jsonl", "csv")) {
            var packed = new ByteArrayOutputStream();
            try (var out = new GZIPOutputStream(packed)) {
                String text = format.equals("csv") ? "ts,target,rtt_us\n" + ",::1,1\n".repeat(5000) : CLEAN.repeat(500);
                out.write(text.getBytes(StandardCharsets.UTF_8));
            }
            byte[] whole = packed.toByteArray();
            Path file = directory.resolve("pings.gz");
            for (int length = 0; length < whole.length; length += 7) {
                Files.write(file, Arrays.copyOf(whole, length));
                assertThatThrownBy(() -> print(format, file)).hasMessageContaining("pings.gz is cut short");
            }
            whole[whole.length - 6] ^= 1;
            Files.write(file, whole);
            assertThatThrownBy(() -> print(format, file)).hasMessageContaining("pings.gz is damaged");
        }
    }

    @Test
    void fpingCountsEachPingOnce() throws Exception {
        assertThat(printText("fping", """
                [1799145600.81200] 192.0.2.7   : [0], 64 bytes, 18.25 ms (18.25 avg, 0% loss)
                [1799145600.90000] 192.0.2.7   : duplicate for [0], 64 bytes, 99.0 ms
                [1799145601.00000] a.example (2001:db8::1) : [0], timed out (NaN avg, 100% loss)

                192.0.2.7   : xmt/rcv/%loss = 1/1/0%, min/avg/max = 18.25/18.25/18.25
                a.example (2001:db8::1) : xmt/rcv/%loss = 1/0/100%
                """)).isEqualTo(CLEAN);
        String summary = "::1 : xmt/rcv/%loss = 4/3/25%, min/avg/max = 1.0/3.0/6.0\n";
        assertThat(printText("fping", summary).lines())
                .map(row -> row.substring(row.lastIndexOf(':') + 1))
                .containsExactly("1000}", "2000}", "6000}", "null}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "::1 : xmt/rcv/%loss = 3/2/33%, min/avg/max = 1.0/1.5/2.0\n",
                "::1 : 1.0 2.0 -\n",
                "::1 : [0], 64 bytes, 1.0 ms\n::1 : [1], 64 bytes, 2.0 ms\n\n::1 : xmt/rcv/%loss = 3/2/33%, min/avg/max = 1.0/1.5/2.0\n"
            })
    void everyRunOfFpingInALoopCounts(String run) throws Exception {
        assertThat(printText("fping", run.repeat(3)).lines())
                .map(row -> row.substring(row.lastIndexOf(':') + 1, row.length() - 1))
                .containsExactly("1000 2000 null ".repeat(3).strip().split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            csv   | DOUBLE    | ts;v~1799145600;0,250              | --zone=UTC | 0.25
            csv   | BIGINT    | ts,"loss, %",v,w~1799145600,1,2,3  | --zone=UTC | 2
            csv   | TIMESTAMP | ts,v~1799145600,20270105104000     | --time-pattern=yyyyMMddHHmmss | 1799145600000
            csv   | TIMESTAMP | ts,v~1799145600,05/01/27 11:40 +01 | --time-pattern=dd/MM/yy HH:mm X | 1799145600000
            csv   | TIMESTAMP | ts,v~1799145600,05/01/2027 10:40   | --time-pattern=dd/MM/uuuu HH:mm | 1799145600000
            csv   | TIMESTAMP | ts,v~1799145600,2027-01-05 11:40   | --zone=Europe/Paris | 1799145600000
            csv   | TIMESTAMP | ts,v~1799145600000,05012027104000  | --time-pattern=ddMMyyyyHHmmss | 1799145600000
            csv   | TIMESTAMP | ts,v~1799145600,2027-01-05 11:40 Europe/Paris | --zone=UTC | 1799145600000
            csv   | TIMESTAMP | ts,v~1799145600,2027-10-31 02:30+01:00 | --zone=Europe/Paris | 1824946200000
            csv   | TIMESTAMP | ts,v~1799145600,31/10/2027 02:30 CET | --time-pattern=dd/MM/yyyy HH:mm z | 1824946200000
            csv   | VARCHAR   | ts, v~1799145600, "a, b"           | --zone=UTC | "a, b"
            csv   | VARCHAR   | ts,v~1799145600, a                 | --zone=UTC | " a"
            jsonl | VARCHAR   | {"ts": 1799145600, "v": 1.10}      | --zone=UTC | "1.10"
            """)
    void valuesKeepTheirMeaning(String format, String type, String text, String option, String value) throws Exception {
        assertThat(printColumn(format, type, text, option)).isEqualTo("{\"ts\":1799145600000,\"v\":" + value + "}\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            csv   | ts,v~20270105104000,1              | --zone=UTC | looks like a date
            csv   | ts,v~30/02/2027 10:40,1            | --time-pattern=dd/MM/yyyy HH:mm | not a time
            csv   | ts,v~2027-10-31 02:30,1            | --zone=Europe/Paris | twice or never
            csv   | ts,v~20270105104000.123,1          | --zone=UTC | looks like a date
            csv   | ts,v~20270105104000123,1           | --zone=UTC | looks like a date
            csv   | ts,v~05012027104000,1              | --zone=UTC | looks like a date
            csv   | ts,v~1012027104000,1               | --time-pattern=ddMMyyyyHHmmss | doesn't fit
            csv   | ts,v~300220271040,1                | --time-pattern=ddMMyyyyHHmm | doesn't fit
            csv   | ts,v~20270105104000.123,1          | --time-pattern=yyyyMMddHHmmss | doesn't fit
            csv   | ts,v~2027-10-31 02:30 CET,1        | --zone=UTC | twice or never
            csv   | ts,v~2027-03-28 02:30 Europe/Paris,1 | --zone=UTC | twice or never
            jsonl | {"ts": 1e999999999, "v": 1}        | --zone=UTC | not a time
            jsonl | ~{"v": 1, "id": 12e45678901234}    | --zone=UTC | line 2
            jsonl | {"ts": 1799145600, "v": 1, "v": 2} | --zone=UTC | Duplicate field
            """)
    void valuesWithNoSingleMeaningAreRefused(String format, String text, String option, String cause) {
        assertThatThrownBy(() -> printColumn(format, "BIGINT", text, option)).hasMessageContaining(cause);
    }

    /** In the text, a tilde ends a line. */
    private String printColumn(String format, String type, String text, String option) throws Exception {
        Path file = Files.writeString(directory.resolve("input"), text.replace('~', '\n'));
        return print(format, file, "--stream=s", "--columns=ts TIMESTAMP, v " + type, option);
    }

    @Test
    void aPathThatEndsInASetHasNoOrigin() throws Exception {
        assertThat(printText("bgpdump", """
                BGP4MP|1171158060|A|192.0.2.1|64500|198.51.100.0/24|64500 {64501,64502}|IGP|192.0.2.1|0|0||NAG||
                BGP4MP_AP|1171158060|A|192.0.2.1|64500|198.51.100.9/24|7|64500 4200000000|IGP|192.0.2.1|0|0||NAG||
                """)).isEqualTo("""
                {"ts":1171158060000,"prefix":"198.51.100.0/24","kind":"announce","origin_as":null,"as_path":"64500 {64501,64502}","peer":"192.0.2.1"}
                {"ts":1171158060000,"prefix":"198.51.100.0/24","kind":"announce","origin_as":4200000000,"as_path":"64500 4200000000","peer":"192.0.2.1#7"}
                """);
    }

    @Test
    void aResavedRisMessageKeepsItsOriginAndAnUnknownTypeIsRefused() throws Exception {
        String message = """
                {"type":"ris_message","data":{"timestamp":1799145600,"peer":"::1","type":"UPDATE","path":[1.0,6939.0],
                "announcements":[{"prefixes":["10.0.0.0/8"]}]}}""";
        assertThat(printText("ris-live", message)).contains("\"origin_as\":6939,\"as_path\":\"1 6939\"");
        assertThat(printText("ris-live", message.replace("UPDATE", "KEEPALIVE")))
                .isEmpty();
        assertThatThrownBy(() -> printText("ris-live", message.replace("UPDATE", "Update")))
                .hasMessageContaining("Update");
        assertThatThrownBy(() -> printText("ris-live", message.replace("ris_message", "ris_msg")))
                .hasMessageContaining("not a RIS Live");
    }
}
