package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.Machine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Member 0 restarts just after member 2 has lost power, before any fence. It goes on only if it can't have forgotten anything. */
class QuickRestartTest {
    private final TestSite site = new TestSite(1).start().run(15_000).runToPhase(100);
    private final Machine restarted = site.machine(0);

    @Test
    void withinOneBootItNeedsOnlyOnePeerAndSoDoesThatOneNext() {
        site.addProbes(3, false);
        site.run(2000).machine(2).losePower();
        for (int node : new int[] {0, 0, 1}) {
            site.run(500).machine(node).kill();
            site.machine(node).start();
            assertThat(site.run(2000).ingest(node).ready()).isTrue();
        }
        assertThat(site.run(12_000).windows().lastKey()).isGreaterThanOrEqualTo(site.window() - 2);
        site.machine(2).start();
        Promises.check(site);
    }

    @Test
    void soDoesAFencerAtASiteThatIsCutOff() {
        var wider = new TestSite(1, 4).start();
        wider.run(5000).machine(2).losePower();
        wider.run(15_000).confirmsCatalog = false;
        wider.machine(0).kill();
        wider.run(40_000).machine(0).start();
        assertThat(wider.run(3000).ingest(0).ready()).isTrue();
    }

    @Test
    void afterABootItWaits() {
        site.machine(2).losePower();
        restarted.losePower();
        assertWaitsForTheThird();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void asItDoesOnAnOldOrEmptyVolume(boolean isEmpty) {
        Map<String, byte[]> snapshot = restarted.disk().copy();
        saveWithOnlyTheThird();
        restarted.disk().restore(isEmpty ? Map.of() : snapshot);
        assertWaitsForTheThird();
        assertThat(site.export(1, site.window() - 60, site.window())).hasSize(1);
    }

    /** Its note still fits the snapshot. A second try must not pass for a successor of the first. */
    @Test
    void andIfItHasRunOnAnotherMachineSince() {
        restarted.kill();
        Map<String, byte[]> snapshot = restarted.disk().copy();
        Map<String, ByteBuffer> firstMachine = Map.copyOf(restarted.bootMemory);
        restarted.bootMemory.clear();
        restarted.start();
        site.world.runUntil(() -> site.ingest(0).ready(), Duration.ofSeconds(1));
        saveWithOnlyTheThird();
        restarted.disk().restore(snapshot);
        restarted.bootMemory.putAll(firstMachine);
        restarted.start();
        assertThat(site.run(3000).ingest(0).ready()).isFalse();
        restarted.kill();
        assertWaitsForTheThird();
        assertThat(site.export(1, site.window() - 60, site.window())).hasSize(1);
    }

    private void saveWithOnlyTheThird() {
        site.isolate(1);
        long now = site.world.millis();
        assertThat(site.save(0, TestSite.batch("a", now - 1, now, true, 1))).isInstanceOf(SaveOutcome.Saved.class);
        site.machine(2).losePower();
        restarted.kill();
        site.heal();
    }

    private void assertWaitsForTheThird() {
        restarted.start();
        assertThat(site.run(20_000).ingest(0).ready()).isFalse();
        site.machine(2).start();
        assertThat(site.run(5000).ingest(0).ready()).isTrue();
    }
}
