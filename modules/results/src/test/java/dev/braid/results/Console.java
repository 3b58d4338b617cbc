package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Windows;
import java.util.Map;
import java.util.TreeMap;

/** Reads a query at one node, in order and across that node's restarts, and checks every window. */
final class Console {
    final String node;
    final String query;
    final Map<Long, Long> delayMillis = new TreeMap<>();
    long next;
    boolean refused;
    boolean toldEnded;

    private final Rig rig;
    private ResultSeries feed;
    private boolean reading;

    Console(Rig rig, String node, String query, long from) {
        this.rig = rig;
        this.node = node;
        this.query = query;
        next = from;
    }

    ResultSeries feed() {
        return feed;
    }

    void connect(ResultSeries offered) {
        if (offered == null || offered == feed) return;
        feed = offered;
        reading = false;
        feed.watch(this::read);
        feed.watch(() -> toldEnded |= feed.endedBecause() != null);
        read();
    }

    /** The longest delay among the windows from this one on. */
    long worstDelayFrom(long first) {
        return delayMillis.entrySet().stream()
                .filter(delay -> delay.getKey() >= first)
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElseThrow();
    }

    private void read() {
        if (reading || refused || next >= feed.nextWindow()) return;
        reading = true;
        feed.read(
                next,
                windows -> {
                    windows.forEach(this::check);
                    reading = false;
                    read();
                },
                () -> refused = true);
    }

    private void check(ResultWindow result) {
        assertThat(result.window()).isEqualTo(next);
        rig.check(this, result);
        long delay = rig.world.millis() - Windows.endMillis(next);
        assertThat(delay).isNotNegative();
        delayMillis.put(next++, delay);
    }
}
