package dev.braid.control.agreement;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.paxos.Acceptor;
import dev.braid.cluster.paxos.Ballot;
import dev.braid.cluster.paxos.Proposal;
import dev.braid.control.post.Kind;
import dev.braid.control.post.Post;
import dev.braid.control.post.Seconds;
import dev.braid.control.post.Shelf;
import dev.braid.control.state.Edition;
import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tries to make some changes the next version. One proposal at a time. */
public final class Proposer {
    private static final long RESEND_NANOS = Seconds.nanos(0.7);
    private static final int BALLOTS = 2;

    /** What became of a proposal. */
    public enum Outcome {
        CHOSEN,
        /** Other changes became that version. */
        OVERTAKEN,
        /** No majority answered in time, so the changes may still be chosen. */
        UNKNOWN
    }

    private final Loop loop;
    private final Post post;
    private final Shelf shelf;
    private final Voter voter;
    private final Consumer<byte[]> publish;
    private @Nullable Attempt attempt;

    public Proposer(Loop loop, Post post, Shelf shelf, Voter voter, Consumer<byte[]> publish) {
        this.loop = loop;
        this.post = post;
        this.shelf = shelf;
        this.voter = voter;
        this.publish = publish;
        post.on(Kind.VOTE, letter -> {
            if (attempt != null && letter.body().varint() == attempt.slot && attempt.members.contains(letter.from()))
                attempt.hear(letter.from(), Acceptor.read(letter.body(), WireReader::bytes));
        });
        shelf.watch(() -> {
            if (attempt != null) attempt.end();
        });
    }

    public boolean isIdle() {
        return attempt == null;
    }

    /** Calls back after a next version is on this node's shelf, or after giving up. */
    public void propose(Edition next, Consumer<Outcome> done) {
        if (attempt != null) throw new IllegalStateException("a proposal is under way");
        attempt = new Attempt(next.stepFrom(shelf.edition()), done);
        attempt.begin();
    }

    private final class Attempt {
        final @Nullable Edition base = shelf.edition();
        final long slot = shelf.version() + 1;
        final List<NodeId> members = voter.members();
        final byte[] wish;
        final Consumer<Outcome> done;
        final long giveUpNanos = loop.nanos() + BALLOTS * Voter.BALLOT_NANOS;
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
        }

        void begin() {
            prepare();
            loop.schedule(RESEND_NANOS, this::retry);
        }

        private Proposal<NodeId, byte[]> fresh(Ballot above) {
            return new Proposal<>(
                    above.max(voter.current().promised()).next(loop.random()), post.self(), members.size());
        }

        private void prepare() {
            Ballot ballot = proposal.ballot();
            expiresNanos = loop.nanos() + Voter.BALLOT_NANOS;
            request = null;
            voter.promise(slot, ballot, own -> ask(ballot, own, Kind.PREPARE));
        }

        private void ask(Ballot ballot, Acceptor<byte[]> own, Kind kind) {
            if (over || !ballot.equals(proposal.ballot())) return;
            byte[] value = proposal.value();
            if (own.promised().equals(ballot)) {
                request = post.start(kind);
                ballot.write(request);
                if (value != null) request.bytes(value);
                send();
            }
            hear(post.self(), own);
        }

        private void send() {
            if (request != null)
                for (NodeId member : members) if (!member.equals(post.self())) post.send(member, request);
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
                voter.accept(slot, ballot, proposal.pick(() -> wish), own -> ask(ballot, own, Kind.ACCEPT));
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
            Edition now = shelf.edition();
            if (now == null || now.version() != slot) done.accept(Outcome.UNKNOWN);
            else done.accept(Arrays.equals(now.stepFrom(base), wish) ? Outcome.CHOSEN : Outcome.OVERTAKEN);
        }
    }
}
