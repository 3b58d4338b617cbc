package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Trio;
import dev.braid.frame.Batch;
import dev.braid.ingest.arrival.Announcer;
import dev.braid.ingest.arrival.ArrivalIndex;
import dev.braid.ingest.arrival.Arrivals;
import dev.braid.ingest.closing.Availability;
import dev.braid.ingest.closing.Closer;
import dev.braid.ingest.closing.Forwarders;
import dev.braid.ingest.closing.GracePeriod;
import dev.braid.ingest.closing.OutageDetector;
import dev.braid.ingest.closing.PeerWatch;
import dev.braid.ingest.closing.Polls;
import dev.braid.ingest.closing.ReadThrough;
import dev.braid.ingest.closing.RequestWitness;
import dev.braid.ingest.closing.Roster;
import dev.braid.ingest.copy.Admission;
import dev.braid.ingest.copy.Copies;
import dev.braid.ingest.copy.CopyReconciler;
import dev.braid.ingest.copy.Fetcher;
import dev.braid.ingest.copy.PageServer;
import dev.braid.ingest.copy.ParsedBodies;
import dev.braid.ingest.copy.Transfers;
import dev.braid.ingest.link.Calls;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.Status;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.link.Watchdog;
import dev.braid.ingest.overlap.Claim;
import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.overlap.Endorsements;
import dev.braid.ingest.recovery.Fencing;
import dev.braid.ingest.recovery.Greeting;
import dev.braid.ingest.recovery.HighWater;
import dev.braid.ingest.recovery.HistoryMerge;
import dev.braid.ingest.recovery.Recopying;
import dev.braid.ingest.recovery.Recovery;
import dev.braid.ingest.recovery.Refill;
import dev.braid.ingest.seal.Agreement;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.seal.Seal;
import dev.braid.ingest.serve.Exports;
import dev.braid.ingest.serve.Intake;
import dev.braid.ingest.serve.Lateness;
import dev.braid.ingest.serve.Receipts;
import dev.braid.ingest.serve.SealedWindows;
import dev.braid.ingest.store.BatchPiece;
import dev.braid.ingest.store.Content;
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
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's part in one shard of a trio: wires the components together, and gives each its turn in a pass. */
final class TrioMember implements TrioPeer.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(TrioMember.class);

    /** A receipt or a seal that has waited for so long may be waiting for a message that is stuck. */
    private static final long OVERDUE_MILLIS = 60;

    private static final String LOST = "this trio has lost disks, and with them perhaps batches that it had saved";
    private static final String UNWITNESSED =
            "most of this trio has started again, and neither the catalog nor a sender has yet confirmed that its disks are current";
    private static final String LEFT = "this node has left the trio";

    private static final long HELD_UP_NANOS = 20_000_000;

    /** Site stages read a window soon after its seal. */
    private static final int CACHED_SEALED_WINDOWS = 3;

    final TrioPeers peers;
    final Ledger ledger;
    final Admission admission;
    final HistoryMerge history;
    final Recovery recovery;
    final Refill refill;
    private final Recopying recopying;
    final Availability availability;
    final Roster roster;
    final GracePeriod grace;
    final RequestWitness witness;
    private final Forwarders forwarders;
    final Fencing fencing;
    final CatalogFence catalogFence;
    final Moves moves;
    final BucketLoads loads;
    private final Crossings crossings;
    final SealedWindows sealed;
    final Store store;
    final ParsedBodies parsedBodies;

    private final Loop loop;
    private final NodeId self;
    private final String name;
    private final Heap.Room indexRoom;
    private final Alarms alarms;
    final OutageDetector outages;
    private final Messenger messenger;
    private final Pulse pulse;
    private final Ticker ticker;
    private final Watchdog watchdog;
    private final ReadThrough readThrough;
    final PeerWatch peerWatch;
    private final Polls polls;
    private final Closer closer;
    private final CopyReconciler reconciler;
    private final Transfers transfers;
    private final Fetcher fetcher;
    private final Agreement agreement;
    private final Disputes disputes;
    private final Endorsements endorsements;
    private final Copies[] copies = new Copies[2];
    private final ArrivalIndex arrivalIndex;
    private final Announcer announcer;
    private final Receipts receipts;
    final Intake intake;
    private final Stamper stamper;
    final Exports exports;
    final PageServer pages;
    final Retention retention;
    private final Scrubber scrubber;
    private final Metrics.Timing sealDelay;
    private final Metrics.Counter givenUp;
    private Trio trio;
    private Catalog catalog;
    private long upkeepNanos;
    private Runnable afterPass = () -> {};
    private boolean retired;
    /** Its seat has gone to an heir. It is as good as cut off, so that it needs no merge if the seat comes back. */
    private boolean standingBy;

    private boolean trioHasStarted;

    TrioMember(ShardLoop on, OtherShards others, String name, Trio trio, Catalog catalog, long firstWindow) {
        this.name = name;
        this.trio = trio;
        this.catalog = catalog;
        Platform platform = on.platform;
        Calls calls = on.calls;
        self = on.self;
        messenger = on.messenger;
        readThrough = on.readThrough;
        indexRoom = platform.loop().heap().room(HeapUse.INGEST_INDEX);
        alarms = new Alarms(platform.loop());
        loop = platform.loop();
        pulse = new Pulse(loop);
        peers = new TrioPeers(loop, on.common.machine());

        availability = new Availability(readThrough);
        store = new Store(platform, name, pulse::wake);
        catalogFence = new CatalogFence(loop, store, on.common.cluster().get());
        ticker = new Ticker(loop, pulse, peers, store.log());
        watchdog = new Watchdog(loop, this::check);
        parsedBodies = new ParsedBodies(store, peers);
        ledger = new Ledger(store, firstWindow);
        roster = new Roster(ledger, availability, store.heapShare());
        disputes = new Disputes(loop, pulse, store, peers, new Disputing());
        endorsements = new Endorsements(store, peers, disputes);
        admission = new Admission(store, ledger, roster, peers, disputes);
        transfers = new Transfers(loop, pulse, calls, name, store, admission);
        reconciler = new CopyReconciler(platform, calls, name, store, admission, transfers, pulse);
        fetcher = new Fetcher(loop, pulse, peers, store, reconciler);
        refill = new Refill(loop, self, peers, store, ledger);
        history = new HistoryMerge(loop, peers, ledger, reconciler, refill);
        peerWatch = new PeerWatch(loop, peers, availability, failed -> history.due(peers.other(failed)));
        agreement = new Agreement(loop, pulse, self, store, ledger, peers, disputes, new Sealing());
        fencing = new Fencing(loop, self, name, calls, peers, store, ledger, reconciler);
        recopying = new Recopying(loop, pulse, peers, store.log(), ledger, reconciler, history, refill);
        recovery = new Recovery(
                loop,
                peers,
                store,
                ledger,
                roster,
                agreement,
                reconciler,
                history,
                fencing,
                refill,
                recopying,
                on.common.doubtsCatalog()::get);
        forwarders = new Forwarders(others, name, readThrough);
        witness = new RequestWitness(peers, ledger, roster, peerWatch);
        polls = new Polls(peers, pulse, roster, forwarders, admission::supply, transfers::isBringing);
        outages = new OutageDetector(roster, polls, this::isIndexNearlyFull, others);
        grace = new GracePeriod(loop, pulse, peers, ledger, roster, peerWatch, polls, outages);
        moves = new Moves(loop, pulse, others, others, name, catalog, peers, ledger, witness, this::isStoring);
        loads = new BucketLoads(loop, moves.buckets().count());
        crossings = new Crossings(
                moves,
                loads,
                others,
                (offer, relabel, reply) -> saveTimed(offer.stream(), offer.batch(), relabel, reply),
                peers,
                store,
                disputes,
                roster,
                witness);
        closer = new Closer(loop, pulse, peers, ledger, roster, agreement, peerWatch, polls, grace, moves::mayJudge);

        var lateness = new Lateness(ledger, fetcher, store.heapShare());
        arrivalIndex = new ArrivalIndex(
                loop, store, ledger, fetcher, (window, done) -> history.vouch(window, window, done), pulse::wake);
        announcer = new Announcer(loop, pulse, peers, store, ledger, arrivalIndex, this::saveNotice);
        var arrivals = new Arrivals(store, fetcher, arrivalIndex, this::mayBeOnNoDisk);
        receipts = new Receipts(
                platform,
                name,
                pulse,
                peers,
                store.log(),
                store.heapShare(),
                lateness,
                disputes,
                endorsements,
                roster,
                agreement,
                announcer);
        intake = new Intake(loop, pulse, disputes, peers, store, ledger, roster, admission, history, receipts);
        stamper = new Stamper(loop, store, peers, ledger, fetcher);
        sealed = new SealedWindows(platform.loop(), store, ledger, fetcher, arrivals);
        exports = new Exports(
                loop, pulse, peers, store, ledger, history, receipts, lateness, disputes, sealed, arrivals, announcer);
        pages = new PageServer(store);
        retention = new Retention(loop.clock(), admission, store, ledger, sealed, on.budget);
        scrubber = new Scrubber(loop, store);
        Metrics metrics = platform.metrics();
        sealDelay =
                metrics.timing("braid_ingest_seal_delay_seconds", "Time from a window's end to its seal", "trio", name);
        givenUp = metrics.counter("braid_ingest_given_up_total", "Sources given up on, over all windows", "trio", name);
        metrics.gauge(
                "braid_ingest_awaited_sources",
                "Sources that each window waits for",
                roster::awaitedCount,
                "trio",
                name);
        metrics.gauge(
                "braid_ingest_sealed_before_window", "The first unsealed window", ledger::sealedBefore, "trio", name);
    }

    void start() {
        Trio given = trio;
        if (given.isStandingBy(self)) trio = given.asBefore();
        for (NodeId member : trio.members()) if (!member.equals(self)) peers.add(slot -> newPeer(member, slot));
        configure(given, catalog);
        agreement.load();
        disputes.load(ledger.sealedBefore());
        pulse.drive(this::pass);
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
        List<NodeId> outsiders = catalog.topology().site(trio.site()).trios().stream()
                .flatMap(other -> other.inUse().stream())
                .filter(node ->
                        !trio.members().contains(node) && newCatalog.topology().contains(node))
                .distinct()
                .toList();
        forwarders.configure(outsiders);
        peers.configure(catalog.spansMachines());
        catalogFence.configure(catalog);
        moves.configure(catalog);
        store.heapShare()
                .configure(
                        loop.heap().bytes(),
                        moves.buckets().shardsOf(trio.name()).size());
        if (moves.buckets().planned() != null) pulse.wake();
        roster.configure(catalog::findStream);
        intake.configure(catalog::findStream);
        sealed.configure(catalog::findStream);
        agreement.configure(trio.members());
        recovery.configure(new Recovery.Brief(
                trio.members(),
                self.equals(trio.heir()),
                knownSealedBefore(),
                placersMarks(),
                marksCountFrom(),
                moves.buckets().newestPlan()));
        if (trio.members().equals(earlier.members())) return;
        for (TrioPeer peer : peers)
            if (!trio.members().contains(peer.id()) || !peer.status().ready() || !recovery.isReady()) peer.reset();
        for (NodeId member : trio.members()) {
            if (member.equals(self) || peers.find(member) != null) continue;
            TrioPeer peer = newPeer(member, trio.members().contains(peers.get(0).id()) ? 1 : 0);
            peers.replace(peer);
            if (earlier.isStandingBy(member)) recovery.mergeAgainFrom(peer);
        }
    }

    /** How far the catalog knows this shard to have sealed. It gets buckets only after its first seal, and from then on counts in its trio's. */
    private long knownSealedBefore() {
        long ofTrio = catalog.inputs().stream()
                .filter(feed -> feed.trio().equals(trio.name()))
                .mapToLong(TrioInput::sealedBefore)
                .max()
                .orElse(0);
        if (!(asAddedShard() instanceof Shard shard)) return ofTrio;
        if (shard.usedFromWindow() == Shard.UNUSED) return 0;
        return ofTrio <= shard.usedFromWindow() ? shard.firstWindow() + 1 : ofTrio;
    }

    private List<Long> placersMarks() {
        return catalog.inputs().stream()
                .filter(feed -> feed.trio().equals(trio.name()))
                .flatMap(feed -> feed.lastWords().stream())
                .map(TrioInput.LastWord::sealedBefore)
                .toList();
    }

    /** The table trio has no marks, since it could go on from a loss only by giving up every row. */
    private long marksCountFrom() {
        if (trio.keepsTables()) return Long.MAX_VALUE;
        return asAddedShard() instanceof Shard shard ? shard.usedFromWindow() : 0;
    }

    private @Nullable Shard asAddedShard() {
        for (Shard shard : catalog.topology().site(trio.site()).buckets().added())
            if (shard.name().equals(name)) return shard;
        return null;
    }

    /** This node has left the trio. */
    void retire() {
        retired = true;
        withdraw();
        sealed.retire();
        retention.retire();
        indexRoom.set(0);
    }

    void noteStop(Runnable synced) {
        refill.provenance.noteStop();
        store.log().afterSync(synced);
    }

    private void withdraw() {
        for (TrioPeer peer : peers) peer.reset();
        receipts.abandon(LEFT);
    }

    Trio trio() {
        return trio;
    }

    /** Saves a batch that its source has sent to this very node. */
    void take(Offer offer, Consumer<SaveOutcome> reply) {
        loop.atOneMoment(() -> save(offer, reply));
    }

    void save(Offer offer, Consumer<SaveOutcome> reply) {
        peerWatch.wake();
        if (retired || standingBy) reply.accept(new SaveOutcome.Unavailable(LEFT));
        else if (!recovery.isReady()) reply.accept(new SaveOutcome.Unavailable(merging()));
        else if (offer.batch().isStamped())
            stamper.save(
                    offer.stream(),
                    offer.batch(),
                    (stamped, outcome) -> saveTimed(offer.stream(), stamped, UnaryOperator.identity(), outcome),
                    reply);
        else if (mayHaveComeTooEarly(offer)) {
            witness.refused(offer.source());
            reply.accept(new SaveOutcome.Unavailable(
                    "this node stood still, and can't tell whether the batch came over 10 s early"));
        } else crossings.save(offer, reply);
    }

    void headsUp(HeadsUp headsUp) {
        if (witness.hear(headsUp)) for (TrioPeer peer : peers) headsUp.write(peer.send(Item.HEADS_UP));
        pulse.wake();
    }

    /** Another node may then have refused it for good, though it is within the limit by now. */
    private boolean mayHaveComeTooEarly(Offer offer) {
        long stalledMillis = readThrough.stalledMillis()
                + (offer.forwarded() == null ? 0 : offer.forwarded().stalledMillis());
        if (stalledMillis == 0) return false;
        long spareMillis =
                peers.siteMillis() + Intake.MAX_AHEAD_MILLIS - offer.batch().until();
        return spareMillis >= 0 && spareMillis < stalledMillis;
    }

    private void saveTimed(String stream, Batch batch, UnaryOperator<Label> relabel, Consumer<SaveOutcome> reply) {
        intake.save(stream, batch, relabel, reply);
        ticker.took();
        if (grace.isRunning()) pulse.wake();
    }

    private void saveNotice(Label notice, Content content, Consumer<SaveOutcome> reply) {
        intake.saveNotice(notice, content, reply);
        store.log().urgentBarrier();
    }

    /** Whether a comparison with the peers could miss records of a window that were once on two disks. */
    private boolean mayBeOnNoDisk(long window) {
        return window < reconciler.peersKeepFrom() - Ledger.LOOKBACK_WINDOWS
                || recovery.mayHaveTheOnlyDisk()
                || refill.isInDoubtFrom(window);
    }

    void noteParsed(Digest fingerprint, Label batch) {
        parsedBodies.note(fingerprint, batch);
    }

    void export(String stream, long first, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {
        if (!recovery.isReady()) {
            reply.accept(new ExportOutcome.NotYet(merging()));
            return;
        }
        exports.open(stream, first, last, withArrivals, outcome -> {
            long oldest = Math.max(ledger.oldestKept(), reconciler.peersKeepFrom());
            if (first < oldest) reply.accept(new ExportOutcome.Gone(oldest));
            else if (recovery.mayHaveTheOnlyDisk())
                reply.accept(new ExportOutcome.NotYet("the other members are out of reach, or on empty disks"));
            else if (refill.isInDoubtFrom(first))
                reply.accept(
                        new ExportOutcome.NotYet(
                                "two disks were lost together, and perhaps batches of this range; see ingest-history-in-doubt"));
            else if (recovery.awaitsWitness(first)) reply.accept(new ExportOutcome.NotYet(UNWITNESSED));
            else reply.accept(outcome);
        });
    }

    /** Whether no two members have been able to save a batch since this one started. */
    boolean isStartingTogether() {
        if (trioHasStarted) return false;
        int storing = recovery.isReady() ? 1 : 0;
        for (TrioPeer peer : peers) if (peer.isStoring()) storing++;
        trioHasStarted = storing >= 2;
        return !trioHasStarted;
    }

    boolean hasJustWoken() {
        peerWatch.wake();
        return availability.wasStoppedLately();
    }

    /** Stops waiting for silent sources, here and at the peers, and returns how many this member was waiting for. */
    int release() {
        for (TrioPeer peer : peers) peer.send(Item.RELEASE);
        return releaseHere();
    }

    /** See {@link Ingest#stopWaitingForDeadMembers}. */
    Optional<NodeId> stopWaiting() {
        return Optional.ofNullable(fencing.liftAlone()).or(() -> Optional.ofNullable(recovery.stopWaiting()));
    }

    /** Some shard of the trio has lost its history. */
    void refuseAsLost(Offer offer, Consumer<SaveOutcome> reply) {
        witness.refused(offer.source());
        reply.accept(new SaveOutcome.Unavailable(LOST));
    }

    void receive(NodeId from, WireReader envelope) {
        TrioPeer peer = peers.find(from);
        if (peer == null || standingBy) return;
        fencing.heardFrom(peer);
        if (fencing.shutsOut(peer)) {
            pulse.wake();
            return;
        }
        peerWatch.wake();
        peer.receive(envelope);
    }

    void servePeer(NodeId from, Calls.Request request, WireReader in, Consumer<WireWriter> reply) {
        switch (request) {
            case COMPARE -> reply.accept(pages.compare(in, history.canVouch()));
            case LIST -> reply.accept(pages.list(in));
            case PULL -> pages.pull(in, reply);
            case FENCE -> fencing.answer(from, reply);
            case PIECE -> {
                BatchPiece piece = BatchPiece.read(in);
                receipts.noteAskedFor(piece);
                pages.piece(piece, in, reply);
            }
            default -> throw new IllegalArgumentException(request + " is not between peers");
        }
    }

    ShardState state() {
        var notStoring = new ArrayList<NodeId>();
        if (!isStoring()) notStoring.add(self);
        for (TrioPeer peer : peers) if (!peer.isStoring()) notStoring.add(peer.id());
        var fenced = new ArrayList<NodeId>();
        for (TrioPeer peer : peers) if (fencing.excuses(peer)) fenced.add(peer.id());
        boolean isAble = isStoring() && ledger.settledBefore() > ledger.firstWindow();
        var standing = new TrioState(
                name,
                recovery.isReady(),
                hasMissedNothing(),
                notStoring,
                fenced,
                ledger.sealedBefore(),
                retention.fitsFromWindow(),
                moves.decision(),
                loads.microsPerSecond(),
                isAble ? 1 : 0);
        return new ShardState(
                trio.members(),
                standing,
                ledger.oldestKept(),
                ledger.closedBefore(),
                recovery.hasLostHistory(),
                recovery.isPrepared(),
                admission.isRefusing(),
                intake.isBeingHedged(),
                refill.isFilled(),
                recovery.isReady() && isWhole() ? fencing.lostMate() : null,
                recovery.isReady() ? refill.highWater.level() : HighWater.Level.NONE);
    }

    List<Warning> warnings() {
        return alarms.of(this);
    }

    void afterEachPass(Runnable task) {
        afterPass = task;
    }

    void wake() {
        pulse.wake();
    }

    @Override
    public Status status() {
        long siteMillis = peers.knowsSiteClock() ? peers.siteMillis() : 0;
        return new Status(
                recovery.isReady(),
                isStoring(),
                ledger.syncedSealsBefore(),
                ledger.settledBefore(),
                ledger.oldestKept(),
                Math.max(0, loop.clock().keptFrom(Windows.of(siteMillis), catalog.keepWindows())),
                siteMillis,
                moves.buckets().newestPlan(),
                catalogFence.mark(),
                peers.ownMachine);
    }

    @Override
    public long syncNanos() {
        return store.log().syncNanos();
    }

    @Override
    public void opened(TrioPeer peer) {
        copies[peer.slot()] = new Copies(peer, admission, transfers, store.log(), disputes, agreement::onTimeFrom);
        recovery.greet(peer);
        peer.send(Item.HEAP).varint(loop.heap().bytes());
        receipts.forget(peer);
    }

    @Override
    public void closed(TrioPeer peer) {
        copies[peer.slot()].end();
        recovery.forget(peer);
        fencing.forget(peer);
        refill.forget(peer);
        agreement.forget(peer);
        disputes.forget(peer);
        endorsements.forget(peer);
        receipts.forget(peer);

        closer.forget(peer);
        reconciler.forget(peer);
    }

    @Override
    public void received(TrioPeer peer, Item item, WireReader in) {
        catalogFence.raise(peer.status().catalogMark());
        peers.noteMachine(peer);
        switch (item) {
            case GREETING -> recovery.receive(peer, Greeting.read(in));
            case COPY -> loop.atOneMoment(() -> ticker.copied(copies[peer.slot()].receive(in, recovery.mayStore())));
            case NOTICE -> {
                copies[peer.slot()].receive(in, recovery.mayStore());
                store.log().urgentBarrier();
            }
            case REPEAT -> copiesFrom(peer).receiveRepeat(in, recovery.mayStore());
            case END_OF_BLOCK -> ticker.tickEndedAt(peer);
            case SAVED -> copies[peer.slot()].receiveSaved(in);
            case HELD -> receipts.receiveHeld(peer, in);
            case LACKING -> receipts.receiveLacking(peer, in);
            case PARSED -> parsedBodies.receive(in);
            case STORED -> receipts.receiveStored(peer, in);
            case ACCEPTOR_STATE -> agreement.receiveAcceptorState(peer, in);
            case DECIDED -> agreement.receiveDecided(peer, in.varint(), Seal.read(in));
            case ASK_FOR_KEYS -> agreement.receiveAskForKeys(peer, in.varint());
            case POLL -> polls.receivePoll(peer, in);
            case SPARE -> copies[peer.slot()].receiveSpare(in, recovery.isReady());
            case FENCE -> fencing.receive(peer, in);
            case REACH -> {
                if (refill.receive(peer, in)) history.due(peer);
            }
            case PROVENANCE -> refill.provenance.receive(peer, in);
            case HIGH_WATER -> refill.highWater.receive(peer, in);
            case RECOPY -> recopying.receiveRequest(peer);
            case RECOPIED -> recopying.receiveAnswer(peer);
            case DISPUTE -> disputes.receive(peer, in);
            case ENDORSE -> endorsements.receive(peer, in, recovery.mayStore());
            case ENDORSED -> receipts.receiveEndorsed(peer, in);
            case LEASES -> polls.receiveLeases(peer, in);
            case SLOW_ANSWER -> witness.receiveSlowAnswer(in);
            case JUDGED -> closer.receiveJudged(peer, in);
            case HEADS_UP -> witness.hear(HeadsUp.read(in));
            case SPAN -> witness.receiveSpan(in);
            case SOURCE -> witness.receiveSource(in);
            case HEAP -> store.heapShare().noteHeap(peer.slot(), in.varint());
            case RELEASE -> releaseHere();
            case RELEASE_GONE -> releaseGoneHere();
            case PING -> peer.send(Item.STATUS);
            case STATUS -> {}
        }
    }

    private Copies copiesFrom(TrioPeer peer) {
        ticker.copied(1);
        return copies[peer.slot()];
    }

    private void pass() {
        if (retired) return;
        peerWatch.wake();
        ledger.settle(peers);
        peers.learnSiteClock();
        fencing.step(recovery.needsFence());
        recovery.step();
        refill.step(self.equals(trio.heir()));
        peerWatch.step(isStoring());
        transfers.step();
        for (TrioPeer peer : peers) if (peer.isOpen()) copies[peer.slot()].step();
        endorsements.step();
        if (recovery.isReady()) {
            disputes.step();
            moves.step();
            closer.step();
            agreement.step();
            arrivalIndex.step();
            announcer.step();
        }
        ticker.countSources(roster.awaitedCount());
        ticker.flush(!receipts.isIdle(), isSealing());
        sealed.step();
        loop.atOneMoment(receipts::step);
        ticker.timeRound(receipts);
        if (readThrough.queuedNanos() < HELD_UP_NANOS) ticker.holdClients(ledger.judgedBefore(), peers.siteMillis());
        boolean calm = isCalm();
        watchdog.follow(!calm);
        peerWatch.expectEventBy(calm ? upkeepNanos : loop.nanos() + Watchdog.PERIOD_NANOS);
        afterPass.run();
    }

    /** Whether no timeout can come due before the next event. */
    private boolean isCalm() {
        if (!receipts.isIdle() || !transfers.isIdle() || store.log().isSyncing()) return false;
        if (!isStoring() || !history.isIdle() || !announcer.isIdle() || grace.isWatchful()) return false;
        for (TrioPeer peer : peers)
            if (!peer.isSettled() || peer.status().syncedSealsBefore() > ledger.sealedBefore()) return false;
        return unsealedMillis() < 0;
    }

    /** How long ago the first unsealed window ended. */
    private long unsealedMillis() {
        return peers.siteMillis() - Windows.endMillis(ledger.sealedBefore());
    }

    private boolean isSealing() {
        return Math.max(ledger.judgedBefore(), roster.peersJudgedBefore()) > ledger.sealedBefore();
    }

    private void countIndex() {
        if (!retired) indexRoom.set(store.heapBytes() + roster.heapBytes());
    }

    private void check() {
        if (retired) return;
        countIndex();
        peerWatch.wake();
        boolean overdue =
                Math.max(unsealedMillis(), (loop.nanos() - receipts.oldestNanos()) / 1_000_000) > OVERDUE_MILLIS;
        for (TrioPeer peer : peers) if (!standingBy && !fencing.shutsOut(peer)) peer.tick(overdue);
        fencing.tick(recovery.isReady() && isWhole());
        fencing.askForLaterFence();
        receipts.tick();
        announcer.tick();
        recovery.tick();
        if (recovery.isReady()) history.tick();
        grace.tick();
        if (admission.tick()) for (TrioPeer peer : peers) peer.reset();
        pass();
    }

    private void upkeep() {
        if (retired) return;
        peerWatch.wake();
        long delayNanos = Beat.nanosToNext(loop);
        upkeepNanos = loop.nanos() + delayNanos;
        loop.schedule(delayNanos, this::upkeep);
        for (TrioPeer peer : peers) if (peer.isSettled()) peer.tick(false);
        announcer.tidy();
        loads.tick();
        long keptFrom = ledger.oldestKept();
        if (peers.knowsSiteClock()) retention.apply(catalog, peers.siteMillis(), peers.expiredBefore());
        // The peers refuse no old batch for good until they know.
        if (ledger.oldestKept() > keptFrom + Page.WINDOWS) for (TrioPeer peer : peers) peer.send(Item.STATUS);
        admission.measureRoom(retention.otherShardsBytes());
        if (retention.isStuck() && isHaltedByFullDisks()) sealToMakeRoom();
        store.liveFrom(ledger.sealedBefore() - CACHED_SEALED_WINDOWS);
        roster.tidy();
        arrivalIndex.tidy();
        if (recovery.isReady()) exports.announceFormerLateBatches();
        if (recovery.isReady()) stamper.noteFrontier();
        disputes.tidy(ledger.sealedBefore(), ledger.storedFrom());
        scrubber.step(ledger.sealedBefore() - sealed.oldestKept());
        for (Label damaged : store.damaged()) fetcher.want(damaged.firstWindow(), List.of(damaged.key()));
        if (store.takeLostEntries()) for (TrioPeer peer : peers) history.due(peer);
        pass();
    }

    /** The last resort for full disks. */
    private void sealToMakeRoom() {
        for (TrioPeer peer : peers) peer.send(Item.RELEASE_GONE);
        releaseGoneHere();
    }

    /** A member lends its room on a peer's word too, since the window that this closes starts its own count again. */
    private void releaseGoneHere() {
        admission.lendHeadroom();
        grace.reconsider();
        roster.releaseGone(peers.siteMillis());
    }

    private int releaseHere() {
        grace.reconsider();
        return roster.releaseSilent(peers.siteMillis());
    }

    private boolean isIndexNearlyFull() {
        return intake.isIndexNearlyFull();
    }

    /** Whether this full member could seal windows with a peer, though no two can take a batch. */
    private boolean isHaltedByFullDisks() {
        return recovery.isReady() && isCaughtUp() && !peers.bothStoring();
    }

    /** Whether it has copied the kept windows since it was last away or refusing. */
    boolean hasMissedNothing() {
        return isWhole() && isCaughtUp() && !history.isInDoubt(ledger.oldestKept());
    }

    /** Whether all that this member ever acknowledged is on its disk. */
    boolean isWhole() {
        return history.isWhole() && refill.isFilled() && disputes.hasSettledItsMerge();
    }

    private boolean isCaughtUp() {
        return peers.get(0).isCaughtUp() || peers.get(1).isCaughtUp();
    }

    boolean isStoring() {
        return recovery.isReady() && !admission.isRefusing();
    }

    private String merging() {
        if (recovery.hasLostHistory()) return LOST;
        return "this node has just started, and is " + recovery.activity();
    }

    private TrioPeer newPeer(NodeId member, int slot) {
        return new TrioPeer(member, slot, name, loop, messenger, pulse, this);
    }

    private final class Disputing implements Disputes.Context {
        @Override
        public void fetch(long window, List<Digest> keys) {
            fetcher.want(window, keys);
        }

        @Override
        public boolean ensureMerged(long firstWindow, long lastWindow) {
            return history.ensureMerged(firstWindow, lastWindow);
        }

        @Override
        public boolean isMerged(long firstWindow, long lastWindow) {
            return history.isMerged(firstWindow, lastWindow);
        }

        @Override
        public @Nullable Claim claimFromSeals(Label batch) {
            return agreement.claimOn(batch);
        }

        @Override
        public int rank() {
            return agreement.rank();
        }

        @Override
        public void settled(Label batch, boolean lost) {
            if (lost) agreement.drop(batch);
            receipts.settled(batch);
        }
    }

    private final class Sealing implements Agreement.Context {
        @Override
        public void fetch(long window, List<Digest> keys) {
            fetcher.want(window, keys);
        }

        @Override
        public boolean isWhole() {
            return history.isWhole();
        }

        @Override
        public boolean ensureMerged(long firstWindow, long lastWindow) {
            return history.ensureMerged(firstWindow, lastWindow);
        }

        @Override
        public void closedAt(TrioPeer peer, long window) {
            refill.noteClosedBefore(peer, window + 1);
        }

        @Override
        public boolean beganBefore(SourceId source, long window) {
            return roster.beganBefore(source, window);
        }

        @Override
        public long lostBefore() {
            return refill.lostBefore();
        }

        @Override
        public void sealed(long window, Seal seal) {
            countIndex();
            if (!recovery.isReady()) return;
            long now = peers.siteMillis();
            if (!seal.missing().isEmpty()) LOG.debug("Window {} is sealed without {}", window, seal.missing());
            roster.sealed(
                    window,
                    seal.missing(),
                    () -> seal.batches().keys().stream().allMatch(key -> store.holds(window, key)),
                    now);
            closer.sealed();
            givenUp.add(seal.missing().size());
            sealDelay.record(Math.max(0, now - Windows.endMillis(window)) * 1_000_000);
        }
    }
}
