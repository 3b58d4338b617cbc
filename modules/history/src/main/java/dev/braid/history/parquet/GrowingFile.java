package dev.braid.history.parquet;

import dev.braid.history.store.Archive;
import dev.braid.history.sums.BlockSums;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/** A file that may grow for an hour. It sums what it is given, since a checksum of what is later read back would vouch for damage. */
final class GrowingFile implements AutoCloseable {
    private final Path path;
    private final OutputStream out;
    private final CRC32C written = new CRC32C();
    private final BlockSums sums = new BlockSums();

    GrowingFile(Path path) throws IOException {
        this.path = path;
        out = new BufferedOutputStream(Files.newOutputStream(path));
    }

    void append(byte[] bytes, int count) throws IOException {
        out.write(bytes, 0, count);
        written.update(bytes, 0, count);
        sums.add(bytes, count);
    }

    long size() {
        return sums.bodyBytes();
    }

    void copyTo(Path copy, byte[] footer) throws IOException {
        out.flush();
        complete(Files.copy(path, copy), footer);
    }

    void finish(byte[] footer) throws IOException {
        close();
        complete(path, footer);
    }

    @Override
    public void close() throws IOException {
        out.close();
    }

    private void complete(Path file, byte[] footer) throws IOException {
        if (Archive.checksumOf(file) != (int) written.getValue())
            throw new IOException("the disk has altered a file of the newest rows");
        Files.write(file, sums.endWith(footer), StandardOpenOption.APPEND);
    }
}
