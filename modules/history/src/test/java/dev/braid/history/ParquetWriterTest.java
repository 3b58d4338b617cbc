package dev.braid.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.history.parquet.ParquetReader;
import dev.braid.history.parquet.ParquetWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetWriterTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 30, 999, 1000})
    void anyRowsInAnyOrderAreReadBack(int count, @TempDir Path directory) throws IOException {
        var random = new Random(count);
        var rows = new Rows(Schema.parse("n BIGINT NOT NULL, name VARCHAR"));
        for (int row = 0; row < 1000; row++) {
            rows.longs(0).add(row);
            if (random.nextInt(10) == 0) rows.column(1).addNull();
            else rows.texts(1).add("p" + row / 3);
        }
        List<Integer> order = IntStream.range(0, 1000).boxed().collect(Collectors.toList());
        Collections.shuffle(order, random);
        Path file = directory.resolve("some");
        try (var writer = new ParquetWriter(file, rows.schema(), Map.of())) {
            writer.write(rows, order.stream().mapToInt(row -> row).toArray(), count);
            writer.finish();
        }

        Rows read = new ParquetReader(file).read(0, rows.schema());
        assertThat(read.size()).isEqualTo(count);
        for (int place = 0; place < count; place++) {
            int row = order.get(place);
            assertThat(read.longs(0).get(place)).isEqualTo(row);
            assertThat(read.column(1).isNull(place)).isEqualTo(rows.column(1).isNull(row));
            if (!rows.column(1).isNull(row))
                assertThat(read.texts(1).get(place)).isEqualTo(rows.texts(1).get(row));
        }
    }
}
