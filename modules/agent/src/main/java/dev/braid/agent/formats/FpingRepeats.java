package dev.braid.agent.formats;

import dev.braid.agent.formats.FpingRun.Line;
import java.util.ArrayList;
import java.util.List;

/**
 * Withholds the lines that repeat a first report exactly. They are the totals of a run that ended with that report, unless its
 * targets are listed twice, which only later lines can show.
 */
final class FpingRepeats {
    /** Rows count when they are sent, so they can't wait for long. */
    private static final int MOST_WITHHELD_REPEATS = 3;

    private final List<Line> withheld = new ArrayList<>();
    private int withheldRepeats;
    private long repeats;
    private long repeatsWithSpread;

    void withhold(List<Line> repeat) {
        withheld.addAll(repeat);
        withheldRepeats++;
        repeats++;
        if (repeat.stream().anyMatch(line -> line.pings().hasSpread())) repeatsWithSpread++;
    }

    boolean hasHadAny() {
        return repeats > 0;
    }

    boolean isOverfull() {
        return withheldRepeats > MOST_WITHHELD_REPEATS;
    }

    /** One repeat is how any short run ends. Two mentions of a dead or steady host go on agreeing, and those of others hardly do. */
    boolean isInDoubt() {
        return withheldRepeats > 0 && repeats > 1 && repeatsWithSpread < 2;
    }

    /** A whole list of several targets is hardly ever given twice. */
    boolean couldBeMentions() {
        return repeats > 1 || withheld.size() == 1;
    }

    List<Line> release() {
        List<Line> released = List.copyOf(withheld);
        withheld.clear();
        withheldRepeats = 0;
        return released;
    }
}
