package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.recovery.Fencing;
import dev.braid.ingest.recovery.Greeting;
import dev.braid.ingest.recovery.HistoryMerge;
import dev.braid.ingest.recovery.Lineage;
import dev.braid.ingest.recovery.Recopying;
import dev.braid.ingest.recovery.Recovery;
import dev.braid.ingest.recovery.Refill;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.RestartNote;
import dev.braid.wire.WireReader;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A member's way back after a start or an absence, and what it can vouch for meanwhile. */
final class MemberRecovery {
    static final String LOST = "this trio has lost disks, and with them perhaps batches that it had saved";
    private static final String UNWITNESSED =
            "most of this trio has started again, and neither the catalog nor a sender has yet confirmed that its disks are current";

    final Refill refill;
    final HistoryMerge history;
    final Fencing fencing;
    final Lineage lineage;
    final Recovery recovery;

    private final MemberCore core;
    private final Recopying recopying;
    private boolean isHeir;

    MemberRecovery(MemberCore core, ShardLoop on) {
        this.core = core;
        refill = new Refill(core.loop, core.self, core.peers, core.store, core.ledger);
        history = new HistoryMerge(core.loop, core.peers, core.ledger, core.reconciler, refill);
        fencing = new Fencing(
                core.loop, core.self, core.name, on.calls, core.peers, core.store, core.ledger, core.reconciler);
        recopying = new Recopying(
                core.loop, core.pulse, core.peers, core.store.log(), core.ledger, core.reconciler, history, refill);
        String noteName = on.common.cluster().get() + " " + core.self + " " + core.name;
        var note = new RestartNote(
                core.platform.host().bootMemory(noteName, RestartNote.BYTES), core.store, core.loop.wallMillis());
        lineage = new Lineage(core.self, core.peers, core.store, note);
        recovery = new Recovery(
                core.loop,
                core.peers,
                core.store,
                core.ledger,
                core.roster,
                core.agreement,
                core.reconciler,
                history,
                fencing,
                refill,
                recopying,
                lineage,
                on.common.doubtsCatalog()::get,
                on::confirmCatalog);
    }

    void configure(Trio trio, Catalog catalog, long newestPlan) {
        isHeir = core.self.equals(trio.heir());
        lineage.configure(trio.heir() != null);
        recovery.configure(new Recovery.Brief(
                trio.members(),
                isHeir,
                trio.keepsTables(),
                hasSpares(trio, catalog.topology()),
                knownSealedBefore(trio, catalog),
                placersMarks(trio, catalog),
                marksCountFrom(trio, catalog),
                newestPlan));
    }

    void receive(TrioPeer peer, Item item, WireReader in) {
        switch (item) {
            case GREETING -> recovery.receive(peer, Greeting.read(in));
            case FENCE -> fencing.receive(peer, in);
            case REACH -> {
                if (refill.receive(peer, in)) history.due(peer);
            }
            case PROVENANCE -> refill.provenance.receive(peer, in);
            case HIGH_WATER -> refill.highWater.receive(peer, in);
            case OLD_DISKS -> refill.oldDisks.receive(peer, in);
            case LINEAGE -> lineage.receive(peer, in);
            case RECOPY -> recopying.receiveRequest(peer);
            case RECOPIED -> recopying.receiveAnswer(peer);
            default -> throw new IllegalArgumentException(item + " is no part of recovery");
        }
    }

    void forget(TrioPeer peer) {
        recovery.forget(peer);
        fencing.forget(peer);
        refill.forget(peer);
    }

    void step() {
        refill.oldDisks.step();
        fencing.step(recovery.needsFence());
        recovery.step();
        lineage.step(recovery.isReady(), isWhole());
        refill.step(recovery.isReady());
    }

    boolean isReady() {
        return recovery.isReady();
    }

