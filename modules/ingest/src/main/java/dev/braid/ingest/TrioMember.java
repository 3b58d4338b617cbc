package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.Buckets;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.ingest.arrival.Arrivals;
import dev.braid.ingest.copy.PageServer;
import dev.braid.ingest.link.Calls;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Status;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.link.Watchdog;
import dev.braid.ingest.overlap.Claim;
import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.recovery.HighWater;
import dev.braid.ingest.seal.Agreement;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.seal.Seal;
import dev.braid.ingest.serve.Exports;
import dev.braid.ingest.serve.SealedWindows;
import dev.braid.ingest.store.BatchPiece;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Scrubber;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Beat;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's part in one shard of a trio: follows the catalog, and gives saving, closing and recovery their turns. */
final class TrioMember implements TrioPeer.Handler {
    /** A receipt or a seal that has waited for so long may be waiting for a message that is stuck. */
    private static final long OVERDUE_MILLIS = 60;

    private static final String LEFT = "this node has left the trio";

    private static final long HELD_UP_NANOS = 20_000_000;

    /** Site stages read a window soon after its seal. */
    private static final int CACHED_SEALED_WINDOWS = 3;

    final MemberCore core;
    final MemberRecovery recovering;
    final MemberClosing closing;
    final MemberSaving saving;
    final TrioPeers peers;
    final Ledger ledger;
    final Store store;
    final CatalogFence catalogFence;
    final SealedWindows sealed;
    final Exports exports;
    final Retention retention;
    final StubAudit audit;

    private final Loop loop;
    private final NodeId self;
    private final Messenger messenger;
    private final Heap.Room indexRoom;
    private final Alarms alarms;
    private final Watchdog watchdog;
    private final PageServer pages;
    private final Scrubber scrubber;
    private Trio trio;
    private Catalog catalog;
    private long upkeepNanos;
    private Runnable afterPass = () -> {};
    private boolean retired;
    /** Its seat has gone to an heir. It is as good as cut off, so that it needs no merge if the seat comes back. */
    private boolean standingBy;

    private boolean trioHasStarted;

    TrioMember(ShardLoop on, OtherShards others, String name, Trio trio, Catalog catalog, long firstWindow) {
        this.trio = trio;
        this.catalog = catalog;
        loop = on.platform.loop();
        self = on.self;
        messenger = on.messenger;
        indexRoom = loop.heap().room(HeapUse.INGEST_INDEX);
        alarms = new Alarms(loop);
        watchdog = new Watchdog(loop, this::check);
        core = new MemberCore(on, name, firstWindow, new Disputing(), new Sealing());
        peers = core.peers;
        ledger = core.ledger;
        store = core.store;
        catalogFence = new CatalogFence(loop, store, on.common.cluster().get());
        recovering = new MemberRecovery(core, on);
        closing = new MemberClosing(
                core,
                others,
                recovering.history,
                this::supply,
                this::isIndexNearlyFull,
                this::mayJudge,
                this::hasMoved);
        saving = new MemberSaving(core, others, catalog, recovering, closing);

        var arrivals = new Arrivals(store, core.fetcher, saving.arrivalIndex, recovering::mayBeOnNoDisk);
        sealed = new SealedWindows(loop, store, ledger, core.roster, core.fetcher, arrivals);
        exports = new Exports(
                loop,
                core.pulse,
                peers,
                store,
                ledger,
                recovering.history,
                saving.receipts,
                saving.lateness,
                core.disputes,
                sealed,
                arrivals,
                saving.announcer);
        pages = new PageServer(loop, store);
        retention = new Retention(loop.clock(), core.admission, store, ledger, sealed, on.budget);
        scrubber = new Scrubber(loop, store);
        audit = new StubAudit(core, recovering);
    }

    void start() {
        Trio given = trio;
        if (given.isStandingBy(self)) trio = given.asBefore();
        for (NodeId member : trio.members()) if (!member.equals(self)) peers.add(slot -> newPeer(member, slot));
        configure(given, catalog);
        core.agreement.load();
        core.disputes.load(ledger.sealedBefore());
        core.pulse.drive(this::pass);
        check();
        upkeep();
    }

