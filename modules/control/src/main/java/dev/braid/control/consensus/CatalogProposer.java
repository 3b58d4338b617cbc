package dev.braid.control.consensus;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.paxos.Acceptor;
import dev.braid.cluster.paxos.Ballot;
import dev.braid.cluster.paxos.Proposal;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tries to make some changes the next version. One proposal at a time. */
public final class CatalogProposer {
    private static final long RESEND_NANOS = Seconds.nanos(0.7);
    private static final int BALLOTS = 2;
    private static final int MOST_UNANSWERED = 2;

    /** Long enough for the others to miss a placer, and for the second in line to take over. */
    private static final long STEP_DOWN_NANOS = Seconds.nanos(8);

    /** What a ballot that was prepared ahead must have left, to be of use. */
    private static final long USEFUL_NANOS = CatalogAcceptor.BALLOT_NANOS / 2;

    private static final long MOST_TRANSFER_NANOS = Seconds.nanos(15);

    /** What became of a proposal. */
    public enum Outcome {
        CHOSEN,
        /** Other changes became that version. */
        OVERTAKEN,
        /** No majority answered in time, so the changes may still be chosen. */
        UNKNOWN
    }

    private final Loop loop;
    private final ControlChannel channel;
    private final CatalogStore store;
    private final CatalogAcceptor catalogAcceptor;
    private final Consumer<byte[]> publish;
    private @Nullable Attempt attempt;
    private @Nullable Round round;
    private int unansweredInARow;
    private long endedNanos;

    public CatalogProposer(
            Loop loop,
            ControlChannel channel,
            CatalogStore store,
            CatalogAcceptor catalogAcceptor,
            Consumer<byte[]> publish) {
        this.loop = loop;
        this.channel = channel;
        this.store = store;
        this.catalogAcceptor = catalogAcceptor;
        this.publish = publish;
        channel.on(MessageKind.VOTE, received -> {
            if (round != null
                    && received.body().varint() == round.slot
                    && round.members.contains(received.from())
                    && catalogAcceptor.values.readVote(received) instanceof Acceptor<byte[]> vote)
                round.hear(received.from(), vote);
        });
        store.watch(() -> {
            round = null;
            if (attempt != null) attempt.end();
        });
    }

    public boolean isIdle() {
        return attempt == null;
    }

    /** Whether its latest proposals all went unanswered. Beats are small, so they can pass where a version doesn't. */
    boolean isFailing() {
        return unansweredInARow >= MOST_UNANSWERED && loop.nanos() - endedNanos < STEP_DOWN_NANOS;
    }

    /** Calls back after a next version is in this node's store, or after giving up. */
    public void propose(EncodedCatalog next, Consumer<Outcome> done) {
        if (attempt != null) throw new IllegalStateException("a proposal is under way");
        attempt = new Attempt(next.stepFrom(store.encoded()), done);
        loop.schedule(RESEND_NANOS, attempt::retry);
        if (round != null && round.isUseful()) round.proceed();
        else prepare();
    }

    /** Gathers promises for the next version before its changes are known, so that a proposal in the next moments takes one round trip. */
    public void prepareAhead() {
        if (attempt == null && (round == null || !round.isUseful())) prepare();
    }

    private void prepare() {
        var fresh = new Round(round == null ? Ballot.NONE : round.proposal.highestSeen());
        round = fresh;
        catalogAcceptor.promise(fresh.slot, fresh.proposal.ballot(), own -> fresh.ask(own, MessageKind.PREPARE));
    }

    /** One ballot. It counts only while it is the newest. */
    private final class Round {
        final long slot = store.version() + 1;
        final List<NodeId> members = catalogAcceptor.members();
        final long expiresNanos = loop.nanos() + CatalogAcceptor.BALLOT_NANOS;
        final Proposal<NodeId, byte[]> proposal;

        /** What the others are being asked; null until this node has synced its own answer to it. */
        @Nullable
        WireWriter request;

        Round(Ballot above) {
            proposal = new Proposal<>(
                    above.max(catalogAcceptor.current().promised()).next(loop.random()),
                    channel.self(),
                    members.size());
        }

        boolean isUseful() {
            return expiresNanos - loop.nanos() >= USEFUL_NANOS
                    && !proposal.outbid()
                    && proposal.ballot().equals(catalogAcceptor.current().promised());
        }

        boolean hasExpired() {
            return loop.nanos() - expiresNanos >= 0;
        }

        void ask(Acceptor<byte[]> own, MessageKind kind) {
            if (!equals(round)) return;
            byte[] value = proposal.value();
            if (own.promised().equals(proposal.ballot())) {
                request = channel.start(kind);
                proposal.ballot().write(request);
                if (value != null) catalogAcceptor.values.write(request, value);
                send();
            }
            hear(channel.self(), own);
        }

        void send() {
            if (request != null)
                for (NodeId member : members) if (!member.equals(channel.self())) channel.send(member, request);
        }

        void hear(NodeId member, Acceptor<byte[]> state) {
            if (hasExpired()) return;
            proposal.hear(member, state);
            proceed();
        }

        void proceed() {
            if (!(attempt instanceof Attempt wanted) || wanted.decided) return;
            byte[] value = proposal.value();
            if (value != null && proposal.chosen()) {
                wanted.decided = true;
                publish.accept(value);
            } else if (value == null && proposal.promised()) {
                request = null;
                catalogAcceptor.accept(
                        slot, proposal.ballot(), proposal.pick(() -> wanted.wish), own -> ask(own, MessageKind.ACCEPT));
            }
        }
    }

    private final class Attempt {
        final @Nullable EncodedCatalog base = store.encoded();
        final long slot = store.version() + 1;
        final byte[] wish;
        final Consumer<Outcome> done;
        final long giveUpNanos;
        boolean decided;

        Attempt(byte[] wish, Consumer<Outcome> done) {
            this.wish = wish;
            this.done = done;
            giveUpNanos = loop.nanos()
                    + BALLOTS * CatalogAcceptor.BALLOT_NANOS
                    + Math.min(ResendGuard.nanosFor(wish.length), MOST_TRANSFER_NANOS);
        }

        void retry() {
            if (!equals(attempt) || decided) return;
            if (loop.nanos() - giveUpNanos >= 0) {
                end();
                return;
            }
            if (round == null || round.proposal.outbid() || round.hasExpired()) prepare();
            else round.send();
            loop.schedule(RESEND_NANOS + loop.random().nextLong(RESEND_NANOS / 2), this::retry);
        }

        void end() {
            round = null;
            attempt = null;
            EncodedCatalog now = store.encoded();
            unansweredInARow = store.version() < slot ? unansweredInARow + 1 : 0;
            endedNanos = loop.nanos();
            if (now == null || now.version() != slot) done.accept(Outcome.UNKNOWN);
            else done.accept(Arrays.equals(now.stepFrom(base), wish) ? Outcome.CHOSEN : Outcome.OVERTAKEN);
        }
    }
}
