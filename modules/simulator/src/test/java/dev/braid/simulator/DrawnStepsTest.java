package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.api.Api;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import dev.braid.simulator.check.ArrivalWatch;
import dev.braid.simulator.check.Layer;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.upgrade.OwnerMark;
import dev.braid.wire.Formats;
import dev.braid.world.Machine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator obeys the commands and forces nothing, below a drawn stack of readers and with a retention of a minute. Every console must get every
 * window, and each must equal its model. {@code -Dsteps.first=N -Dsteps.seeds=COUNT} draws more.
 */
class DrawnStepsTest extends OutageScenario {
    private static final Logger LOG = LoggerFactory.getLogger(DrawnStepsTest.class);
    private static final Planner PLANNER = new RememberingPlanner();
    private static final NodeId ASKED = new NodeId("s0-1");
    private static final List<String> BASES = List.of("everywhere", "at_s2");
    private static final List<String> EXTRAS =
            List.of("", ", MAX(rtt_us) AS most", ", MIN(rtt_us) AS least, MAX(rtt_us) AS most");

    /** A release whose plans give the same rows by other bytes. */
    private record NextPlanner(Planner planner) implements Planner {
        @Override
        public Planner reading(Map<String, Results> queries) {
            return new NextPlanner(planner.reading(queries));
        }

        @Override
        public List<Declaration> plan(List<String> earlier, String script) {
            return planner.plan(earlier, script).stream()
                    .map(each -> each instanceof DeclaredQuery query
                            ? new DeclaredQuery(
                                    query.name(),
                                    query.sql(),
                                    query.plan().weighingShownColumns(),
                                    query.replace(),
                                    query.reads())
                            : each)
                    .toList();
        }

        @Override
        public List<Outline> outline(String script) {
            return planner.outline(script);
        }
    }

    @TempDir
    Path scratch;