    /** Follows the catalog, in which another node may have taken a peer's place. */
    void configure(Trio newTrio, Catalog newCatalog) {
        if (newTrio.isStandingBy(self) && !standingBy) withdraw();
        if (standingBy && !newTrio.isStandingBy(self)) loop.defer(this::check);
        standingBy = newTrio.isStandingBy(self);
        Trio earlier = trio;
        trio = standingBy ? newTrio.asBefore() : newTrio;
        catalog = newCatalog;
        closing.configure(trio, catalog);
        peers.configure(catalog.spansMachines());
        catalogFence.configure(catalog);
        saving.moves.configure(catalog);
        store.heapShare()
                .configure(
                        loop.heap().bytes(),
                        saving.moves.buckets().shardsOf(trio.name()).size());
        if (saving.moves.buckets().planned() != null) core.pulse.wake();
        core.roster.configure(catalog::findStream);
        saving.intake.configure(catalog::findStream);
        sealed.configure(catalog::findStream);
        core.agreement.configure(trio.members());
        recovering.configure(trio, catalog, saving.moves.buckets().newestPlan());
        if (trio.members().equals(earlier.members())) return;
        for (TrioPeer peer : peers)
            if (!trio.members().contains(peer.id()) || !peer.status().ready() || !recovering.isReady()) peer.reset();
        for (NodeId member : trio.members()) {
            if (member.equals(self) || peers.find(member) != null) continue;
            TrioPeer peer = newPeer(member, trio.members().contains(peers.get(0).id()) ? 1 : 0);
            peers.replace(peer);
            if (earlier.isStandingBy(member)) recovering.recovery.mergeAgainFrom(peer);
        }
    }

    /** This node has left the trio. */
    void retire() {
        retired = true;
        withdraw();
        sealed.retire();
        retention.retire();
        audit.retire();
        recovering.lineage.retire();
        indexRoom.set(0);
    }

    void noteStop(Runnable synced) {
        recovering.refill.provenance.noteStop();
        store.log().afterSync(synced);
    }

    private void withdraw() {
        for (TrioPeer peer : peers) peer.reset();
        saving.receipts.abandon(LEFT);
    }

    Trio trio() {
        return trio;
    }

    /** Saves a batch that its source has sent to this very node. */
    void take(Offer offer, Consumer<SaveOutcome> reply) {
        loop.atOneMoment(() -> save(offer, reply));
    }

    void save(Offer offer, Consumer<SaveOutcome> reply) {
        closing.peerWatch.wake();
        if (retired || standingBy) reply.accept(new SaveOutcome.Unavailable(LEFT));
        else if (!recovering.isReady()) reply.accept(new SaveOutcome.Unavailable(recovering.whyNotReady()));
        else saving.save(offer, reply);
    }

    void hearHighWater(long mark) {
        if (recovering.recovery.hearSender(mark)) wake();
    }

    void noteParsed(Digest fingerprint, Label batch) {
        saving.parsedBodies.note(fingerprint, batch);
    }

