package dev.braid.operators;

import dev.braid.operators.plan.KeyRange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Runs one partition of a stage over consecutive windows. One thread at a time. A runner that throws {@link
 * QueryLimitException} is of no more use.
 */
public interface StageRunner {
    /** The window that it is gathering. */
    long window();

    /** Before its first window, gives a table some of its earlier rows, from a {@link Compactor} or from {@link #table}. */
    void seed(int operator, byte[] rows);

    /** Has a table stay as it was seeded until this window. */
    void startTable(int operator, long window);

    /** The rows that a table holds, right after {@link #advance()}. */
    byte[] table(int operator);

    /** Takes in one producer's frame, in any order. A producer that is left out counts as empty. */
    void accept(int input, byte[] frame);

    /** Takes late rows that came with an input's frame, before that input is complete. They reach only tables. */
    void acceptLate(int input, byte[] rows);

    /** After {@link #finish()}, what it has made of late rows for the tables of later stages. */
    default List<byte[]> lateRows() {
        return List.of();
    }

    /** Lets a table with a primary key forget its deleted keys, once no older change to them can come. */
    default void forgetDeletions(int operator) {}

    /** Lets a late row replace its second's sums in a table, as 0.5 did. */
    default void reviseSums(int operator) {}

    /** Says that an input has no more frames for this window, so that work on it can start. It changes no result. */
    default void complete(int input) {}

    /** The inputs that a window can do without, unless its other inputs make it {@link #needsOptionalInputs need them}. */
    default Set<Integer> optionalInputs() {
        return Set.of();
    }

    /** Once the other inputs are {@link #complete}: if this is false, the frame is the same whichever optional ones are in. */
    default boolean needsOptionalInputs() {
        return false;
    }

    /** For each input that it keeps state of, how many windows go into that. Empty unless it can {@link #replay} each by itself. */
    default Map<Integer, Integer> pastWindows() {
        return Map.of();
    }

    /** Before any other input, takes a past window of one input, whose windows must come in order. It then stands at the window after. */
    default void replay(int input, long window, List<byte[]> frames) {
        throw new UnsupportedOperationException("this stage replays its inputs together");
    }

    /** Gives the window's frame, once every input that it needs is in. */
    byte[] finish();

    /** From now on it writes these key ranges, in place of the whole frame. It ignores this once an input is complete, until the next window. */
    default void divide(List<KeyRange> ranges) {}

    /** As {@link #finish()}: what {@link CompiledQuery#slice} would make of the frame, for each range that it writes. */
    default Map<KeyRange, byte[]> finishParts() {
        return Map.of(KeyRange.ALL, finish());
    }

    /** Whether it can {@link #rewind}. Tables and sequences can't, since they change as their rows come. */
    default boolean canRewind() {
        return false;
    }

    /** After {@link #finish()}, and in place of {@link #advance()}: forgets all of the window's input, which it then takes anew. */
    default void rewind() {
        throw new UnsupportedOperationException("this stage can't take a window back");
    }

    /** Moves to the next window. Apart from {@link #finish()} so that upkeep can wait until the frame has left. */
    void advance();

    /** The state, right after {@link #advance()}. It costs a copy of the keys, and the encoding is left for later. */
    FrozenState freeze();

    /** The same, for the disk. If it {@code mayBeIncrement}, it need only have the tables' changes since the last call. */
    default FrozenState checkpoint(boolean mayBeIncrement) {
        return freeze();
    }

    long stateBytes();

    /**
     * From now on it tells the meter about how much heap it takes, at once and whenever that changes much, even in the
     * middle of a call. The meter stops it by throwing.
     */
    void meter(LongConsumer meter);
}
