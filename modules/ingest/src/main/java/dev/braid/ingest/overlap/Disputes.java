package dev.braid.ingest.overlap;

import dev.braid.cluster.paxos.Ballot;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets at most one of two overlapping batches count. A member that holds both confirms, endorses and votes for neither,
 * and opens a dispute. One Paxos instance settles that in favour of the batch that may count: one that an {@linkplain
 * Endorsements endorsement}, a vote, a seal or a notice names, or that all three members may have {@linkplain Stance claimed}.
 * Otherwise the lower key wins.
 */
public final class Disputes {
    /** What disputes need from the rest of the member. */
    public interface Context {
        /** Asks the peers for records of a window. A pass follows when they come. */
        void fetch(long window, List<Digest> keys);

        /** Whether all that this member may have lost of these windows with its disk is back. If not, fetches it. */
        boolean ensureMerged(long firstWindow, long lastWindow);

        /** The same, but it fetches nothing. */
        boolean isMerged(long firstWindow, long lastWindow);

        /** What the seals, and this member's votes on them, say of a batch. Null until the seals are here. */
        @Nullable
        Claim claimFromSeals(Label batch);

        /** How many members that answer promptly come before this one. */
        int rank();

        /** One of a batch's disputes has ended. */
        void settled(Label batch, boolean lost);
    }

    /** Whether a batch may count, as far as this member knows. */
    public enum Standing {
        CLEAR,
        DISPUTED,
        LOST
    }

    private static final Logger LOG = LoggerFactory.getLogger(Disputes.class);
    private static final long STAGGER_NANOS = 15_000_000;

    /** So long a verdict waits for a third member that answers promptly. Pairs that judge alone can refuse all of three rivals. */
    private static final long THIRD_WORD_NANOS = 200_000_000;

    private static final int MAX_DOUBLINGS = 6;

    private static final long LOG_SPACING_NANOS = 10_000_000_000L;

    private final Loop loop;
    private final Pulse pulse;
    private final Store store;
    private final TrioPeers peers;
    private final Context context;
    private final Map<Dispute.Id, Dispute> open = new LinkedHashMap<>();

    /** The losers that reach into unsealed windows. */
    private final Map<Digest, Label> liveLosers = new HashMap<>();

    private long logAgainAtNanos;

    public Disputes(Loop loop, Pulse pulse, Store store, TrioPeers peers, Context context) {
        this.loop = loop;
        this.pulse = pulse;
        this.store = store;
        this.peers = peers;
        this.context = context;
        logAgainAtNanos = loop.nanos();
    }

    /** Finds the disputes and losers of the unsealed windows, at a start. */
    public void load(long sealedBefore) {
        for (long page = store.nextPage(Page.of(sealedBefore)); page != Long.MAX_VALUE; page = store.nextPage(page + 1))
            for (Entry entry : store.entries(page))
                if (entry.label().kind() == Label.Kind.BATCH && standing(entry.label()) == Standing.LOST)
                    liveLosers.put(entry.label().key(), entry.label());
    }

    /** Opens a dispute with every batch that overlaps one which has just been stored. */
    public void stored(Label batch) {
        Standing standing = standing(batch);
        if (standing == Standing.LOST) liveLosers.put(batch.key(), batch);
        if (standing != Standing.DISPUTED || !context.isMerged(batch.firstWindow(), batch.lastWindow())) return;
        for (Label rival : store.overlapping(batch))
            if (open.get(Dispute.Id.of(batch, rival)) instanceof Dispute dispute) dispute.refuted = batch.key();
    }

    /** Whether this member claims a stored batch: no rival comes before it in the log. */
    public boolean claims(Label batch) {
        return !store.hasOverlaps(batch) || store.comesFirst(batch);
    }

    /** False while a dispute that this member found on its disk, or in its merge, is open. Its claims may be wrong in those. */
    public boolean hasSettledItsMerge() {
        for (Dispute dispute : open.values()) if (dispute.joined && dispute.refuted == null) return false;
        return true;
    }

