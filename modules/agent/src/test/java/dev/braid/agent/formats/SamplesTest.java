package dev.braid.agent.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Schema;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SamplesTest {
    @Test
    void aColumnsCaseMattersOnlyBetweenLabelsThatDifferInNothingElse() throws IOException {
        var schema =
                Schema.parse("ts TIMESTAMP, Metric VARCHAR, VALUE DOUBLE, Host VARCHAR, job VARCHAR, zone VARCHAR");
        var rows = new ArrayList<List<Object>>();
        new Samples(schema, Map.of(), new TextValues(null, ZoneOffset.UTC, true))
                .add(
                        "depth",
                        Map.of("host", "h", "Job", "other", "job", "j"),
                        1000,
                        42.0,
                        new SampleId(1, 1),
                        rows::add);
        assertThat(rows.getFirst()).startsWith(1000L, "depth", 42.0, "h", "j", null);
    }
}
