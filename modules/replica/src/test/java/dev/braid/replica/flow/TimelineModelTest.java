package dev.braid.replica.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.braid.catalog.Timeline;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every sequence of four changes to two sites, or folds, against a plain table of which windows count which site. */
class TimelineModelTest {
    private static final List<String> SITES = List.of("a", "b");
    private static final int WINDOWS = 5;
    private static final int STEPS = 4;

    /** @param absent a bit for each window, by site */
    private record State(Timeline timeline, int[] absent) {
        boolean lacks(int site, long window) {
            return (absent[site] >> window & 1) == 1;
        }
    }

    private int states;

    @Test
    void aTimelineNamesTheRightSitesAndFencesEveryWindowThatAnOlderOneHasWrong() {
        explore(new ArrayList<>(List.of(new State(Timeline.beginningWithout(List.of()), new int[SITES.size()]))));
        assertThat(states).isGreaterThan(10_000);
    }

    private void explore(List<State> past) {
        State now = past.getLast();
        check(past, now);
        if (past.size() > STEPS) return;
        var next = new ArrayList<State>();
        if (now.timeline.changes().size() > 1) next.add(new State(now.timeline.folded(), now.absent));
        for (long window = Math.max(1, now.timeline.computedFrom()); window < WINDOWS; window++)
            for (int site = 0; site < SITES.size(); site++) {
                String name = SITES.get(site);
                var change = new Timeline.Change(window, past.size(), 0);
                int[] without = now.absent.clone();
                without[site] |= -1 << window;
                next.add(new State(now.timeline.without(name, List.of(name), change), without));
                int[] with = now.absent.clone();
                with[site] &= ~(-1 << window);
                next.add(new State(now.timeline.with(name, change), with));
            }
        for (State state : next) {
            past.add(state);
            explore(past);
            past.removeLast();
        }
    }

    private void check(List<State> past, State now) {
        states++;
        Timeline timeline = now.timeline;
        for (int site = 0; site < SITES.size(); site++)
            for (long window = 0; window < WINDOWS; window++) {
                boolean lacks = now.lacks(site, window);
                if (window >= timeline.computedFrom()) {
                    if (lacks != (timeline.firstCounting(SITES.get(site), window) != window))
                        fail("%s has %s wrong in window %d", timeline, SITES.get(site), window);
                    if (lacks != now.lacks(site, startOfEpoch(timeline, window)))
                        fail("%s changes within the epoch of window %d", timeline, window);
                }
                for (State stale : past)
                    if (stale.lacks(site, window) != lacks && window < timeline.knownBefore(stale.timeline.version()))
                        fail("%s lets window %d pass to a node that knows %s", timeline, window, stale.timeline);
            }
    }

    private static long startOfEpoch(Timeline timeline, long window) {
        return timeline.changes().stream()
                .mapToLong(Timeline.Change::window)
                .filter(first -> first <= window)
                .max()
                .orElseThrow();
    }
}
