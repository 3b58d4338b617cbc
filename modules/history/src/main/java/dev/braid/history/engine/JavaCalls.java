package dev.braid.history.engine;

import dev.braid.history.values.JavaFunction;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBScalarFunction;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/**
 * Applies a function once to each run of rows with equal arguments, and not to nulls. Files are sorted by their keys, so runs are long.
 *
 * <p>The driver crosses into native code for each text, so this works on the vectors' own memory. There, as the C API says, a text
 * has a slot of two words: its length, and then its bytes or a pointer to them. So equal slots are equal texts, and a slot can be copied.
 */
record JavaCalls(JavaFunction function) implements DuckDBScalarFunction {
    private static final VarHandle SLOTS_READ = memoryOf(DuckDBReadableVector.class, "data");
    private static final VarHandle SLOTS_WRITTEN = memoryOf(DuckDBWritableVector.class, "data");
    private static final VarHandle KNOWN_READ = memoryOf(DuckDBReadableVector.class, "validity");
    private static final VarHandle KNOWN_WRITTEN = memoryOf(DuckDBWritableVector.class, "validity");

    private static VarHandle memoryOf(Class<?> vector, String field) {
        try {
            return MethodHandles.privateLookupIn(vector, MethodHandles.lookup())
                    .findVarHandle(vector, field, ByteBuffer.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this release of DuckDB's driver keeps its vectors elsewhere", e);
        }
    }

    @Override
    public void apply(DuckDBDataChunkReader chunk, DuckDBWritableVector results) {
        int rows = (int) chunk.rowCount();
        var columns = new DuckDBReadableVector[function.arity()];
        Arrays.setAll(columns, chunk::vector);
        var changes = new boolean[columns.length][];
        var anyChanges = new boolean[rows];
        Arrays.setAll(changes, i -> changesOf(columns[i], anyChanges));

        var arguments = new String[columns.length];
        var given = new String[rows];
        var starts = new int[rows + 1];
        int runs = 0;
        for (int row = 0; row < rows; row++) {
            if (!anyChanges[row]) continue;
            boolean isSame = row > 0, isKnown = true;
            for (int i = 0; i < columns.length; i++) {
                String text = changes[i][row] ? columns[i].getString(row) : arguments[i];
                isSame &= Objects.equals(text, arguments[i]);
                isKnown &= text != null;
                arguments[i] = text;
            }
            if (isSame) continue;
            if (isKnown) given[runs] = function.apply(arguments);
            starts[runs++] = row;
        }
        starts[runs] = rows;
        write(Arrays.copyOf(given, runs), starts, results);
    }

    /** The rows whose texts may differ from those before them, which it marks in {@code any} too. */
    private static boolean[] changesOf(DuckDBReadableVector column, boolean[] any) {
        var slots = new long[2 * any.length];
        wordsOf((ByteBuffer) SLOTS_READ.get(column)).get(slots);
        if ((ByteBuffer) KNOWN_READ.get(column) instanceof ByteBuffer validity) {
            // A null's slot can hold anything, so it gets a length that no text has.
            BitSet known = BitSet.valueOf(wordsOf(validity));
            for (int row = known.nextClearBit(0); row < any.length; row = known.nextClearBit(row + 1))
                slots[2 * row] = slots[2 * row + 1] = -1;
        }
        var changes = new boolean[any.length];
        for (int row = 0, at = 0; row < any.length; row++, at += 2)
            if (row == 0 || slots[at] != slots[at - 2] || slots[at + 1] != slots[at - 1])
                changes[row] = any[row] = true;
        return changes;
    }

    /** The driver puts each run's text in one of the first slots, from which it goes to all rows of the run. */
    private static void write(@Nullable String[] given, int[] starts, DuckDBWritableVector results) {
        results.setStrings(0, given);
        int rows = starts[given.length];
        LongBuffer memory = wordsOf((ByteBuffer) SLOTS_WRITTEN.get(results));
        long[] written = new long[2 * given.length], slots = new long[2 * rows];
        memory.get(0, written);
        var known = new BitSet(rows);
        for (int run = 0; run < given.length; run++) {
            known.set(starts[run], starts[run + 1], given[run] != null);
            for (int row = starts[run]; row < starts[run + 1]; row++) {
                slots[2 * row] = written[2 * run];
                slots[2 * row + 1] = written[2 * run + 1];
            }
        }
        memory.put(0, slots);
        wordsOf((ByteBuffer) KNOWN_WRITTEN.get(results))
                .put(Arrays.copyOf(known.toLongArray(), Math.ceilDiv(rows, Long.SIZE)));
    }

    private static LongBuffer wordsOf(ByteBuffer memory) {
        return memory.duplicate().clear().order(ByteOrder.nativeOrder()).asLongBuffer();
    }
}
