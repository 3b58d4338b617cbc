package dev.braid.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BatchParserTest {
    private static final Schema SCHEMA = Schema.of(
            new Field("ts", Type.TIMESTAMP, false),
            new Field("target", Type.INET, false),
            new Field("rtt_us", Type.BIGINT, true),
            new Field("note", Type.VARCHAR, true),
            new Field("net", Type.CIDR, true),
            new Field("share", Type.decimal(2), true),
            new Field("ratio", Type.DOUBLE, true),
            new Field("up", Type.BOOLEAN, true));
    private static final String EVERY_TYPE = """
            {"source":"a","from":1000,"until":2000,"last":true,"rows":[\
            {"ts":1999,"target":"2001:db8::1","rtt_us":-9223372036854775808,"note":"é\\n<b>","net":"10.0.0.0/8","share":-1.50,"ratio":0.1,"up":true},\
            {"ts":1000,"target":"192.0.2.7","rtt_us":9223372036854775807,"note":null,"net":null,"share":null,"ratio":null,"up":null}],"late_windows":[1]}
            """;

    private static final String PLAIN = """
            {"source":"a","site":"b","from":1000,"until":1799145601000,"last":false,"rows":[\
            {"ts":1799145600812,"target":"2001:db8::1","rtt_us":-999999999999999999,"note":"a <b> c d e f","net":"10.0.0.0/8","share":-1.505,"ratio":-0.0,"up":true},\
            {"target":"192.0.25.7","ts":12345678,"rtt_us":0,"ratio":12345678901234567,"share":3,"note":"","net":null},\
            {"ts":1000,"target":"255.1.10.100","ratio":0,"up":false}],"late_windows":[1,22]}
            """;
    private static final String MARKS = "0019-+.eE\"\\,:{}[] \t\n\u007f\u0001/ané";

    private final BatchParser parser = new BatchParser(SCHEMA);

    private ParsedBatch parse(String json) {
        byte[] body = json.getBytes(StandardCharsets.UTF_8);
        return parser.json(body, 0, body.length, 5000);
    }

    @Test
    void anExportLineIsTheBatchAsSent() {
        ParsedBatch parsed = parse(EVERY_TYPE);
        Batch stored = parser.binary(parsed.batch().bytes()).batch();
        assertThat(JsonRows.exportLine(stored, SCHEMA, parsed.lateWindows()))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo(EVERY_TYPE);
    }

    @Test
    void spellingDoesNotChangeABatch() {
        assertThat(parse(
                                "\uFEFF{\"rows\": [{\"rtt_us\": 5.0, \"target\": \"0::1\", \"ts\": \"1970-01-01T00:00:01Z\"}], \"until\": 2000, \"from\": 1000, \"source\": \"a\"}")
                        .batch()
                        .digest())
                .isEqualTo(parse(
                                "{\"source\":\"a\",\"from\":1000,\"until\":2000,\"rows\":[{\"ts\":1000,\"target\":\"::1\",\"rtt_us\":5}]}")
                        .batch()
                        .digest());
    }

    @Test
    void badRowsAreListedAndTheOthersKept() {
        ParsedBatch parsed = parse("""
                {"source": "a", "from": 1000, "until": 2000, "rows": [
                  {"ts": 1000, "target": "nowhere"}, {"ts": 1001, "target": "::1"}, 7, {"ts": 2000, "target": "::1"},
                  {"ts": 1002}, {"ts": 1003, "target": "::1", "rtt": 5}, {"ts": 1004, "target": "::1", "rtt_us": 1.5},
                  {"ts": 1005, "target": "::1", "rtt_us": [1, {"a": 2}]}, {"ts": 1006, "ts": 1007, "target": "::1"},
                  {"ts": 1008, "target": "::1", "rtt_us": 1e999999999}, {"ts": 1009, "target": "::1", "note": "\\ud800"},
                  {"ts": 1010, "target": "::1", "ratio": 1e999}, {"ts": 1011, "target": "::1", "site": "ams"}]}""");
        assertThat(parsed.rejected())
                .extracting(ParsedBatch.Rejection::row)
                .containsExactly(0, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11);
        assertThat(parsed.rejected().get(4).error()).contains("no column rtt");
        assertThat(parsed.batch().rowCount()).isEqualTo(2);
    }

    @Test
    void aOneOffWithNoTimeMayHaveExtraFieldsButNoneThatCouldBeItsTime() {
        String allButTime =
                "{\"target\": \"::1\", \"rtt_us\": 1, \"note\": null, \"net\": null, \"share\": 1, \"ratio\": 1, \"up\": true,";
        ParsedBatch parsed = parse("""
                {"source": "a", "rows": [%1$s "ttl": 57, "by": "ams-probe-17"}, %1$s "time": 1799145600},
                  %1$s "at": "2027-01-05T10:40:00Z"}]}""".formatted(allButTime));
        assertThat(parsed.rejected()).extracting(ParsedBatch.Rejection::row).containsExactly(1, 2);
    }

    @Test
    void aOneOffCoversItsRowsAndIsNotAwaited() {
        Batch batch = parse(
                        "{\"source\": \"a\", \"rows\": [{\"target\": \"::1\"}, {\"ts\": 4990, \"target\": \"::1\"}]}")
                .batch();
        assertThat(List.of(batch.from(), batch.until(), batch.last(), batch.rowCount()))
                .containsExactly(4990L, 5001L, true, 2);
    }

    @Test
    void aRequestsRowsWithNoTimeAreStampedApartAndExportedWithTheirIdentity() {
        byte[] body = "{\"source\":\"a\",\"rows\":[{\"target\":\"::1\"},{},{\"ts\":4990,\"target\":\"::2\"}]}"
                .getBytes(StandardCharsets.UTF_8);
        ParsedBatch parsed = parser.request(body, null, new Digest(1, 2));
        assertThat(parsed.rejected()).extracting(ParsedBatch.Rejection::row).containsExactly(1);
        assertThat(List.of(parsed.batch().from(), parsed.batch().until())).containsExactly(4990L, 4991L);
        var lines = new ArrayList<Digest>();
        for (ParsedBatch each : List.of(parsed, parser.request(body, null, new Digest(1, 3)))) {
            byte[] line = JsonRows.exportLine(each.untimed().stampedAt(7000), SCHEMA, List.of());
            assertThat(new String(line, StandardCharsets.UTF_8)).contains("[{\"ts\":7000,\"target\":\"::1\"");
            lines.add(parser.json(line, 0, line.length, -1).batch().digest());
        }
        assertThat(lines).doesNotHaveDuplicates();
    }

    @Test
    void aWrongRequestIsRefusedWhole() {
        for (String body : List.of(
                "",
                "[]",
                "{\"rows\":[]}",
                "{\"source\":\"a\",\"from\":2,\"until\":1,\"rows\":[]}",
                "{\"source\":\"a\",\"from\":1,\"rows\":[]}",
                "{\"source\":\"a\",\"rows\":[",
                "{\"source\":\"a\",\"rows\":[]}{}",
                "{\"source\":\"a\",\"rows\":" + "[".repeat(10_000)))
            assertThatThrownBy(() -> parse(body)).as(body).isInstanceOf(MalformedException.class);
    }

    @Test
    void aSmallBodyCannotExpandIntoMillionsOfNulls() {
        var wide = new BatchParser(Schema.parse("ts TIMESTAMP" + ", c INET".repeat(99)));
        byte[] body =
                ("{\"source\":\"a\",\"rows\":[" + "{},".repeat(900_000) + "{}]}").getBytes(StandardCharsets.UTF_8);
        assertThatThrownBy(() -> wide.json(body, 0, body.length, 0)).hasMessageContaining("at most 50000 rows");
    }

    @Test
    void aFullBatchIsReadFromItsExportLineAfterItsStreamHasGainedAColumn() {
        var gained = new BatchParser(Schema.parse("ts TIMESTAMP" + each(", c%d BIGINT")));
        String row = "{\"ts\":1" + each(",\"c%d\":1") + "}";
        byte[] line = ("{\"source\":\"a\",\"rows\":[" + (row + ",").repeat(49_999) + row + "]}")
                .getBytes(StandardCharsets.UTF_8);
        assertThat(gained.json(line, 0, line.length, 0).rowCount()).isEqualTo(50_000);
        assertThatThrownBy(() -> gained.request(line, null, new Digest(1, 1))).hasMessageContaining("at most");
    }

    private static String each(String column) {
        return IntStream.range(0, 100).mapToObj(column::formatted).collect(Collectors.joining());
    }

    @Test
    void commonSpellingsArePlain() {
        for (String body : List.of(PLAIN, PLAIN.replace(",", " ,\n").replace("\":", "\": ")))
            assertThat(new PlainBatchReader(new Rows(SCHEMA), 10).read(body.getBytes(StandardCharsets.UTF_8)))
                    .isNotNull();
    }

    /** A byte order mark sends a body to the general parser. */
    @Property(seed = "1", tries = 50_000)
    void plainAndGeneralParsersAgree(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var body = new StringBuilder(PLAIN);
        for (int i = random.nextInt(3); i > 0; i--) {
            int at = random.nextInt(1, body.length());
            int mark = random.nextInt(MARKS.length());
            body.replace(at, at + random.nextInt(2), MARKS.substring(mark, mark + random.nextInt(2)));
        }
        assertThat(outcome(body.toString())).as("%s", body).isEqualTo(outcome("\uFEFF" + body));
    }

    private List<Object> outcome(String body) {
        try {
            ParsedBatch parsed = parse(body);
            return List.of(
                    parsed.batch().digest(), String.valueOf(parsed.site()), parsed.rejected(), parsed.lateWindows());
        } catch (MalformedException refused) {
            return List.of();
        }
    }

    @Property(seed = "1", tries = 20_000)
    void damagedInputIsRefusedOrGivesAValidBatch(@ForAll long seed, @ForAll boolean binary) {
        var random = new SplittableRandom(seed);
        byte[] body = binary ? parse(EVERY_TYPE).batch().bytes() : EVERY_TYPE.getBytes(StandardCharsets.UTF_8);
        for (int i = random.nextInt(3); i >= 0; i--) body[random.nextInt(body.length)] = (byte) random.nextInt();
        Batch batch;
        try {
            batch = (binary ? parser.binary(body) : parser.json(body, 0, body.length, 0)).batch();
        } catch (MalformedException refused) {
            return;
        }
        ParsedBatch again = parse(new String(JsonRows.exportLine(batch, SCHEMA, List.of()), StandardCharsets.UTF_8));
        assertThat(again.rejected()).isEmpty();
        assertThat(again.batch().rowCount()).isEqualTo(batch.rowCount());
    }
}
