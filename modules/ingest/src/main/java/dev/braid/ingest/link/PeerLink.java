package dev.braid.ingest.link;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Sessions with one peer. Within a session messages arrive in order and without gaps; a loss ends it, and the next begins
 * with catching up.
 *
 * <p>Sessions also fence off a peer's earlier lives. On hearing of a new life this side draws a new epoch, which the old
 * life can never echo. So whatever a peer said before it lost its disk has either taken effect here by the time that it
 * merges from us, or never will.
 */
final class PeerLink {
    interface Listener {
        void opened();

        void closed();

        void received(WireReader content);
    }

    private static final long LOSS_NANOS = 3_000_000_000L;
    private static final long MOST_WORK_NANOS = 200_000_000;
    private static final long HELLO_NANOS = 250_000_000;
    private static final long LAZY_ACK_NANOS = 1_200_000_000;

    /** A calm peer ticks only once a second. */
    private static final long LATEST_ACK_NANOS = LAZY_ACK_NANOS + 1_000_000_000;

    /** A large message gets time to cross a link of 8 Mbit/s. */
    private static final long NANOS_PER_BYTE = 1000;

    private static final int MAX_BUFFERED_BYTES = 48 << 20;

    private record Sent(long sequence, long dueNanos, boolean demandsAnswer, int bytes) {}

    private final Loop loop;
    private final Messenger messenger;
    private final NodeId peer;
    private final String shard;
    private final Listener listener;
    private final long life;
    private final ArrayDeque<Sent> unacknowledged = new ArrayDeque<>();
    private final Map<Long, WireReader> early = new HashMap<>();
    private long epoch = 1;
    private long peerLife;
    private long peerEpoch;
    private boolean open;
    private boolean broken;
    private long sent;
    private long received;
    private long bufferedBytes;
    private long gapSinceNanos;
    private long acknowledgedNanos;
    private long stalledNanos;
    private long helloAtNanos;
    private int demanding;
    private boolean ackOwed;
    private boolean ackIsDemanded;
    private long ackDueNanos;

    PeerLink(Loop loop, Messenger messenger, NodeId peer, String shard, Listener listener) {
        this.loop = loop;
        this.messenger = messenger;
        this.peer = peer;
        this.shard = shard;
        this.listener = listener;
        life = loop.random().nextLong() | 1;
        helloAtNanos = acknowledgedNanos = nanos();
    }

    boolean isOpen() {
        return open;
    }

    /** @param workNanos how long the peer may need before it answers */
    void send(PeerClock clock, Status status, WireWriter items, boolean demandsAnswer, long workNanos) {
        if (broken) return;
        ackOwed = false;
        WireWriter head = header(++sent).bool(demandsAnswer);
        clock.writeStamp(head);
        status.write(head);
        byte[] message = head.toBytes(items.array(), items.size());
        int bytes = message.length;
        unacknowledged.add(new Sent(
                sent, nanos() + Math.min(workNanos, MOST_WORK_NANOS) + bytes * NANOS_PER_BYTE, demandsAnswer, bytes));
        bufferedBytes += bytes;
        if (demandsAnswer) demanding++;
        if (bufferedBytes <= MAX_BUFFERED_BYTES && transmit(message)) return;
        // The caller may be in the middle of a list that the session's end empties.
        broken = true;
        loop.defer(() -> {
            if (broken) reset();
        });
    }

    void receive(WireReader in) {
        long theirLife = in.i64();
        long theirEpoch = in.varint();
        long echoedLife = in.i64();
        long echoedEpoch = in.varint();
        long acknowledged = in.varint();
        long sequence = in.varint();
        if (theirLife == peerLife && theirEpoch < peerEpoch) return;
        if (theirLife != peerLife || theirEpoch != peerEpoch) {
            if (theirLife != peerLife && peerLife != 0) epoch++;
            peerLife = theirLife;
            peerEpoch = theirEpoch;
            close();
        }
        if (echoedLife != life || echoedEpoch != epoch) {
            sendHeader();
            return;
        }
        if (!open) {
            open = true;
            listener.opened();
        }
        acknowledge(acknowledged);
        if (sequence > received) accept(sequence, in);
    }

