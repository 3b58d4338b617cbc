package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.Buckets;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Trio;
import dev.braid.ingest.recovery.HighWater;
import dev.braid.ingest.serve.Intake;
import dev.braid.ingest.store.SourceId;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's part in one trio: a member of each of its shards, which it presents as one. It belongs to the node's loop. */
final class Seat {
    /** A shard that is no further behind the first may be given buckets. */
    private static final int LEVEL_WINDOWS = 3;

    /** The shipped senders try again within a second, and a stub is looked up within the next. A start is known only to the second. */
    private static final long SENDERS_MILLIS = 3500;

    final Deposits deposits;

    private final NodeId self;
    private final ShardLoops loops;
    private final Offer.Carrier carrier;
    private final List<LocalShard> shards = new ArrayList<>();
    /** All but the first. */
    private final List<LocalShard> further = new ArrayList<>();

    private final TrioMember first;
    private @Nullable JoinedLog log;
    private Trio trio;
    private Buckets buckets;
    private boolean hasLostHistory;
    private long mark;
    private final Set<Long> toldOf = new HashSet<>();
    private long toldIn;
    private boolean isRetired;

    Seat(ShardLoops loops, Offer.Carrier carrier, Trio trio, Catalog catalog, long firstWindow, boolean isFounder) {
        this.loops = loops;
        this.carrier = carrier;
        this.trio = trio;
        self = loops.numbered(Shard.FIRST).self;
        buckets = catalog.topology().site(trio.site()).buckets();
        first = start(Shard.FIRST, catalog, firstWindow).member();
        if (isFounder) first.recovering.recovery.startAsFounder();
        log = new JoinedLog(first, further);
        ShardLoop own = loops.numbered(Shard.FIRST);
        deposits = new Deposits(own.platform.loop(), self, own.calls, this);
        followShards(catalog);
        deposits.configure(catalog.topology());
    }

    void configure(Trio next, Catalog catalog) {
        trio = next;
        buckets = catalog.topology().site(trio.site()).buckets();
        tell(member -> member.configure(next, catalog));
        deposits.configure(catalog.topology());
        followShards(catalog);
    }

    void retire() {
        log().retire();
        isRetired = true;
        shards.forEach(LocalShard::retire);
    }

    boolean isRetired() {
        return isRetired;
    }

    Trio trio() {
        return trio;
    }

    /** The member that runs on the node's own loop. */
    TrioMember first() {
        return first;
    }

    List<LocalShard> shards() {
        return shards;
    }

    List<LocalShard> usedShards() {
        return shards.stream().filter(LocalShard::isUsed).toList();
    }

    SealedLog sealedLog() {
        return log().view();
    }

    @Nullable
    LocalShard findShard(String name) {
        for (int i = 0; i < shards.size(); i++) if (shards.get(i).name.equals(name)) return shards.get(i);
        return null;
    }

    /** The shard that keeps a source's batches of a window, or the first if that is another trio's. */
    LocalShard shardFor(String source, long window) {
        LocalShard owner = further.isEmpty()
                ? null
                : findShard(buckets.ownerAt(buckets.bucketOf(source), Windows.startMillis(window)));
        return owner == null ? shards.getFirst() : owner;
    }

    void tell(Consumer<TrioMember> news) {
        for (LocalShard shard : shards) shard.tell(news);
    }

    void tellOf(String source, long presentWindow, Consumer<TrioMember> news) {
        for (LocalShard shard : shardsAwaiting(source, presentWindow)) shard.tell(news);
    }

    /** Only the source's shard knows whether it is live. A node with no room for such a one can vouch for no shard's sources. */
    void refused(SourceId source, long presentWindow) {
        for (LocalShard shard : shardsAwaiting(source.name(), presentWindow))
            shard.<Boolean>ask((member, answer) -> answer.accept(member.closing.witness.refused(source)), mayBeLive -> {
                if (mayBeLive) tell(member -> member.core.availability.refused());
            });
    }

    /** The shards that may be awaiting a source. To any other it would be a stranger. */
    private List<LocalShard> shardsAwaiting(String source, long presentWindow) {
        LocalShard earlier = shardFor(source, oldestOpenWindow()), present = shardFor(source, presentWindow);
        return earlier.number == present.number ? List.of(present) : List.of(present, earlier);
    }

    /** Whether some shard has lost its past. Giving that up gives up the others' too, so they must confirm nothing meanwhile. */
    boolean isPartlyLost() {
        return !further.isEmpty() && (hasLostHistory || first.recovering.recovery.hasLostHistory());
    }

    boolean isReady() {
        for (LocalShard shard : further)
            if (shard.isUsed() && (!shard.state().standing().ready() || shard.standsStill())) return false;
        return first.recovering.recovery.isReady();
    }

