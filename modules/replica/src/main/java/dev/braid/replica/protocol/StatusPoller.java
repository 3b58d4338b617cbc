package dev.braid.replica.protocol;

import dev.braid.catalog.Partition;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.replica.flow.Producer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Asks replicas how they are doing, for as long as somebody here keeps wanting to know. It has no timer of its own. */
public final class StatusPoller {
    private static final long ASK_EVERY_NANOS = 350_000_000;
    private static final int JAM_STRETCH = 4;
    private static final long ANSWER_NANOS = 300_000_000;

    /** Beyond a round trip. It can be short, since a stand-in starts only when it has found the replicas silent itself. */
    private static final long SUSPECT_NANOS = 100_000_000;

    private static final long FRESH_NANOS = 1_500_000_000;

    /** After such a break, as after a pause, silence since the last question proves nothing. */
    private static final long LAPSE_NANOS = 2_500_000_000L;

    /** The slowest answer is remembered for so long, and a slower one counts as this. */
    private static final long MEMORY_NANOS = 5_000_000_000L, SLOWEST_NANOS = 600_000_000;

    private record Subject(NodeId node, Partition partition) {}

    private static final class Exchange {
        boolean unanswered;
        long unansweredSinceNanos;
        long askedNanos;
        long answeredNanos;

        ReplicaMessage.@Nullable Status answer;
    }

    private final Loop loop;
    private final Messenger messenger;
    private final Messenger.Channel replyOn;
    private final Map<Subject, Exchange> exchanges = new HashMap<>();
    private long slowestNanos, slowestAtNanos;

    public StatusPoller(Loop loop, Messenger messenger, Messenger.Channel replyOn) {
        this.loop = loop;
        this.messenger = messenger;
        this.replyOn = replyOn;
    }

    /** Asks, unless it just did, and gives the last answer if that is fresh. */
    public ReplicaMessage.@Nullable Status ask(NodeId node, Partition partition, long window) {
        long now = loop.nanos();
        var subject = new Subject(node, partition);
        Exchange exchange = exchanges.get(subject);
        boolean afresh = exchange == null || now - exchange.askedNanos > LAPSE_NANOS;
        if (exchange == null || afresh) {
            exchanges.values().removeIf(old -> now - old.askedNanos > LAPSE_NANOS);
            exchange = new Exchange();
            exchanges.put(subject, exchange);
        }
        if (afresh || now - exchange.askedNanos >= stretched(ASK_EVERY_NANOS, node)) {
            exchange.askedNanos = now;
            if (!exchange.unanswered) exchange.unansweredSinceNanos = now;
            exchange.unanswered = true;
            byte[] question = new ReplicaMessage.Ask(partition, window, replyOn).encode();
            messenger.send(node, Messenger.Channel.REPLICA, Messenger.Priority.CONTROL, question);
        }
        return freshAnswer(exchange, node);
    }

    private ReplicaMessage.@Nullable Status freshAnswer(Exchange exchange, NodeId node) {
        return loop.nanos() - exchange.answeredNanos < stretched(FRESH_NANOS, node) ? exchange.answer : null;
    }

    /**
     * In a jam, or when nodes are full, every consumer is late at once. Their questions would crowd out the frames that they wait for,
     * and their stand-ins would do each slow replica's work again. So all waits grow with the time that answers have lately taken.
     */
    private long stretched(long nanos, NodeId node) {
        long slowNanos = Math.max(0, 2 * slowestNanos() - SUSPECT_NANOS);
        return Math.max(nanos + slowNanos, messenger.jammed(node) ? JAM_STRETCH * nanos : 0);
    }

    private long slowestNanos() {
        return loop.nanos() - slowestAtNanos < MEMORY_NANOS ? slowestNanos : 0;
    }

    /** One that ends a cut or a pause says nothing of the next. */
    private void noteAnswer(long tookNanos) {
        if (tookNanos > LAPSE_NANOS || Math.min(tookNanos, SLOWEST_NANOS) < slowestNanos()) return;
        slowestNanos = Math.min(tookNanos, SLOWEST_NANOS);
        slowestAtNanos = loop.nanos();
    }

