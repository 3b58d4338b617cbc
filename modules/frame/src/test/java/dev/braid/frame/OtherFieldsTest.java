package dev.braid.frame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A column that is added later has the same values in raw history as in the log. */
class OtherFieldsTest {
    private static final Schema BEFORE = Schema.parse("ts TIMESTAMP");
    private static final byte[] BODY = """
            {"source": "a", "rows": [{"ts": 1, "x": 7, "a \\"b\\"": "x"}, {"ts": 2, "x": "é\\n\\""}, {"ts": 3}, {"ts": 4, "y": 1},
              {"ts": 5, "x": -0.25e1}, {"ts": 6, "x": true}, {"ts": 7, "x": "2001:DB8::1"}]}""".getBytes(UTF_8);

    @ParameterizedTest
    @ValueSource(strings = {"BIGINT", "DOUBLE", "DECIMAL(9, 2)", "BOOLEAN", "VARCHAR", "INET", "TIMESTAMP"})
    void theyGiveAColumnWhatTheBatchDoes(String type) {
        Batch batch = new BatchParser(BEFORE).json(BODY, 0, BODY.length, 0).batch();
        Schema after = Schema.parse("ts TIMESTAMP, x " + type);
        var fromBatch = new Rows(after);
        batch.appendTo(fromBatch);

        TextColumn others = OtherFields.of(batch, BEFORE);
        var fromOthers = new Rows(after);
        for (int row = 0; row < batch.rowCount(); row++) {
            fromOthers.column(0).addFrom(fromBatch.column(0), row);
            OtherFields.appendValue(others.isNull(row) ? "{}" : others.get(row), after.field(1), fromOthers.column(1));
        }

        assertThat(new String(JsonRows.array(fromOthers), UTF_8))
                .containsPattern("\"x\":[^n]")
                .isEqualTo(new String(JsonRows.array(fromBatch), UTF_8));
    }
}