    /** An export's outcome, unless this member can't vouch for the windows from its first on. */
    ExportOutcome vouchFor(long first, ExportOutcome outcome) {
        long oldest = Math.max(core.ledger.oldestKept(), core.reconciler.peersKeepFrom());
        if (first < oldest) return new ExportOutcome.Gone(oldest);
        if (recovery.mayHaveTheOnlyDisk())
            return new ExportOutcome.NotYet("the other members are out of reach, or on empty disks");
        if (refill.isInDoubtFrom(first))
            return new ExportOutcome.NotYet(
                    "two disks were lost together, and perhaps batches of this range; see ingest-history-in-doubt");
        return recovery.awaitsWitness(first) ? new ExportOutcome.NotYet(UNWITNESSED) : outcome;
    }

    /** See {@link Ingest#stopWaitingForDeadMembers}. */
    Optional<NodeId> stopWaiting() {
        if (recovery.keepWhatIsLeft()) return Optional.of(core.self);
        return Optional.ofNullable(fencing.liftAlone()).or(() -> Optional.ofNullable(recovery.stopWaiting()));
    }

    /** See {@link Refill#lostBefore}. It is 0 once those windows have expired. */
    long keptLostBefore() {
        return refill.lostBefore() > core.ledger.oldestKept() ? refill.lostBefore() : 0;
    }

    /** Whether a comparison with the peers could miss records of a window that were once on two disks. */
    boolean mayBeOnNoDisk(long window) {
        return window < core.reconciler.peersKeepFrom() - Ledger.LOOKBACK_WINDOWS
                || recovery.mayHaveTheOnlyDisk()
                || refill.isInDoubtFrom(window);
    }

    /** Whether it has copied the kept windows since it was last away or refusing. */
    boolean hasMissedNothing() {
        return isWhole() && isCaughtUp() && !history.isInDoubt(core.ledger.oldestKept());
    }

    /** Whether all that this member ever acknowledged is on its disk. */
    boolean isWhole() {
        return history.isWhole() && refill.isFilled() && core.disputes.hasSettledItsMerge();
    }

    boolean isCaughtUp() {
        return core.peers.get(0).isCaughtUp() || core.peers.get(1).isCaughtUp();
    }

    boolean isStoring() {
        return recovery.isReady() && !core.admission.isRefusing();
    }

    String whyNotReady() {
        if (recovery.hasLostHistory()) return LOST;
        return "this node has just started, and is " + recovery.activity();
    }

    /** How far the catalog knows this shard to have sealed. It gets buckets only after its first seal, and from then on counts in its trio's. */
    private long knownSealedBefore(Trio trio, Catalog catalog) {
        long ofTrio = catalog.inputs().stream()
                .filter(feed -> feed.trio().equals(trio.name()))
                .mapToLong(TrioInput::sealedBefore)
                .max()
                .orElse(0);
        if (!(asAddedShard(trio, catalog) instanceof Shard shard)) return ofTrio;
        if (shard.usedFromWindow() == Shard.UNUSED) return 0;
        return ofTrio <= shard.usedFromWindow() ? shard.firstWindow() + 1 : ofTrio;
    }

    /** A site's batches never leave its region. */
    private static boolean hasSpares(Trio trio, Topology topology) {
        String region = topology.site(trio.site()).region();
        return topology.sites().stream()
                .filter(site -> trio.keepsTables() || site.region().equals(region))
                .flatMap(site -> site.nodes().stream())
                .anyMatch(node -> !trio.members().contains(node.id()));
    }

    private static List<Long> placersMarks(Trio trio, Catalog catalog) {
        return catalog.inputs().stream()
                .filter(feed -> feed.trio().equals(trio.name()))
                .flatMap(feed -> feed.lastWords().stream())
                .map(TrioInput.LastWord::sealedBefore)
                .toList();
    }

    /** The table trio has no high-water marks, since it has no senders. Its witnesses hear of each change. */
    private long marksCountFrom(Trio trio, Catalog catalog) {
        if (trio.keepsTables()) return Long.MAX_VALUE;
        return asAddedShard(trio, catalog) instanceof Shard shard ? shard.usedFromWindow() : 0;
    }

    private @Nullable Shard asAddedShard(Trio trio, Catalog catalog) {
        for (Shard shard : catalog.topology().site(trio.site()).buckets().added())
            if (shard.name().equals(core.name)) return shard;
        return null;
    }
}
