package dev.braid.ingest;

import dev.braid.ingest.store.Label;
import dev.braid.wire.Digest;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says which sealed window counted a request with an idempotency key. There may be millions, so they lie in sorted arrays. */
final class KeyedRequests {
    static final int KEY_BYTES = Long.BYTES + Integer.BYTES + Byte.BYTES;

    /** Each window copies its run, and each request searches every run. */
    private static final int RUN_WINDOWS = 16;

    record Counted(long window, Digest key) {}

    /** The keys of some windows, by id and then by window. */
    private static final class Run {
        final long firstWindow;
        long lastWindow;
        long[] ids = {};
        int[] contents = {};
        byte[] offsets = {};

        Run(long firstWindow) {
            this.firstWindow = firstWindow;
        }

        void merge(long window, List<Digest> keys) {
            int older = ids.length - 1, at = older + keys.size();
            ids = Arrays.copyOf(ids, at + 1);
            contents = Arrays.copyOf(contents, at + 1);
            offsets = Arrays.copyOf(offsets, at + 1);
            for (Digest key : keys.reversed()) {
                for (; older >= 0 && ids[older] > key.high(); older--)
                    set(at--, ids[older], contents[older], offsets[older]);
                set(at--, key.high(), (int) key.low(), (byte) (window - firstWindow));
            }
            lastWindow = window;
        }

        @Nullable
        Counted find(long id) {
            int at = Arrays.binarySearch(ids, id);
            if (at < 0) return null;
            while (at + 1 < ids.length && ids[at + 1] == id) at++;
            long window = firstWindow + offsets[at];
            return new Counted(window, Label.stampedOnceKey(id, window, contents[at]));
        }

        private void set(int at, long id, int content, byte offset) {
            ids[at] = id;
            contents[at] = content;
            offsets[at] = offset;
        }
    }

    private final ArrayDeque<Run> runs = new ArrayDeque<>();
    private long count;

    /** Takes the keys of a seal, in their order. Windows come in theirs. */
    void add(long window, List<Digest> sealed) {
        List<Digest> keys =
                sealed.stream().filter(key -> Label.isStampedOnce(key, window)).toList();
        if (keys.isEmpty()) return;
        if (runs.isEmpty() || window - runs.getLast().firstWindow >= RUN_WINDOWS) runs.add(new Run(window));
        runs.getLast().merge(window, keys);
        count += keys.size();
    }

    /** The newest window that counted a request, if that is no earlier than {@code oldest}. */
    @Nullable
    Counted find(long id, long oldest) {
        for (Run run : runs.reversed()) {
            if (run.lastWindow < oldest) break;
            if (run.find(id) instanceof Counted counted) return counted.window >= oldest ? counted : null;
        }
        return null;
    }

    void forgetBefore(long window) {
        while (!runs.isEmpty() && runs.getFirst().lastWindow < window) count -= runs.remove().ids.length;
    }

    long bytes() {
        return count * KEY_BYTES;
    }
}
