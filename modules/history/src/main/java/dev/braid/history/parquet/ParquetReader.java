package dev.braid.history.parquet;

import com.github.luben.zstd.Zstd;
import dev.braid.frame.Column;
import dev.braid.frame.Field;
import dev.braid.frame.LongColumn;
import dev.braid.frame.Net;
import dev.braid.frame.NetColumn;
import dev.braid.frame.NetText;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.TextColumn;
import dev.braid.frame.Type;
import dev.braid.history.sums.CheckedFile;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Reads what {@link ParquetWriter} wrote. Damage throws {@link MalformedException}. */
public final class ParquetReader {
    private final Path path;
    private final CheckedFile checked;
    private final FileMetaData footer;

    public ParquetReader(Path path) {
        this.path = path;
        try (FileChannel file = FileChannel.open(path)) {
            checked = CheckedFile.parquet(file::read, file.size());
            footer = Util.readFileMetaData(bytesOf(file, checked.footerStart(file::read), checked.size()));
        } catch (IOException _) {
            throw damage();
        }
    }

    public int columns() {
        return footer.getSchemaSize() - 1;
    }

    public boolean hasNotes() {
        return footer.getKey_value_metadataSize() > 0;
    }

    /** See {@link ParquetWriter#note}. */
    public byte[] notes() {
        if (!hasNotes()) throw new MalformedException(path + " has no notes");
        return Base64.getDecoder()
                .decode(footer.getKey_value_metadata().getFirst().getValue());
    }

    /** The first columns of a row group, which must have this schema. */
    public Rows read(int group, Schema schema) {
        List<ColumnMetaData> chunks = footer.getRow_groups().get(group).getColumns().stream()
                .map(chunk -> chunk.getMeta_data())
                .toList();
        var rows = new Rows(schema);
        try (FileChannel file = FileChannel.open(path)) {
            for (int c = 0; c < schema.size(); c++) {
                long start = startOf(chunks.get(c));
                readChunk(
                        bytesOf(file, start, start + chunks.get(c).getTotal_compressed_size()),
                        schema.field(c),
                        rows.column(c));
            }
        } catch (IOException _) {
            throw damage();
        }
        return rows;
    }

    private MalformedException damage() {
        return new MalformedException(path + " is damaged or gone");
    }

    private static long startOf(ColumnMetaData chunk) {
        return chunk.isSetDictionary_page_offset() ? chunk.getDictionary_page_offset() : chunk.getData_page_offset();
    }

    private ByteArrayInputStream bytesOf(FileChannel file, long from, long to) throws IOException {
        return new ByteArrayInputStream(checked.read(file::read, from, to));
    }

    private static void readChunk(ByteArrayInputStream chunk, Field field, Column column) throws IOException {
        PageHeader header = Util.readPageHeader(chunk);
        var words = new ArrayList<String>();
        if (header.isSetDictionary_page_header()) {
            for (WireReader in = pageOf(header, chunk); in.remaining() > 0; )
                words.add(new String(in.raw(in.i32()), StandardCharsets.UTF_8));
            header = Util.readPageHeader(chunk);
        }
        WireReader page = pageOf(header, chunk);
        int count = header.getData_page_header().getNum_values();
        column.extend(count);
        if (field.nullable()) {
            long[] levels = readBits(page);
            for (int row = 0; row < count; row++) if (levels[row] == 0) column.setNull(row);
        }
        int[] present =
                IntStream.range(0, count).filter(row -> !column.isNull(row)).toArray();
        if (present.length == 0) return;

        switch (column) {
            case LongColumn longs -> {
                long[] values = readLongs(page, header.getData_page_header().getEncoding(), present.length);
                for (int i = 0; i < present.length; i++) longs.values()[present[i]] = values[i];
            }
            case TextColumn texts -> {
                long[] places = Integers.readRun(page, page.u8());
                for (int i = 0; i < present.length; i++) texts.values()[present[i]] = words.get((int) places[i]);
            }
            case NetColumn nets -> readAddresses(page, field.type().equals(Type.CIDR), present, nets);
        }
    }

    private static WireReader pageOf(PageHeader header, ByteArrayInputStream chunk) throws IOException {
        return new WireReader(Zstd.decompress(
                chunk.readNBytes(header.getCompressed_page_size()), header.getUncompressed_page_size()));
    }

    private static long[] readBits(WireReader page) {
        return Integers.readRun(new WireReader(page.raw(page.i32())), 1);
    }

    private static long[] readLongs(WireReader page, Encoding encoding, int count) {
        return switch (encoding) {
            case RLE -> readBits(page);
            case PLAIN -> LongStream.range(0, count).map(_ -> page.i64()).toArray();
            default -> Integers.readDeltas(page);
        };
    }

    private static void readAddresses(WireReader page, boolean arePrefixes, int[] rows, NetColumn nets) {
        long[] shared = Integers.readDeltas(page);
        long[] rest = Integers.readDeltas(page);
        var text = new byte[NetText.MOST_BYTES];
        for (int i = 0; i < rows.length; i++) {
            System.arraycopy(page.array(), page.skip((int) rest[i]), text, (int) shared[i], (int) rest[i]);
            int length = (int) (shared[i] + rest[i]);
            text[length] = 0;
            Net net = arePrefixes ? NetText.prefix(text, 0, length) : NetText.address(text, 0, length);
            nets.set(rows[i], net.high(), net.low(), net.shape());
        }
    }
}
