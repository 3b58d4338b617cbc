package dev.braid.operators.history;

import dev.braid.frame.Type;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.node.Groups;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.StateReader;
import dev.braid.operators.node.StateWriter;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Prefetch;
import dev.braid.operators.vector.RowStore;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Vector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** The merge of some consecutive windows of a partial relation. Each window has a key at most once. */
final class SlidingGroups implements Sink {
    /** Less garbage than this isn't worth a rebuild. */
    private static final long SLACK_BYTES = 1 << 18;

    /** Reading a larger table ahead only pushes its own start out of the cache. */
    private static final long CACHE_BYTES = 16 << 20;

    private final Shape shape;
    private final int keyCount;
    private final long groupWeight;
    private final int[] ids = new int[Chunk.ROWS];
    private final Vector idColumn = Vector.of(Type.BIGINT).reserve(Chunk.ROWS);
    private final Prefetch prefetch = new Prefetch();
    private Groups groups;

    /** Each window's states, after their groups' numbers: smaller than keys, and subtracting needs no look-up. */
    private WindowBuffer history;

    /** For each group, how many of the windows have it. */
    private int[] windowCounts;

    /** The groups with borrowed rows, which count as one more window. */
    private final BitSet borrowed = new BitSet();

    private int liveGroups;
    private long weightWhenFull;
    private int rowsThisWindow;
    private boolean worthPrefetching;

    SlidingGroups(Shape shape) {
        this.shape = shape;
        keyCount = shape.types().size();
        groupWeight = (long) Long.BYTES * shape.blankColumns().length;
        empty();
    }

    Groups groups() {
        prefetch();
        return groups;
    }

    /** Once in each window, if that will touch most of the tables' cache lines. */
    private void prefetch() {
        if (!worthPrefetching) return;
        worthPrefetching = false;
        groups.keys.prefetch(prefetch);
        groups.states.prefetch(prefetch);
        prefetch.read(windowCounts, groups.keys.size());
    }

    boolean isLive(int id) {
        return windowCounts[id] > 0;
    }

    int windows() {
        return history.size();
    }

    long bytes() {
        return history.bytes() + groups.bytes() + 4L * windowCounts.length;
    }

    long openBytes() {
        return history.openBytes();
    }

    /** Adds rows to the newest window. */
    @Override
    public void push(Chunk partial) {
        prefetch();
        rowsThisWindow += partial.size();
        merge(partial);
        long[] numbers = idColumn.values();
        for (int i = 0; i < partial.size(); i++) {
            numbers[i] = ids[i];
            liveGroups += (windowCounts[ids[i]]++ - 1) >>> 31;
        }
        history.charge(partial.range(0, keyCount).characters());
        Chunk states = partial.range(keyCount, partial.width());
        history.push(new Chunk(new Vector[] {idColumn}, partial.size()).with(states.columns()));
    }

    /** Counts rows that are in none of its windows. They must all be given back before a window is removed. */
    void borrow(Chunk partial) {
        merge(partial);
        for (int i = 0; i < partial.size(); i++) {
            if (!borrowed.get(ids[i]) && windowCounts[ids[i]]++ == 0) liveGroups++;
            borrowed.set(ids[i]);
        }
    }

    /** Their extremes stay until a window is removed, so the rows must then be borrowed again, or pushed. */
    void giveBack(Chunk partial) {
        groups.locate(partial.range(0, keyCount), ids);
        groups.states.subtract(ids, partial, keyCount);
        for (int i = 0; i < partial.size(); i++) {
            if (--windowCounts[ids[i]] == 0) liveGroups--;
            borrowed.clear(ids[i]);
        }
    }

    private void merge(Chunk partial) {
        groups.locate(partial.range(0, keyCount), ids);
        if (groups.keys.size() > windowCounts.length)
            windowCounts = Arrays.copyOf(windowCounts, groups.keys.size() * 3 / 2);
        groups.states.merge(ids, partial, keyCount);
    }

