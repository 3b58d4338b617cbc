package dev.braid.operators;

import dev.braid.frame.Schema;
import dev.braid.operators.plan.ResultInput;
import java.util.ArrayDeque;
import java.util.List;

/** The marks that a reader's windows take from one input. Both the input's windows and the reader's must come in order. */
public final class InheritedMarks {
    /** Consecutive windows with the same marks. */
    private record Run(long first, long last, ResultMarks marks) {}

    private final ResultInput input;
    private final ArrayDeque<Run> runs = new ArrayDeque<>();

    public InheritedMarks(ResultInput input) {
        this.input = input;
    }

    /** Takes note of one of the input's windows. */
    public void add(long window, ResultMarks own, long moreRows, Schema columns) {
        ResultMarks marks = own.and(new ResultMarks(moreRows > 0 || input.lackingIn(columns) != null, List.of()));
        if (marks.equals(ResultMarks.NONE)) return;
        boolean goesOn = !runs.isEmpty()
                && runs.getLast().last == window - 1
                && runs.getLast().marks.equals(marks);
        runs.add(new Run(goesOn ? runs.removeLast().first : window, window, marks));
    }

    /** For one of the reader's windows, once all that it looks back on have been added. */
    public ResultMarks of(long window) {
        while (!runs.isEmpty() && runs.getFirst().last < window - input.oldest()) runs.removeFirst();
        return runs.stream()
                .filter(run -> run.first <= window - input.newest())
                .map(Run::marks)
                .reduce(ResultMarks.NONE, ResultMarks::and);
    }
}
