package dev.braid.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Reserves loopback ports for servers that the lab or a test will start, and may restart. They lie below those that
 * the system hands to outgoing connections. A lock on the port's byte of a shared file keeps it from being given out
 * again, by this process or another, until this process ends.
 */
public final class FreePorts {
    private static final int LOWEST = 12_000;
    private static final int HIGHEST = 32_000;
    private static final int TRIES = 200;
    private static final FileChannel RESERVATIONS = openReservations();

    private FreePorts() {}

    public static int one() {
        return firstOf(1);
    }

    /** The first of {@code count} ports in a row. */
    public static int firstOf(int count) {
        for (int i = 0; i < TRIES && count < HIGHEST - LOWEST; i++) {
            int first = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST - count);
            if (reserve(first, count)) return first;
        }
        throw new UncheckedIOException(new IOException("found no " + count + " free ports in a row"));
    }

    // The lock comes first, since trying a port takes it for a moment from whoever has reserved it.
    private static boolean reserve(int first, int count) {
        try {
            var lock = RESERVATIONS.tryLock(first, count, false);
            if (lock == null) return false;
            if (IntStream.range(first, first + count).allMatch(FreePorts::isFree)) return true;
            lock.release();
            return false;
        } catch (OverlappingFileLockException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isFree(int port) {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var _ = new ServerSocket(port, 1, loopback);
                var _ = new DatagramSocket(port, loopback)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static FileChannel openReservations() {
        Path file = Path.of(System.getProperty("java.io.tmpdir"), "braid-ports-" + System.getProperty("user.name"));
        try {
            return FileChannel.open(
                    file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
