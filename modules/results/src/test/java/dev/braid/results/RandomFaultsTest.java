package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.Replicas;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Overlapping faults and changes from a seed. Run more with {@code -Dbraid.seeds=N -Dbraid.firstSeed=S}. */
class RandomFaultsTest {
    private static final int[] HISTORIES = {0, 5, 60, Stage.UNBOUNDED};
    private static final int FAULTS = 40;

    private final Set<Machine> down = new HashSet<>();
    private Rig rig;
    private SplittableRandom random;
    private long healedMillis;

    static LongStream fewerSeeds() {
        return seeds().limit(Math.ceilDiv(seeds().count(), 4));
    }

    static LongStream seeds() {
        long first = Long.getLong("braid.firstSeed", 0);
        return LongStream.range(first, first + Long.getLong("braid.seeds", 8));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyWindowIsRightAndComesOnceTheFaultsHeal(long seed) {
        run(seed, new Rig(seed));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("fewerSeeds")
    void soItIsWhereTriosAreReadInGroups(long seed) {
        run(seed, new Rig(seed, 15));
        assertThat(rig.knobs.values()).anyMatch(knobs -> knobs.combined > 0);
    }

    private void run(long seed, Rig given) {
        rig = given;
        random = rig.world.forkRandom();
        int stateBytes = random.nextBoolean() ? 2000 : 300_000;
        rig.knobs.values().forEach(knobs -> knobs.stateBytes = stateBytes);
        double loss = random.nextBoolean() ? 0 : 0.02;
        rig.world.network().change(path -> path.loss = loss);
        rig.start(HISTORIES[(int) (seed % HISTORIES.length)]);
        for (int i = 0; i < FAULTS; i++) {
            rig.run(random.nextDouble(5));
            strike();
        }
        rig.run(Math.max(0, healedMillis - rig.world.millis()) / 1000.0 + 20);
        long calm = rig.now();
        rig.run(5);
        assertThat(rig.worstDelayFrom(calm)).as("seed %d", seed).isLessThan(Windows.DEADLINE_MILLIS);
        Console late = rig.read(pick(rig.consoleNodes()), Rig.FIRST);
        rig.run(20);
        assertThat(late.next).as("seed %d", seed).isGreaterThanOrEqualTo(rig.now() - 2);
        for (Replica replica : rig.replicas) {
            if (replica.partition().query() < rig.queries.size()) continue;
            Replicas.Report report = rig.report(replica.node().name(), replica.partition());
            assertThat(report.failure()).isNull();
            assertThat(report.caughtUp()).as("seed %d: %s", seed, replica).isTrue();
        }
    }

    private void strike() {
        Machine machine = pick(rig.world.machines());
        String place = machine.name().substring(0, pick(List.of(1, 2, 4, 4)));
        switch (random.nextInt(10)) {
            case 0, 1 -> takeDown(place, Machine::kill, Machine::start);
            case 2 -> takeDown(random.nextInt(4) == 0 ? "" : place, Machine::losePower, Machine::start);
            case 3 -> takeDown(place, each -> rig.wipe(each.name()), Machine::start);
            case 4 -> takeDown(place, Machine::pause, Machine::resume);
            case 5 -> later(rig.isolate(place));
            case 6 -> later(rig.world.network().cutOneWay(Rig.in(place), Rig.in(pick(Rig.REGIONS))));
            case 7 -> machine.disk().flipBit("");
            case 8 -> placeAnew();
            default -> changeVersion();
        }
    }

    /** Replaces every replica of a zone at once, with no time to catch up. */
    private void placeAnew() {
        Partition old = pick(rig.replicas).partition();
        int slices = old.stage() == ToyQuery.FINAL_STAGE ? 1 : random.nextInt(1, 4);
        rig.replicas.removeIf(replica -> replica.partition().query() == old.query()
                && replica.partition().zone().equals(old.zone()));
        for (int slice = 0; slice < slices; slice++) {
            var partition = new Partition(old.query(), old.stage(), old.zone(), slice, slices);
            Machine one = pick(rig.world.machines());
            Predicate<Machine> elsewhere = Rig.in(one.name().substring(0, 2)).negate();
            rig.place(partition, one.name(), true);
            rig.place(
                    partition,
                    pick(rig.world.machines().stream().filter(elsewhere).toList())
                            .name(),
                    true);
        }
        rig.publish();
    }

    /** Replaces the query or changes its sites, without the word of the nodes that are down. */
    private void changeVersion() {
        Query old = rig.queries.getLast();
        long hold = Math.max(old.firstWindow(), rig.now() + random.nextInt(3));
        Set<Machine> silent = Set.copyOf(down);
        long end = rig.end(old, hold, node -> !silent.contains(rig.world.machine(node)));
        rig.add(
                switch (random.nextInt(3)) {
                    case 0 -> Query.of(old.id() + 1, "q", "", ToyQuery.plan(5, (int) old.id()), end, rig.topology);
                    case 1 -> rig.without(old, end, pick(rig.topology.sites()).name());
                    default -> rig.without(old, end);
                });
    }

    private void takeDown(String place, Consumer<Machine> fault, Consumer<Machine> repair) {
        List<Machine> victims = rig.world.machines().stream()
                .filter(Rig.in(place))
                .filter(down::add)
                .toList();
        victims.forEach(fault);
        later(() -> {
            victims.forEach(repair);
            victims.forEach(down::remove);
        });
    }

    private void later(Runnable heal) {
        long millis = random.nextLong(random.nextInt(20) == 0 ? 300_000 : 15_000);
        healedMillis = Math.max(healedMillis, rig.world.millis() + millis);
        rig.world.after(Duration.ofMillis(millis), heal);
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
