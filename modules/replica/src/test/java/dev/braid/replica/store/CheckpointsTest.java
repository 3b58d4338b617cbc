package dev.braid.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.AtomicFile;
import dev.braid.platform.Platform;
import dev.braid.replica.store.Checkpoints.Checkpoint;
import dev.braid.wire.WireWriter;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CheckpointsTest {
    private final World world = new World(1);
    private final List<Long> durable = new ArrayList<>();
    private Platform platform;
    private final Machine machine =
            world.add("one", "one:1", given -> platform = given).start();

    @Test
    void aCheckpointThatTheUpgradeWroteServesBesideNewOnesUntilItIsDeleted() {
        var converted = new Checkpoints.Checkpoint(7, state(7, 100));
        platform.disk().open(converted.nameIn("a")).write(0, converted.toFile(), 0, converted.toFile().length);
        world.runFor(Duration.ofSeconds(1));
        assertThat(file().read(7)).isEqualTo(state(7, 100));
        write(8, AtomicFile.MAX_BYTES + 1);
        world.runFor(Duration.ofSeconds(1));
        assertThat(file().read(8).length).isEqualTo(AtomicFile.MAX_BYTES + 1);
        assertThat(file().windows()).containsExactly(7L, 8L);
        file().keepOnly(List.of(8L));
        assertThat(platform.disk().list("a")).hasSize(1);
    }

    @Test
    void aPowerCutAtAnyMomentLeavesTheLastDurableCheckpointOrALaterOne() {
        write(0, 600_000);
        world.runFor(Duration.ofSeconds(1));
        for (long window = 1; window < 60; window++) {
            write(window, 600_000);
            world.runFor(Duration.ofNanos(window * window * 2000));
            machine.losePower();
            machine.start();
            long found = file().windows().last();
            assertThat(found).isGreaterThanOrEqualTo(durable.getLast());
            assertThat(file().read(found)).isEqualTo(state(found, 600_000));
        }
        assertThat(durable.size()).isBetween(2, 59);
        machine.disk().flipBit("a/checkpoint.0.-1");
        assertThat(file().read(0)).isNull();
        assertThat(file().windows()).doesNotContain(0L);
    }

    @Test
    void anIncrementIsReadAndKeptWithThoseBeforeItAndIsLostWithThem() {
        for (long window = 1; window <= 4; window++) {
            file().write(
                            new Checkpoint(window, state(window, 1000)),
                            window % 3 == 1 ? Checkpoints.NONE : window - 1,
                            () -> {});
            world.runFor(Duration.ofSeconds(1));
        }
        assertThat(file().read(3))
                .isEqualTo(new WireWriter()
                        .raw(state(1, 1000))
                        .raw(state(2, 1000))
                        .raw(state(3, 1000))
                        .toBytes());
        assertThat(file().read(4)).isEqualTo(state(4, 1000));
        file().keepOnly(List.of(3L));
        assertThat(file().windows()).containsExactly(1L, 2L, 3L);

        machine.disk().flipBit("a/checkpoint.2.1");
        assertThat(file().read(3)).isNull();
        assertThat(file().windows()).containsExactly(1L);
    }

    private Checkpoints file() {
        return new Checkpoints(platform, "a");
    }

    private void write(long window, int bytes) {
        file().write(new Checkpoint(window, state(window, bytes)), Checkpoints.NONE, () -> durable.add(window));
    }

    private static byte[] state(long window, int bytes) {
        var state = new byte[bytes];
        new SplittableRandom(window).nextBytes(state);
        return state;
    }
}
