package dev.braid.agent.push;

import dev.braid.agent.formats.SampleId;
import java.io.IOException;

/**
 * The last two saved samples of each series. Prometheus sends a sample that has its own time again after every scrape, and a collector's
 * repeat may come after the series' next one.
 */
final class SeenSamples {
    /** It forgets a series only after so many others have come. Two full tables take 96 MiB. */
    static final int MOST_SERIES = 1_500_000;

    interface Visitor {
        void visit(SampleId sample) throws IOException;
    }

    private Table older = new Table(1);
    private Table newer = new Table(1);

    boolean has(SampleId sample) {
        return isAt(recall(sample.series()), sample);
    }

    private boolean isAt(int at, SampleId sample) {
        return newer.slots[at + 1] == nonZero(sample.point()) || newer.slots[at + 2] == nonZero(sample.point());
    }

    void add(SampleId sample) {
        int at = recall(sample.series());
        if (isAt(at, sample)) return;
        newer.slots[at + 2] = newer.slots[at + 1];
        newer.slots[at + 1] = nonZero(sample.point());
    }

    /** In an order in which adding them gives the same again. */
    void forEach(Visitor visitor) throws IOException {
        for (Table table : new Table[] {older, newer})
            for (int at = 0; at < table.slots.length; at += Table.WIDTH)
                for (int age = 2; age > 0; age--)
                    if (table.slots[at + age] != 0) visitor.visit(new SampleId(table.slots[at], table.slots[at + age]));
    }

    /** Its slot in the newer table, which it is given if it has none. */
    private int recall(long given) {
        long series = nonZero(given);
        int at = newer.find(series);
        if (newer.slots[at] != 0) return at;
        int formerly = older.find(series);
        long last = older.slots[formerly + 1], before = older.slots[formerly + 2];
        older.slots[formerly + 1] = older.slots[formerly + 2] = 0;
        if (newer.size == MOST_SERIES) {
            older = newer;
            newer = new Table(older.capacity());
        } else if (4L * (newer.size + 1) > 3L * newer.capacity()) newer = newer.doubled();
        return newer.put(series, last, before);
    }

    private static long nonZero(long hash) {
        return hash == 0 ? 1 : hash;
    }

    /** Each slot has a series and its two points, the last first. Zero stands for none. */
    private static final class Table {
        static final int WIDTH = 3;

        final long[] slots;
        int size;

        Table(int capacity) {
            slots = new long[WIDTH * capacity];
        }

        int capacity() {
            return slots.length / WIDTH;
        }

        /** Its slot, or the free one where it belongs. A table that was filled in another's order would crowd, unless they hash differently. */
        int find(long series) {
            int mask = capacity() - 1, slot = (int) ((series * (0x9e3779b97f4a7c15L + 2L * mask)) >>> 40) & mask;
            while (slots[WIDTH * slot] != 0 && slots[WIDTH * slot] != series) slot = (slot + 1) & mask;
            return WIDTH * slot;
        }

        int put(long series, long last, long before) {
            int at = find(series);
            slots[at] = series;
            slots[at + 1] = last;
            slots[at + 2] = before;
            size++;
            return at;
        }

        Table doubled() {
            var larger = new Table(2 * capacity());
            for (int at = 0; at < slots.length; at += WIDTH)
                if (slots[at] != 0) larger.put(slots[at], slots[at + 1], slots[at + 2]);
            return larger;
        }
    }
}
