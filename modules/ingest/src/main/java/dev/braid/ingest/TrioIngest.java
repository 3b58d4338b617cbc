package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.BucketMove;
import dev.braid.cluster.Buckets;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.frame.Batch;
import dev.braid.ingest.closing.Availability;
import dev.braid.ingest.closing.GracePeriod;
import dev.braid.ingest.closing.ReadThrough;
import dev.braid.ingest.link.Calls;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.SyncedEnds;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Beat;
import dev.braid.platform.Disk;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Saves batches and seals windows in every trio that this node belongs to. It runs on the node's loop, and takes each batch and question to
 * its shard. It does nothing until it has a catalog.
 */
public final class TrioIngest implements Ingest {
    /** Gives each of the node's loops a messenger that leads to the loops with the same number at other nodes. */
    public interface Messengers {
        /** On the node's loop. */
        Messenger forLoop(Platform platform, int number);
    }

    private static final String NOT_OPENED = "the site opens once its nodes run and the queries are ready to count it";
    private static final String UNKNOWN = "this node doesn't know the site's trio yet";
    private static final long EXPIRY_NANOS = 60_000_000_000L;
    private static final long CATALOG_CHECK_NANOS = 20_000_000, STALL_CHECK_NANOS = 250_000_000;

    final Witnesses witnesses;

    private final Loop loop;
    private final Disk disk;
    private final LogBudget budget;
    private final NodeId self;
    private final ReadThrough readThrough;
    private final ShardLoop ownLoop;
    private final ShardLoops loops;
    private final TreeMap<String, Seat> seats = new TreeMap<>();
    /** The seats that have gone to an heir, and may come back. */
    private final TreeMap<String, Seat> standingBy = new TreeMap<>();

    /** The trios that were open in some earlier catalog of this life. */
    private final Set<String> seenOpen = new HashSet<>();

    private final long life;
    private final Forwarding forwarding;
    private @Nullable Catalog catalog;
    private boolean isListening;
    private boolean isWatchingForStalls;
    private long seenAt;
    private boolean isChecking;
    private Consumer<Consumer<Boolean>> catalogCheck = reply -> reply.accept(true);

    /** @param retentionBytes the most that this node's logs may take together, if batches may go early for that */
    public TrioIngest(Platform platform, NodeId self, Messengers messengers, OptionalLong retentionBytes) {
        this.self = self;
        loop = platform.loop();
        life = loop.random().nextLong();
        readThrough = new ReadThrough(loop);
        disk = platform.disk();
        budget = new LogBudget(retentionBytes.orElse(Long.MAX_VALUE));
        var common = new ShardLoop.Common(
                self,
                platform.host().hardware().machine(),
                budget,
                new SyncedEnds(platform.host().releases().inherited()),
                new AtomicLong(),
                new AtomicBoolean(),
                reply -> catalogCheck.accept(reply));
        ownLoop = new ShardLoop(
                platform,
                common,
                messengers.forLoop(platform, Shard.FIRST),
                readThrough,
                ShardLoop.Ways.DIRECT,
                this::serve);
        loops = new ShardLoops(ownLoop, messengers);
        forwarding = new Forwarding(loop, ownLoop.calls, readThrough);
        witnesses = new Witnesses(platform);
    }

    /** Call before the first catalog. */
    public void belongTo(long cluster) {
        ownLoop.common.cluster().set(cluster);
    }

    /** Call before the first catalog, which may come from an old disk. */
    public void doubtCatalogUntil(BooleanSupplier isCurrent) {
        boolean doubts = !isCurrent.getAsBoolean();
        ownLoop.common.doubtsCatalog().set(doubts);
        if (doubts) loop.schedule(CATALOG_CHECK_NANOS, () -> doubtCatalogUntil(isCurrent));
        else tellAll(TrioMember::wake);
    }

    /** Call before the first catalog. The check replies whether this node has the cluster's newest catalog, and with it the placer's marks */
    public void confirmCatalogBy(Consumer<Consumer<Boolean>> check) {
        catalogCheck = check;
    }

    @Override
    public long markOf(String trio) {
        return seats.get(trio) instanceof Seat seat ? seat.mark() : 0;
    }

