package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.ingest.store.Page;
import dev.braid.wire.Windows;
import dev.braid.wire.WireWriter;
import dev.braid.world.VirtualDisk;
import java.nio.charset.StandardCharsets;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;

/** Damage takes the record which says that a late batch has a notice, and leaves the notice. */
class DamagedMentionTest {
    @Test
    void theBatchStillCountsInAWindowThatWaitedForIt() {
        TestSite site = new TestSite(1).unsharded().start();
        // The read of an earlier window of the same page would compare that page with the peers.
        site.run(1000L * (2 * Page.WINDOWS + 1));
        long window = site.window() - 1, from = Windows.startMillis(window);
        Batch late = TestSite.batch("late", from, from + 100, true, 1);
        var receipt = (SaveOutcome.Saved) site.save(0, late);
        assertThat(receipt.lateWindows()).containsExactly(window);
        site.run(1000).machine(0).kill();

        // A mention's key begins like its batch's, and ends differently.
        String key = text(new WireWriter().digest(receipt.stub().key()).toBytes());
        String high = text(new WireWriter().i64(receipt.stub().key().high()).toBytes());
        VirtualDisk disk = site.machine(0).disk();
        SortedMap<String, byte[]> files = disk.copy();
        int spoilt = 0;
        for (byte[] file : files.values()) {
            String text = text(file);
            for (int at = text.indexOf(high); at >= 0; at = text.indexOf(high, at + 1))
                if (!text.startsWith(key, at)) {
                    file[at] ^= 1;
                    spoilt++;
                }
        }
        assertThat(spoilt).isOne();
        disk.restore(files);

        site.run(20_000).machine(0).start();
        // The site fails if two members read a window differently.
        assertThat(site.run(5000).delayed.get(TestSite.SITE).get(window).batches())
                .containsExactly(late.digest());
        assertThat(site.ingest(0).ready()).isTrue();
    }

    private static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
