package dev.braid.control.agreement;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.paxos.Acceptor;
import dev.braid.cluster.paxos.Ballot;
import dev.braid.control.post.Kind;
import dev.braid.control.post.Post;
import dev.braid.control.post.Seconds;
import dev.braid.control.post.Shelf;
import dev.braid.control.state.Edition;
import dev.braid.platform.AtomicFile;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * This node's vote on the next version. Version V+1 is one Paxos instance among the members of V.
 *
 * <p>The disk may be empty or old, so after every start, and whenever the members change, a voter first merges the
 * votes of the others. Hearing from all of them is enough. Otherwise it needs enough of them to meet every majority that
 * it was in, and must have asked them after any ballot that could still count its forgotten answers has expired.
 */
public final class Voter {
    /** A proposer counts answers to a ballot for this long at most. */
    static final long BALLOT_NANOS = Seconds.nanos(4);

    private static final long OLD_BALLOTS_EXPIRED_NANOS = BALLOT_NANOS + Seconds.nanos(1);
    private static final int FORMAT = 1;

    private final Loop loop;
    private final Post post;
    private final Shelf shelf;
    private final AtomicFile file;
    private final Supplier<List<NodeId>> founders;
    private final long startNanos;
    private final long startNonce;
    private final Set<NodeId> answered = new HashSet<>();
    private final Set<NodeId> vouched = new HashSet<>();
    private boolean hasMemory;
    private long mergingFor = -1;
    private boolean merged;
    private long slot;
    private Acceptor<byte[]> acceptor = Acceptor.blank();

    public Voter(Platform platform, Post post, Shelf shelf, Supplier<List<NodeId>> founders) {
        loop = platform.loop();
        this.post = post;
        this.shelf = shelf;
        this.founders = founders;
        startNanos = loop.nanos();
        startNonce = loop.random().nextLong();
        file = AtomicFile.withRoomOfItsOwn(platform.disk(), "catalog/vote");
        byte[] stored = file.read();
        if (stored != null) load(new WireReader(stored));
        hasMemory = stored != null && shelf.edition() != null;
        post.on(Kind.MERGE_REQUEST, this::share);
        post.on(Kind.MERGE_REPLY, this::merge);
        post.on(Kind.PREPARE, letter -> promise(letter.version() + 1, Ballot.read(letter.body()), answerTo(letter)));
        post.on(
                Kind.ACCEPT,
                letter -> accept(
                        letter.version() + 1,
                        Ballot.read(letter.body()),
                        letter.body().bytes(),
                        answerTo(letter)));
        shelf.watch(this::tick);
    }

    public List<NodeId> members() {
        return shelf.edition() == null
                ? founders.get()
                : shelf.state().catalog().members();
    }

    public boolean isMember() {
        return members().contains(post.self());
    }

    /** Whether it may take part in the decision on the next version. */
    public boolean canVote() {
        return merged && mergingFor == membersSince() && shelf.durable() && slot <= shelf.version() + 1;
    }

    /** Whether it has voted for a next version that is not known to be decided. */
    public boolean hasOpenVote() {
        return current().value() != null;
    }

    public void tick() {
        if (mergingFor != membersSince()) {
            mergingFor = membersSince();
            merged = false;
            answered.clear();
            vouched.clear();
        }
        if (merged || !isMember()) return;
        boolean patient = loop.nanos() - startNanos >= OLD_BALLOTS_EXPIRED_NANOS;
        for (NodeId member : members())
            if (!member.equals(post.self()) && !vouched.contains(member))
                post.send(member, post.start(Kind.MERGE_REQUEST).i64(startNonce).bool(patient));
        finishMerging();
    }

    Acceptor<byte[]> current() {
        return slot == shelf.version() + 1 ? acceptor : Acceptor.blank();
    }

    void promise(long forSlot, Ballot ballot, Consumer<Acceptor<byte[]>> synced) {
        if (forSlot == shelf.version() + 1 && canVote()) store(current().promise(ballot), synced);
    }

    void accept(long forSlot, Ballot ballot, byte[] value, Consumer<Acceptor<byte[]>> synced) {
        if (forSlot == shelf.version() + 1 && canVote()) store(current().accept(ballot, value), synced);
    }

    private Consumer<Acceptor<byte[]>> answerTo(Post.Letter request) {
        return state -> {
            WireWriter out = post.start(Kind.VOTE).varint(request.version() + 1);
            state.write(out, WireWriter::bytes);
            post.send(request.from(), out);
        };
    }

    private void store(Acceptor<byte[]> state, Consumer<Acceptor<byte[]>> synced) {
        slot = shelf.version() + 1;
        acceptor = state;
        var out = new WireWriter().u8(FORMAT).varint(slot);
        state.write(out, WireWriter::bytes);
        file.write(out.toBytes(), written -> {
            if (written) synced.accept(state);
        });
    }

    private void load(WireReader in) {
        if (in.u8() != FORMAT) throw new MalformedException("catalog/vote was written by a later release");
        slot = in.varint();
        acceptor = Acceptor.read(in, WireReader::bytes);
    }

    private void share(Post.Letter letter) {
        long nonce = letter.body().i64();
        boolean patient = letter.body().bool();
        if (slot > shelf.version() + 1) return;
        // Before the cluster has formed nobody has a memory, and the founder's roll call stands guard instead.
        boolean vouches = patient && (hasMemory || shelf.edition() == null);
        WireWriter out = post.start(Kind.MERGE_REPLY).i64(nonce).bool(vouches);
        current().write(out, WireWriter::bytes);
        post.send(letter.from(), out);
        if (!merged && isMember() && !answered.contains(letter.from()) && letter.version() == shelf.version())
            post.send(
                    letter.from(),
                    post.start(Kind.MERGE_REQUEST).i64(startNonce).bool(false));
    }

    private void merge(Post.Letter letter) {
        WireReader in = letter.body();
        if (in.i64() != startNonce || letter.version() != shelf.version() || slot > shelf.version() + 1) return;
        if (merged || mergingFor != membersSince() || !isMember() || !members().contains(letter.from())) return;
        boolean vouches = in.bool();
        acceptor = current().merge(Acceptor.read(in, WireReader::bytes));
        slot = shelf.version() + 1;
        answered.add(letter.from());
        if (vouches) vouched.add(letter.from());
        finishMerging();
    }

    private void finishMerging() {
        int count = members().size();
        int majority = count / 2 + 1;
        if (answered.size() < count - 1 && vouched.size() < count - majority + 1) return;
        merged = true;
        hasMemory = true;
        if (slot <= shelf.version() + 1) store(current(), _ -> {});
    }

    private long membersSince() {
        Edition edition = shelf.edition();
        return edition == null ? 0 : edition.membersSince();
    }
}