    void closeWindow() {
        history.close();
        worthPrefetching = rowsThisWindow * (long) Long.BYTES > groups.keys.size() && groups.bytes() <= CACHE_BYTES;
        rowsThisWindow = 0;
        checkSize();
    }

    void checkSize() {
        Limits.checkTable(groupWeight * liveGroups + groups.states.listedWeight(), "a sliding aggregate's groups");
    }

    void removeOldest() {
        if (weightWhenFull == 0) weightWhenFull = groups.weight() + SLACK_BYTES;
        subtract(history.removeOldest());
    }

    /** Takes out the rows that were pushed since the last window closed. */
    void removeOpenWindow() {
        rowsThisWindow = 0;
        history.close();
        subtract(history.removeNewest());
    }

    private void subtract(byte[] window) {
        history.read(window, stored -> {
            groups.states.subtract(readIds(stored, ids), stored, 1);
            for (int i = 0; i < stored.size(); i++) liveGroups -= (--windowCounts[ids[i]] - 1) >>> 31;
        });
        if (hasMuchGarbage()) rebuild();
        else if (groups.states.forget())
            for (byte[] frame : history.oldest(windows()))
                history.read(frame, stored -> groups.states.remerge(readIds(stored, ids), stored, 1));
    }

    void sendAll(Sink sink) {
        var live = new int[liveGroups];
        for (int id = 0, found = 0; found < live.length; id++) if (isLive(id)) live[found++] = id;
        groups.send(live, live.length, sink);
    }

    Consumer<StateWriter> freeze() {
        List<Consumer<Sink>> frozen = frozenWindows();
        return out -> {
            out.count(frozen.size());
            frozen.forEach(out::rows);
        };
    }

    /** Closed windows never change, so only the keys are copied. Their rows are nearly sorted, as the sites sent them. */
    List<Consumer<Sink>> frozenWindows() {
        var keys = new RowStore(shape.types());
        for (int from = 0; from < groups.keys.size(); from += Chunk.ROWS) {
            int count = Math.min(Chunk.ROWS, groups.keys.size() - from);
            for (int i = 0; i < count; i++) ids[i] = from + i;
            keys.append(groups.keys.fetch(ids, count));
        }
        return history.frozenWindows().stream()
                .<Consumer<Sink>>map(window -> sink -> {
                    var selector = new Selector();
                    var numbers = new int[Chunk.ROWS];
                    window.accept(stored -> sink.push(
                            withStates(selector.select(keys.rows(), readIds(stored, numbers), stored.size()), stored)));
                })
                .toList();
    }

    void load(StateReader in, int mostWindows) {
        FrameReader reader = shape.newReader();
        for (int count = in.count(mostWindows); count > 0; count--) {
            in.rows(reader, this);
            closeWindow();
        }
    }

    /** Nothing is deleted from the tables, so keys and values that have left pile up. */
    private boolean hasMuchGarbage() {
        return groups.keys.size() > 2L * liveGroups + SLACK_BYTES / 32
                || (weightWhenFull > 0 && groups.weight() > 3 * weightWhenFull);
    }

    private void rebuild() {
        WindowBuffer old = history;
        KeyTable oldKeys = groups.keys;
        empty();
        while (old.size() > 0) {
            old.read(
                    old.removeOldest(),
                    stored -> push(withStates(oldKeys.fetch(readIds(stored, ids), stored.size()), stored)));
            closeWindow();
        }
    }

    private void empty() {
        groups = new Groups(shape);
        history = new WindowBuffer(new Shape(List.of(Type.BIGINT), shape.partial()));
        windowCounts = new int[0];
        liveGroups = 0;
        weightWhenFull = 0;
    }

    private static Chunk withStates(Chunk keys, Chunk stored) {
        return keys.with(stored.range(1, stored.width()).columns());
    }

    private static int[] readIds(Chunk stored, int[] ids) {
        long[] numbers = stored.column(0).values();
        for (int i = 0; i < stored.size(); i++) ids[i] = (int) numbers[i];
        return ids;
    }
}
