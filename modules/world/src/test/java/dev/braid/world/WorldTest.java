package dev.braid.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.DiskFile;
import dev.braid.platform.Loop;
import dev.braid.platform.Network;
import dev.braid.platform.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorldTest {
    private final World world = new World(1);
    private final List<Platform> starts = new ArrayList<>();
    private final Machine machine = world.add("a", "a:1", starts::add).start();

    @Test
    void aPowerLossKeepsWhatWasSyncedAndMayLoseTheRest() {
        var sizes = new HashSet<Long>();
        for (int round = 0; round < 20; round++) {
            DiskFile file = starts.getLast().disk().open("log" + round);
            file.write(0, new byte[] {7}, 0, 1);
            file.sync(() -> {});
            world.runFor(Duration.ofSeconds(1));
            file.write(1, new byte[] {8}, 0, 1);
            machine.losePower();
            machine.start();
            DiskFile after = starts.getLast().disk().open("log" + round);
            var first = new byte[1];
            after.read(0, first, 0, 1);
            assertThat(first).containsExactly(7);
            sizes.add(after.size());
        }
        assertThat(sizes).containsExactlyInAnyOrder(1L, 2L);
        assertThat(world.count(Effect.UNSYNCED_WRITE_LOST)).isPositive();
    }

    @Test
    void offloadedWorkCanTimeItself() {
        machine.workNanos = 0;
        machine.extraWorkNanos = 350_000_000;
        Loop loop = starts.getLast().loop();
        var took = new ArrayList<Long>();
        loop.offload(
                Loop.Priority.PROTECTED_QUERY,
                () -> {
                    long start = loop.nanos();
                    return loop.nanos() - start;
                },
                took::add);
        world.runFor(Duration.ofSeconds(1));
        assertThat(took).containsExactly(350_000_000L);
    }

    @Test
    void aPausedMachineGetsItsDatagramsWhenItWakesAndACutOneNever() {
        var received = new ArrayList<Byte>();
        Machine other = world.add(
                        "b",
                        "b:1",
                        platform -> platform.network().listen((bytes, offset, _) -> received.add(bytes[offset])))
                .start();
        Network network = starts.getLast().network();
        other.pause();
        network.send("b:1", new byte[] {1}, 0, 1);
        world.runFor(Duration.ofSeconds(1));
        assertThat(received).isEmpty();
        other.resume();
        network.send("b:1", new byte[] {2}, 0, 1);
        world.network().cutOneWay(machine::equals, other::equals);
        world.runFor(Duration.ofSeconds(1));
        assertThat(received).containsExactly((byte) 1);
        assertThat(world.count(Effect.DATAGRAM_CUT_OFF)).isEqualTo(1);
    }
}
