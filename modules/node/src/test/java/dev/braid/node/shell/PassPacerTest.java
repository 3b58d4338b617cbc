package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PassPacerTest {
    private final PassPacer pacer = new PassPacer(0);
    private long now;

    @Test
    void aQuietLoopNeverRestsEvenInAnExchangeOfAFewPasses() {
        for (int i = 0; i < 100; i++) {
            now += 50_000_000;
            for (int pass = 0; pass < 5; pass++) assertThat(pass(300_000)).isZero();
        }
    }

    @Test
    void aBusyLoopSettlesAtItsCycle() {
        for (int i = 0; i < 1000; i++) pass(200_000);
        assertThat(pass(200_000) + 200_000).isBetween(PassPacer.CYCLE_NANOS - 10_000, PassPacer.CYCLE_NANOS + 10_000);
    }

    @Test
    void aSaturatedLoopStopsResting() {
        for (int i = 0; i < 1000; i++) pass(200_000);
        for (int i = 0; i < 100; i++) pass(2 * PassPacer.CYCLE_NANOS);
        assertThat(pass(2 * PassPacer.CYCLE_NANOS)).isZero();
    }

    private long pass(long workNanos) {
        now += workNanos;
        long rest = pacer.restNanos(now);
        now += rest;
        return rest;
    }
}
