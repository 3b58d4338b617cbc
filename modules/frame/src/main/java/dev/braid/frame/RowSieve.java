package dev.braid.frame;

import dev.braid.wire.MalformedException;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Separates a request's bad rows from its good ones. */
final class RowSieve {
    private static final int MAX_SOURCE_LENGTH = 200;
    static final String SOURCE_RULE = "from 1 to " + MAX_SOURCE_LENGTH + " characters";

    /** The year 9999, which keeps all arithmetic on times far from overflow. */
    private static final long LATEST_MILLIS = 253_402_300_800_000L;

    private final TreeMap<Integer, String> problems = new TreeMap<>();
    private final BitSet unread = new BitSet(0);
    private int sifted;
    private int broken;

    /** Whether a batch could span this time, and a later one for its rows that have none. */
    static boolean isTime(long millis) {
        return millis >= 0 && millis < LATEST_MILLIS - 1;
    }

    static boolean isSource(String name) {
        return !name.isEmpty() && name.length() <= MAX_SOURCE_LENGTH;
    }

    static void checkHeader(String source, long from, long until) {
        if (!isSource(source)) throw new MalformedException("source must have " + SOURCE_RULE);
        if (from < 0 || until < from || until > LATEST_MILLIS)
            throw new MalformedException(
                    "from and until must be milliseconds since the epoch, and from can't be later than until");
    }

    /** Notes a row of the request that never became one of the rows. */
    void unreadable(int position, String problem) {
        unread.set(position);
        list(position, problem);
    }

    /** The first position from this one on whose row became one of the rows. */
    int nextReadable(int position) {
        return unread.nextClearBit(position);
    }

    /** Leaves the rows that obey the rules, and returns the same object. A further call takes the request's next rows. */
    Rows keepGood(Rows rows, long from, long until) {
        return keepGood(rows, from, until, _ -> {});
    }

    /** The same, and says which rows are left unless all are. */
    Rows keepGood(Rows rows, long from, long until, Consumer<int[]> onKept) {
        var bad = new BitSet(0);
        int[] positions = unread.isEmpty()
                ? null
                : IntStream.iterate(unread.nextClearBit(0), p -> unread.nextClearBit(p + 1))
                        .limit(rows.size())
                        .toArray();
        RowRules.check(rows, from, until, (row, problem) -> {
            bad.set(row);
            list(sifted + (positions == null ? row : positions[row]), problem);
        });
        sifted += rows.size();
        if (bad.isEmpty()) return rows;
        broken += bad.cardinality();
        int[] kept =
                IntStream.range(0, rows.size()).filter(row -> !bad.get(row)).toArray();
        rows.keep(kept);
        onKept.accept(kept);
        return rows;
    }

    /** All of them, listed or not. */
    int rejectedRows() {
        return unread.cardinality() + broken;
    }

    List<ParsedBatch.Rejection> rejections() {
        if (problems.isEmpty()) return List.of();
        return problems.entrySet().stream()
                .map(entry -> new ParsedBatch.Rejection(entry.getKey(), entry.getValue()))
                .toList();
    }

    private void list(int position, String problem) {
        problems.putIfAbsent(position, problem);
        if (problems.size() > ParsedBatch.MAX_LISTED_REJECTIONS) problems.pollLastEntry();
    }
}