    boolean isHeir() {
        return self.equals(trio.heir());
    }

    /** Null unless a seat is moving, and the placer can act on this node's word. */
    Seating.@Nullable Step step() {
        if (!(trio.heir() instanceof NodeId heir)) return null;
        List<ShardState> states = usedShards().stream().map(LocalShard::state).toList();
        if (isHeir() && states.stream().allMatch(state -> state.isPrepared() && !state.isRefusing()))
            return Seating.Step.PREPARED;
        boolean isStalled = isHeir()
                ? states.stream().anyMatch(state -> state.hasLostHistory() || state.isRefusing())
                : !state().notStoring().stream().allMatch(heir::equals);
        return isStalled ? Seating.Step.STALLED : null;
    }

    /** See {@link Seating#lostMates}. */
    @Nullable
    NodeId lostMate() {
        NodeId mate = first.state().lostMate();
        return usedShards().stream()
                        .allMatch(shard -> Objects.equals(mate, shard.state().lostMate()))
                ? mate
                : null;
    }

    boolean hasNewDisk() {
        return usedShards().stream().anyMatch(shard -> !shard.state().isFilled());
    }

    boolean isBeingHedged() {
        for (int i = 0; i < further.size(); i++) if (further.get(i).state().isBeingHedged()) return true;
        return first.saving.intake.isBeingHedged();
    }

    long oldestOpenWindow() {
        long oldest = first.ledger.closedBefore();
        for (int i = 0; i < further.size(); i++)
            oldest = Math.min(
                    oldest,
                    Math.max(
                            further.get(i).state().closedBefore(),
                            further.get(i).rowsFromWindow()));
        return oldest;
    }

    /** The trio's high-water mark, or 0. It stands still while that would lie in some shard's gap. See {@link HighWater}. */
    long mark() {
        if (trio.keepsTables() || !first.recovering.recovery.isReady()) return mark;
        long sealedBefore = first.recovering.refill.highWater.vouchedBefore(),
                quietUntil = first.recovering.refill.highWater.quietUntil();
        for (int i = 0; i < further.size(); i++) {
            HighWater.Level level = further.get(i).state().highWater();
            sealedBefore = Math.min(
                    sealedBefore, Math.max(level.sealedBefore(), further.get(i).rowsFromWindow()));
            quietUntil = Math.max(quietUntil, level.quietUntil());
        }
        if (sealedBefore > quietUntil) mark = Math.max(mark, sealedBefore);
        return mark;
    }

    /** See {@link Ingest#echoed}. A high-water mark concerns all shards, and a stub one. */
    void audit(Mark mark, Consumer<Boolean> isAccountedFor) {
        if (isRetired || !(findShard(mark.stub().shard()) instanceof LocalShard shard)) isAccountedFor.accept(false);
        else {
            // Only a member that is ready knows the gaps, and it stops the trio before it saves another batch.
            boolean isJudged = isReady();
            tellOfHighWater(mark.sealedBefore());
            shard.ask((member, answer) -> answer.accept(member.audit.accountsFor(mark) && isJudged), isAccountedFor);
        }
    }

    /** Many senders show the same one. It is passed on again each second, since a member may learn of a gap later. */
    private void tellOfHighWater(long sealedBefore) {
        long second = Windows.of(first.core.loop.wallMillis());
        if (second != toldIn) toldOf.clear();
        toldIn = second;
        if (sealedBefore != 0 && toldOf.add(sealedBefore)) tell(member -> member.hearHighWater(sealedBefore));
    }

    /** That of the last new batch which this node has answered. */
    void newestMark(Consumer<Optional<Mark>> reply) {
        long cluster = loops.numbered(Shard.FIRST).common.cluster().get();
        LocalShard.askEach(usedShards(), member -> member.saving.intake.newestReceipt(), receipts -> {
            Intake.Receipt newest = Collections.max(receipts, Comparator.comparingLong(Intake.Receipt::atMillis));
            reply.accept(Optional.ofNullable(newest.stub())
                    .map(stub -> new Mark(cluster, Windows.of(newest.atMillis()), 0, stub)));
        });
    }

