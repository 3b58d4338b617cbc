package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Stops, mends, replacements and suspensions amid restarts and cuts. Every node is read in every life, and no window may ever differ. */
class RandomMendsTest extends TableScenario {
    private static final List<String> INPUTS = List.of(
            "measurements",
            TABLE,
            DERIVED_TABLE,
            "(SELECT * FROM measurements WHERE site = 's1')",
            "HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND)");

    private final Map<NodeId, Reader> readers = new TreeMap<>();
    private final List<Runnable> repairs = new ArrayList<>();
    private RandomGenerator random;
    private String input;
    private long first;
    private int texts;

    static IntStream seeds() {
        return IntStream.range(Integer.getInteger("mends.from", 0), Integer.getInteger("mends.to", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noWindowChangesAndTheLastMendCatchesUp(int seed) {
        random = new SplittableRandom(seed);
        input = any(INPUTS);
        startScript(query("n", input), PLANNER, DrawnGeography.draw(2 + seed % 2, random));
        first = newest().firstWindow();
        cluster.topology.sites().forEach(site -> feed(site.name()));
        readEverywhere();
        for (int step = 0; step < 25; step++) {
            world.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 1000 : 10_000)));
            act();
        }
        repair();
        for (int tries = 0; tries < 3; tries++) {
            world.runFor(Duration.ofSeconds(20));
            ask("POST sites/s1/resume", "");
            if (!newest().isOpen()) replace();
        }
        world.runUntil(this::allAreOnTime, Duration.ofSeconds(60));
        assertThat(allAreOnTime())
                .as(() -> cluster.complaints() + readers + versions())
                .isTrue();
    }

    /** The readers here go on after a gap, where a console would complain. */
    @Override
    void follow() {}

    private void act() {
        List<Machine> some = world.machines().stream()
                .filter(any(List.<Predicate<Machine>>of(
                        any(world.machines())::equals, _ -> random.nextBoolean(), _ -> true)))
                .filter(Machine::isUp)
                .toList();
        switch (random.nextInt(10)) {
            case 0, 1 -> {
                List<Query> running = cluster.catalog().queries().stream()
                        .filter(query -> !cluster.catalog().replicasFor(query).isEmpty())
                        .toList();
                Query blamed = running.isEmpty() ? newest() : any(running);
                some.forEach(machine -> crashOutOfMemory(machine, blamed));
            }
            case 2 -> {
                some.forEach(Machine::losePower);
                repairs.add(() -> some.forEach(Machine::start));
            }
            case 3 -> {
                String site = any(cluster.topology.sites()).name();
                Predicate<Machine> inside = machine -> machine.name().startsWith(site);
                repairs.add(world.network().cut(inside, inside.negate()));
            }
            case 4 -> ask("POST sites/s1/" + any(List.of("suspend", "resume")), "");
            case 5, 6, 7 -> replace();
            default -> repair();
        }
    }

    private void repair() {
        repairs.forEach(Runnable::run);
        repairs.clear();
    }

    private void replace() {
        texts += random.nextInt(4) == 0 ? 0 : 1;
        ask("POST queries", query("n" + texts, input));
    }

    private void ask(String line, String body) {
        NodeId node = any(cluster.topology.nodes()).id();
        if (cluster.running(node) != null) Requests.begin(cluster, node, line, body);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private boolean allAreOnTime() {
        return readers.values().stream().allMatch(reader -> reader.next > Windows.of(world.millis()) - 3);
    }

    private List<String> versions() {
        return cluster.catalog().queries().stream()
                .map(query -> "%n%d: %d to %d, %s"
                        .formatted(
                                query.id(),
                                query.firstWindow() - first,
                                query.endWindow() - first,
                                query.stoppedBecause()))
                .toList();
    }

    private void readEverywhere() {
        for (var node : cluster.topology.nodes())
            if (site(node.site()).consoles() && cluster.running(node.id()) instanceof SimulatedCluster.Running life) {
                Reader reader = readers.compute(
                        node.id(), (_, old) -> old != null && old.life.equals(life) ? old : new Reader(life));
                life.loop().schedule(0, reader::read);
            }
        world.after(Duration.ofMillis(50), this::readEverywhere);
    }

    private final class Reader {
        final SimulatedCluster.Running life;
        long next = first;
        boolean reading;

        Reader(SimulatedCluster.Running life) {
            this.life = life;
        }

        void read() {
            if (reading || !(life.member().results().feed("q") instanceof ResultSeries series)) return;
            next = Math.max(next, series.oldestKeptFor(next));
            if (next >= series.nextWindow()) return;
            reading = true;
            series.read(next, this::take, () -> reading = false);
        }

        private void take(List<ResultWindow> windows) {
            for (ResultWindow window : windows) deliveries.add("q", life.id().name(), window, world.millis());
            next += windows.size();
            reading = false;
        }

        @Override
        public String toString() {
            return (next - first) + (reading ? " being read" : "");
        }
    }
}
