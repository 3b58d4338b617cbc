package dev.braid.replica.run;

import dev.braid.catalog.Baseline;
import java.util.Map;

/**
 * What a run starts from: a state, or else nothing but its tables' rows.
 *
 * @param baselines for an empty state, those of the tables that have no shares, by their operators
 */
record Origin(Snapshot state, Map<Integer, Baseline> baselines) {
    static Origin of(Snapshot state) {
        return new Origin(state, Map.of());
    }
}