    /** The standing of a batch that is stored here. It writes nothing. */
    public Standing standing(Label batch) {
        if (!store.hasOverlaps(batch)) return Standing.CLEAR;
        var decided = new HashSet<Dispute.Id>();
        for (DisputeRecord record : records(batch)) {
            if (isLoser(record, batch)) return Standing.LOST;
            if (record.decided()) decided.add(record.id());
        }
        Standing standing = Standing.CLEAR;
        for (Label rival : store.overlapping(batch)) {
            if (rival.kind() != Label.Kind.BATCH || decided.contains(Dispute.Id.of(batch, rival))) continue;
            dispute(batch, rival).joined = true;
            standing = Standing.DISPUTED;
        }
        return standing;
    }

    /** Whether this member may confirm or endorse a stored batch, or give its receipt. */
    public boolean mayConfirm(Label batch) {
        return context.ensureMerged(batch.firstWindow(), batch.lastWindow()) && standing(batch) == Standing.CLEAR;
    }

    /** Of the batches that overlap this one and have not lost, the one that ends last. */
    public @Nullable Label latestRival(Label batch) {
        Label latest = null;
        for (Label rival : store.overlapping(batch))
            if (rival.kind() == Label.Kind.BATCH
                    && (latest == null || rival.until() > latest.until())
                    && standing(rival) != Standing.LOST) latest = rival;
        return latest;
    }

    /** Whether a batch of an unsealed window has lost, and so belongs in no seal. */
    public boolean isLiveLoser(Digest key) {
        return !liveLosers.isEmpty() && liveLosers.containsKey(key);
    }

    public Set<Digest> liveLosers() {
        return liveLosers.keySet();
    }

    /** Whether a window's seal has to wait for a verdict. */
    public boolean holdUp(long window) {
        if (open.isEmpty()) return false;
        for (Dispute dispute : open.values())
            if (dispute.joined && dispute.firstWindow() <= window && window <= dispute.lastWindow()) return true;
        return false;
    }

    public void receive(TrioPeer peer, WireReader in) {
        DisputeRecord record = DisputeRecord.read(new WireReader(in.bytes()));
        Dispute.Stances stances = Dispute.Stances.read(in);
        DisputeRecord verdict = verdictOn(record.low(), record.high());
        if (verdict != null) {
            if (!record.decided())
                Dispute.Stances.NONE.write(peer.send(Item.DISPUTE).bytes(verdict.toBytes()));
            return;
        }
        Dispute dispute = dispute(record.low(), record.high());
        dispute.heard[peer.slot()] = record;
        dispute.heardStances[peer.slot()] = stances;
    }

    /** Stores a record that was fetched from a peer. False if there is no room. */
    public boolean adopt(Label label, byte[] bytes) {
        DisputeRecord record = DisputeRecord.read(new WireReader(bytes));
        if (store.holds(label.firstWindow(), label.key())) return true;
        if (!add(record)) return false;
        Dispute dispute = open.get(record.id());
        if (dispute != null) inherit(dispute, record);
        return true;
    }

    /** A session has ended: nothing that was said in it counts. */
    public void forget(TrioPeer peer) {
        for (Dispute dispute : open.values()) {
            dispute.heard[peer.slot()] = null;
            dispute.heardStances[peer.slot()] = null;
            dispute.told[peer.slot()] = false;
        }
    }

    /** Does whatever has become possible. Only a member that has merged with its peers may call this. */
    public void step() {
        if (!open.isEmpty()) for (Dispute dispute : List.copyOf(open.values())) step(dispute);
    }

    /** Lets go of what concerns only sealed or expired windows. */
    public void tidy(long sealedBefore, long expiredBefore) {
        liveLosers.values().removeIf(loser -> loser.lastWindow() < sealedBefore);
        open.values().removeIf(dispute -> dispute.window() < expiredBefore);
    }

