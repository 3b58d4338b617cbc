package dev.braid.control.messaging;

import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trios;
import dev.braid.platform.Loop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks after one site when it goes quiet, and misses it the moment that patience ends. Counting questions keeps a pause of this node's own from
 * passing for silence.
 */
public final class SiteWatch {
    private static final int POLLS = 4;

    /** Patience runs from the last word, which may have come a second before the fault. So a site gets these further chances while the hold spreads. */
    private static final int LAST_CALLS = 4;

    private static final long POLL_NANOS = Seconds.nanos(0.2);

    private final Loop loop;
    private final Runnable ask;
    private final Runnable missed;
    private final long patienceNanos;
    private Loop.@Nullable Timer timer;
    private long heardNanos;
    private int polls;
    private int mostPolls;

    /**
     * It begins with the first word that is {@linkplain #heard heard}.
     *
     * @param missed runs when patience ends, and again after the last call
     */
    public SiteWatch(Loop loop, long patienceNanos, Runnable ask, Runnable missed) {
        this.loop = loop;
        this.patienceNanos = patienceNanos;
        this.ask = ask;
        this.missed = missed;
    }

    /** Sends a question to enough of a site's nodes that one lives if the site does. */
    public static void ask(ControlChannel channel, Site site, MessageKind question) {
        List<Node> nodes = site.nodes();
        for (Node node : nodes.subList(0, Math.min(nodes.size(), Trios.SIZE))) channel.send(node.id(), question);
    }

    /** Word of the site came so long ago. One that was known to be silent before has had its further chances. */
    public void heard(long agoNanos) {
        heardNanos = loop.nanos() - agoNanos;
        polls = 0;
        mostPolls = POLLS + (agoNanos > 0 ? 0 : LAST_CALLS);
        if (timer == null) check();
    }

    /** For how long it has been silent, or 0 unless it is missed. */
    public long missedNanos() {
        return polls > POLLS ? loop.nanos() - heardNanos : 0;
    }

    /** Whether it is missed, but may yet answer. */
    public boolean isCalled() {
        return polls > POLLS && polls <= mostPolls;
    }

    public void stop() {
        if (timer != null) timer.cancel();
        timer = null;
        polls = 0;
    }

    private void check() {
        timer = null;
        long leftNanos = patienceNanos - POLLS * POLL_NANOS - (loop.nanos() - heardNanos);
        if (leftNanos > 0) {
            timer = loop.schedule(leftNanos, this::check);
            return;
        }
        polls++;
        if (polls <= mostPolls) {
            timer = loop.schedule(POLL_NANOS, this::check);
            ask.run();
        }
        if (polls == POLLS + 1 || timer == null) missed.run();
    }
}
