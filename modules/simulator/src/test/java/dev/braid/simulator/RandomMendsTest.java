package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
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

    private final List<Runnable> repairs = new ArrayList<>();
    private RandomGenerator random;
    private NodeReaders readers;
    private String count = "COUNT(*)";
    private Runnable calm = () -> {};
    private String input;
    private long first;
    private int texts;

    static IntStream seeds() {
        return IntStream.range(Integer.getInteger("mends.from", 0), Integer.getInteger("mends.to", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noWindowChangesAndTheLastMendCatchesUp(int seed) {
        play(seed, 2 + seed % 2, "", this::act);
    }

    /** With few sites, one node often has all of the query's input. */
    @ParameterizedTest
    @MethodSource("seeds")
    void norWhenNodesLoseOnlyDatagramsOrFailAlone(int seed) {
        var frail = new FrailFunction(seed);
        count = frail.of("COUNT(*)");
        calm = frail::reset;
        play(seed, 1 + seed % 2, FrailFunction.DECLARATION, () -> {
            switch (random.nextInt(8)) {
                case 0, 1 -> cutDatagrams(any(world.machines())::equals);
                case 2 -> frail.overflowAtCall(1 + random.nextInt(3));
                default -> act();
            }
        });
    }

    private void play(int seed, int sites, String declarations, Runnable action) {
        random = new SplittableRandom(seed);
        input = any(INPUTS).replace("s1", sites == 1 ? "s0" : "s1");
        startScript(
                declarations + text("n"),
                PLANNER,
                sites == 1 ? DrawnGeography.ofSize(3 + random.nextInt(2), random) : DrawnGeography.draw(sites, random));
        first = newest().firstWindow();
        cluster.topology.sites().forEach(site -> feed(site.name()));
        readers = new NodeReaders(cluster, "q", first, deliveries);
        for (int step = 0; step < 25; step++) {
            world.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 1000 : 10_000)));
            action.run();
        }
        calm.run();
        repair();
        for (int tries = 0; tries < 3; tries++) {
            world.runFor(Duration.ofSeconds(20));
            ask("POST sites/s1/resume", "");
            if (!newest().isOpen()) replace();
        }
        world.runUntil(readers::areOnTime, Duration.ofSeconds(60));
        assertThat(readers.areOnTime())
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

    private void cutDatagrams(Predicate<Machine> away) {
        repairs.add(world.network().cutDatagrams(away, away.negate()));
        if (random.nextBoolean()) repairs.add(world.network().cutDatagrams(away.negate(), away));
    }

    private void repair() {
        repairs.forEach(Runnable::run);
        repairs.clear();
    }

    private void replace() {
        texts += random.nextInt(4) == 0 ? 0 : 1;
        ask("POST queries", text("n" + texts));
    }

    private String text(String column) {
        return query(column, input).replace("COUNT(*)", count);
    }

    private void ask(String line, String body) {
        NodeId node = any(cluster.topology.nodes()).id();
        if (cluster.running(node) != null) Requests.begin(cluster, node, line, body);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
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
}
