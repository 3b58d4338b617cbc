package dev.braid.lab.plan;

import java.util.ArrayList;
import java.util.List;

/** A query that a console follows from {@code atMillis} on, and the windows that it must get. */
public record Following(String query, long atMillis, long firstWindow, long lastWindow) {
    /** Every console follows the first standing query, some others in rotation, and all that come at run time. */
    public static List<Following> of(
            int console, Scenario scenario, List<CheckedQuery> standing, Clock clock, long endMillis) {
        long last = endMillis / 1000 - 1;
        int others = Math.min(scenario.consoles().queriesEach(), standing.size()) - 1;
        var followed = new ArrayList<Following>();
        for (int i = -1; i < others; i++) {
            CheckedQuery query = standing.get(i < 0 ? 0 : 1 + (console * others + i) % (standing.size() - 1));
            followed.add(new Following(query.name(), clock.startMillis(), clock.firstWindow(), last));
        }
        for (Scenario.RunTimeQuery query : scenario.queries().runTime())
            followed.add(new Following(
                    query.name(),
                    clock.millisAt(query.at()),
                    clock.firstMeasuredWindow() + query.from(),
                    Math.min(last, clock.firstMeasuredWindow() + query.until() - 1)));
        return followed;
    }

    public Following upTo(long window) {
        return new Following(query, atMillis, firstWindow, Math.min(lastWindow, window));
    }
}
