package dev.braid.operators.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.braid.frame.Type;
import java.util.List;

/** What an {@link Operator.Sequence} makes of the rows of a group, which it takes in order. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Succession {
    /** The columns that it adds to each row. */
    List<Type> added(List<Type> input);

    /** Its rows in a window depend on so many earlier windows. If on any, the order begins with the row's time. */
    int historyWindows();

    /**
     * Adds a column's value in the row that is {@code offset} before, and whether there is such a row.
     *
     * @param rangeWindows that row may be at most so many seconds older. With 0 it is of the same window, and needs no time.
     * @param ageWindows a row's time lies so many windows before the one that gives the row, as the start of a TUMBLE does
     */
    record Lag(
            int column,
            int offset,
            int rangeWindows,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long ageWindows) implements Succession {
        public Lag(int column, int offset, int rangeWindows) {
            this(column, offset, rangeWindows, 0);
        }

        /** The ids of stored tables are made of this. */
        @Override
        public String toString() {
            return "Lag[column=" + column + ", offset=" + offset + ", rangeWindows=" + rangeWindows
                    + (ageWindows == 0 ? "" : ", ageWindows=" + ageWindows) + "]";
        }

        @Override
        public List<Type> added(List<Type> input) {
            return List.of(input.get(column), Type.BOOLEAN);
        }

        @Override
        public int historyWindows() {
            return rangeWindows;
        }
    }

    /**
     * For an ASOF JOIN, over the rows of both sides. Gives only those with the boolean {@code takes}, and adds the columns from
     * {@code from} up to {@code to} of the last row that lacks it.
     */
    record Carry(int takes, int from, int to) implements Succession {
        @Override
        public List<Type> added(List<Type> input) {
            return input.subList(from, to);
        }

        @Override
        public int historyWindows() {
            return 0;
        }
    }

    /**
     * Holds rows back until their group has had none for the gap, and adds the session's start and end. A run of rows that goes on is
     * cut at the greatest length, and from then on at each multiple of that on the clock. Cuts counted from its start would depend on a past of any length.
     */
    record Sessions(int gapWindows, int longestWindows) implements Succession {
        @Override
        public List<Type> added(List<Type> input) {
            return List.of(Type.TIMESTAMP, Type.TIMESTAMP);
        }

        @Override
        public int historyWindows() {
            return 2 * longestWindows + gapWindows;
        }

        /** Whether a run that began in one window is cut as another ends. */
        public boolean cutsAfter(long firstWindow, long window) {
            long length = window + 1 - firstWindow;
            return length == longestWindows || (length > longestWindows && (window + 1) % longestWindows == 0);
        }
    }
}