    /** How long the peer has owed an answer. */
    long silenceNanos() {
        for (Sent message : unacknowledged) if (message.demandsAnswer) return overdueNanos(message.dueNanos);
        return 0;
    }

    /** Whether any message should have been acknowledged by now. */
    boolean isOverdue(long marginNanos) {
        if (silenceNanos() > marginNanos) return true;
        return !unacknowledged.isEmpty() && overdueNanos(unacknowledged.peek().dueNanos) > LATEST_ACK_NANOS;
    }

    /** Whether nothing is owed either way that a tick would have to see to within a second. */
    boolean isSettled() {
        if (!open || broken || !early.isEmpty() || (ackOwed && ackIsDemanded)) return false;
        if (unacknowledged.isEmpty()) return true;
        return demanding == 0 && overdueNanos(unacknowledged.peek().dueNanos) < LATEST_ACK_NANOS;
    }

    /** This node was held up, so the peer is not to blame for that time. */
    void stalled(long forNanos) {
        stalledNanos += forNanos;
    }

    void tick() {
        long now = nanos();
        // A peer that is slow but getting on keeps its session: a new one would only give it more to do.
        boolean lost = (!unacknowledged.isEmpty()
                        && overdueNanos(unacknowledged.peek().dueNanos) > LOSS_NANOS
                        && overdueNanos(acknowledgedNanos) > LOSS_NANOS)
                || (!early.isEmpty() && overdueNanos(gapSinceNanos) > 10 * LOSS_NANOS);
        if (lost) reset();
        if (open ? ackOwed && now - ackDueNanos >= 0 : now - helloAtNanos >= 0) sendHeader();
    }

    /** Ends the session, so that both sides catch up with each other. */
    void reset() {
        epoch++;
        close();
    }

    private void accept(long sequence, WireReader in) {
        if (sequence > received + 1) {
            if (early.isEmpty()) gapSinceNanos = nanos();
            if (early.put(sequence, in) == null) bufferedBytes += in.remaining();
            if (bufferedBytes > MAX_BUFFERED_BYTES) reset();
            return;
        }
        for (WireReader next = in; next != null; ) {
            received++;
            try {
                owe(next.bool() ? 0 : LAZY_ACK_NANOS);
                listener.received(next);
            } catch (MalformedException e) {
                reset();
                throw e;
            }
            next = early.isEmpty() ? null : early.remove(received + 1);
            if (next == null) continue;
            bufferedBytes -= next.remaining();
            gapSinceNanos = nanos();
        }
    }

    private void owe(long delayNanos) {
        long due = nanos() + delayNanos;
        if (!ackOwed || due - ackDueNanos < 0) ackDueNanos = due;
        ackIsDemanded = delayNanos == 0 || (ackOwed && ackIsDemanded);
        ackOwed = true;
    }

    private void acknowledge(long sequence) {
        while (!unacknowledged.isEmpty() && unacknowledged.peek().sequence <= sequence) {
            Sent message = unacknowledged.remove();
            acknowledgedNanos = nanos();
            bufferedBytes -= message.bytes;
            if (message.demandsAnswer) demanding--;
        }
    }

    private long overdueNanos(long dueNanos) {
        return nanos() - dueNanos;
    }

    private long nanos() {
        return loop.nanos() - stalledNanos;
    }

    private void close() {
        sent = received = bufferedBytes = 0;
        unacknowledged.clear();
        demanding = 0;
        early.clear();
        ackOwed = broken = false;
        if (!open) return;
        open = false;
        listener.closed();
    }

    private void sendHeader() {
        ackOwed = false;
        helloAtNanos = nanos() + HELLO_NANOS;
        transmit(header(0).toBytes());
    }

    private WireWriter header(long sequence) {
        WireWriter out = Envelope.SESSION.begin(128).text(shard);
        return out.i64(life)
                .varint(epoch)
                .i64(peerLife)
                .varint(peerEpoch)
                .varint(received)
                .varint(sequence);
    }

    private boolean transmit(byte[] message) {
        return messenger.send(peer, Messenger.Channel.INGEST, Messenger.Priority.LIVE, message);
    }
}
