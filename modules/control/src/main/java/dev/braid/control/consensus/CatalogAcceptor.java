package dev.braid.control.consensus;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.paxos.Acceptor;
import dev.braid.cluster.paxos.Ballot;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.AtomicFile;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's vote on the next version. Version V+1 is one Paxos instance among the members of V.
 *
 * <p>The disk may be empty or old, so after every start an acceptor first merges the
 * votes of the others. Hearing from all of them is enough. Otherwise it needs enough of them to meet every majority that
 * it was in, and must have asked them after any ballot that could still count its forgotten answers has expired.
 *
 * <p>If the very version that it merged for changes the members, its last life may have voted among the new ones too, so it
 * merges again. Once the members have outlasted that version, no later vote can be from before its start.
 */
public final class CatalogAcceptor {
    /** A proposer counts answers to a ballot for this long at most. */
    static final long BALLOT_NANOS = Seconds.nanos(4);

    private static final long OLD_BALLOTS_EXPIRED_NANOS = BALLOT_NANOS + Seconds.nanos(1);
    private static final long HUNG_NANOS = Seconds.nanos(5);

    /** Long enough for another member to take over. */
    private static final long STEP_DOWN_NANOS = Seconds.nanos(12);

    /** Its name in a {@linkplain dev.braid.platform.Releases#handOver handover}. No shard has it. */
    public static final String PART = "/catalog";

    private static final int FORMAT = 1;

    private record Vote(long slot, Acceptor<byte[]> state) {}

    final LargeValues values;
    private final Loop loop;
    private final ControlChannel channel;
    private final CatalogStore store;
    private final AtomicFile file;
    private final Supplier<List<NodeId>> founders;
    private final long startNanos;
    private final long startNonce;
    private final Set<NodeId> answered = new HashSet<>();
    private final Set<NodeId> vouched = new HashSet<>();
    private boolean hasMemory;
    private long mergingFor = -1;
    private boolean merged;
    private long mergedAtVersion;
    private boolean remembersAll;
    private @Nullable VersionPoll survey;

    /** A request for a promise that has overtaken the version before it, which may be on its way to the disk. */
    private ControlChannel.@Nullable Message early;

    private final ArrayDeque<Long> writesBeganNanos = new ArrayDeque<>();
    private long unwritableUntilNanos;

    /** What others may have counted on: the last that was written, read at the start, or merged. */
    private Vote binding = new Vote(0, Acceptor.blank());

    private long slot;
    private Acceptor<byte[]> acceptor = Acceptor.blank();

    public CatalogAcceptor(
            Platform platform, ControlChannel channel, CatalogStore store, Supplier<List<NodeId>> founders) {
        loop = platform.loop();
        this.channel = channel;
        this.store = store;
        this.founders = founders;
        values = new LargeValues(loop, channel, store);
        startNanos = loop.nanos();
        unwritableUntilNanos = startNanos;
        startNonce = loop.random().nextLong();
        file = AtomicFile.withRoomOfItsOwn(platform.disk(), "catalog/vote");
        byte[] stored = file.read();
        if (stored != null) load(new WireReader(stored));
        hasMemory = stored != null && store.encoded() != null;
        remembersAll = hasMemory && platform.host().releases().inherited().contains(PART);
        channel.on(MessageKind.MERGE_REQUEST, this::share);
        channel.on(MessageKind.MERGE_REPLY, this::merge);
        channel.on(MessageKind.PREPARE, this::prepare);
        channel.on(MessageKind.ACCEPT, received -> {
            Ballot ballot = Ballot.read(received.body());
            if (received.version() == store.version()
                    && values.resolve(received.from(), received.body().bytes()) instanceof byte[] value)
                accept(received.version() + 1, ballot, value, answerTo(received));
        });
        store.watch(this::tick);
        store.watch(() -> {
            if (early instanceof ControlChannel.Message request) prepare(request);
        });
    }

    public List<NodeId> members() {
        return store.encoded() == null
                ? founders.get()
                : store.state().catalog().members();
    }

    public boolean isMember() {
        return members().contains(channel.self());
    }

    /** Whether it may take part in the decision on the next version. */
    public boolean canVote() {
        return isMember() && isCaughtUp() && store.durable() && canWrite() && slot <= store.version() + 1;
    }

    /** Whether it has voted for a next version that is not known to be decided. */
    public boolean hasOpenVote() {
        return current().value() != null;
    }

    /** The members whose votes it has yet to hear, if it can't vote without them. */
    public List<NodeId> awaited() {
        if (!isMember() || isCaughtUp() || loop.nanos() - startNanos < 2 * OLD_BALLOTS_EXPIRED_NANOS) return List.of();
        return members().stream()
                .filter(member -> !member.equals(channel.self()) && !answered.contains(member))
                .toList();
    }

    /** Ends any earlier one. */
    public VersionPoll survey() {
        survey = new VersionPoll(channel, store, loop.random().nextLong());
        return survey;
    }

    /** Whether its files have every vote that an earlier life may have cast, so that a successor need not merge. */
    public boolean remembersAll() {
        return remembersAll && store.durable();
    }

    boolean isCaughtUp() {
        return remembersAll || (merged && mergingFor == membersSince());
    }

