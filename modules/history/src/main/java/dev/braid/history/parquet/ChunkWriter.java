package dev.braid.history.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.braid.frame.Column;
import dev.braid.frame.Field;
import dev.braid.frame.LongColumn;
import dev.braid.frame.Net;
import dev.braid.frame.NetColumn;
import dev.braid.frame.NetText;
import dev.braid.frame.TextColumn;
import dev.braid.frame.Type;
import dev.braid.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;

/** Encodes one column of a row group after another, each as one page. */
final class ChunkWriter {
    private static final int ZSTD_LEVEL = 1;
    private static final long NOT_WRITTEN = -1;

    private final WireWriter page = new WireWriter();
    private final WireWriter aside = new WireWriter();
    private byte[] compressed = new byte[0];
    private long[] numbers = new long[0];
    private long[] spare = new long[0];

    /** The rows that are not null, in order. */
    private int[] present = new int[0];

    private final NetColumn gathered = new NetColumn();
    private int presentCount;
    private int rowCount;

    /** Appends some of a column's rows to a file, in this order. */
    ColumnChunk write(Field field, Column column, int[] rows, int count, GrowingFile file) throws IOException {
        ColumnMetaData chunk = begin(field, count);
        findPresent(field, column, rows);
        Encoding encoding = switch (column) {
            case LongColumn longs -> longs(field.type(), longs.values(), chunk);
            case NetColumn nets -> addresses(nets, field.type().equals(Type.CIDR));
            case TextColumn texts -> texts(texts.values(), chunk, file);
        };
        chunk.getStatistics().setNull_count(count - presentCount);
        return end(encoding, chunk, file);
    }

    ColumnChunk writeConstant(Field field, String value, int count, GrowingFile file) throws IOException {
        ColumnMetaData chunk = begin(field, count);
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        chunk.getStatistics()
                .setNull_count(0)
                .setMin_value(bytes)
                .setMax_value(bytes)
                .setIs_min_value_exact(true)
                .setIs_max_value_exact(true);
        writeDictionary(List.of(value), chunk, file);
        Integers.writeRepeated(0, count, page.u8(1));
        return end(Encoding.RLE_DICTIONARY, chunk, file);
    }

    private ColumnMetaData begin(Field field, int count) {
        rowCount = count;
        page.clear();
        if (present.length < count) {
            present = new int[count];
            numbers = new long[count + Integers.SLACK];
            spare = new long[count];
        }
        return new ColumnMetaData(
                        ParquetWriter.elementOf(field).getType(),
                        new ArrayList<>(List.of(Encoding.RLE)),
                        List.of(field.name()),
                        CompressionCodec.ZSTD,
                        count,
                        0,
                        0,
                        0)
                .setStatistics(new Statistics());
    }

    private void findPresent(Field field, Column column, int[] rows) {
        boolean[] nulls = column.nulls();
        aside.clear();
        if (field.nullable() && column.mayHaveNulls()) {
            int found = 0;
            for (int i = 0; i < rowCount; i++) {
                int level = nulls[rows[i]] ? 0 : 1;
                numbers[i] = level;
                present[found] = rows[i];
                found += level;
            }
            presentCount = found;
        } else {
            System.arraycopy(rows, 0, present, 0, rowCount);
            presentCount = rowCount;
        }
        if (!field.nullable()) return;
        if (presentCount % rowCount == 0) Integers.writeRepeated(presentCount / rowCount, rowCount, aside);
        else Integers.writePacked(numbers, rowCount, 1, aside);
        appendAsideWithLength();
    }

