package dev.braid.ingest;

import static dev.braid.ingest.TestSite.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.platform.HeapUse;
import dev.braid.wire.Digest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a slow disk or a client can make grow in a member's heap has a share, and a refusal. */
class HeapBoundsTest {
    private final TestSite site = new TestSite(1).unsharded();
    private final List<SaveOutcome> outcomes = new ArrayList<>();
    private long requests;

    @Test
    void aMemberWithSlowSyncsStopsTakingCopiesAndFetchesThemLater() {
        site.follows = false;
        site.start().run(3000);
        site.machine(2).disk().syncNanos = 4_500_000_000L;
        long sentBytes = 0, mostHeld = 0;
        boolean hasRefused = false;
        for (int step = 0; step < 40; step++) {
            long now = site.world.millis();
            for (int source = 0; source < 25; source++) {
                Batch batch = TestSite.batch("p" + source, now, now + 100, step == 39, 100_000);
                sentBytes += batch.size();
                site.send(source % 2, STREAM, batch, outcomes::add);
            }
            site.run(100);
            mostHeld = Math.max(mostHeld, site.heldBytes(2, HeapUse.INGEST_INDEX));
            hasRefused |= site.warnings(2).contains("ingest-disk-stuck");
        }
        assertThat(sentBytes).isGreaterThan(90 << 20);
        assertThat(hasRefused).isTrue();
        assertThat(mostHeld).isBetween(40L << 20, 50L << 20);

        site.machine(2).disk().syncNanos = 1_000_000;
        site.run(20_000);
        assertThat(outcomes)
                .hasSize(1000)
                .allMatch(outcome -> SavingTest.late(outcome).isEmpty());
        assertThat(site.warnings(2)).isEmpty();
        assertThat(site.machine(2).disk().usedBytes()).isGreaterThan(sentBytes);
    }

    @Test
    void newKeysAreRefusedOnceTheirShareIsFullAndOldOnesStillCountOnce() {
        Arrays.fill(site.heapBytes, 256 << 10);
        site.start().run(5000);
        for (int step = 0; step < 200; step++) {
            for (int i = 0; i < 20; i++) site.send(i % 3, STREAM, keyed(step + " " + i), outcomes::add);
            site.run(100);
        }
        site.run(5000);
        long saved =
                outcomes.stream().filter(SaveOutcome.Saved.class::isInstance).count();
        assertThat(outcomes)
                .hasSize(4000)
                .allMatch(outcome -> outcome instanceof SaveOutcome.Saved || outcome instanceof SaveOutcome.Overloaded);
        assertThat(saved).isBetween(2500L, 3000L);
        assertThat(site.warnings(0)).containsExactly("ingest-keys-full");

        site.run(100_000);
        for (int node = 0; node < 3; node++)
            for (int step = 0; step < 100; step += 11)
                assertThat(site.save(node, keyed(step + " 7"))).isInstanceOf(SaveOutcome.Saved.class);
        assertThat(counted()).isEqualTo(saved);

        site.run(230_000);
        assertThat(site.warnings(0)).isEmpty();
        assertThat(site.save(0, keyed("new"))).isInstanceOf(SaveOutcome.Saved.class);
        assertThat(counted()).isEqualTo(saved + 1);
    }

    private long counted() {
        return site.run(3000).windows().values().stream()
                .mapToLong(window -> window.batches().size())
                .sum();
    }

    private Batch keyed(String key) {
        byte[] body = "{\"source\":\"me\",\"rows\":[{}]}".getBytes(StandardCharsets.UTF_8);
        return new BatchParser(TestSite.SCHEMA)
                .request(body, key, new Digest(1, ++requests))
                .batch();
    }
}