    /** Whether a replica that was just asked has not had the time to answer yet. */
    public boolean pending(NodeId node, Partition partition) {
        long patienceNanos = ANSWER_NANOS + 2 * messenger.roundTripNanos(node);
        Exchange exchange = exchanges.get(new Subject(node, partition));
        return exchange != null
                && freshAnswer(exchange, node) == null
                && loop.nanos() - exchange.unansweredSinceNanos < stretched(patienceNanos, node);
    }

    /** True if this is the replica's first answer for a while, which somebody may be waiting for. */
    public boolean receive(NodeId from, ReplicaMessage.Status status) {
        Exchange exchange = exchanges.get(new Subject(from, status.partition()));
        if (exchange == null) return false;
        boolean first = freshAnswer(exchange, from) == null;
        if (exchange.unanswered)
            noteAnswer(loop.nanos() - exchange.unansweredSinceNanos - messenger.roundTripNanos(from));
        exchange.unanswered = false;
        exchange.answer = status;
        exchange.answeredNanos = loop.nanos();
        return first;
    }

    /** How long one of a producer's best senders still has to answer: 0 once none has, and for ever if one has answered. */
    public long nanosUntilSilent(Producer producer, long window) {
        for (NodeId node : producer.barred()) ask(node, producer.partition(), window);
        long nanos = 0;
        for (NodeId node : Producer.racing(producer.senders())) {
            ask(node, producer.partition(), window);
            nanos = Math.max(nanos, nanosUntilSilent(node, producer.partition()));
        }
        return nanos;
    }

    /** Only the newest question counts. Where windows are often a little late, an answer from before a death is still fresh. */
    private long nanosUntilSilent(NodeId node, Partition partition) {
        if (!(exchanges.get(new Subject(node, partition)) instanceof Exchange exchange) || !exchange.unanswered)
            return Long.MAX_VALUE;
        long patienceNanos = stretched(SUSPECT_NANOS + messenger.roundTripNanos(node), node);
        return Math.max(0, patienceNanos - (loop.nanos() - exchange.unansweredSinceNanos));
    }

    /** Whether a sender has finished the window before this one. Its answer may be a second old. */
    public boolean anyHasReached(Producer producer, long window) {
        boolean reached = false;
        for (NodeId node : producer.senders()) {
            ReplicaMessage.Status status = ask(node, producer.partition(), window);
            reached |=
                    status != null && status.next() >= window - 1 && nanosUntilSilent(node, producer.partition()) > 0;
        }
        return reached;
    }

    /** It is told which replicas are silent. If another is not, it only has to pass that one's frames on. */
    void callStandIn(NodeId node, Producer producer, long window) {
        var silent = new ArrayList<>(Producer.racing(producer.senders()));
        for (NodeId twin : producer.barred()) {
            ask(twin, producer.partition(), window);
            if (nanosUntilSilent(twin, producer.partition()) == 0) silent.add(twin);
        }
        byte[] call = new ReplicaMessage.StandIn(producer.partition(), silent).encode();
        messenger.send(node, Messenger.Channel.REPLICA, Messenger.Priority.CONTROL, call);
    }

    /** What keeps a producer's window from coming. Each call learns from one more stage upstream. */
    public HoldUps holdUps(Producer producer, long window) {
        if (producer.ingests()) return new HoldUps(HoldUps.Kind.SEAL, producer.sites());
        ReplicaMessage.Status best = null;
        boolean pending = false;
        for (NodeId node : Producer.racing(producer.senders())) {
            ReplicaMessage.Status status = ask(node, producer.partition(), window);
            pending |= pending(node, producer.partition());
            if (status != null && (best == null || nearerDone(status, best))) best = status;
        }
        if (best == null && pending) return HoldUps.UNKNOWN;
        if (best == null || best.holds()) return new HoldUps(HoldUps.Kind.NETWORK, producer.sites());
        return best.holdUps().sites().isEmpty() ? new HoldUps(best.holdUps().kind(), producer.sites()) : best.holdUps();
    }

    private static boolean nearerDone(ReplicaMessage.Status one, ReplicaMessage.Status other) {
        if (one.next() != other.next()) return one.next() > other.next();
        return other.holdUps().sites().isEmpty()
                || (!one.holdUps().sites().isEmpty()
                        && one.holdUps().sites().size()
                                < other.holdUps().sites().size());
    }
}