    private void step(Dispute dispute) {
        for (DisputeRecord heard : dispute.heard)
            if (heard != null && heard.decided()) {
                add(heard);
                return;
            }
        if (!dispute.joined && !gather(dispute)) return;
        if (!dispute.claimed && !claim(dispute)) return;
        for (DisputeRecord heard : dispute.heard)
            if (heard != null) dispute.state = dispute.state.merge(heard.acceptor());
        if (isSynced(dispute)) propose(dispute);
        if (!write(dispute) || !isSynced(dispute)) return;
        boolean chosen = dispute.isChosen();
        DisputeRecord record = dispute.record(chosen);
        for (TrioPeer peer : peers) {
            if (!peer.status().ready() || (dispute.told[peer.slot()] && !chosen)) continue;
            dispute.told[peer.slot()] = true;
            dispute.stances.write(peer.send(Item.DISPUTE).bytes(record.toBytes()));
        }
        if (chosen) add(record);
    }

    /** Fetches the batches of a dispute that a peer has opened. True once both are here. */
    private boolean gather(Dispute dispute) {
        long window = dispute.window();
        Digest low = dispute.low.key(), high = dispute.high.key();
        if (store.find(window, low) != null && store.find(window, high) != null) dispute.joined = true;
        else if (dispute.heard[0] == null && dispute.heard[1] == null) open.remove(dispute.id());
        else context.fetch(window, List.of(low, high));
        return dispute.joined;
    }

    private void propose(Dispute dispute) {
        if (dispute.isChosen() || (dispute.heard[0] == null && dispute.heard[1] == null)) return;
        Verdict verdict = dispute.state.value() != null ? dispute.state.value() : judge(dispute);
        if (verdict == null) return;
        Ballot own = dispute.own;
        if (own != null && dispute.mayVote()) {
            dispute.state = dispute.state.accept(own, verdict);
            return;
        }
        long roundTrip = Math.max(peers.get(0).roundTripNanos(), peers.get(1).roundTripNanos());
        int turns = context.rank() + (dispute.state.promised().isAbove(Ballot.NONE) ? 3 : 0);
        long turnNanos = STAGGER_NANOS + 2 * (roundTrip + store.log().syncNanos());
        if (!pulse.isDue(dispute.changedAtNanos + ((turns * turnNanos) << Math.min(dispute.attempts, MAX_DOUBLINGS))))
            return;
        dispute.attempts++;
        dispute.own = dispute.state.promised().next(loop.random());
        dispute.state = dispute.state.promise(dispute.own);
    }

    private @Nullable Verdict judge(Dispute dispute) {
        for (TrioPeer peer : peers)
            if (dispute.heard[peer.slot()] == null
                    && peer.isPrompt()
                    && !pulse.isDue(dispute.openedAtNanos + THIRD_WORD_NANOS)) return null;
        return dispute.judge();
    }

    private boolean isSynced(Dispute dispute) {
        return dispute.record(false).equals(dispute.written) && store.log().reached(dispute.ticket);
    }

    /** Writes the dispute's state if it has changed. False if there is no room. */
    private boolean write(Dispute dispute) {
        DisputeRecord record = dispute.record(false);
        if (record.equals(dispute.written)) return true;
        if (!add(record)) return false;
        dispute.written = record;
        dispute.ticket = store.log().urgentBarrier();
        dispute.changedAtNanos = loop.nanos();
        Arrays.fill(dispute.told, false);
        return true;
    }

    private boolean add(DisputeRecord record) {
        byte[] bytes = record.toBytes();
        if (!store.log().hasRoom(bytes.length)) return false;
        store.add(Label.ofDispute(Digest.of(bytes), record.low(), record.high()), bytes);
        if (record.decided()) conclude(record);
        return true;
    }

