package dev.braid.history.keep;

import dev.braid.history.store.Archive;
import dev.braid.history.store.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Which pieces become one file. A long block is a day, or less if the retention is short, since files expire whole. Until
 * one is over, it has a file for each short block.
 */
record Blocks(long shortWindows, long longWindows) {
    private static final long HOUR = 3600;
    private static final long[] LENGTHS = {24 * HOUR, HOUR, 600, 60};

    /** Starting an engine costs about a second of CPU, and each question reads the whole spool. */
    private static final long MOST_SPOOLED_WINDOWS = 900;

    private static final long MOST_SPOOLED_BYTES = 64 << 20;
    private static final long MOST_RUN_BYTES = 512 << 20;

    static Blocks of(Past past) {
        long kept = past.hasRetention() ? past.retentionWindows() : 4 * HOUR;
        for (long length : LENGTHS) if (length <= kept / 4) return new Blocks(Math.min(length, HOUR), length);
        return new Blocks(60, 60);
    }

    long shortEnd(long window) {
        return (window / shortWindows + 1) * shortWindows;
    }

    /** The runs that are worth packing now, each of adjacent pieces with one shape. See {@link Archive#pieces}. */
    List<List<Piece>> due(List<Piece> pieces, long nextWindow, ToLongFunction<Piece> bytes) {
        List<Piece> spooled = pieces.stream().filter(Blocks::isSpooled).toList();
        boolean spoolIsDue = !spooled.isEmpty()
                && (nextWindow - spooled.getFirst().span().from() >= MOST_SPOOLED_WINDOWS
                        || spooled.stream().mapToLong(bytes).sum() >= MOST_SPOOLED_BYTES);
        var runs = new ArrayList<List<Piece>>();
        long runBytes = 0;
        for (Piece piece : pieces) {
            runBytes += bytes.applyAsLong(piece);
            if (runs.isEmpty()
                    || runBytes > MOST_RUN_BYTES
                    || !joins(runs.getLast().getLast(), piece, nextWindow)) {
                runs.add(new ArrayList<>());
                runBytes = bytes.applyAsLong(piece);
            }
            runs.getLast().add(piece);
        }
        runs.removeIf(run -> run.stream().anyMatch(Blocks::isSpooled) ? !spoolIsDue : run.size() == 1);
        return runs;
    }

    private boolean joins(Piece one, Piece next, long nextWindow) {
        long from = one.span().from();
        long length = from / longWindows < nextWindow / longWindows ? longWindows : shortWindows;
        return one.span().to() == next.span().from()
                && one.shape() == next.shape()
                && from / length == (next.span().to() - 1) / length;
    }

    private static boolean isSpooled(Piece piece) {
        return piece.format() == Piece.Format.JSONL;
    }
}
