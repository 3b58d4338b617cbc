package dev.braid.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class HandshakesTest {
    private static final long SECOND = 1_000_000_000;

    private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
    private long now = 10 * SECOND;
    private final Handshakes handshakes = new Handshakes(steps::add, () -> now);

    @Test
    void aConnectionsWaitsAddUpAndTheTimeThatItsClientTakesDoesNot() {
        Executor connection = handshakes.forConnection();
        connection.execute(() -> {});
        now += SECOND;
        assertThat(handshakes.holdsUpSinceNanos()).hasValue(now - SECOND);
        steps.remove().run();
        now += SECOND / 10;
        assertThat(handshakes.holdsUpSinceNanos()).hasValue(now - SECOND);
        connection.execute(() -> {});
        handshakes.forConnection().execute(() -> {});
        now += SECOND;
        assertThat(handshakes.holdsUpSinceNanos()).hasValue(now - 2 * SECOND);
        steps.remove().run();
        steps.remove().run();
        assertThat(handshakes.holdsUpSinceNanos()).hasValue(now - 2 * SECOND);
    }

    @Test
    void aClientThatStallsHoldsNothingUp() {
        handshakes.forConnection().execute(() -> {});
        now += SECOND;
        steps.remove().run();
        now += Handshakes.REPLY_NANOS + 1;
        assertThat(handshakes.holdsUpSinceNanos()).isEmpty();
    }
}