    /** After a cold start it first gives the senders time to try again, and their stubs to be looked up, since the catalog may have gone back too. */
    void export(String stream, long from, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {
        Loop loop = loops.numbered(Shard.FIRST).platform.loop();
        long sinceStart = loop.wallMillis() - Windows.startMillis(first.recovering.refill.highWater.quietUntil() - 1);
        if (sinceStart < 0 || sinceStart >= SENDERS_MILLIS) exportNow(stream, from, last, withArrivals, reply);
        else
            loop.schedule((SENDERS_MILLIS - sinceStart) * 1_000_000, () -> {
                if (isRetired) reply.accept(new ExportOutcome.NotYet("this node has left the trio"));
                else exportNow(stream, from, last, withArrivals, reply);
            });
    }

    /** After a cold start, the catalog is asked to bear witness first. */
    private void exportNow(String stream, long from, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {
        long unwitnessedUntil = usedShards().stream()
                .mapToLong(shard -> shard.state().highWater().unwitnessedUntil())
                .reduce(0, Math::max);
        if (unwitnessedUntil == 0) exportShards(stream, from, last, withArrivals, reply);
        else
            loops.numbered(Shard.FIRST).confirmCatalog(isNewest -> {
                if (isNewest) tell(member -> member.recovering.recovery.confirmedByCatalog(unwitnessedUntil));
                exportShards(stream, from, last, withArrivals, reply);
            });
    }

    private void exportShards(
            String stream, long from, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {
        var parts = new ArrayList<Consumer<Consumer<ExportOutcome>>>();
        for (LocalShard shard : usedShards())
            if (shard.number == Shard.FIRST || shard.rowsFromWindow() <= last)
                parts.add(opened -> shard.export(stream, from, last, withArrivals, opened));
        JoinedExport.open(parts, reply);
    }

    /** Call it once a second while there are several shards. */
    void check() {
        long keptFrom = first.ledger.oldestKept();
        for (LocalShard shard : further) {
            shard.check();
            if (!shard.standsStill()) shard.tell(member -> member.retention.keepFrom(keptFrom));
        }
    }

    /** The trio is as sound as the least sound of its used shards. */
    TrioState state() {
        List<LocalShard> used = usedShards();
        List<ShardState> states = used.stream().map(LocalShard::state).toList();
        List<TrioState> standings = states.stream().map(ShardState::standing).toList();
        var notStoring = new LinkedHashSet<NodeId>();
        if (!isReady()) notStoring.add(self);
        var fenced = new ArrayList<>(standings.getFirst().fenced());
        long sealedBefore = Long.MAX_VALUE;
        for (int i = 0; i < used.size(); i++) {
            notStoring.addAll(standings.get(i).notStoring());
            fenced.retainAll(standings.get(i).fenced());
            sealedBefore = Math.min(
                    sealedBefore,
                    Math.max(standings.get(i).sealedBefore(), used.get(i).rowsFromWindow()));
        }
        return new TrioState(
                trio.name(),
                isReady(),
                states.stream()
                        .allMatch(state ->
                                state.standing().whole() && state.members().equals(trio.members())),
                List.copyOf(notStoring),
                fenced,
                sealedBefore,
                standings.getFirst().fitsFromWindow(),
                standings.stream()
                        .map(TrioState::decision)
                        .filter(Objects::nonNull)
                        .max(Comparator.comparingLong(TrioState.Decision::move))
                        .orElse(null),
                BucketLoads.sum(standings.stream().map(TrioState::bucketLoads).toList()),
                (int) shards.stream()
                        .takeWhile(
                                shard -> shard.isUsed() || isLevel(shard.state().standing()))
                        .count(),
                standings.stream().anyMatch(TrioState::awaitsALease));
    }

    private boolean isLevel(TrioState shard) {
        return shard.whole()
                && shard.ableShards() > 0
                && shard.sealedBefore() + LEVEL_WINDOWS >= first.ledger.sealedBefore();
    }

    private void followShards(Catalog catalog) {
        for (Shard shard : buckets.addedTo(trio.name())) {
            if (shard.number() > shards.size()) further.add(start(shard.number(), catalog, shard.firstWindow()));
            shards.get(shard.number() - Shard.FIRST).mayHaveRowsFrom(buckets.mayHaveRowsFrom(shard));
        }
        // A cancelled move frees the windows that waited for its shard. Their readers have yet to get this catalog.
        if (!further.isEmpty()) loops.numbered(Shard.FIRST).platform.loop().defer(this::shardChanged);
    }

    private LocalShard start(int number, Catalog catalog, long firstWindow) {
        ShardLoop loop = loops.numbered(number), nodes = loops.numbered(Shard.FIRST);
        var shard = new LocalShard(trio.name(), number, firstWindow, loop);
        shards.add(shard);
        // The node's loop has the logs that an earlier run left.
        nodes.formerLogs.joined(shard.name);
        var others = new OtherShards(
                loop,
                carrier,
                nodes.calls,
                () -> shards.stream()
                        .filter(other -> other.number != number && other.isUsed())
                        .toList());
        shard.start(others, trio, catalog, this::shardChanged);
        return shard;
    }

    private void shardChanged() {
        hasLostHistory = further.stream()
                .anyMatch(shard -> shard.isUsed() && shard.state().hasLostHistory());
        if (log != null) log.review();
    }

    private JoinedLog log() {
        return Objects.requireNonNull(log);
    }
}
