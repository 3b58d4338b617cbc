package dev.braid.operators.scan;

import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.expr.RunContext;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Selector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sorts rows by which of many conditions they meet. Those that meet the same ones are a <i>cell</i>. The conditions are
 * worked out only for the first row with each combination of {@link Ranges}, so their number costs a row nothing.
 */
final class Cells {
    static final int MOST_COMBINATIONS = 4096;

    /** The cell of the rows that meet no condition. */
    private static final int NONE = 0;

    private static final int UNKNOWN = -1;

    /** Keeps the vectors of a thousand conditions small. */
    private static final int LEARNED_AT_ONCE = 32;

    /** For the last chunk's rows. */
    final int[] found = new int[Chunk.ROWS];

    private final Evaluator conditions;
    private final List<Ranges> ranges = new ArrayList<>();
    private final List<int[]> places = new ArrayList<>();
    private final int[] byCombination;
    private final int[] combinations = new int[Chunk.ROWS];
    private final long[] wanted = new long[Chunk.ROWS];
    private final Selector selector;
    private final Map<BitSet, Integer> numbers = new HashMap<>();
    private final List<BitSet> met = new ArrayList<>();

    /** For each condition and cell, 1 if it holds there. */
    private final byte[][] holds;

    Cells(List<Expr> tests, Cuts cuts, Map<Expr, Ranges> byNumber, RunContext context) {
        conditions = new Evaluator(tests.stream().map(ExprAnalysis::isTrue).toList(), context);
        int size = 1;
        for (var own : cuts.byNumber.entrySet()) {
            ranges.add(byNumber.get(own.getKey()));
            places.add(ranges.getLast().among(own.getValue(), size));
            size *= Ranges.count(own.getValue().size());
        }
        byCombination = new int[size];
        Arrays.fill(byCombination, UNKNOWN);
        holds = new byte[tests.size()][0];
        var read = new BitSet();
        ExprAnalysis.markColumns(tests, read);
        selector = new Selector(read);
        number(new BitSet());
    }

    /** How many bits a cell's number can have. */
    int bits() {
        return Math.min(holds.length, Integer.SIZE - Integer.numberOfLeadingZeros(byCombination.length));
    }

    byte[] holds(int condition) {
        return holds[condition];
    }

    /** Fills {@link #found} for scanned rows whose ranges have been found. Gives 1 for each that meets any condition. */
    long[] find(Chunk rows) {
        int count = rows.size();
        Arrays.fill(combinations, 0, count, 0);
        for (int r = 0; r < ranges.size(); r++) combine(ranges.get(r).found, places.get(r), count);
        while (!lookUp(count)) learn(rows);
        for (int i = 0; i < count; i++) wanted[i] = ((long) NONE - found[i]) >>> 63;
        return wanted;
    }

    /** Its number for each of another's cells. */
    int[] same(Cells other) {
        return other.met.stream().mapToInt(this::number).toArray();
    }

    long bytes() {
        return (long) holds.length * (holds[0].length + Long.BYTES * Chunk.ROWS);
    }

    private void combine(int[] range, int[] place, int count) {
        for (int i = 0; i < count; i++) combinations[i] += place[range[i]];
    }

    private boolean lookUp(int count) {
        int all = 0;
        for (int i = 0; i < count; i++) {
            found[i] = byCombination[combinations[i]];
            all |= found[i];
        }
        return all != UNKNOWN;
    }

    private void learn(Chunk rows) {
        var firsts = new int[LEARNED_AT_ONCE];
        var listed = new BitSet();
        int count = 0;
        for (int row = 0; row < rows.size() && count < firsts.length; row++)
            if (found[row] == UNKNOWN && !listed.get(combinations[row])) {
                listed.set(combinations[row]);
                firsts[count++] = row;
            }
        Chunk truths = conditions.evaluate(selector.select(rows, firsts, count));
        for (int i = 0; i < count; i++) {
            var those = new BitSet();
            for (int c = 0; c < holds.length; c++) those.set(c, truths.column(c).values()[i] != 0);
            byCombination[combinations[firsts[i]]] = number(those);
        }
    }

    private int number(BitSet those) {
        return numbers.computeIfAbsent(those, _ -> {
            int cell = met.size();
            met.add(those);
            for (int c = 0; c < holds.length; c++) {
                if (holds[c].length == cell) holds[c] = Arrays.copyOf(holds[c], 2 * cell + 1);
                if (those.get(c)) holds[c][cell] = 1;
            }
            return cell;
        });
    }
}
