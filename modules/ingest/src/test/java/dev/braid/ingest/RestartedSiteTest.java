package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Sources as a script would write them: each batch covers all the time since the last, however long its receipt took. None is late through
 * restarts of one node and of all, which stall now and then as cold ones do. Choose seeds as for {@link RandomFaultsTest}.
 */
class RestartedSiteTest {
    @TestFactory
    Stream<DynamicTest> noScriptIsLate() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 100))
                .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> run(seed)));
    }

    private static void run(long seed) {
        var site = new TestSite(seed).start().run(3000);
        SplittableRandom random = site.world.forkRandom();
        var late = new ArrayList<String>();
        for (String name : List.of("a", "b", "c"))
            new Script(site.run(random.nextLong(200)), name, late).send(site.world.millis() - 1);
        restart(site.run(12_000), List.of(site.machine(1)), random);
        site.machine(0).kill();
        site.machine(0).disk().wipe();
        restart(site, List.of(site.machine(0)), random);
        restart(site, site.world.machines(), random);
        assertThat(late).as("seed %d: %s", seed, late).isEmpty();
        assertThat(site.worstDelayMillis(site.window() - 3)).isLessThan(Windows.DEADLINE_MILLIS);
    }

    private static void restart(TestSite site, List<Machine> machines, SplittableRandom random) {
        for (Machine machine : machines) {
            machine.kill();
            site.run(random.nextLong(150));
        }
        for (Machine machine : machines) {
            long at = 4000 + random.nextLong(4000);
            site.world.after(Duration.ofMillis(at), machine::start);
            for (int stalls = random.nextInt(8); stalls > 0; stalls--) {
                site.world.after(Duration.ofMillis(at += random.nextLong(1L << random.nextInt(9))), machine::pause);
                site.world.after(Duration.ofMillis(at += random.nextLong(900)), machine::resume);
            }
        }
        site.run(20_000 + random.nextLong(1000));
    }

    private static final class Script {
        private final TestSite site;
        private final String name;
        private final List<String> late;
        private long openFromMillis = Long.MAX_VALUE;
        private long savedUntil;
        private int node;

        Script(TestSite site, String name, List<String> late) {
            this.site = site;
            this.name = name;
            this.late = late;
        }

        void send(long from) {
            offer(TestSite.batch(name, from, site.world.millis(), false, 3));
        }

        private void offer(Batch batch) {
            site.send(node % 3, TestSite.STREAM, batch, 500, outcome -> {
                if (outcome instanceof SaveOutcome.Saved receipt && savedUntil < batch.until()) saved(batch, receipt);
            });
            site.world.after(Duration.ofMillis(200), () -> {
                if (savedUntil >= batch.until()) return;
                node++;
                offer(batch);
            });
        }

        private void saved(Batch batch, SaveOutcome.Saved receipt) {
            savedUntil = batch.until();
            openFromMillis = Math.min(openFromMillis, receipt.openFromMillis());
            for (long window : receipt.lateWindows())
                if (window >= Windows.of(openFromMillis)) late.add(name + " in " + (window - TestSite.FIRST_WINDOW));
            site.world.after(Duration.ofMillis(200), () -> send(savedUntil));
        }
    }
}
