package dev.braid.control.agreement;

import dev.braid.cluster.NodeId;
import dev.braid.control.post.Kind;
import dev.braid.control.post.Post;
import dev.braid.control.post.Seconds;
import dev.braid.control.post.Shelf;
import dev.braid.control.state.Draft;
import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one member acting as the placer. Another takes over only when a majority misses it, so one bad link deposes
 * nobody. Two members that both believe they act do no harm, since each version is agreed.
 */
public final class Succession {
    private static final long SILENCE_NANOS = Seconds.nanos(3);

    private record Beat(long nanos, boolean canVote, boolean missesPlacer) {}

    private final Loop loop;
    private final Post post;
    private final Shelf shelf;
    private final Voter voter;
    private final Proposer proposer;
    private final Map<NodeId, Beat> beats = new HashMap<>();
    private @Nullable NodeId placer;
    private long placerHeardNanos;
    private long tickNanos;

    public Succession(Loop loop, Post post, Shelf shelf, Voter voter, Proposer proposer) {
        this.loop = loop;
        this.post = post;
        this.shelf = shelf;
        this.voter = voter;
        this.proposer = proposer;
        post.on(Kind.MEMBER_BEAT, this::hear);
    }

    /** Whether this node is the placer, and in touch with a majority that can vote. */
    public boolean isActing() {
        return shelf.edition() != null
                && shelf.state().placer().equals(post.self())
                && voter.canVote()
                && voters().size() > voter.members().size() / 2;
    }

    /** The members that can vote, as far as this one has heard lately. */
    public List<NodeId> voters() {
        var voters = new ArrayList<NodeId>();
        for (NodeId member : voter.members()) {
            Beat beat = recent(member);
            if (member.equals(post.self()) ? voter.canVote() : beat != null && beat.canVote()) voters.add(member);
        }
        return voters;
    }

    public boolean hears(NodeId member) {
        return recent(member) != null;
    }

    public void tick() {
        if (!voter.isMember()) return;
        NodeId named = shelf.edition() == null ? null : shelf.state().placer();
        // Silence during a pause of this node proves nothing about the placer.
        boolean wasPaused = loop.nanos() - tickNanos >= SILENCE_NANOS;
        tickNanos = loop.nanos();
        if (!Objects.equals(named, placer) || isActing() || wasPaused) placerHeardNanos = loop.nanos();
        placer = named;
        beats.keySet().retainAll(voter.members());
        boolean missed = placer != null && loop.nanos() - placerHeardNanos >= SILENCE_NANOS;
        WireWriter beat =
                post.start(Kind.MEMBER_BEAT).bool(voter.canVote()).bool(missed).bool(isActing());
        for (NodeId member : voter.members()) if (!member.equals(post.self())) post.send(member, beat);
        if (missed && !post.self().equals(placer) && voter.canVote() && proposer.isIdle() && isNextInLine()) takeOver();
    }

    private boolean isNextInLine() {
        int missing = 1;
        int ahead = 0;
        for (NodeId member : voter.members()) {
            Beat beat = recent(member);
            if (beat == null || !beat.canVote() || !beat.missesPlacer()) continue;
            missing++;
            if (!member.equals(placer)
                    && voter.members().indexOf(member) < voter.members().indexOf(post.self())) ahead++;
        }
        return missing > voter.members().size() / 2 && loop.nanos() - placerHeardNanos >= (1 + ahead) * SILENCE_NANOS;
    }

    private void takeOver() {
        var draft = new Draft(shelf.state());
        draft.placer = post.self();
        proposer.propose(Objects.requireNonNull(shelf.edition()).next(draft.toState()), _ -> {});
    }

    private void hear(Post.Letter letter) {
        if (!voter.members().contains(letter.from())) return;
        WireReader in = letter.body();
        beats.put(letter.from(), new Beat(loop.nanos(), in.bool(), in.bool()));
        if (in.bool() && letter.from().equals(placer)) placerHeardNanos = loop.nanos();
    }

    private @Nullable Beat recent(NodeId member) {
        Beat beat = beats.get(member);
        return beat != null && loop.nanos() - beat.nanos() < SILENCE_NANOS ? beat : null;
    }
}