    private SplittableRandom random;
    private int upgrades;
    private boolean isRetired;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("steps.seeds", 2)).map(seed -> seed + Long.getLong("steps.first", 0));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noStepCostsAQueryAWindowOrARow(long seed) throws IOException {
        random = new SplittableRandom(seed);
        var script = new StringBuilder(RoutineOutageTest.SQL.replaceFirst("(?s)CREATE QUERY.*", ""));
        for (String name : BASES) script.append(base(name, ""));
        var names = new ArrayList<>(BASES);
        for (int level = 0; level < 5; level++) {
            Layer layer = level == 0 ? new Layer(Layer.Shape.NEWEST, any(BASES), "", 2) : Layer.draw(names, random);
            script.append("CREATE QUERY r" + level + " AS " + layer.sql() + ";");
            names.add("r" + level);
        }
        LOG.info("{}", script);
        start(seed, 4, script.toString());
        // A source's first batch may be late, and its log is gone by the end.
        var arrivals = new ArrivalWatch(cluster, sources);
        arrivals.start();
        obey("PUT retention", "{\"retention_s\": 60}");
        for (int step = 0; step < 6; step++) {
            int kind = random.nextInt(8);
            LOG.info("Step {}", kind);
            switch (kind) {
                case 0, 1 -> obey("POST queries", base(any(BASES), any(EXTRAS)));
                case 2 -> suspend();
                case 3 -> retire();
                case 4 -> upgrade();
                case 5 -> stopWhatMayStop();
                case 6 -> besideADeadNode(() -> obey("POST queries", base(any(BASES), any(EXTRAS))));
                default -> besideADeadNode(this::upgrade);
            }
            run(random.nextDouble(1, 40));
            await(120, () -> consoles.stream().noneMatch(Console::isLagging));
        }
        upgrade();
        run(45);
        await(120, () -> consoles.stream().noneMatch(Console::isLagging));
        sources.forEach(SimulatedSource::stop);
        checkResults(arrivals);
    }

    private static String base(String name, String extra) {
        return "CREATE OR REPLACE QUERY " + name + " AS SELECT site AS k, COUNT(*) AS v" + extra + " FROM measurements"
                + (name.equals("at_s2") ? " WHERE site = 's2'" : "") + " GROUP BY site;";
    }

    private void suspend() throws IOException {
        Runnable heal = random.nextBoolean() ? cut("s2") : () -> {};
        run(random.nextDouble(10));
        obey("POST sites/s2/suspend", "");
        run(random.nextDouble(5, 160));
        if (random.nextInt(3) == 0) upgrade();
        heal.run();
        obey("POST sites/s2/resume", "");
    }

    private void retire() {
        if (isRetired) return;
        isRetired = true;
        obey("POST sites/s3/suspend", "");
        sources.stream().filter(source -> source.site.name().equals("s3")).forEach(SimulatedSource::stop);
        for (Node node : cluster.topology.site("s3").nodes()) obey("POST nodes/" + node.id() + "/drain", "");
        await(
                300,
                () -> cluster.catalog().replicas().stream()
                        .noneMatch(replica -> replica.node().name().startsWith("s3-")));
        run(30);
        switchOff("s3");
        obey("DELETE sites/s3?force=true", "");
    }

    /** Every node converts its data, and every other release has new plans. */
    private void upgrade() throws IOException {
        Planner planner = upgrades++ % 2 == 0 ? new NextPlanner(PLANNER) : PLANNER;
        List<Machine> up = world.machines().stream().filter(Machine::isUp).toList();
        up.forEach(Machine::kill);
        for (Machine machine : world.machines()) {
            Map<String, byte[]> disk = machine.disk().copy();
            disk.put(
                    OwnerMark.FILE,
                    new OwnerMark(Formats.STORAGE - 1, "node").text().getBytes(StandardCharsets.UTF_8));
            machine.disk().restore(Upgrades.of(disk, planner, scratch));
        }
        up.forEach(Machine::start);
        run(20);
    }

    private void stopWhatMayStop() {
        List<String> names = random.ints(0, 8)
                .distinct()
                .limit(random.nextInt(1, 4))
                .mapToObj(n -> "s" + n / 4 + "-" + (1 + n % 4))
                .toList();
        if (!obey("GET ok-to-stop?nodes=" + String.join(",", names), "")
                .path("ok")
                .asBoolean()) return;
        names.forEach(name -> world.machine(name).kill());
        run(15);
        assertThat(consoles).as("without %s", names).noneMatch(Console::isLagging);
        names.forEach(name -> world.machine(name).start());
        run(15);
    }

    private interface Step {
        void take() throws IOException;
    }

    /** It has no seat in a trio, since a full stop needs all of those back. */
    private void besideADeadNode(Step step) throws IOException {
        Machine dead = world.machine(any(cluster.catalog().topology().nodes().stream()
                .filter(node -> !node.site().equals("s3") && !node.id().equals(ASKED))
                .filter(node -> cluster.catalog().topology().trios().stream()
                        .noneMatch(trio -> trio.members().contains(node.id())))
                .map(node -> node.id().name())
                .toList()));
        dead.losePower();
        run(random.nextDouble(20));
        step.take();
        await(120, () -> consoles.stream().noneMatch(Console::isLagging));
        dead.start();
    }

    /** A command that is refused for now is run again. */
    private JsonNode obey(String line, String body) {
        LOG.info("{} {}", line, body);
        for (long end = now() + 300; ; run(3)) {
            List<Api.Response> answer = Requests.begin(cluster, ASKED, line, body);
            if (!world.runUntil(() -> !answer.isEmpty(), Duration.ofSeconds(40))) continue;
            JsonNode page = Requests.json(answer.getFirst());
            if (answer.getFirst().status() == 200) return page;
            assertThat(now()).as("%s: %s", line, page).isLessThan(end);
        }
    }

    private String any(List<String> some) {
        return some.get(random.nextInt(some.size()));
    }
}
