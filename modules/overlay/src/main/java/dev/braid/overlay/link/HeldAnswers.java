package dev.braid.overlay.link;

import dev.braid.overlay.congestion.NodeConditions;
import dev.braid.overlay.packet.AckDelay;
import dev.braid.overlay.time.Alarm;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The peers for which this node holds acknowledgements back, in the hope of a packet to ride on. When one can wait no
 * longer, all go that would soon follow, so a window's frames are answered in one waking however many peers sent them.
 */
final class HeldAnswers {
    private final Loop loop;
    private final NodeConditions conditions;
    private final Alarm alarm;
    private final Map<Peer, Long> dueAt = new LinkedHashMap<>();
    private long firstDueAt;

    HeldAnswers(Loop loop, NodeConditions conditions) {
        this.conditions = conditions;
        this.loop = loop;
        alarm = new Alarm(loop, this::release);
    }

    void hold(Peer peer, long until) {
        Long before = dueAt.put(peer, until);
        if (dueAt.size() == 1 || until - firstDueAt < 0) ringAt(until);
        else if (before != null && before == firstDueAt && before != until) ringForFirst();
    }

    void forget(Peer peer) {
        Long before = dueAt.remove(peer);
        if (before != null && before == firstDueAt) ringForFirst();
    }

    private void release() {
        long now = loop.nanos();
        // The ticks fall between the windows, but this runs while frames come, when a stall would pass for a queue.
        conditions.timerRan(Math.max(0, now - firstDueAt), now);
        long horizon = now + AckDelay.LEISURELY.holdNanos;
        dueAt.entrySet().removeIf(held -> {
            boolean goes = held.getValue() - horizon <= 0;
            if (goes) held.getKey().answerAllDueBy(horizon);
            return goes;
        });
        ringForFirst();
    }

    private void ringForFirst() {
        if (dueAt.isEmpty()) alarm.cancel();
        else ringAt(dueAt.values().stream().reduce(Nanos::earlier).orElseThrow());
    }

    private void ringAt(long nanos) {
        firstDueAt = nanos;
        alarm.moveTo(nanos);
    }
}
