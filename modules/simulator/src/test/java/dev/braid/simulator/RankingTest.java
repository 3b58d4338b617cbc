package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Site;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.client.Traffic;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A top N whose regions wait for the winners only when they have many groups. */
class RankingTest {
    private static final String STREAMS = """
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
""";
    private static final Planner PLANNER = new RememberingPlanner();

    private final List<SimulatedSource> sources = new ArrayList<>();
    private final List<Console> consoles = new ArrayList<>();
    private SimulatedCluster cluster;
    private World world;

    @Test
    void fewGroupsTakeNoLongerThanOnePass() {
        start(
                PLANNER,
                query("adapting", "auto", "MAX") + query("single", "off", "MAX") + query("ranked", "always", "MAX"));
        List<Deliveries> each = List.of(new Deliveries(), new Deliveries(), new Deliveries());
        follow("adapting", each.get(0));
        follow("single", each.get(1));
        follow("ranked", each.get(2));
        world.runFor(Duration.ofSeconds(10));
        assertThat(medianMillis(each.get(0)))
                .isLessThan(medianMillis(each.get(1)) + 20)
                .isLessThan(medianMillis(each.get(2)) - 48);
        // The median of ten windows wavers by more than the next limit leaves.
        world.runFor(Duration.ofSeconds(50));
        assertThat(medianMillis(each.get(0)))
                .isLessThan(medianMillis(each.get(1)) + 20)
                .isLessThan(medianMillis(each.get(2)) - 50);
    }

    @Test
    void regionsOnEitherSideOfTheLimitGiveTheSameResultsThroughACrash() {
        Planner lowLimit = new Planner() {
            @Override
            public List<Outline> outline(String script) {
                return PLANNER.outline(script);
            }

            @Override
            public List<Declaration> plan(List<String> earlier, String script) {
                return PLANNER.plan(earlier, script).stream()
                        .map(it -> it instanceof Planner.DeclaredQuery query
                                ? new Planner.DeclaredQuery(
                                        query.name(), query.sql(), withFewGroups(query.plan(), 8), query.replace())
                                : it)
                        .toList();
            }
        };
        start(lowLimit, query("a", "auto", "MAX") + query("b", "auto", "MIN"));
        assertThat(cluster.catalog().sharedJobs()).hasSize(1);
        var deliveries = new Deliveries();
        follow("a", deliveries);
        follow("b", deliveries);
        long first = Windows.of(world.millis());
        Machine victim = cluster.machine(cluster.catalog().replicas().stream()
                .filter(replica -> replica.partition().stage() == 4)
                .findFirst()
                .orElseThrow()
                .node());
        world.runFor(Duration.ofSeconds(3));
        victim.kill();
        world.runFor(Duration.ofSeconds(4));
        victim.start();
        world.runFor(Duration.ofSeconds(10));
        assertThat(consoles).noneMatch(Console::isLagging);
        assertThat(deliveries.lateFrom(first)).isEmpty();
        sources.forEach(SimulatedSource::stop);
        world.runUntil(() -> sources.stream().allMatch(SimulatedSource::finished), Duration.ofSeconds(30));
        new ResultCheck(cluster, sources, deliveries).run();
    }

    private static String query(String name, String mode, String other) {
        return """
                CREATE QUERY %s WITH (rank_first = '%s') AS
                SELECT PREFIX(target, 24, 48) AS prefix, COUNT(*) - COUNT(rtt_us) AS lost, %s(rtt_us) AS other
                FROM measurements GROUP BY 1 HAVING lost > 0 ORDER BY lost DESC, prefix LIMIT 2;
                """.formatted(name, mode, other);
    }

    private static QueryPlan withFewGroups(QueryPlan plan, int few) {
        List<Stage> stages = plan.stages().stream()
                .map(it -> new Stage(
                        it.scope(),
                        it.stream(),
                        it.reach(),
                        it.inputs(),
                        it.historyWindows(),
                        it.splittable(),
                        new String(it.program(), StandardCharsets.UTF_8)
                                .replace(":12000", ":" + few)
                                .getBytes(StandardCharsets.UTF_8)))
                .toList();
        return new QueryPlan(plan.encodingVersion(), plan.output(), stages);
    }

    private static long medianMillis(Deliveries deliveries) {
        long[] delays = deliveries.delaysMillis();
        return delays[delays.length / 2];
    }

    private void start(Planner planner, String queries) {
        world = new World(1);
        var file = ClusterFile.of(DrawnGeography.draw(7, world.forkRandom()), new byte[32], STREAMS + queries);
        cluster = new SimulatedCluster(world, file, planner, 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        StreamDefinition stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        for (Site site : cluster.topology.sites())
            sources.add(new SimulatedSource(
                    cluster, site, stream, sources.size(), SimulatedSource.Manner.HEDGING, Traffic.USUAL));
        sources.forEach(SimulatedSource::start);
        world.runFor(Duration.ofSeconds(3));
    }

    private void follow(String name, Deliveries deliveries) {
        for (Site site : cluster.topology.sites())
            if (site.consoles())
                consoles.add(new Console(cluster, site, 0, name, Windows.of(world.millis()), deliveries));
    }
}
