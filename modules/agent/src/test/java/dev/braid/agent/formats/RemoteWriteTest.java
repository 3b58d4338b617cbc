package dev.braid.agent.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedOutputStream;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RemoteWriteTest {
    private static final List<String> NAMES = List.of("__name__", "Aa", "BB");

    private static byte[] field(int number, byte[]... parts) throws IOException {
        var content = new ByteArrayOutputStream();
        for (byte[] part : parts) content.write(part);
        var bytes = new ByteArrayOutputStream();
        var out = CodedOutputStream.newInstance(bytes);
        out.writeByteArray(number, content.toByteArray());
        out.flush();
        return bytes.toByteArray();
    }

    /** For each sample, two labels and its series' hash. */
    private static List<List<Object>> read(byte[] message) throws IOException {
        var rows = new ArrayList<List<Object>>();
        var schema = Schema.parse("ts TIMESTAMP, Aa VARCHAR, BB VARCHAR");
        new RemoteWrite(new Samples(schema, Map.of(), new TextValues(null, ZoneOffset.UTC, true)))
                .read(message, row -> rows.add(row.subList(1, 4)));
        return rows;
    }

    /** Labels repeat, within a series too, and crowd each other out. Spools have the hashes, so those must not change. */
    @Test
    void eachSeriesHasItsOwnLabelsAndTheirHash() throws IOException {
        var random = new Random(7);
        var message = new ByteArrayOutputStream();
        var expected = new ArrayList<List<Object>>();
        for (int series = 0; series < 3000; series++) {
            var labels = new HashMap<String, String>();
            var written = new ByteArrayOutputStream();
            for (int left = random.nextInt(6); left > 0; left--) {
                String name = NAMES.get(random.nextInt(3));
                String text = random.nextInt(9) == 0 ? "" : "é" + random.nextInt(1 + random.nextInt(500));
                if (!text.isEmpty()) labels.put(name, text);
                written.write(field(
                        1,
                        field(1, name.getBytes(StandardCharsets.UTF_8)),
                        field(2, text.getBytes(StandardCharsets.UTF_8))));
            }
            message.write(field(1, written.toByteArray(), field(1), field(2)));
            long hash = SampleId.seriesOf(labels.getOrDefault("__name__", ""), labels);
            expected.add(Arrays.asList(labels.get("Aa"), labels.get("BB"), hash));
        }
        assertThat(read(message.toByteArray())).isEqualTo(expected);
    }

    @Test
    void aLabelThatClaimsToEndBeyondItsSeriesIsRefused() {
        assertThatThrownBy(() -> read(field(1, new byte[] {10, 100, 10, 0}))).isInstanceOf(MalformedException.class);
    }
}
