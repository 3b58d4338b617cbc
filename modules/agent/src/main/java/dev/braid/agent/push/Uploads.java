package dev.braid.agent.push;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Reads requests' bodies within one bound on memory. Each takes room only for what has arrived. If there is none, uploads that have
 * stalled are ended, so they hold up no other. If none has, the one that lacks room is refused, so that the others can finish.
 */
final class Uploads {
    private static final int PIECE_BYTES = 16 << 10;
    private static final long STALLED_NANOS = 1_000_000_000L;

    private final long mostBytes;

    /** Those that are still being read, the longest silent first. */
    private final SequencedSet<Upload> reading = new LinkedHashSet<>();

    private long heldBytes;

    Uploads(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Holds its room until it is closed. It is for the thread that made it. */
    final class Upload implements AutoCloseable {
        private final Thread reader = Thread.currentThread();
        private final List<byte[]> pieces = new ArrayList<>();
        private int size;
        private long room;
        private long heardNanos;
        private boolean isEnded;

        /** Reads to the end, or past the limit. It throws {@link InterruptedException} or an {@link IOException} if it must make way. */
        void read(InputStream body, int limit) throws IOException, InterruptedException {
            byte[] piece;
            do {
                makeRoom(this);
                piece = body.readNBytes(PIECE_BYTES);
                pieces.add(piece);
                size += piece.length;
            } while (piece.length == PIECE_BYTES && size <= limit);
            synchronized (Uploads.this) {
                reading.remove(this);
                if (isEnded) throw madeWay();
            }
        }

        int size() {
            return size;
        }

        byte[] toBytes() {
            var whole = new byte[size];
            for (int i = 0; i < pieces.size(); i++)
                System.arraycopy(pieces.get(i), 0, whole, i * PIECE_BYTES, pieces.get(i).length);
            return whole;
        }

        @Override
        public void close() {
            release(this);
        }
    }

    private synchronized void makeRoom(Upload upload) throws InterruptedException {
        if (upload.isEnded) throw madeWay();
        upload.heardNanos = System.nanoTime();
        reading.addLast(upload);
        while (heldBytes + PIECE_BYTES > mostBytes) {
            Upload silent = reading.getFirst();
            if (upload.heardNanos - silent.heardNanos < STALLED_NANOS) throw madeWay();
            release(silent);
            silent.isEnded = true;
            // That closes a connection on which it is waiting.
            silent.reader.interrupt();
        }
        upload.room += PIECE_BYTES;
        heldBytes += PIECE_BYTES;
    }

    private synchronized void release(Upload upload) {
        reading.remove(upload);
        heldBytes -= upload.room;
        upload.room = 0;
    }

    /** It clears the thread's interrupt, so that its sender can still be answered. */
    private static InterruptedException madeWay() {
        Thread.interrupted();
        return new InterruptedException("there is no room for the request");
    }
}
