package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Outliner;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.SqlException;
import dev.braid.platform.Loop;
import dev.braid.replica.flow.Horizons;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the queries of earlier releases whose text asks for earlier rows than their stored plan reads, since their answers are wrong. */
public final class StoredTexts {
    private static final Logger LOG = LoggerFactory.getLogger(StoredTexts.class);
    private static final int MOST_MEANINGS = 16;

    private final Loop loop;
    private final Planner planner;
    private final Map<Long, Optional<String>> faults = new HashMap<>();
    private boolean busy;

    public StoredTexts(Loop loop, Planner planner) {
        this.loop = loop;
        this.planner = planner;
    }

    /** Plans one text at a time, off the loop. Feeds go with their query. */
    public void review(ClusterState state, Draft draft) {
        faults.keySet().removeIf(id -> state.findQuery(id) == null);
        for (Query query : state.catalog().queries()) {
            if (!query.isOpen() || query.isRegionalFeed()) continue;
            Optional<String> fault = faults.get(query.id());
            if (fault != null) fault.ifPresent(reason -> Stops.note(state, draft, query.id(), reason));
            else if (state.definitions().bindings().containsKey(Definitions.key(query)))
                faults.put(query.id(), Optional.empty());
            else if (!busy) {
                busy = true;
                loop.offload(Loop.Priority.QUERY, () -> faultOf(query, state.definitions()), found -> {
                    busy = false;
                    faults.put(query.id(), found);
                });
            }
        }
    }

    /**
     * Those releases didn't note which of a view's texts a query was planned on. So it is spared if any gives a plan that looks no
     * further back than its own.
     */
    private Optional<String> faultOf(Query query, Definitions definitions) {
        Optional<String> fault = Optional.empty();
        try {
            var outliner = new Outliner(planner);
            Collection<String> names = outliner.of(query.sql()).mentions();
            var tried = new HashSet<BitSet>();
            for (int place = definitions.all().size(); place >= 0 && tried.size() < MOST_MEANINGS; place--) {
                BitSet meaning = definitions.reached(names, place, outliner);
                if (!tried.add(meaning)) continue;
                try {
                    if (planner.planStored(definitions.texts(meaning), query.sql())
                                            .getFirst()
                                    instanceof Planner.DeclaredQuery declared
                            && Horizons.lookBack(declared.plans().getLast()) <= Horizons.lookBack(query.plan()))
                        return Optional.empty();
                } catch (SqlException refusal) {
                    if (refusal.asksForEarlierRows() && fault.isEmpty())
                        fault = Optional.of("an earlier release accepted its text, but its answers are wrong: "
                                + refusal.getMessage());
                }
            }
        } catch (RuntimeException | StackOverflowError | AssertionError failure) {
            // No text may stop the node, even by finding a fault in the planner.
            LOG.error("The text of {} could not be checked", query.name(), failure);
        }
        return fault;
    }
}
