package dev.braid.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WindowStoreTest {
    private final World world = new World(1);
    private WindowStore store;
    private final Machine machine = world.add("one", "one:1", platform -> store = new WindowStore(platform, "frames"))
            .start();

    @Test
    void windowsWrittenInAnyOrderComeBackAfterARestart() {
        for (long window : new long[] {1300, 7, 1301, 6, 5}) store.put(window, value(window));
        sync();
        machine.losePower();
        machine.start();
        assertThat(store.end()).isEqualTo(1302);
        assertThat(read(5, 10)).containsExactly(value(5), value(6), value(7));
        assertThat(read(8, 10)).isEmpty();
    }

    @Test
    void neitherPowerLossNorFlippedBitsGiveAWrongValue() {
        for (int round = 0; round < 200; round++) {
            for (long window = 0; window < 300; window += 1 + round % 7)
                if (!store.has(window)) store.put(window, value(window));
            store.flush();
            if (round % 5 == 0) sync();
            machine.losePower();
            for (int flips = 0; flips < 20; flips++) machine.disk().flipBit("");
            machine.start();
            for (long window = 0; window < 300; window++) {
                List<byte[]> values = read(window, 1);
                if (values.isEmpty()) assertThat(store.has(window)).isFalse();
                else assertThat(values).containsExactly(value(window));
            }
        }
    }

    @Test
    void aWindowThatAPowerLossHasTornIsNotCountedAsGiven() {
        int torn = 0;
        for (long first = 256; first < 200 * 256; first += 256) {
            store.put(first, value(first));
            sync();
            for (long window = first + 1; window < first + 10; window++) store.put(window, value(window));
            store.flush();
            machine.losePower();
            machine.start();
            long end = store.soundEnd();
            if (end < store.end()) torn++;
            for (long window = first; window < end; window++)
                if (store.has(window)) assertThat(read(window, 1)).containsExactly(value(window));
        }
        assertThat(torn).isPositive();
    }

    @Test
    void aWindowThatWasLostStaysLostAsItsFileGrows() {
        for (int round = 0; round < 200; round++) {
            long lost = 256L * round;
            store.put(lost, value(lost));
            store.flush();
            machine.losePower();
            machine.start();
            if (!read(lost, 1).isEmpty()) continue;
            store.put(lost + 1, value(lost + 1));
            store.flush();
            store.rest();
            assertThat(store.has(lost)).as("round %d", round).isFalse();
        }
    }

    @Test
    void aFullDiskHoldsNothingNewUntilThereIsRoom() {
        store.put(1, value(1));
        store.flush();
        machine.disk().capacityBytes = machine.disk().usedBytes();
        store.put(600, value(600));
        store.flush();
        assertThat(store.full()).isTrue();
        assertThat(store.has(600)).isFalse();
        machine.disk().capacityBytes += 10;
        store.dropBefore(500);
        store.put(600, value(600));
        assertThat(read(600, 1)).containsExactly(value(600));
        assertThat(store.full()).isFalse();
    }

    @Test
    void aReadSurvivesItsFileBeingDropped() {
        store.put(1, value(1));
        var values = new ArrayList<byte[]>();
        store.read(1, 1, values::addAll);
        store.dropBefore(1000);
        world.runFor(Duration.ofSeconds(1));
        assertThat(values).containsExactly(value(1));
    }

    private static byte[] value(long window) {
        return ("window " + window).getBytes(StandardCharsets.UTF_8);
    }

    private void sync() {
        boolean[] done = {false};
        store.sync(() -> done[0] = true);
        assertThat(world.runUntil(() -> done[0], Duration.ofSeconds(1))).isTrue();
    }

    private List<byte[]> read(long from, int most) {
        var replies = new ArrayList<List<byte[]>>();
        store.read(from, most, replies::add);
        world.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(1));
        return replies.getFirst();
    }
}