    public void tick() {
        remembersAll |= isCaughtUp() && store.version() > mergedAtVersion;
        if (remembersAll) return;
        if (mergingFor != membersSince()) {
            mergingFor = membersSince();
            merged = false;
            answered.clear();
            vouched.clear();
        }
        if (merged || !isMember()) return;
        boolean patient = loop.nanos() - startNanos >= OLD_BALLOTS_EXPIRED_NANOS;
        for (NodeId member : members())
            if (!member.equals(channel.self()) && !vouched.contains(member))
                channel.send(
                        member,
                        channel.start(MessageKind.MERGE_REQUEST).i64(startNonce).bool(patient));
        finishMerging();
    }

    Acceptor<byte[]> current() {
        return slot == store.version() + 1 ? acceptor : Acceptor.blank();
    }

    void promise(long forSlot, Ballot ballot, Consumer<Acceptor<byte[]>> synced) {
        if (forSlot == store.version() + 1 && canVote()) store(current().promise(ballot), synced);
    }

    void accept(long forSlot, Ballot ballot, byte[] value, Consumer<Acceptor<byte[]>> synced) {
        if (forSlot == store.version() + 1 && canVote()) store(current().accept(ballot, value), synced);
    }

    private void prepare(ControlChannel.Message request) {
        early = request.version() > store.version() ? request : null;
        if (early == null) promise(request.version() + 1, Ballot.read(request.body()), answerTo(request));
    }

    private Consumer<Acceptor<byte[]>> answerTo(ControlChannel.Message request) {
        return state -> {
            WireWriter out = channel.start(MessageKind.VOTE).varint(request.version() + 1);
            state.write(out, values::write);
            channel.send(request.from(), out);
        };
    }

    private void store(Acceptor<byte[]> state, Consumer<Acceptor<byte[]>> synced) {
        long forSlot = store.version() + 1;
        slot = forSlot;
        acceptor = state;
        var out = new WireWriter().u8(FORMAT).varint(slot);
        state.write(out, WireWriter::bytes);
        writesBeganNanos.add(loop.nanos());
        file.write(out.toBytes(), written -> {
            writesBeganNanos.remove();
            if (written) {
                if (forSlot == slot)
                    binding = new Vote(
                            slot, binding.slot() == slot ? binding.state().merge(state) : state);
                synced.accept(state);
                return;
            }
            unwritableUntilNanos = loop.nanos() + STEP_DOWN_NANOS;
            // Nobody has counted on a vote that was never written, and with it every later promise would fail too.
            if (writesBeganNanos.isEmpty())
                acceptor = (binding.slot() == slot ? binding.state() : Acceptor.<byte[]>blank())
                        .promise(acceptor.promised());
        });
    }

    /** A placer whose disk is full or hangs steps down. */
    private boolean canWrite() {
        return loop.nanos() - unwritableUntilNanos >= 0
                && (writesBeganNanos.isEmpty() || loop.nanos() - writesBeganNanos.element() < HUNG_NANOS);
    }

    private void load(WireReader in) {
        if (in.u8() != FORMAT) throw new MalformedException("catalog/vote was written by a later release");
        slot = in.varint();
        acceptor = Acceptor.read(in, WireReader::bytes);
        binding = new Vote(slot, acceptor);
    }

    private void share(ControlChannel.Message received) {
        long nonce = received.body().i64();
        boolean patient = received.body().bool();
        if (slot > store.version() + 1) return;
        // Before the cluster has formed nobody has a memory, and the bootstrap's poll stands guard instead.
        boolean vouches = patient && (hasMemory || store.encoded() == null);
        WireWriter out = channel.start(MessageKind.MERGE_REPLY).i64(nonce).bool(vouches);
        current().write(out, values::write);
        channel.send(received.from(), out);
        if (!merged && isMember() && !answered.contains(received.from()) && received.version() == store.version())
            channel.send(
                    received.from(),
                    channel.start(MessageKind.MERGE_REQUEST).i64(startNonce).bool(false));
    }

    private void merge(ControlChannel.Message received) {
        WireReader in = received.body();
        long nonce = in.i64();
        boolean vouches = in.bool();
        Acceptor<byte[]> theirs = values.readVote(received);
        if (theirs == null) return;
        if (survey != null) survey.hear(received.from(), nonce, received.version(), theirs);
        if (nonce != startNonce || received.version() != store.version() || slot > store.version() + 1) return;
        if (merged || mergingFor != membersSince() || !isMember() || !members().contains(received.from())) return;
        acceptor = current().merge(theirs);
        slot = store.version() + 1;
        binding = new Vote(slot, acceptor);
        answered.add(received.from());
        if (vouches) vouched.add(received.from());
        finishMerging();
    }

    private void finishMerging() {
        int count = members().size();
        int majority = count / 2 + 1;
        if (answered.size() < count - 1 && vouched.size() < count - majority + 1) return;
        merged = true;
        mergedAtVersion = store.version();
        hasMemory = true;
        if (slot <= store.version() + 1) store(current(), _ -> {});
    }

    private long membersSince() {
        EncodedCatalog encoded = store.encoded();
        return encoded == null ? 0 : encoded.membersSince();
    }
}