    private Encoding longs(Type type, long[] values, ColumnMetaData chunk) {
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int i = 0; i < presentCount; i++) {
            numbers[i] = values[present[i]];
            least = Math.min(least, numbers[i]);
            most = Math.max(most, numbers[i]);
        }
        if (type.equals(Type.BOOLEAN)) {
            Integers.writePacked(numbers, presentCount, 1, aside.clear());
            appendAsideWithLength();
            return Encoding.RLE;
        }
        if (type.equals(Type.DOUBLE) || presentCount == 0) {
            page.packed(numbers, presentCount, 0, Long.BYTES);
            return Encoding.PLAIN;
        }
        chunk.getStatistics()
                .setMin_value(aside.clear().i64(least).toBytes())
                .setMax_value(aside.clear().i64(most).toBytes());
        Integers.writeDeltas(numbers, presentCount, page);
        return Encoding.DELTA_BINARY_PACKED;
    }

    /** Each as the length of what its text shares with the one before, and the rest. */
    private Encoding addresses(NetColumn nets, boolean arePrefixes) {
        if (presentCount == 0) return Encoding.PLAIN;
        var text = new byte[NetText.MOST_BYTES];
        var previous = new byte[NetText.MOST_BYTES];
        int previousLength = 0;
        gather(nets);
        aside.clear();
        for (int i = 0; i < presentCount; i++) {
            Net net = gathered.get(i);
            int length = arePrefixes ? NetText.writePrefix(net, text) : NetText.writeAddress(net, text);
            int differsAt = Arrays.mismatch(text, previous) & Integer.MAX_VALUE;
            int shared = Math.min(differsAt, Math.min(length, previousLength));
            numbers[i] = shared;
            spare[i] = (long) length - shared;
            aside.raw(text, shared, length - shared);
            byte[] free = previous;
            previous = text;
            text = free;
            previousLength = length;
        }
        Integers.writeDeltas(numbers, presentCount, page);
        Integers.writeDeltas(spare, presentCount, page);
        page.raw(aside.array(), 0, aside.size());
        return Encoding.DELTA_BYTE_ARRAY;
    }

    /** In a loop of its own, in which the cache misses overlap. */
    private void gather(NetColumn nets) {
        gathered.truncate(0);
        gathered.extend(presentCount);
        for (int i = 0; i < presentCount; i++)
            gathered.set(i, nets.highs()[present[i]], nets.lows()[present[i]], nets.shapes()[present[i]]);
    }

    /** They are looked up in the order in which they came, where a source's name repeats. */
    private Encoding texts(String[] values, ColumnMetaData chunk, GrowingFile file) throws IOException {
        if (presentCount == 0) return Encoding.PLAIN;
        IntSummaryStatistics rows = Arrays.stream(present, 0, presentCount).summaryStatistics();
        int first = rows.getMin();
        var places = new LinkedHashMap<String, Integer>();
        // The rows may lie scattered among others, whose texts must stay out of the file.
        int reach = rows.getMax() - first + 1;
        if (spare.length < reach) spare = new long[reach];
        Arrays.fill(spare, 0, reach, NOT_WRITTEN);
        for (int i = 0; i < presentCount; i++) spare[present[i] - first] = 0;
        for (int at = 0, before = 0; at < reach; at++) {
            if (spare[at] == NOT_WRITTEN) continue;
            spare[at] = at > 0 && values[first + at].equals(values[first + before])
                    ? spare[before]
                    : places.computeIfAbsent(values[first + at], _ -> places.size());
            before = at;
        }
        for (int i = 0; i < presentCount; i++) numbers[i] = spare[present[i] - first];
        writeDictionary(places.keySet(), chunk, file);
        int width = Math.max(1, Integers.widthOf(places.size() - 1L));
        Integers.writePacked(numbers, presentCount, width, page.u8(width));
        return Encoding.RLE_DICTIONARY;
    }

    private void writeDictionary(Collection<String> words, ColumnMetaData chunk, GrowingFile file) throws IOException {
        aside.clear();
        for (String word : words) {
            byte[] bytes = word.getBytes(StandardCharsets.UTF_8);
            aside.i32(bytes.length).raw(bytes);
        }
        chunk.setDictionary_page_offset(file.size()).addToEncodings(Encoding.PLAIN);
        writePage(
                new PageHeader()
                        .setType(PageType.DICTIONARY_PAGE)
                        .setDictionary_page_header(new DictionaryPageHeader(words.size(), Encoding.PLAIN)),
                aside,
                chunk,
                file);
    }

    private void appendAsideWithLength() {
        page.i32(aside.size()).raw(aside.array(), 0, aside.size());
    }

    private ColumnChunk end(Encoding encoding, ColumnMetaData chunk, GrowingFile file) throws IOException {
        chunk.setData_page_offset(file.size()).addToEncodings(encoding);
        writePage(
                new PageHeader()
                        .setType(PageType.DATA_PAGE)
                        .setData_page_header(new DataPageHeader(rowCount, encoding, Encoding.RLE, Encoding.RLE)),
                page,
                chunk,
                file);
        return new ColumnChunk(0).setMeta_data(chunk);
    }

    private void writePage(PageHeader header, WireWriter content, ColumnMetaData chunk, GrowingFile file)
            throws IOException {
        int bound = (int) Zstd.compressBound(content.size());
        if (compressed.length < bound) compressed = new byte[bound + bound / 8];
        int size;
        // For other programs, which know nothing of the block sums.
        try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(ZSTD_LEVEL).setChecksum(true)) {
            size = zstd.compressByteArray(compressed, 0, compressed.length, content.array(), 0, content.size());
        }
        var head = new ByteArrayOutputStream();
        Util.writePageHeader(header.setUncompressed_page_size(content.size()).setCompressed_page_size(size), head);
        file.append(head.toByteArray(), head.size());
        file.append(compressed, size);
        chunk.setTotal_uncompressed_size(chunk.getTotal_uncompressed_size() + head.size() + content.size());
        chunk.setTotal_compressed_size(chunk.getTotal_compressed_size() + head.size() + size);
    }
}