    private void conclude(DisputeRecord verdict) {
        Label loser = verdict.loser();
        if (loser != null) liveLosers.put(loser.key(), loser);
        if (open.remove(verdict.id()) != null && loop.nanos() - logAgainAtNanos >= 0) {
            logAgainAtNanos = loop.nanos() + LOG_SPACING_NANOS;
            LOG.warn(
                    "Two different batches of one source of {} overlap at {}, and {}. Do two sources share a name?",
                    verdict.low().source().stream(),
                    Math.max(verdict.low().from(), verdict.high().from()),
                    loser == null ? "both are kept, since release 0.2 may have acknowledged both" : "one was refused");
        }
        context.settled(verdict.low(), isLoser(verdict, verdict.low()));
        context.settled(verdict.high(), isLoser(verdict, verdict.high()));
        pulse.wake();
    }

    /** The open dispute between two batches, which begins with all that the stored records say about it. */
    private Dispute dispute(Label one, Label other) {
        Dispute dispute = open.get(Dispute.Id.of(one, other));
        if (dispute != null) return dispute;
        dispute = new Dispute(one, other, loop.nanos());
        for (DisputeRecord record : records(one, other)) inherit(dispute, record);
        open.put(dispute.id(), dispute);
        pulse.wake();
        return dispute;
    }

    private void inherit(Dispute dispute, DisputeRecord record) {
        dispute.state = dispute.state.merge(record.acceptor());
        dispute.claim(dispute.low, record.onLow());
        dispute.claim(dispute.high, record.onHigh());
    }

    /** Looks up what this member knows of each batch. False while it has to fetch some of that. */
    private boolean claim(Dispute dispute) {
        if (!context.ensureMerged(dispute.firstWindow(), dispute.lastWindow())) return false;
        for (Label batch : List.of(dispute.low, dispute.high)) {
            Claim fromSeals = context.claimFromSeals(batch);
            if (fromSeals == null) return false;
            dispute.claim(batch, fromSeals);
            if (batch.era() == Label.Era.UNENDORSED || Endorsements.name(store, batch))
                dispute.claim(batch, Claim.ENDORSED);
            if (store.mentionsAround(batch.firstWindow()).containsKey(batch.key()))
                dispute.claim(batch, Claim.ENDORSED);
            if (hasLost(batch)) dispute.claim(batch, Claim.LOST);
        }
        dispute.stances = new Dispute.Stances(stanceOn(dispute.low, dispute), stanceOn(dispute.high, dispute));
        dispute.claimed = true;
        return true;
    }

    private Stance stanceOn(Label batch, Dispute dispute) {
        if (batch.key().equals(dispute.refuted)) return Stance.REFUTES;
        return claims(batch) ? Stance.CLAIMS : Stance.NEITHER;
    }

    private boolean hasLost(Label batch) {
        return records(batch).stream().anyMatch(record -> isLoser(record, batch));
    }

    private @Nullable DisputeRecord verdictOn(Label one, Label other) {
        for (DisputeRecord record : records(one, other)) if (record.decided()) return record;
        return null;
    }

    private List<DisputeRecord> records(Label one, Label other) {
        List<DisputeRecord> records = records(Label.ofDispute(new Digest(0, 0), one, other));
        records.removeIf(record -> !record.id().equals(Dispute.Id.of(one, other)));
        return records;
    }

    /** The stored records of the disputes within a source's span of time. */
    private List<DisputeRecord> records(Label span) {
        var records = new ArrayList<DisputeRecord>();
        for (Label label : store.overlapping(span)) {
            Entry entry = label.kind() == Label.Kind.DISPUTE ? store.find(label.firstWindow(), label.key()) : null;
            byte[] bytes = entry == null ? null : store.read(entry);
            if (bytes != null) records.add(DisputeRecord.read(new WireReader(bytes)));
        }
        return records;
    }

    private static boolean isLoser(DisputeRecord record, Label batch) {
        Label loser = record.loser();
        return loser != null && loser.key().equals(batch.key());
    }
}
