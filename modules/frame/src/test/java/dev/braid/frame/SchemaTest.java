package dev.braid.frame;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaTest {
    @ParameterizedTest
    @ValueSource(strings = {"rtt_us", "rtt us", "loss, %", "rtt (ms)"})
    void aSchemaMatchesItsOwnDescriptionAndNoOther(String name) {
        Schema schema = Schema.of(new Field("ts", Type.TIMESTAMP, false), new Field(name, Type.BIGINT, true));
        assertThat(schema.encodesLike(schema.describe())).isTrue();
        assertThat(schema.encodesLike(schema.describe().replace("BIGINT", "DOUBLE")))
                .isFalse();
    }
}
