package dev.braid.agent.formats;

import dev.braid.frame.Net;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Withholds the lines that repeat a run's first report exactly. They are the totals of a run that ended with that report,
 * unless its targets are listed twice, which only a later report can show.
 */
final class FpingRepeats {
    /** Two mentions of a target wouldn't agree in so many different lines. */
    private static final int MOST_WITHHELD = 100_000;

    private final FpingReports.Listener listener;

    /** How often each line has come. */
    private final Map<FpingSummary, Integer> withheld = new LinkedHashMap<>();

    private final Map<FpingSummary, Integer> passed = new LinkedHashMap<>();
    private List<Net> targets = List.of();
    private int reports;

    FpingRepeats(FpingReports.Listener listener) {
        this.listener = listener;
    }

    /**
     * Takes what may be a first report, and returns those of its lines whose pings are surely new.
     *
     * @param starts where totals could begin
     */
    List<FpingSummary> sift(List<FpingSummary> lines, List<Integer> starts) throws IOException {
        List<Net> named = lines.stream().map(FpingSummary::target).toList();
        if (!named.equals(targets) || withheld.size() + passed.size() > MOST_WITHHELD) wereTotals();
        int start = 0;
        int length = 0;
        for (int each : starts)
            if (repeatedFrom(each, lines) > length) {
                start = each;
                length = repeatedFrom(each, lines);
            }
        if (length == 0) {
            wereMentions();
            return lines;
        }
        var sure = new ArrayList<>(lines);
        sure.subList(start, start + length).clear();
        for (FpingSummary line : lines.subList(0, length)) withheld.merge(line, 1, Integer::sum);
        for (FpingSummary line : sure) passed.merge(line, 1, Integer::sum);
        targets = named;
        reports++;
        return sure;
    }

    /** Whether second mentions could well have given the withheld lines, as for dead or steady hosts. */
    boolean isAmbiguous() {
        return !withheld.isEmpty() && withheld.keySet().stream().noneMatch(FpingSummary::hasSpread);
    }

    /** At the input's end. A single such report is how any short run ends. */
    boolean isInDoubt() {
        return reports > 1 && isAmbiguous();
    }

    void wereTotals() {
        passed.forEach((line, count) -> {
            for (int i = 0; i < count; i++) listener.settled(line);
        });
        forget();
    }

    private void wereMentions() throws IOException {
        for (Map.Entry<FpingSummary, Integer> line : withheld.entrySet())
            for (int i = 0; i < line.getValue(); i++) listener.firstLine(line.getKey());
        forget();
    }

    private void forget() {
        withheld.clear();
        passed.clear();
        reports = 0;
    }

    /** How many of the first lines come again there. After other lines, as of another fping, mere chance must be unlikely. */
    private static int repeatedFrom(int start, List<FpingSummary> lines) {
        int length = 0;
        while (length < start
                && start + length < lines.size()
                && lines.get(length).equals(lines.get(start + length))) length++;
        boolean likely = length == start || lines.stream().limit(length).anyMatch(FpingSummary::hasSpread);
        return likely ? length : 0;
    }
}
