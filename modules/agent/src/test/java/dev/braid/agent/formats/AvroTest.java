package dev.braid.agent.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Avro's own library writes the records. The registry is a mock. */
class AvroTest {
    private static final String RESULT = """
            {"type": "record", "name": "Result", "fields": [
              {"name": "rtt", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
              {"name": "hops", "type": {"type": "array", "items": "string"}}]}""";
    private static final String PING = """
            {"type": "record", "name": "Ping", "fields": [
              {"name": "ts", "type": {"type": "long", "logicalType": "timestamp-micros"}},
              {"name": "kind", "type": {"type": "enum", "name": "Kind", "symbols": ["icmp", "udp"]}},
              {"name": "share", "type": "float"},
              {"name": "tags", "type": {"type": "map", "values": "int"}},
              {"name": "nothing", "type": {"type": "array", "items": "null"}},
              {"name": "result", "type": ["null", "Result"]}]}""";
    private static final String HEAD = "{\"ts\": 1500000, \"kind\": \"udp\", \"share\": 0.1, \"nothing\": [], ";
    private static final String ANSWERED = HEAD + """
            "tags": {"ttl": -7}, "result": {"Result": {"rtt": "\\u0001\\u0001", "hops": ["a", "é"]}}}""";

    private final List<String> got = new ArrayList<>();
    private final Format.Sink sink = new Format.Sink() {
        @Override
        public void row(List<Object> values) {
            got.add(values.toString());
        }

        @Override
        public void bad(MalformedException cause) {
            got.add(cause.getMessage());
        }

        @Override
        public boolean hasTime() {
            return true;
        }

        @Override
        public byte[] header(String name) {
            return headers.get(name);
        }
    };
    private Map<String, byte[]> headers = Map.of();
    private HttpServer registry;
    private JsonLines objects;
    private SchemaRegistry schemas;
    private Avro avro;
    private int outage;

