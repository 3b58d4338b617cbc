package dev.braid.agent.files;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The entries of a file that is appended to, each after its length and its checksum. */
public final class CheckedEntries {
    private CheckedEntries() {}

    /** Returns how many bytes that took. */
    public static int write(byte[] entry, OutputStream to) throws IOException {
        byte[] framed = ByteBuffer.allocate(2 * Integer.BYTES + entry.length)
                .putInt(entry.length)
                .putInt(checksum(entry))
                .put(entry)
                .array();
        to.write(framed);
        return framed.length;
    }

    /** Stops at the first entry that isn't whole, which a crash may leave at the end. */
    public static void read(Path file, Consumer<byte[]> entries) throws IOException {
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            for (int length = in.readInt(); length > 0; length = in.readInt()) {
                int expected = in.readInt();
                byte[] entry = in.readNBytes(length);
                if (checksum(entry) != expected) return;
                entries.accept(entry);
            }
        } catch (EOFException end) {
            // Every whole entry has been read.
        }
    }

    private static int checksum(byte[] entry) {
        var crc = new CRC32C();
        crc.update(entry);
        return (int) crc.getValue();
    }
}
