package dev.braid.gateway.http;

import java.util.List;

/** Chooses the loop for a connection that brings batches. Any thread may call it. */
final class Dealer {
    private List<HttpLoop> loops = List.of();
    private long[] weights = {};
    private int turn;

    /** Starts afresh. */
    synchronized void dealTo(List<HttpLoop> newLoops) {
        loops = List.copyOf(newLoops);
        weights = new long[loops.size()];
    }

    /** Connections of unknown weight, which is 0, go round. Any other goes to the loop that has been dealt the least. */
    synchronized HttpLoop deal(long weight) {
        turn = (turn + 1) % loops.size();
        int chosen = turn;
        for (int i = 0; i < weights.length && weight > 0; i++) if (weights[i] < weights[chosen]) chosen = i;
        weights[chosen] += weight;
        return loops.get(chosen);
    }
}
