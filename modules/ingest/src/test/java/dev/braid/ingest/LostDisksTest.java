package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.world.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostDisksTest {
    private final TestSite site = new TestSite(1).start().run(3000);

    @ParameterizedTest
    @ValueSource(strings = {"empty", "dead", "cut off"})
    void lostWindowsAreNeverSealedAgain(String third) {
        if (third.equals("dead")) site.machine(2).kill();
        if (third.equals("cut off")) site.isolate(2);
        long window = site.run(2000).window();
        saveAndNote();
        for (int node = 0; node < (third.equals("empty") ? 3 : 2); node++) wipe(node);
        site.heal();
        site.world.machines().forEach(Machine::start);
        site.run(10_000);
        for (int node = 0; node < 2; node++) {
            assertThat(site.warnings(node)).containsExactly("ingest-history-lost");
            assertThat(site.open(node, window, window)).isInstanceOf(ExportOutcome.NotYet.class);
            assertThat(site.save(node, batch())).isInstanceOf(SaveOutcome.Unavailable.class);
        }

        assertThat(site.ingest(1).acceptLoss()).containsExactly(TestSite.SITE);
        long reopened = site.run(3000).window();
        assertThat(SavingTest.late(site.save(0, batch()))).isEmpty();
        site.run(3000).world.machines().forEach(Machine::losePower);
        site.world.machines().forEach(Machine::start);
        site.run(10_000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.open(node, window, window)).isInstanceOf(ExportOutcome.Gone.class);
            assertThat(site.export(node, reopened, reopened + 1)).hasSize(1);
            assertThat(site.warnings(node)).isEmpty();
            assertThat(site.ingest(node).acceptLoss()).isEmpty();
        }
    }

    @Test
    void disksThatFailedToMountComeBackWhole() {
        long window = site.window();
        saveAndNote();
        var disks = site.world.machines().stream()
                .map(machine -> machine.disk().copy())
                .toList();
        for (int node = 0; node < 3; node++) wipe(node);
        site.world.machines().forEach(Machine::start);
        site.run(10_000).machine(0).kill();
        site.machine(0).disk().restore(disks.getFirst());
        site.machine(0).start();
        site.run(10_000);
        for (int node = 0; node < 3; node++)
            assertThat(site.export(node, window, window + 1)).hasSize(1);
        assertThat(SavingTest.late(site.save(1, batch()))).isEmpty();
    }

    /** Saves a batch, and has the catalog say that its window is sealed. */
    private void saveAndNote() {
        assertThat(SavingTest.late(site.save(0, batch()))).isEmpty();
        site.knownSealedBefore = site.run(3000).ingest(0).trios().getFirst().sealedBefore();
        site.publish();
    }

    private Batch batch() {
        long now = site.world.millis();
        return TestSite.batch("at-" + now, now, now + 100, true, 1);
    }

    private void wipe(int node) {
        site.machine(node).kill();
        site.machine(node).disk().wipe();
    }
}
