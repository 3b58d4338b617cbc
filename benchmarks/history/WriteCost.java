package dev.braid.history.rows;

import dev.braid.frame.Batch;
import dev.braid.history.parquet.ParquetWriter;
import dev.braid.history.store.RawColumns;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.stream.LongStream;

/** The CPU time and bytes that a raw row takes from its batch to Parquet. Arguments: a file, the number of sources. */
public class WriteCost {
    public static void main(String[] arguments) throws Exception {
        Path path = Path.of(arguments[0]);
        int sources = Integer.parseInt(arguments[1]), windows = 40_000 / sources;
        long first = 1_798_840_800, rows = 100L * sources * windows;
        var batches = LongStream.range(first, first + windows).mapToObj(window -> Measurements.of(window, sources)).toList();
        for (int run = 0; run < 6; run++) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            var buffer = new RowBuffer(Measurements.SCHEMA);
            var file = new ParquetWriter(path, RawColumns.of(Measurements.SCHEMA), Map.of("site", "ams", "region", "europe"));
            for (int window = 0; window < windows; window++)
                for (Batch batch : batches.get(window)) {
                    if (!buffer.hasRoomFor(batch)) {
                        buffer.writeTo(file);
                        buffer.clear();
                    }
                    buffer.add(Batch.decode(batch.bytes()), first + window);
                }
            buffer.writeTo(file);
            file.finish();
            System.out.printf("%d ns and %.2f bytes a row%n", (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / rows, 1.0 * Files.size(path) / rows);
        }
    }
}
