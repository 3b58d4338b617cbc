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
            if (attempt != null
                    && received.body().varint() == attempt.slot
                    && attempt.members.contains(received.from())
                    && catalogAcceptor.values.readVote(received) instanceof Acceptor<byte[]> vote)
                attempt.hear(received.from(), vote);
        });
        store.watch(() -> {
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
        attempt.begin();
    }

    private final class Attempt {
        final @Nullable EncodedCatalog base = store.encoded();
        final long slot = store.version() + 1;
        final List<NodeId> members = catalogAcceptor.members();
        final byte[] wish;
        final Consumer<Outcome> done;
        final long giveUpNanos;
        Proposal<NodeId, byte[]> proposal = fresh(Ballot.NONE);
        long expiresNanos;
        boolean decided;
        boolean over;

        /** What the others are being asked; null until this node has synced its own answer to it. */
        @Nullable
        WireWriter request;

        Attempt(byte[] wish, Consumer<Outcome> done) {
            this.wish = wish;
            this.done = done;
            giveUpNanos = loop.nanos()
                    + BALLOTS * CatalogAcceptor.BALLOT_NANOS
                    + Math.min(ResendGuard.nanosFor(wish.length), MOST_TRANSFER_NANOS);
        }

        void begin() {
            prepare();
            loop.schedule(RESEND_NANOS, this::retry);
        }

        private Proposal<NodeId, byte[]> fresh(Ballot above) {
            return new Proposal<>(
                    above.max(catalogAcceptor.current().promised()).next(loop.random()),
                    channel.self(),
                    members.size());
        }

        private void prepare() {
            Ballot ballot = proposal.ballot();
            expiresNanos = loop.nanos() + CatalogAcceptor.BALLOT_NANOS;
            request = null;
            catalogAcceptor.promise(slot, ballot, own -> ask(ballot, own, MessageKind.PREPARE));
        }

        private void ask(Ballot ballot, Acceptor<byte[]> own, MessageKind kind) {
            if (over || !ballot.equals(proposal.ballot())) return;
            byte[] value = proposal.value();
            if (own.promised().equals(ballot)) {
                request = channel.start(kind);
                ballot.write(request);
                if (value != null) catalogAcceptor.values.write(request, value);
                send();
            }
            hear(channel.self(), own);
        }

        private void send() {
            if (request != null)
                for (NodeId member : members) if (!member.equals(channel.self())) channel.send(member, request);
        }

        void hear(NodeId member, Acceptor<byte[]> state) {
            if (over || decided || loop.nanos() - expiresNanos >= 0) return;
            proposal.hear(member, state);
            Ballot ballot = proposal.ballot();
            byte[] value = proposal.value();
            if (value != null && proposal.chosen()) {
                decided = true;
                publish.accept(value);
            } else if (value == null && proposal.promised()) {
                request = null;
                catalogAcceptor.accept(
                        slot, ballot, proposal.pick(() -> wish), own -> ask(ballot, own, MessageKind.ACCEPT));
            }
        }

        private void retry() {
            if (over || decided) return;
            if (loop.nanos() - giveUpNanos >= 0) {
                end();
                return;
            }
            if (proposal.outbid() || loop.nanos() - expiresNanos >= 0) {
                proposal = fresh(proposal.highestSeen());
                prepare();
            } else send();
            loop.schedule(RESEND_NANOS + loop.random().nextLong(RESEND_NANOS / 2), this::retry);
        }

        void end() {
            over = true;
            attempt = null;
            EncodedCatalog now = store.encoded();
            unansweredInARow = store.version() < slot ? unansweredInARow + 1 : 0;
            endedNanos = loop.nanos();
            if (now == null || now.version() != slot) done.accept(Outcome.UNKNOWN);
            else done.accept(Arrays.equals(now.stepFrom(base), wish) ? Outcome.CHOSEN : Outcome.OVERTAKEN);
        }
    }
}
