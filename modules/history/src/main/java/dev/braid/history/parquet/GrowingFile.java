package dev.braid.history.parquet;

import dev.braid.history.store.Archive;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** A file that may grow for an hour. It sums what it is given, since a checksum of what is later read back would vouch for damage. */
final class GrowingFile implements AutoCloseable {
    private final Path path;
    private final OutputStream out;
    private final CRC32C written = new CRC32C();
    private long size;

    GrowingFile(Path path) throws IOException {
        this.path = path;
        out = new BufferedOutputStream(Files.newOutputStream(path));
    }

    void append(byte[] bytes, int count) throws IOException {
        out.write(bytes, 0, count);
        written.update(bytes, 0, count);
        size += count;
    }

    long size() {
        return size;
    }

    Path copyTo(Path copy) throws IOException {
        out.flush();
        return verified(Files.copy(path, copy));
    }

    Path finish() throws IOException {
        close();
        return verified(path);
    }

    @Override
    public void close() throws IOException {
        out.close();
    }

    private Path verified(Path file) throws IOException {
        if (Archive.checksumOf(file) != (int) written.getValue())
            throw new IOException("the disk has altered a file of the newest rows");
        return file;
    }
}
