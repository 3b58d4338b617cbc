package dev.braid.ingest.closing;

import dev.braid.ingest.store.SourceId;
import java.util.ArrayList;
import java.util.List;

/**
 * The sources whose {@link Habits} lose their own rows or hold the site's windows, by what would cure that.
 *
 * @param seldom those that send less often than once a second
 * @param behind those whose batches always end well before the present
 * @param lagMillis by how much, for the first of those
 * @param unsteady those that are often given up on for no such reason
 * @param undeclared those that have held a window past its deadline, and declare no failover time
 */
public record Culprits(
        List<SourceId> seldom,
        List<SourceId> behind,
        long lagMillis,
        List<SourceId> unsteady,
        List<SourceId> undeclared) {

    static Culprits among(Iterable<Source> sources, long nowAt) {
        List<SourceId> seldom = new ArrayList<>(), behind = new ArrayList<>();
        List<SourceId> unsteady = new ArrayList<>(), undeclared = new ArrayList<>();
        long lagMillis = 0;
        for (Source source : sources) {
            Habits habits = source.habits;
            if (habits.hasHeldWindows(nowAt) && !source.lease.hasFailoverTime()) undeclared.add(source.id);
            if (!source.awaited && habits.lagsSteadily(nowAt)) {
                if (behind.isEmpty()) lagMillis = habits.lagMillis();
                behind.add(source.id);
            } else if (habits.sendsSeldom()) seldom.add(source.id);
            else if (habits.lapsesOften(nowAt)) unsteady.add(source.id);
        }
        return new Culprits(seldom, behind, lagMillis, unsteady, undeclared);
    }
}