    @Override
    public SortedMap<String, Long> marks() {
        var marks = new TreeMap<String, Long>();
        seats.forEach((trio, seat) -> marks.put(trio, seat.mark()));
        return marks;
    }

    @Override
    public long cluster() {
        return ownLoop.common.cluster().get();
    }

    @Override
    public void echoed(Mark mark, Consumer<Boolean> isAccountedFor) {
        if (catalog == null) isAccountedFor.accept(false);
        else if (mark.cluster() != cluster() || !isOpened(mark.trio())) isAccountedFor.accept(true);
        else if (seats.get(mark.trio()) instanceof Seat seat) seat.audit(mark, isAccountedFor);
        else forwarding.echo(catalog.topology().trio(mark.trio()), mark, isAccountedFor);
    }

    @Override
    public void whenWitnessed(String trio, Runnable then) {
        if (seats.get(trio) instanceof Seat seat) seat.deposits.whenWitnessed(then);
        else then.run();
    }

    @Override
    public void noteStop(Runnable synced) {
        LocalShard.<Boolean>gather(
                allShards(), (member, noted) -> member.noteStop(() -> noted.accept(true)), _ -> synced.run());
    }

    @Override
    public void handOver(Consumer<List<String>> action) {
        List<String> whole = seats.values().stream()
                .filter(seat -> seat.trio().heir() == null)
                .flatMap(seat -> seat.shards().stream())
                .filter(shard -> shard.state().standing().ready()
                        && shard.state().standing().whole())
                .map(shard -> shard.name)
                .toList();
        ownLoop.common.syncedEnds().handOver(whole, action);
    }

    @Override
    public SortedMap<NodeId, Long> peersAwayMillis() {
        var away = new TreeMap<NodeId, Long>();
        for (Seat seat : seats.values())
            for (TrioPeer peer : seat.first().peers)
                peer.awayMillis().ifPresent(millis -> away.merge(peer.id(), millis, Math::min));
        return away;
    }

    /** Follows a new version: trios joined and left, shards added, members replaced, streams, graces and retention. */
    public void catalog(Catalog next) {
        List<Trio> own = next.topology().trios().stream()
                .filter(trio -> trio.members().contains(self))
                .toList();
        if (catalog == null) {
            ownLoop.formerLogs.load(own.stream()
                    .flatMap(trio -> next.topology().site(trio.site()).buckets().shardsOf(trio.name()).stream())
                    .toList());
            expireFormerLogs();
        }
        catalog = next;
        var former = new TreeMap<>(seats);
        former.putAll(standingBy);
        standingBy.clear();
        var firstSpans = new TreeMap<String, TrioInput>();
        for (TrioInput feed : next.inputs())
            firstSpans.merge(feed.trio(), feed, BinaryOperator.minBy(Comparator.comparingLong(TrioInput::firstWindow)));
        for (TrioInput feed : firstSpans.values()) {
            Trio trio = next.topology().trio(feed.trio());
            Seat seat = former.remove(trio.name());
            if (trio.members().contains(self)) take(trio, seat, next, feed);
            else if (seat != null) leave(trio, seat, next);
        }
        former.values().forEach(this::retire);
        seenOpen.addAll(firstSpans.keySet());
        if (!isChecking) checkShards();
        if (!isWatchingForStalls && seats.isEmpty()) watchForStalls();
    }

    private void take(Trio trio, @Nullable Seat held, Catalog next, TrioInput feed) {
        // Another node has had the seat in versions that this one has missed.
        if (held != null && self.equals(trio.heir()) && !held.isHeir()) {
            retire(held);
            held = null;
        }
        if (held != null) held.configure(trio, next);
        boolean isFounder = feed.founders().contains(life) && !seenOpen.contains(trio.name());
        seats.put(
                trio.name(),
                held != null ? held : new Seat(loops, this::carry, trio, next, feed.firstWindow(), isFounder));
    }

    private void leave(Trio trio, Seat seat, Catalog next) {
        if (trio.isStandingBy(self)) {
            seats.remove(trio.name());
            standingBy.put(trio.name(), seat);
            seat.configure(trio, next);
        } else retire(seat);
    }

    private void retire(Seat seat) {
        seats.remove(seat.trio().name());
        seat.retire();
    }