    void export(String stream, long first, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {
        if (!recovering.isReady()) {
            reply.accept(new ExportOutcome.NotYet(recovering.whyNotReady()));
            return;
        }
        exports.open(stream, first, last, withArrivals, outcome -> reply.accept(recovering.vouchFor(first, outcome)));
    }

    /** Whether no two members have been able to save a batch since this one started. */
    boolean isStartingTogether() {
        if (trioHasStarted) return false;
        int storing = recovering.isReady() ? 1 : 0;
        for (TrioPeer peer : peers) if (peer.isStoring()) storing++;
        trioHasStarted = storing >= 2;
        return !trioHasStarted;
    }

    /** Some shard of the trio has lost its history. */
    void refuseAsLost(Offer offer, Consumer<SaveOutcome> reply) {
        closing.witness.refused(offer.source());
        reply.accept(new SaveOutcome.Unavailable(MemberRecovery.LOST));
    }

    void receive(NodeId from, WireReader envelope) {
        TrioPeer peer = peers.find(from);
        if (peer == null || standingBy) return;
        recovering.fencing.heardFrom(peer);
        if (recovering.fencing.shutsOut(peer)) {
            core.pulse.wake();
            return;
        }
        closing.peerWatch.wake();
        peer.receive(envelope);
    }

    void servePeer(NodeId from, Calls.Request request, WireReader in, Consumer<WireWriter> reply) {
        switch (request) {
            case COMPARE -> reply.accept(pages.compare(in, recovering.history.canVouch()));
            case LIST -> pages.list(in, reply);
            case PULL -> pages.pull(in, reply);
            case FENCE -> recovering.fencing.answer(from, reply);
            case PIECE -> {
                BatchPiece piece = BatchPiece.read(in);
                saving.receipts.noteAskedFor(piece);
                pages.piece(piece, in, reply);
            }
            default -> throw new IllegalArgumentException(request + " is not between peers");
        }
    }

    ShardState state() {
        var notStoring = new ArrayList<NodeId>();
        if (!recovering.isStoring()) notStoring.add(self);
        for (TrioPeer peer : peers) if (!peer.isStoring()) notStoring.add(peer.id());
        var fenced = new ArrayList<NodeId>();
        for (TrioPeer peer : peers) if (recovering.fencing.excuses(peer)) fenced.add(peer.id());
        boolean isAble = recovering.isStoring() && ledger.settledBefore() > ledger.firstWindow();
        var standing = new TrioState(
                core.name,
                recovering.isReady(),
                recovering.hasMissedNothing(),
                notStoring,
                fenced,
                ledger.sealedBefore(),
                retention.fitsFromWindow(),
                saving.moves.decision(),
                saving.loads.microsPerSecond(),
                isAble ? 1 : 0,
                closing.grace.awaitsALease());
        return new ShardState(
                trio.members(),
                standing,
                ledger.oldestKept(),
                ledger.closedBefore(),
                recovering.recovery.hasLostHistory(),
                recovering.recovery.isPrepared(),
                core.admission.isRefusing(),
                saving.intake.isBeingHedged(),
                recovering.refill.isFilled(),
                recovering.isReady() && recovering.isWhole() ? recovering.fencing.lostMate() : null,
                recovering.isReady() ? recovering.refill.highWater.level() : HighWater.Level.NONE);
    }

    List<Warning> warnings() {
        return alarms.of(this);
    }

    void afterEachPass(Runnable task) {
        afterPass = task;
    }

    void wake() {
        core.pulse.wake();
    }

    @Override
    public Status status() {
        long siteMillis = peers.knowsSiteClock() ? peers.siteMillis() : 0;
        return new Status(
                recovering.isReady(),
                recovering.isStoring(),
                ledger.syncedSealsBefore(),
                ledger.settledBefore(),
                ledger.oldestKept(),
                Math.max(0, loop.clock().keptFrom(Windows.of(siteMillis), catalog.keepWindows())),
                siteMillis,
                saving.moves.buckets().newestPlan(),
                catalogFence.mark(),
                peers.ownMachine,
                peers.serials);
    }

    @Override
    public long syncNanos() {
        return store.log().syncNanos();
    }

    @Override
    public void opened(TrioPeer peer) {
        saving.opened(peer);
        recovering.recovery.greet(peer);
        peer.send(Item.HEAP).varint(loop.heap().bytes());
        saving.receipts.forget(peer);
    }

    @Override
    public void closed(TrioPeer peer) {
        saving.endCopies(peer);
        recovering.forget(peer);
        core.agreement.forget(peer);
        core.disputes.forget(peer);
        saving.forget(peer);
        closing.closer.forget(peer);
        core.reconciler.forget(peer);
    }

    @Override
    public void received(TrioPeer peer, Item item, WireReader in) {
        catalogFence.raise(peer.status().catalogMark());
        peers.noteMachine(peer);
        switch (item) {
            case COPY, NOTICE, REPEAT, END_OF_BLOCK, SAVED, HELD, LACKING, PARSED, STORED, SPARE, ENDORSE, ENDORSED ->
                saving.receive(peer, item, in);
            case POLL, LEASES, JUDGED, SLOW_ANSWER, HEADS_UP, HOLDING, SOURCE, RELEASE, RELEASE_GONE ->
                closing.receive(peer, item, in);
            case GREETING, FENCE, REACH, PROVENANCE, HIGH_WATER, OLD_DISKS, LINEAGE, RECOPY, RECOPIED ->
                recovering.receive(peer, item, in);
            case ACCEPTOR_STATE -> core.agreement.receiveAcceptorState(peer, in);
            case DECIDED -> core.agreement.receiveDecided(peer, in.varint(), Seal.read(in));
            case ASK_FOR_KEYS -> core.agreement.receiveAskForKeys(peer, in.varint());
            case DISPUTE -> core.disputes.receive(peer, in);
            case HEAP -> store.heapShare().noteHeap(peer.slot(), in.varint());
            case PING -> peer.send(Item.STATUS);
            case STATUS -> {}
        }
    }

    private void pass() {
        if (retired) return;
        closing.peerWatch.wake();
        ledger.settle(peers);
        peers.learnSiteClock();
        recovering.step();
        closing.peerWatch.step(recovering.isStoring());
        saving.step();
        if (recovering.isReady()) {
            core.disputes.step();
            saving.moves.step();
            closing.closer.step();
            core.agreement.step();
            saving.arrivalIndex.step();
            saving.announcer.step();
        }
        saving.ticker.countSources(core.roster.awaitedCount());
        saving.ticker.flush(!saving.receipts.isIdle(), isSealing());
        sealed.step();
        loop.atOneMoment(saving.receipts::step);
        saving.ticker.timeRound(saving.receipts);
        if (core.readThrough.queuedNanos() < HELD_UP_NANOS)
            saving.ticker.holdClients(ledger.judgedBefore(), peers.siteMillis());
        boolean calm = isCalm();
        watchdog.follow(!calm);
        closing.peerWatch.expectEventBy(calm ? upkeepNanos : loop.nanos() + Watchdog.PERIOD_NANOS);
        afterPass.run();
    }

    /** Whether no timeout can come due before the next event. */
    private boolean isCalm() {
        if (!saving.receipts.isIdle() || !core.transfers.isIdle() || store.log().isSyncing()) return false;
        if (!recovering.isStoring()
                || !recovering.history.isIdle()
                || !saving.announcer.isIdle()
                || closing.grace.isWatchful()) return false;
        for (TrioPeer peer : peers)
            if (!peer.isSettled() || peer.status().syncedSealsBefore() > ledger.sealedBefore()) return false;
        return unsealedMillis() < 0;
    }

    /** How long ago the first unsealed window ended. */
    private long unsealedMillis() {
        return peers.siteMillis() - Windows.endMillis(ledger.sealedBefore());
    }

    private boolean isSealing() {
        return Math.max(ledger.judgedBefore(), core.roster.peersJudgedBefore()) > ledger.sealedBefore();
    }

    private void countIndex() {
        if (!retired) indexRoom.set(store.heapBytes() + core.roster.heapBytes() + saving.stamper.heapBytes());
    }

    private void check() {
        if (retired) return;
        countIndex();
        closing.peerWatch.wake();
        boolean overdue =
                Math.max(unsealedMillis(), (loop.nanos() - saving.receipts.oldestNanos()) / 1_000_000) > OVERDUE_MILLIS;
        for (TrioPeer peer : peers) if (!standingBy && !recovering.fencing.shutsOut(peer)) peer.tick(overdue);
        recovering.fencing.tick(recovering.isReady() && recovering.isWhole());
        recovering.fencing.askForLaterFence();
        saving.receipts.tick();
        saving.announcer.tick();
        recovering.recovery.tick();
        if (recovering.isReady()) recovering.history.tick();
        closing.grace.tick();
        if (core.admission.tick()) for (TrioPeer peer : peers) peer.reset();
        pass();
    }

    private void upkeep() {
        if (retired) return;
        closing.peerWatch.wake();
        long delayNanos = Beat.nanosToNext(loop);
        upkeepNanos = loop.nanos() + delayNanos;
        loop.schedule(delayNanos, this::upkeep);
        for (TrioPeer peer : peers) if (peer.isSettled()) peer.tick(false);
        saving.announcer.tidy();
        saving.loads.tick();
        long keptFrom = ledger.oldestKept();
        if (peers.knowsSiteClock()) retention.apply(catalog, peers.siteMillis(), peers.expiredBefore());
        // The peers refuse no old batch for good until they know.
        if (ledger.oldestKept() > keptFrom + Page.WINDOWS) for (TrioPeer peer : peers) peer.send(Item.STATUS);
        core.admission.measureRoom(retention.otherShardsBytes());
        if (retention.isStuck() && isHaltedByFullDisks()) closing.sealToMakeRoom();
        store.liveFrom(ledger.sealedBefore() - CACHED_SEALED_WINDOWS);
        core.roster.tidy();
        saving.arrivalIndex.tidy();
        if (recovering.isReady()) exports.announceFormerLateBatches();
        if (recovering.isReady()) saving.stamper.noteFrontier();
        core.disputes.tidy(ledger.sealedBefore(), ledger.storedFrom());
        scrubber.step(ledger.sealedBefore() - sealed.oldestKept());
        for (Label damaged : store.damaged()) core.fetcher.want(damaged.firstWindow(), List.of(damaged.key()));
        if (store.takeLostEntries()) for (TrioPeer peer : peers) recovering.history.due(peer);
        pass();
    }

    private boolean isIndexNearlyFull() {
        return saving.intake.isIndexNearlyFull();
    }

    private void supply(TrioPeer peer, long window, Map<SourceId, Long> reaches, boolean evenIfCopied) {
        core.admission.supply(peer, window, reaches, evenIfCopied ? Set.of() : saving.receipts.owedBy(peer));
    }

    private boolean mayJudge(long window) {
        return saving.moves.mayJudge(window);
    }

    private boolean hasMoved(String source, long millis) {
        Buckets buckets = saving.moves.buckets();
        return !buckets.ownerAt(buckets.bucketOf(source), millis).equals(core.name);
    }

    /** Whether this full member could seal windows with a peer, though no two can take a batch. */
    private boolean isHaltedByFullDisks() {
        return recovering.isReady() && recovering.isCaughtUp() && !peers.bothStoring();
    }

    private TrioPeer newPeer(NodeId member, int slot) {
        return new TrioPeer(member, slot, core.name, loop, messenger, core.pulse, this);
    }

    private final class Disputing implements Disputes.Context {
        @Override
        public void fetch(long window, List<Digest> keys) {
            core.fetcher.want(window, keys);
        }

        @Override
        public boolean ensureMerged(long firstWindow, long lastWindow) {
            return recovering.history.ensureMerged(firstWindow, lastWindow);
        }

        @Override
        public boolean isMerged(long firstWindow, long lastWindow) {
            return recovering.history.isMerged(firstWindow, lastWindow);
        }

        @Override
        public @Nullable Claim claimFromSeals(Label batch) {
            return core.agreement.claimOn(batch);
        }

        @Override
        public int rank() {
            return core.agreement.rank();
        }

        @Override
        public void settled(Label batch, boolean lost) {
            if (lost) core.agreement.drop(batch);
            saving.receipts.settled(batch);
        }
    }

    private final class Sealing implements Agreement.Context {
        @Override
        public void fetch(long window, List<Digest> keys) {
            core.fetcher.want(window, keys);
        }

        @Override
        public boolean isWhole() {
            return recovering.history.isWhole();
        }

        @Override
        public boolean ensureMerged(long firstWindow, long lastWindow) {
            return recovering.history.ensureMerged(firstWindow, lastWindow);
        }

        @Override
        public void closedAt(TrioPeer peer, long window) {
            recovering.refill.noteClosedBefore(peer, window + 1);
        }

        @Override
        public boolean beganBefore(SourceId source, long window) {
            return core.roster.beganBefore(source, window);
        }

        @Override
        public long lostBefore() {
            return recovering.refill.lostBefore();
        }

        @Override
        public void sealed(long window, Seal seal) {
            countIndex();
            if (!recovering.isReady()) return;
            closing.sealed(window, seal);
        }
    }
}
