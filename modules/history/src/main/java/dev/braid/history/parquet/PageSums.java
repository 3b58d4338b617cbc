package dev.braid.history.parquet;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import dev.braid.wire.WireWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Copies a file that DuckDB has written with zstd, and gives each page zstd's checksum, as {@link ChunkWriter} does. A reader tests
 * that on the very bytes that it uses, which {@link BlockSums} can't.
 */
public final class PageSums {
    private final FileChannel source;
    private final GrowingFile copy;

    /** A page can be larger than an engine's heap. */
    private final Path page;

    private final byte[] buffer = new byte[1 << 16];

    private PageSums(FileChannel source, GrowingFile copy, Path page) {
        this.page = page;
        this.source = source;
        this.copy = copy;
    }

    /** The copy has its block sums too. Both files must lie in a scratch directory. */
    public static void copy(Path from, Path to) throws IOException {
        try (FileChannel source = FileChannel.open(from);
                var copy = new GrowingFile(to)) {
            new PageSums(source, copy, Path.of(to + ".page")).copyAll();
            BlockSums.addTo(copy.finish());
        }
    }

    private void copyAll() throws IOException {
        FileMetaData footer =
                Util.readFileMetaData(new ByteArrayInputStream(read(BlockSums.footerStart(source), source.size())));
        append(ParquetWriter.MAGIC);
        for (RowGroup group : footer.getRow_groups()) {
            long start = copy.size();
            for (ColumnChunk chunk : group.getColumns())
                copyPages(chunk.setFile_offset(0).getMeta_data());
            group.setFile_offset(start).setTotal_compressed_size(copy.size() - start);
        }
        for (RowGroup group : footer.getRow_groups())
            for (ColumnChunk chunk : group.getColumns()) copyFilter(chunk.getMeta_data());
        var out = new ByteArrayOutputStream();
        Util.writeFileMetaData(footer, out);
        append(new WireWriter()
                .raw(out.toByteArray())
                .i32(out.size())
                .raw(ParquetWriter.MAGIC)
                .toBytes());
    }

    private void copyPages(ColumnMetaData chunk) throws IOException {
        long from = ParquetReader.startOf(chunk), end = from + chunk.getTotal_compressed_size(), start = copy.size();
        long dataOffset = chunk.getData_page_offset();
        if (chunk.isSetDictionary_page_offset()) chunk.setDictionary_page_offset(start);
        InputStream pages = Channels.newInputStream(source.position(from));
        while (source.position() < end) {
            if (source.position() == dataOffset) chunk.setData_page_offset(copy.size());
            PageHeader header = Util.readPageHeader(pages);
            try (InputStream in = new ZstdInputStream(upTo(source.position() + header.getCompressed_page_size()));
                    OutputStream out = new ZstdOutputStream(Files.newOutputStream(page)).setChecksum(true)) {
                in.transferTo(out);
            }
            var head = new ByteArrayOutputStream();
            Util.writePageHeader(header.setCompressed_page_size(Math.toIntExact(Files.size(page))), head);
            append(head.toByteArray());
            try (InputStream in = Files.newInputStream(page)) {
                for (int count; (count = in.read(buffer)) > 0; ) copy.append(buffer, count);
            }
        }
        chunk.setTotal_compressed_size(copy.size() - start);
    }

    private void copyFilter(ColumnMetaData chunk) throws IOException {
        if (!chunk.isSetBloom_filter_offset()) return;
        long from = chunk.getBloom_filter_offset();
        chunk.setBloom_filter_offset(copy.size());
        append(read(from, from + chunk.getBloom_filter_length()));
    }

    private InputStream upTo(long end) {
        return Channels.newInputStream(new ReadableByteChannel() {
            @Override
            public int read(ByteBuffer into) throws IOException {
                long left = end - source.position();
                return left == 0 ? -1 : source.read(into.limit((int) Math.min(into.limit(), into.position() + left)));
            }

            @Override
            public boolean isOpen() {
                return true;
            }

            @Override
            public void close() {}
        });
    }

    private byte[] read(long from, long to) throws IOException {
        return BlockSums.read(source, from, to).array();
    }

    private void append(byte[] bytes) throws IOException {
        copy.append(bytes, bytes.length);
    }
}