    @Override
    public void save(String site, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply) {
        var offer = new Offer(Offer.Kind.BATCH, stream, batch, declaration, null, 0);
        if (!(route(site, offer, reply) instanceof LocalShard shard)) return;
        loops.offeredTo(shard.number);
        shard.ask((member, outcome) -> member.take(offer, outcome), reply);
    }

    @Override
    public void saveBacklog(
            String site,
            String stream,
            Batch batch,
            Declaration declaration,
            Consumer<SaveOutcome> reply,
            Runnable taken) {
        var offer = new Offer(Offer.Kind.BATCH, stream, batch, declaration, null, 0);
        if (route(site, offer, reply) instanceof LocalShard shard)
            shard.askAtLeisure((member, outcome) -> member.take(offer, outcome), reply, taken);
        else taken.run();
    }

    @Override
    public void headsUp(String site, HeadsUp headsUp) {
        noteRequest();
        if (!(findSite(site) instanceof Site found)) return;
        Buckets buckets = found.buckets();
        int bucket = buckets.bucketOf(headsUp.source().name());
        String owner = buckets.ownerAt(bucket, headsUp.until());
        passOn(headsUp, owner);
        // The batch that is pending may have begun before its bucket's last move.
        if (buckets.lastMoveBy(bucket, headsUp.until()) instanceof BucketMove move
                && headsUp.until() - move.startMillis() <= Label.MAX_SPAN_MILLIS) passOn(headsUp, move.oldShard());
        // The two trios may have agreed on a move before the catalog says so.
        if (buckets.planned() instanceof BucketMove plan && plan.moves(bucket) && plan.startMillis() <= headsUp.until())
            passOn(headsUp, plan.newShard());
    }

    private void passOn(HeadsUp headsUp, String shard) {
        String trio = Shard.trioOf(shard);
        if (findShard(shard) instanceof LocalShard local) local.tell(member -> member.closing.headsUp(headsUp));
        else if (isOpened(trio) && !seats.containsKey(trio))
            for (NodeId member :
                    Objects.requireNonNull(catalog).topology().trio(trio).members())
                ownLoop.calls.tell(member, shard, Calls.Request.HEADS_UP, headsUp.write(new WireWriter()));
    }

    @Override
    public void whenTaken(Runnable task) {
        loops.whenTaken(task);
    }

    /** The shard here for a source's batch. Null if it has been forwarded or refused instead. */
    private @Nullable LocalShard route(String site, Offer offer, Consumer<SaveOutcome> reply) {
        noteRequest();
        if (!(findSite(site) instanceof Site found)) {
            reply.accept(new SaveOutcome.Unavailable(UNKNOWN));
            return null;
        }
        if (PostedBack.mayBeElsewhere(found.buckets(), offer.batch())) {
            PostedBack.save(offer, found.buckets(), openTrios(site), this::carry, reply);
            return null;
        }
        return routeTo(Ingest.shardOf(found.buckets(), offer.batch()), offer, reply);
    }

    private @Nullable LocalShard routeTo(String name, Offer offer, Consumer<SaveOutcome> reply) {
        String trio = Shard.trioOf(name);
        Seat seat = seats.get(trio);
        if (seat == null && isOpened(trio)) {
            noticeStall();
            forwarding.save(Objects.requireNonNull(catalog).topology().trio(trio), name, offer, reply);
        } else if (seat == null) reply.accept(new SaveOutcome.Unavailable(NOT_OPENED));
        else if (!(seat.findShard(name) instanceof LocalShard shard))
            reply.accept(new SaveOutcome.Unavailable(UNKNOWN));
        else if (seat.isPartlyLost()) shard.ask((member, outcome) -> member.refuseAsLost(offer, outcome), reply);
        else return shard;
        return null;
    }

    private void carry(String name, Offer offer, Consumer<SaveOutcome> reply) {
        if (!(routeTo(name, offer, reply) instanceof LocalShard shard)) return;
        loops.offeredTo(shard.number);
        shard.ask((member, outcome) -> member.save(offer, outcome), reply);
    }

    @Override
    public boolean isBeingHedged() {
        for (Seat seat : seats.values()) if (seat.isBeingHedged()) return true;
        return false;
    }

