package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.Machine;
import org.junit.jupiter.api.Test;

class LargeGreetingTest {
    private static final int SOURCES = 4000;

    /** Every vote names each batch of its window, and a greeting carries all the undecided votes. */
    @Test
    void theVotesOnABacklogOfLongBatchesFitIntoAGreeting() {
        var site = new TestSite(1);
        site.follows = false;
        site.start().addProbe(0, false);
        site.run(3000).probes.getFirst().die();
        long from = site.run(2000).world.millis();
        long until = site.run(280_000).world.millis();
        for (int source = 0; source < SOURCES; source++)
            site.run(1).send(0, TestSite.STREAM, TestSite.batch("s" + source, from, until, true, 1), _ -> {});
        site.run(1000).machine(2).kill();
        for (Machine machine : site.world.machines()) machine.disk().syncNanos = 50_000_000;
        site.run(1000).release(0);
        site.run(230).machine(2).start();
        site.run(20_000);
        assertThat(site.wires.largestSeenBytes).isLessThan(8 << 20);
        assertThat(site.ingest(2).sealedLog(TestSite.SITE).sealedBefore()).isGreaterThan(site.window() - 3);
    }
}
