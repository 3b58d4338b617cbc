package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.simulator.check.ExportCheck;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** One node fails at some step of a change of layout, and stays so. Saving and results go on, and nothing is lost. */
class LayoutFaultsTest extends TrioScenario {
    enum Fault {
        KILL,
        PAUSE,
        FILL
    }

    private Machine victim;

    /** The delays span the versions of a change, and the merge between them. */
    static Stream<Arguments> faults() {
        return Stream.of(Fault.values())
                .flatMap(fault -> IntStream.rangeClosed(1, 4)
                        .boxed()
                        .flatMap(
                                node -> IntStream.of(0, 8, 150).mapToObj(millis -> Arguments.of(fault, node, millis))));
    }

    @ParameterizedTest
    @MethodSource("faults")
    void asASeatMoves(Fault fault, int node, int millis) {
        cores = millis == 8 ? 4 : 1;
        long from = startProbed();
        whenCatalog(() -> cluster.topology.trio("s0").members().contains(new NodeId("s0-4")), fault, node, millis);
        send("POST nodes/s0-1/replace", "{\"with\": \"s0-4\"}");
        assertGoesOn(from);
        await(() -> cluster.topology.trio("s0").members().contains(new NodeId("s0-4"))
                && cluster.topology.trio("s0").heir() == null);
    }

    @ParameterizedTest
    @EnumSource
    void asALentSeatGoesBack(Fault fault) {
        long from = startProbed();
        world.machine("s0-1").kill();
        await(() -> !cluster.topology.trio("s0").guests().isEmpty());
        whenCatalog(() -> cluster.topology.trio("s0").members().contains(new NodeId("s0-1")), fault, 2, 0);
        world.machine("s0-1").start();
        assertGoesOn(from);
        await(() -> site("s0").isAsFounded());
    }

    @ParameterizedTest
    @MethodSource("faults")
    void asATrioIsAdded(Fault fault, int node, int millis) {
        long from = startProbed();
        whenCatalog(() -> cluster.catalog().isOpened("s0+2"), fault, 2 + node, millis);
        list(FIRST, SECOND);
        assertGoesOn(from);
        await(() -> bucketsOf("s0+2") == 60);
    }

    @ParameterizedTest
    @MethodSource("faults")
    void asTheFirstTableIsMade(Fault fault, int node, int millis) {
        long from = startProbed();
        whenCatalog(() -> cluster.topology.tableTrio() != null, fault, node, millis);
        await(() -> cluster.topology.tableTrio() != null || send("POST sql", OWNERS) == 200);
        world.runFor(Duration.ofSeconds(10));
        assertThat(send("POST sql", "INSERT INTO owners VALUES (1, 1)")).isEqualTo(200);
        assertGoesOn(from);
    }

    @ParameterizedTest
    @EnumSource
    void asATrioRetires(Fault fault) {
        startWith(2);
        long from = Windows.of(world.millis());
        IntStream.range(0, 4).forEach(this::probe);
        whenCatalog(() -> cluster.topology.trio("s0+2").members().contains(new NodeId("s0-2")), fault, 6, 0);
        list(FIRST);
        assertGoesOn(from);
        await(() -> ingestList().size() == 1);
    }

    @ParameterizedTest
    @EnumSource
    void asShardsAreAdded(Fault fault) {
        long from = startProbed();
        cluster.cores = 4;
        whenCatalog(() -> site("s0").shards().size() > 1, fault, 3, 0);
        for (NodeId member : cluster.topology.trio("s0").members()) {
            world.runFor(Duration.ofSeconds(3));
            cluster.machine(member).kill();
            cluster.machine(member).start();
        }
        assertGoesOn(from);
        await(() -> bucketsOf("s0/3") > 0);
    }

    @ParameterizedTest
    @EnumSource
    void whileShardsAreSpare(Fault fault) {
        long from = startProbed();
        cluster.cores = 4;
        world.machines().forEach(machine -> machine.heavyMicrosPerSecond = 1);
        for (NodeId member : cluster.topology.trio("s0").members()) {
            world.runFor(Duration.ofSeconds(3));
            cluster.machine(member).kill();
            cluster.machine(member).start();
        }
        await(() -> site("s0").shards().size() == 3);
        world.runFor(Duration.ofSeconds(30));
        whenCatalog(() -> true, fault, 3, 0);
        send("POST sql", OWNERS);
        assertGoesOn(from);
        assertThat(site("s0").buckets().newestPlan()).isZero();

        world.machines().forEach(machine -> machine.heavyMicrosPerSecond = 0);
        await(() -> bucketsOf("s0/3") > 0);
        assertGoesOn(from);
    }

    @Test
    void aMoveToADiskThatFillsIsNotTriedAgainAtOnce() {
        long from = startProbed();
        world.runFor(Duration.ofSeconds(10));
        var moves = new AtomicInteger();
        cluster.onChange((before, _) -> {
            if (before.topology().trio("s0").heir() == null
                    && cluster.topology.trio("s0").heir() != null) moves.incrementAndGet();
        });
        cluster.onChange((_, _) -> world.machine("s0-4").disk().capacityBytes = cluster.topology
                                .trio("s0")
                                .heir()
                        == null
                ? 1L << 30
                : world.machine("s0-4").disk().usedBytes());
        list("[\"s0-1\", \"s0-2\", \"s0-4\"]");
        keysAfter(30);
        assertThat(moves.get()).isBetween(1, 2);
        assertThat(deliveries.lateFrom(from + 5)).isEmpty();
    }

    private long startProbed() {
        startWith(1);
        IntStream.range(0, 4).forEach(this::probe);
        world.runFor(Duration.ofSeconds(3));
        if (cores > 1) await(() -> bucketsOf("s0/3") > 0);
        return Windows.of(world.millis()) - 3;
    }

    private void whenCatalog(BooleanSupplier step, Fault fault, int node, int millis) {
        cluster.onChange((_, _) -> {
            if (victim != null || !step.getAsBoolean()) return;
            victim = world.machine("s0-" + node);
            world.after(Duration.ofMillis(millis), () -> {
                switch (fault) {
                    case KILL -> victim.kill();
                    case PAUSE -> victim.pause();
                    case FILL -> victim.disk().capacityBytes = victim.disk().usedBytes();
                }
            });
        });
    }

    private void assertGoesOn(long from) {
        await(() -> victim != null);
        world.runFor(Duration.ofSeconds(15));
        assertThat(console.nextWindow()).as(cluster::complaints).isGreaterThan(Windows.of(world.millis()) - 2);
        assertThat(sources).allMatch(source -> source.batches.get(source.batches.size() - 5).receipt != null);
        victim.disk().capacityBytes = 1L << 40;
        victim.resume();
        victim.start();
        world.runFor(Duration.ofSeconds(5));
        new ExportCheck(cluster, from, Windows.of(world.millis()) - 3).run(sources);
    }
}