    @Override
    public void noteParsed(String site, String stream, Digest fingerprint, Batch batch) {
        if (findSite(site) instanceof Site found
                && findShard(Ingest.shardOf(found.buckets(), batch)) instanceof LocalShard shard)
            shard.tell(member -> member.noteParsed(fingerprint, member.saving.intake.labelOf(stream, batch)));
    }

    @Override
    public void findParsed(String site, String stream, Digest fingerprint, Consumer<Optional<Batch>> found) {
        LocalShard.askEach(
                shardsAt(site),
                member -> Optional.ofNullable(member.saving.parsedBodies.find(stream, fingerprint)),
                batches ->
                        found.accept(batches.stream().flatMap(Optional::stream).findFirst()));
    }

    @Override
    public boolean isStartingTogether() {
        for (Seat seat : seats.values()) if (!seat.first().isStartingTogether()) return false;
        return !seats.isEmpty();
    }

    @Override
    public boolean hasJustWoken() {
        for (Seat seat : seats.values()) if (seat.first().closing.hasJustWoken()) return true;
        return false;
    }

    @Override
    public long oldestOpenWindow() {
        long oldest = Long.MAX_VALUE;
        for (Seat seat : seats.values())
            if (!seat.trio().keepsTables()) oldest = Math.min(oldest, seat.oldestOpenWindow());
        return oldest;
    }

