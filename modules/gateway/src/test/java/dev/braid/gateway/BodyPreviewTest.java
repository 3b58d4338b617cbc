package dev.braid.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BodyPreviewTest {
    @Test
    void aBodysFirstBytesNameItsSourceRightlyOrNotAtAll() {
        assertThat(source("{ \"from\": 1, \"source\" : \"p\\u0031\", \"rows\": [{\"ts\""))
                .isEqualTo("p1");
        assertThat(source("{\"rows\":[{\"source\":\"other\"}],\"source\":\"p\"}"))
                .isEqualTo("p");
        assertThat(source("{\"rows\":[{\"source\":\"other\"},")).isNull();
        assertThat(source("{\"source\":\"pro")).isNull();
        assertThat(source("[{\"source\":\"p\"}]")).isNull();
        assertThat(source("")).isNull();

        byte[] binary = Batch.of("probe", 0, 1, false, new Rows(Schema.of(new Field("ts", Type.BIGINT, false))))
                .bytes();
        assertThat(BodyPreview.source(Arrays.copyOf(binary, 7), true)).isEqualTo("probe");
        assertThat(BodyPreview.source(Arrays.copyOf(binary, 5), true)).isNull();
    }

    @Test
    void soDoItsLastBytes() {
        assertThat(sourceAtTheEnd("1}], \"source\": \"p\", \"until\": 5}\n")).isEqualTo("p");
        assertThat(sourceAtTheEnd("1, \"source\": \"a column\"}]}")).isNull();
        assertThat(sourceAtTheEnd("1}], \"my\\\"source\": \"p\"}")).isNull();
        assertThat(sourceAtTheEnd("1}], \"source\": \"p\"")).isNull();
        assertThat(sourceAtTheEnd("1}]}")).isNull();
    }

    @Test
    void aWholeBodyWithNoSourceIsNobodys() {
        assertThat(source("{\"rows\":[{\"source\":\"other\"}]}")).isEqualTo(BodyPreview.NO_SOURCE);
        assertThat(source("{\"rows\":[]")).isNull();
    }

    private static String sourceAtTheEnd(String tail) {
        return BodyPreview.source("{\"rows\":[{".getBytes(UTF_8), tail.getBytes(UTF_8), false);
    }

    private static String source(String head) {
        return BodyPreview.source(head.getBytes(UTF_8), false);
    }
}