    @BeforeEach
    void start() throws IOException {
        Map<String, ?> pages = Map.of(
                "/r/schemas/ids/7",
                Map.of("schema", PING, "references", List.of(Map.of("subject", "a b", "version", 2))),
                "/r/schemas/guids/89791762-2336-4186-9674-299b90a802e2",
                Map.of("schema", RESULT),
                "/r/schemas/ids/9",
                Map.of("schema", """
                        {"type": "record", "name": "Pair", "fields": [{"name": "kind", "type": "Kind"}, {"name": "probe", "type": "Probe"}]}""", "references", List.of(reference("Kind", 2), reference("Probe", 1))),
                "/r/subjects/Kind/versions/1",
                Map.of("schema", "{\"type\": \"enum\", \"name\": \"Kind\", \"symbols\": [\"icmp\"]}"),
                "/r/subjects/Kind/versions/2",
                Map.of("schema", "{\"type\": \"enum\", \"name\": \"Kind\", \"symbols\": [\"icmp\", \"udp\"]}"),
                "/r/subjects/Probe/versions/1",
                Map.of("schema", """
                        {"type": "record", "name": "Probe", "fields": [{"name": "kind", "type": "Kind"}]}""", "references", List.of(reference("Kind", 1))),
                "/r/schemas/ids/10",
                Map.of("schema", """
                        {"type": "record", "name": "Number", "fields": [{"name": "v", "type": ["double", "float", {"type": "long", "logicalType": "time-micros"}]}]}"""),
                "/r/subjects/a b/versions/2",
                Map.of("schema", RESULT));
        registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            Object page = pages.get(exchange.getRequestURI().getPath());
            boolean isKnown = "Basic dTpw".equals(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(outage-- > 0 ? 503 : !isKnown ? 401 : page == null ? 404 : 200, 0);
            new ObjectMapper().writeValue(exchange.getResponseBody(), page);
        });
        registry.start();
        objects = new JsonLines(
                Schema.parse("ts TIMESTAMP, kind VARCHAR, share DOUBLE, ttl BIGINT, rtt DECIMAL(18, 2), hop VARCHAR"),
                new TextValues(null, ZoneOffset.UTC, true),
                Map.of("ttl", "/tags/ttl?", "rtt", "/result/rtt", "hop", "/result/hops/1"));
        schemas = new SchemaRegistry(
                URI.create("http://127.0.0.1:" + registry.getAddress().getPort() + "/r"), "u:p");
        avro = new Avro(schemas, objects);
    }

    private static Map<String, ?> reference(String name, int version) {
        return Map.of("name", name, "subject", name, "version", version);
    }

    private static JsonLines rowsOf(String columns) {
        return new JsonLines(Schema.parse(columns), new TextValues(null, ZoneOffset.UTC, true));
    }

    @AfterEach
    void stop() {
        registry.stop(0);
    }

    @Test
    void recordsAreReadOnceTheRegistryIsBack() throws IOException {
        outage = 1;
        avro.read(record(ANSWERED), sink);
        avro.read(record(HEAD + "\"tags\": {}, \"result\": null}"), sink);
        assertThat(got).containsExactly("[1500, udp, 0.1, -7, 2.57, é]", "[1500, udp, 0.1, null, null, null]");
    }

    @Test
    void aSchemaMayBeNamedInAHeader() throws IOException {
        byte[] framed = record(ANSWERED);
        headers = Map.of("__value_schema_id", Arrays.copyOf(framed, 5));
        avro.read(Arrays.copyOfRange(framed, 5, framed.length), sink);
        headers = Map.of("__value_schema_id", HexFormat.of().parseHex("0189791762233641869674299b90a802e2"));
        new Avro(schemas, new JsonLines(Schema.parse("rtt DECIMAL(18, 2)"), new TextValues(null, ZoneOffset.UTC, true)))
                .read(new byte[] {2, 9, 0}, sink);
        assertThat(got).containsExactly("[1500, udp, 0.1, -7, 2.57, é]", "[0.09]");
    }

    @Test
    void referencesMayReachTwoVersionsOfOneType() throws IOException {
        new Avro(schemas, rowsOf("kind VARCHAR")).read(new byte[] {0, 0, 0, 0, 9, 2, 2}, sink);
        assertThat(got).containsExactly("[udp]");
    }

    @Test
    void aNumberThatIsNotFiniteCostsOnlyItsRecord() throws IOException {
        for (String type : List.of("TIMESTAMP", "BOOLEAN", "INET", "CIDR"))
            for (String number : List.of("00000000000000f07f", "020000c07f")) {
                new Avro(schemas, rowsOf("v " + type)).read(HexFormat.of().parseHex("000000000a" + number), sink);
                assertThat(got).hasSize(1);
                got.clear();
            }
    }

    @Test
    void aWholeFloatKeepsItsDigitsAndATimeOfDayIsNoTimestamp() throws IOException {
        new Avro(schemas, rowsOf("v BIGINT")).read(HexFormat.of().parseHex("000000000a020000004f"), sink);
        assertThat(Double.parseDouble(got.removeLast().replaceAll("[\\[\\]]", "")))
                .isEqualTo(0x1p31);
        byte[] timeOfDay = HexFormat.of().parseHex("000000000a048080808010");
        new Avro(schemas, rowsOf("v BIGINT")).read(timeOfDay, sink);
        new Avro(schemas, rowsOf("v TIMESTAMP")).read(timeOfDay, sink);
        assertThat(got).containsExactly("[2147483648]", "v is a time of day, with no date");
    }

    @Test
    void aFurtherFieldIsNoMisspeltTimeWhereTheRecordHasOne() throws IOException {
        for (String field :
                List.of("\"id\": \"a3e9\"", "\"tags\": {}", "\"user\": 1799145600", "\"Timestamp\": 1799145600"))
            rowsOf("ts TIMESTAMP, v BIGINT").read(("{\"v\": 1, " + field + "}").getBytes(StandardCharsets.UTF_8), sink);
        assertThat(got)
                .containsExactly(
                        "[null, 1]",
                        "[null, 1]",
                        "[null, 1]",
                        "line 1: there is no column Timestamp, and ts is missing");
    }

    @Test
    void aPathThatIsMissingIsNoNull() throws IOException {
        avro.read(record(ANSWERED.replace(", \"é\"", "")), sink);
        objects.read(
                "{\"ts\": 1799145600, \"kind\": \"a\", \"share\": 1, \"result\": {\"rt\": 1}}"
                        .getBytes(StandardCharsets.UTF_8),
                sink);
        assertThat(got).containsExactly("it has no /result/hops/1", "line 1: it has no /result/rtt");
    }

    @Test
    void aSchemaThatTheRegistryLacksStopsTheReading() throws IOException {
        byte[] other = record(ANSWERED);
        other[4] = 8;
        assertThatThrownBy(() -> avro.read(other, sink)).hasMessageContaining("404 for schemas/ids/8");
    }

    @Test
    void aDamagedRecordCostsOnlyItself() throws IOException {
        avro.read(new byte[] {0, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, -2, -1, -1, -1, 7}, sink);
        assertThat(got.removeLast()).contains("over a million values");
        var random = new Random(1);
        byte[] sound = record(ANSWERED);
        for (int i = 1; i <= 2000; i++) {
            byte[] damaged = sound.clone();
            damaged[random.nextInt(5, sound.length)] = (byte) random.nextInt();
            avro.read(damaged, sink);
            assertThat(got).hasSize(i);
        }
    }

    private static byte[] record(String json) throws IOException {
        var parser = new org.apache.avro.Schema.Parser();
        parser.parse(RESULT);
        var schema = parser.parse(PING);
        Object record =
                new GenericDatumReader<>(schema).read(null, DecoderFactory.get().jsonDecoder(schema, json));
        var bytes = new ByteArrayOutputStream();
        bytes.write(new byte[] {0, 0, 0, 0, 7});
        new GenericDatumWriter<>(schema).write(record, EncoderFactory.get().directBinaryEncoder(bytes, null));
        return bytes.toByteArray();
    }
}
