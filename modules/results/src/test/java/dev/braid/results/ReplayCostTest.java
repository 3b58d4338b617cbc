package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.world.CpuCosts;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** What a region of 17 trios pays for a history that no replica has kept. */
class ReplayCostTest {
    private static final int HISTORY = 30, TRIOS = 17;

    private final Rig rig = new Rig(4, TRIOS - 2);

    @Test
    void theTriosTogetherSendNoMoreThanTheSocketHolds() {
        int frameBytes = 20_000;
        rig.knobs.values().forEach(knobs -> knobs.frameBytes = frameBytes);
        rig.start(HISTORY).run(40.5);
        rig.world.machine("a1-1").costs = CpuCosts.MEASURED;
        rig.isolate("aC");
        rig.run(2);
        var bytes = new AtomicLong();
        rig.world.network().tap((path, datagram) -> {
            if (path.to.name().equals("a1-1")) bytes.addAndGet(datagram.length);
        });
        rig.recount(1, Rig.FIRST, _ -> true, (timeline, change) -> timeline.without("aC", List.of("aC"), change));
        rig.run(5);
        rig.assertCurrent();
        // Two edges, and two members of each trio.
        long needed = 2L * 2 * TRIOS * frameBytes * (HISTORY + 8);
        assertThat(bytes.get()).isLessThan(needed * 5 / 4);
    }

    @Test
    void aRegionalFeedTakesItsHistoryFromTheFramesOfItsQuery() {
        rig.start(HISTORY).run(40.5);
        assertThat(siteRunsForAFeed(rig.queries.getFirst().plan())).isLessThan(TRIOS * 2 * HISTORY);
    }

    /** Its console holds each window against its own plan. */
    @Test
    void aFeedWithAnotherPlanComputesItsOwn() {
        rig.start(HISTORY).run(40.5);
        assertThat(siteRunsForAFeed(ToyQuery.plan(HISTORY, 1))).isGreaterThan(TRIOS * 2 * HISTORY);
    }

    private long siteRunsForAFeed(QueryPlan whole) {
        long before = siteRuns();
        QueryPlan plan = whole.within("a");
        long open = Query.OPEN;
        rig.consoles.add(new Console(rig, "a1-3", "q.a", rig.now()));
        rig.add(new Query(
                2,
                "q.a",
                "",
                plan,
                rig.now(),
                open,
                null,
                open,
                Rig.FIRST,
                Zones.trios(rig.topology, plan),
                List.of()));
        rig.run(4);
        rig.assertCurrent();
        return siteRuns() - before;
    }

    private long siteRuns() {
        return rig.knobs.values().stream().mapToLong(knobs -> knobs.siteRuns).sum();
    }
}
