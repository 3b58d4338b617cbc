package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.wire.Windows;
import dev.braid.world.VirtualDisk;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SortedMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A successor's log has lost a batch whose only other copy is at a peer that is late. */
class DamagedSuccessorTest {
    enum Damage {
        NONE,
        BYTE,
        TAIL,
        /** From the end of an earlier record on, which leaves no trace. */
        WHOLE_RECORDS
    }

    private static final String SOURCE = "acknowledged";

    private final TestSite site = new TestSite(1).unsharded().start().run(3000);

    /** Unless the log has grown since, the damage looks like a torn write. */
    @ParameterizedTest
    @CsvSource({
        "0,NONE",
        "0,BYTE",
        "0,TAIL",
        "0,WHOLE_RECORDS",
        "2000,NONE",
        "2000,BYTE",
        "2000,TAIL",
        "2000,WHOLE_RECORDS"
    })
    void onlyAnIntactLogGoesOnWithoutThatPeer(long laterMillis, Damage damage) {
        site.runToPhase(100).isolate(2);
        long from = site.world.millis() + 3000, window = Windows.of(from);
        Batch batch = TestSite.batch(SOURCE, from, from + 100, true, 1);
        SortedMap<String, byte[]> earlier = site.machine(0).disk().copy();
        assertThat(SavingTest.late(site.save(0, batch))).isEmpty();
        site.run(laterMillis).machine(1).pause();
        site.handOver(0);
        if (damage == Damage.WHOLE_RECORDS)
            zeroWhatFollows(earlier, site.machine(0).disk());
        else if (damage != Damage.NONE) damage(site.machine(0).disk(), damage == Damage.TAIL);
        // Until all that was on its way to the third has been dropped.
        site.wires.lossShare = 1;
        site.run(3500).heal();
        site.wires.lossShare = 0;
        site.run(4000);
        assertThat(site.tryExport(0, window, window).orElse(1)).isOne();
        assertThat(site.ingest(0).ready()).isEqualTo(damage == Damage.NONE);

        site.machine(1).resume();
        assertThat(site.run(5000).windows().get(window).batches()).containsExactly(batch.digest());
        for (int node = 0; node < 3; node++)
            assertThat(site.export(node, window, window)).hasSize(1);
    }

    private static void zeroWhatFollows(SortedMap<String, byte[]> earlier, VirtualDisk disk) {
        SortedMap<String, byte[]> files = disk.copy();
        files.replaceAll((name, file) -> Arrays.copyOf(earlier.getOrDefault(name, new byte[0]), file.length));
        disk.restore(files);
    }

    private static void damage(VirtualDisk disk, boolean losesTheTail) {
        SortedMap<String, byte[]> files = disk.copy();
        for (byte[] file : files.values()) {
            String text = new String(file, StandardCharsets.ISO_8859_1);
            for (int at = text.indexOf(SOURCE); at >= 0; at = text.indexOf(SOURCE, at + 1))
                Arrays.fill(file, at, losesTheTail ? file.length : at + 1, (byte) 0);
        }
        disk.restore(files);
    }
}