    @Override
    public void export(
            String site, String stream, long first, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {
        var parts = new ArrayList<Consumer<Consumer<ExportOutcome>>>();
        List<Trio> trios = openTrios(site);
        for (Trio trio : trios) {
            if (seats.get(trio.name()) instanceof Seat seat)
                parts.add(opened -> seat.export(stream, first, last, withArrivals, opened));
            else parts.add(opened -> forwarding.export(trio, trios.size(), stream, first, last, withArrivals, opened));
        }
        if (parts.isEmpty()) reply.accept(new ExportOutcome.NotYet(findSite(site) == null ? UNKNOWN : NOT_OPENED));
        else JoinedExport.open(parts, reply);
    }

    @Override
    public boolean standsApart(String trio) {
        return seats.get(trio) instanceof Seat seat && seat.first().peers.shareAnotherMachine();
    }

    @Override
    public void mayAwaitArrivals(String trio, String stream, Consumer<Boolean> reply) {
        if (seats.get(trio) instanceof Seat seat && seat.isReady())
            LocalShard.<Boolean>gather(
                    seat.usedShards(),
                    (member, answer) -> member.exports.mayAwaitArrivals(stream, answer),
                    answers -> reply.accept(answers.contains(true)));
        else reply.accept(true);
    }

    @Override
    public void readSiteClock(String trio, Consumer<Long> reply) {
        if (seats.get(trio) instanceof Seat seat && seat.isReady())
            LocalShard.<Long>gather(
                    seat.usedShards(),
                    (member, answer) -> answer.accept(member.peers.siteMillis()),
                    answers -> reply.accept(Collections.max(answers)));
        else reply.accept(Long.MAX_VALUE);
    }

    @Override
    public @Nullable SealedLog sealedLog(String trio) {
        return seats.get(trio) instanceof Seat seat ? seat.sealedLog() : null;
    }

    @Override
    public boolean ready() {
        for (Seat seat : seats.values()) if (!seat.isReady()) return false;
        return catalog != null;
    }

    /** Most faults strike all of a trio's shards, which then say the same. */
    @Override
    public List<Warning> warnings() {
        var byProblem = new LinkedHashMap<String, Warning>();
        for (Seat seat : seats.values())
            for (LocalShard shard : seat.usedShards())
                for (Warning warning : shard.warnings()) byProblem.putIfAbsent(warning.problem(), warning);
        return List.copyOf(byProblem.values());
    }

    @Override
    public void readBy(Readers readers) {
        loops.readBy(readers);
    }

    @Override
    public void mayHaveStoodStill(long sinceNanos) {
        long millis = (loop.nanos() - sinceNanos) / 1_000_000, sinceAt = readThrough.nowAt() - millis;
        if (Availability.isAStop(millis)) tellAll(member -> member.core.availability.wasStopped(sinceAt));
    }

    @Override
    public long readLagNanos() {
        return readThrough.lagNanos();
    }

    @Override
    public void turnedAway() {
        forwarding.noteRefusal();
        tellAll(member -> member.core.availability.refusedUnknownSource());
    }

    @Override
    public void turnedAway(String stream, String source) {
        forwarding.noteRefusal();
        for (Seat seat : seats.values()) seat.refused(new SourceId(stream, source), Windows.of(loop.wallMillis()));
    }

    @Override
    public void brokenOff(String stream, String source) {
        tellOf(source, member -> member.closing.witness.brokenOff(new SourceId(stream, source)));
    }

    @Override
    public void isCatchingUp(String stream, String source, long window, Consumer<Boolean> reply) {
        List<LocalShard> shards = seats.values().stream()
                .map(seat -> seat.shardFor(source, window))
                .toList();
        // A body waits for the answer, and no marker may pass it.
        for (LocalShard shard : shards) loops.offeredTo(shard.number);
        LocalShard.askEach(
                shards,
                member -> member.core.roster.isCatchingUp(new SourceId(stream, source)),
                answers -> reply.accept(answers.contains(true)));
    }

    @Override
    public void release(String site, Consumer<Integer> reply) {
        LocalShard.askEach(
                shardsAt(site),
                member -> member.closing.release(),
                counts ->
                        reply.accept(counts.stream().mapToInt(Integer::intValue).sum()));
    }

    @Override
    public void stopWaitingForDeadMembers(Consumer<List<NodeId>> reply) {
        orderAll(member -> member.recovering.stopWaiting(), reply);
    }

    @Override
    public void acceptLoss(List<String> trios, Consumer<List<String>> reply) {
        orderAll(
                member -> trios.contains(Shard.trioOf(member.trio().name())) && member.recovering.recovery.acceptLoss()
                        ? Optional.of(member.trio().name())
                        : Optional.empty(),
                reply);
    }

    @Override
    public LogSpace logSpace() {
        long usedBytes = budget.bytes();
        return new LogSpace(usedBytes, Math.max(0, Math.min(budget.limitBytes - usedBytes, disk.freeBytes())));
    }

    @Override
    public List<TrioState> trios() {
        return seats.values().stream().map(Seat::state).toList();
    }

    @Override
    public Seating seating() {
        var moves = new TreeMap<String, Seating.Step>();
        var fenced = new TreeMap<String, NodeId>();
        var lostMates = new TreeMap<String, NodeId>();
        var newDisks = new ArrayList<String>();
        for (String trio : standingBy.keySet()) moves.put(trio, Seating.Step.STANDING_BY);
        seats.forEach((trio, seat) -> {
            if (seat.step() instanceof Seating.Step step) moves.put(trio, step);
            for (NodeId node : seat.state().fenced()) fenced.put(trio, node);
            if (seat.lostMate() instanceof NodeId mate) lostMates.put(trio, mate);
            if (seat.hasNewDisk()) newDisks.add(trio);
        });
        long changesLostBefore = seats.get(Topology.TABLES) instanceof Seat seat
                ? seat.first().recovering.keptLostBefore()
                : 0;
        return new Seating(life, moves, fenced, lostMates, newDisks, changesLostBefore);
    }

    private void noteRequest() {
        readThrough.noteRequest();
        if (!isListening) listen();
    }

    /** Wakes the members when requests stop coming, so that they notice an outage in which no window ends. */
    private void listen() {
        long leftMillis = readThrough.requestAt() + GracePeriod.QUIET_MILLIS - readThrough.nowAt();
        isListening = leftMillis > 0;
        if (isListening) loop.schedule(leftMillis * 1_000_000, this::listen);
        else tellAll(TrioMember::wake);
    }

    private void noticeStall() {
        if (!seats.isEmpty())
            seats.firstEntry().getValue().first().closing.peerWatch.wake();
        else if (isWatchingForStalls && Availability.isAStop(readThrough.nowAt() - seenAt))
            readThrough.stoodStillSince(seenAt);
        seenAt = readThrough.nowAt();
    }

    /** A node that takes batches though it is in no trio has no member to do that. */
    private void watchForStalls() {
        noticeStall();
        isWatchingForStalls = seats.isEmpty()
                && Objects.requireNonNull(catalog).topology().trios().stream().anyMatch(trio -> trio.uses(self));
        if (isWatchingForStalls) loop.schedule(STALL_CHECK_NANOS, this::watchForStalls);
    }

    private void tellAll(Consumer<TrioMember> news) {
        for (Seat seat : seats.values()) seat.tell(news);
    }

    private void tellOf(String source, Consumer<TrioMember> news) {
        for (Seat seat : seats.values()) seat.tellOf(source, Windows.of(loop.wallMillis()), news);
    }

    private <T> void orderAll(Function<TrioMember, Optional<T>> order, Consumer<List<T>> effects) {
        LocalShard.askEach(
                allShards(),
                order,
                answers -> effects.accept(
                        answers.stream().flatMap(Optional::stream).distinct().toList()));
    }

    private List<LocalShard> allShards() {
        return seats.values().stream().flatMap(seat -> seat.shards().stream()).toList();
    }

    private List<LocalShard> shardsAt(String site) {
        return seats.values().stream()
                .filter(seat -> seat.trio().site().equals(site))
                .flatMap(seat -> seat.shards().stream())
                .toList();
    }

    private @Nullable LocalShard findShard(String name) {
        return seats.get(Shard.trioOf(name)) instanceof Seat seat ? seat.findShard(name) : null;
    }

    private void checkShards() {
        isChecking = seats.values().stream().anyMatch(seat -> seat.shards().size() > 1);
        if (!isChecking) return;
        seats.values().forEach(Seat::check);
        loop.schedule(Beat.nanosToNext(loop), this::checkShards);
    }

    /** The catalog's word keeps a fast clock from deleting early. */
    private void expireFormerLogs() {
        loop.schedule(EXPIRY_NANOS, this::expireFormerLogs);
        if (catalog == null) return;
        long window = Math.min(loop.clock().keptFrom(catalog.keepWindows()), catalog.safeBeforeWindow());
        for (ShardLoop each : loops.all()) each.toShard(() -> each.formerLogs.dropBefore(window));
    }

    /** The members of a trio that isn't would never answer. */
    private boolean isOpened(String trio) {
        return catalog != null && catalog.isOpened(trio);
    }

    /** One that has yet to open has no batches. */
    private List<Trio> openTrios(String site) {
        return findSite(site) instanceof Site found
                ? found.trios().stream().filter(trio -> isOpened(trio.name())).toList()
                : List.of();
    }

    /** Null unless the site is known to have a trio. */
    private @Nullable Site findSite(String name) {
        if (catalog == null) return null;
        Topology topology = catalog.topology();
        if (name.equals(Topology.TABLES) && topology.tableTrio() != null) return topology.site(name);
        return topology.findSite(name) instanceof Site site && !site.trios().isEmpty() ? site : null;
    }

    private void serve(NodeId from, String name, Calls.Request request, WireReader in, Consumer<WireWriter> reply) {
        Seat seat = seats.get(Shard.trioOf(name));
        if (request == Calls.Request.READ_THROUGH) readThrough.refresh(() -> reply.accept(forwarding.testify(name)));
        else if (request == Calls.Request.WITNESS) witnesses.serve(from, name, in, reply);
        else if (seat != null && seat.findShard(name) instanceof LocalShard shard)
            switch (request) {
                case PARCEL -> reply.accept(forwarding.parcels.receive(in));
                case SAVE -> forwarding.serveSave((offer, outcome) -> carry(name, offer, outcome), in, reply);
                case STORING ->
                    shard.serve(
                            (member, answer) -> answer.accept(
                                    new WireWriter().bool(member.recovering.isStoring() && member.peers.anyStoring())),
                            reply);
                case HEADS_UP -> shard.serve((member, _) -> member.closing.headsUp(HeadsUp.read(in)), reply);
                case ECHO -> seat.audit(Mark.read(in), answer -> reply.accept(new WireWriter().bool(answer)));
                case MOVE -> shard.serve((member, answer) -> answer.accept(member.saving.moves.answer(in)), reply);
                case EXPORT ->
                    forwarding.serveExport(seat, openTrios(seat.trio().site()).size(), in, reply);
                case EXPORT_PAGE -> forwarding.servePage(in, reply);
                case EXPORT_RANGE -> forwarding.serveRange(in, reply);
                default -> throw new IllegalArgumentException(request + " from " + from + " is for a member");
            }
    }
}
