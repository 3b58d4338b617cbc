package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Feed;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.frame.Batch;
import dev.braid.ingest.closing.Hearing;
import dev.braid.ingest.closing.ReadThrough;
import dev.braid.ingest.link.Calls;
import dev.braid.ingest.link.Envelope;
import dev.braid.ingest.link.Peer;
import dev.braid.ingest.store.FormerLogs;
import dev.braid.ingest.store.SourceId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Saves batches and seals windows in every trio that this node belongs to. It does nothing until it has a catalog. */
public final class TrioIngest implements Ingest {
    private static final String NOT_OPENED = "the site opens once its nodes run and the queries are ready to count it";
    private static final String UNKNOWN = "this node doesn't know the site's trio yet";
    private static final long EXPIRY_NANOS = 60_000_000_000L;

    private final Platform platform;
    private final NodeId self;
    private final Messenger messenger;
    private final Calls calls;
    private final ReadThrough readThrough;
    private final Hearing hearing;
    private final TreeMap<String, TrioMember> members = new TreeMap<>();
    private final Forwarding forwarding;
    private final Alarms alarms;
    private final FormerLogs formerLogs;
    private final OptionalLong retentionBytes;
    private @Nullable Catalog catalog;

    /** @param retentionBytes the most that this node's logs may take together, if batches may go early for that */
    public TrioIngest(Platform platform, NodeId self, Messenger messenger, OptionalLong retentionBytes) {
        this.retentionBytes = retentionBytes;
        this.platform = platform;
        this.self = self;
        this.messenger = messenger;
        calls = new Calls(platform.loop(), messenger, self, this::serve);
        readThrough = new ReadThrough(platform.loop());
        hearing = new Hearing(platform.loop(), readThrough);
        forwarding = new Forwarding(platform.loop(), calls, readThrough);
        alarms = new Alarms(platform.loop());
        formerLogs = new FormerLogs(platform.disk());
        messenger.listen(Messenger.Channel.INGEST, this::receive);
    }

    /** Follows a new version: trios joined and left, members replaced, streams, graces and retention. */
    public void catalog(Catalog next) {
        if (catalog == null) {
            formerLogs.load(next.topology().trios().stream()
                    .filter(trio -> trio.members().contains(self))
                    .map(Trio::name)
                    .toList());
            expireFormerLogs();
        }
        catalog = next;
        var current = new HashSet<String>();
        for (Trio trio : next.topology().trios()) {
            if (!trio.members().contains(self)) continue;
            long firstWindow = Long.MAX_VALUE;
            for (Feed feed : next.feeds())
                if (feed.trio().equals(trio.name())) firstWindow = Math.min(firstWindow, feed.firstWindow());
            if (firstWindow == Long.MAX_VALUE) continue;
            current.add(trio.name());
            TrioMember member = members.get(trio.name());
            if (member != null) member.configure(trio, next);
            else {
                formerLogs.joined(trio.name());
                member = new TrioMember(
                        platform, self, messenger, calls, readThrough, hearing, this::carry, trio, next, firstWindow);
                members.put(trio.name(), member);
                member.start();
            }
        }
        for (String name : List.copyOf(members.keySet()))
            if (!current.contains(name)) {
                TrioMember former = Objects.requireNonNull(members.remove(name));
                former.retire();
                formerLogs.left(name, former.store);
            }
        List<Retention> logs =
                members.values().stream().map(member -> member.retention).toList();
        for (Retention log : logs) log.limitTo(retentionBytes.orElse(Long.MAX_VALUE), logs);
    }

    @Override
    public void save(String site, String stream, Batch batch, int failoverMillis, Consumer<SaveOutcome> reply) {
        hearing.heard();
        if (!(findSite(site) instanceof Site found)) {
            reply.accept(new SaveOutcome.Unavailable(UNKNOWN));
            return;
        }
        String trio = Ingest.trioOf(found.buckets(), batch);
        TrioMember member = members.get(trio);
        // A hedge says nothing of where the next batch will go.
        if (member == null || batch.until() > member.roster.newestUntil(new SourceId(stream, batch.source())))
            hearing.expectAnother(batch.until() - batch.from());
        carry(trio, new Offer(Offer.Kind.BATCH, stream, batch, failoverMillis, null, 0), reply);
    }

    private void carry(String trio, Offer offer, Consumer<SaveOutcome> reply) {
        if (members.get(trio) instanceof TrioMember member) member.save(offer, reply);
        else if (!isOpened(trio)) reply.accept(new SaveOutcome.Unavailable(NOT_OPENED));
        else forwarding.save(Objects.requireNonNull(catalog).topology().trio(trio), offer, reply);
    }

    @Override
    public boolean isBeingHedged() {
        for (TrioMember member : members.values()) if (member.intake.isBeingHedged()) return true;
        return false;
    }

    @Override
    public void noteParsed(String site, String stream, Digest fingerprint, Batch batch) {
        TrioMember member =
                findSite(site) instanceof Site found ? members.get(Ingest.trioOf(found.buckets(), batch)) : null;
        if (member != null) member.noteParsed(fingerprint, member.intake.labelOf(stream, batch));
    }

    @Override
    public @Nullable Batch findParsed(String site, String stream, Digest fingerprint) {
        for (TrioMember member : members.values()) {
            Batch batch = member.trio().site().equals(site) ? member.parsedBodies.find(stream, fingerprint) : null;
            if (batch != null) return batch;
        }
        return null;
    }

    @Override
    public boolean isStartingTogether() {
        for (TrioMember member : members.values()) if (!member.isStartingTogether()) return false;
        return !members.isEmpty();
    }

    @Override
    public boolean hasJustWoken() {
        for (TrioMember member : members.values()) if (member.hasJustWoken()) return true;
        return false;
    }

    @Override
    public long oldestOpenWindow() {
        long oldest = Long.MAX_VALUE;
        for (TrioMember member : members.values())
            if (!member.trio().keepsTables()) oldest = Math.min(oldest, member.ledger.closedBefore());
        return oldest;
    }

    @Override
    public void export(
            String site, String stream, long first, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {
        var parts = new ArrayList<Consumer<Consumer<ExportOutcome>>>();
        List<Trio> trios = openTrios(site);
        for (Trio trio : trios) {
            TrioMember member = members.get(trio.name());
            if (member != null) parts.add(opened -> member.export(stream, first, last, withArrivals, opened));
            else parts.add(opened -> forwarding.export(trio, trios.size(), stream, first, last, withArrivals, opened));
        }
        if (parts.isEmpty()) reply.accept(new ExportOutcome.NotYet(findSite(site) == null ? UNKNOWN : NOT_OPENED));
        else JoinedExport.open(parts, reply);
    }

    @Override
    public void mayAwaitArrivals(String trio, String stream, Consumer<Boolean> reply) {
        if (members.get(trio) instanceof TrioMember member && member.recovery.isReady())
            member.exports.mayAwaitArrivals(stream, reply);
        else reply.accept(true);
    }

    @Override
    public @Nullable SealedLog sealedLog(String trio) {
        TrioMember member = members.get(trio);
        return member == null ? null : member.sealed;
    }

    @Override
    public boolean ready() {
        for (TrioMember member : members.values()) if (!member.recovery.isReady()) return false;
        return catalog != null;
    }

    @Override
    public List<Warning> warnings() {
        return alarms.of(members.values());
    }

    @Override
    public void readBy(Readers readers) {
        readThrough.readBy(readers);
    }

    @Override
    public void mayHaveStoodStill(long sinceNanos) {
        long sinceAt = readThrough.nowAt() - (platform.loop().nanos() - sinceNanos) / 1_000_000;
        for (TrioMember member : members.values()) member.availability.mayHaveStoodStill(sinceAt);
    }

    @Override
    public long readLagNanos() {
        return readThrough.lagNanos();
    }

    @Override
    public void turnedAway() {
        for (TrioMember member : members.values()) member.availability.refusedUnknownSource();
    }

    @Override
    public void turnedAway(String stream, String source) {
        for (TrioMember member : members.values()) member.witness.refused(new SourceId(stream, source));
    }

    @Override
    public void brokenOff(String stream, String source) {
        for (TrioMember member : members.values()) member.witness.brokenOff(new SourceId(stream, source));
    }

    @Override
    public boolean isCatchingUp(String stream, String source) {
        var id = new SourceId(stream, source);
        for (TrioMember member : members.values()) if (member.roster.isCatchingUp(id)) return true;
        return false;
    }

    @Override
    public int release(String site) {
        int released = 0;
        for (TrioMember member : members.values()) if (member.trio().site().equals(site)) released += member.release();
        return released;
    }

    @Override
    public List<NodeId> stopWaitingForDeadMembers() {
        var skipped = new ArrayList<NodeId>();
        for (TrioMember member : members.values()) {
            NodeId peer = member.fencing.liftAlone();
            if (peer == null) peer = member.recovery.stopWaiting();
            if (peer != null) skipped.add(peer);
        }
        return skipped;
    }

    @Override
    public List<String> acceptLoss() {
        var reopened = new ArrayList<String>();
        for (TrioMember member : members.values())
            if (member.recovery.acceptLoss()) reopened.add(member.trio().name());
        return reopened;
    }

    @Override
    public List<TrioState> trios() {
        var states = new ArrayList<TrioState>();
        for (TrioMember member : members.values()) {
            var notStoring = new ArrayList<NodeId>();
            if (!member.isStoring()) notStoring.add(self);
            for (Peer peer : member.peers) if (!peer.isStoring()) notStoring.add(peer.id());
            var fenced = new ArrayList<NodeId>();
            for (Peer peer : member.peers) if (member.fencing.excuses(peer)) fenced.add(peer.id());
            states.add(new TrioState(
                    member.trio().name(),
                    member.recovery.isReady(),
                    member.hasMissedNothing(),
                    notStoring,
                    fenced,
                    member.ledger.sealedBefore(),
                    member.retention.fitsFromWindow(),
                    member.moves.decision(),
                    member.loads.microsPerSecond()));
        }
        return states;
    }

    /** The catalog's word keeps a fast clock from deleting early. */
    private void expireFormerLogs() {
        platform.loop().schedule(EXPIRY_NANOS, this::expireFormerLogs);
        if (catalog == null) return;
        long present = Windows.of(platform.loop().wallMillis());
        formerLogs.dropBefore(Math.min(present - catalog.keepWindows(), catalog.safeBeforeWindow()));
    }

    /** The members of a trio that isn't would never answer. */
    private boolean isOpened(String trio) {
        return catalog != null
                && catalog.feeds().stream().anyMatch(feed -> feed.trio().equals(trio));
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

    private void receive(NodeId from, byte[] message) {
        var in = new WireReader(message);
        switch (Envelope.read(in)) {
            case SESSION -> {
                TrioMember member = members.get(in.text());
                if (member != null) member.receive(from, in);
            }
            case REQUEST -> calls.receiveRequest(from, in);
            case REPLY -> calls.receiveReply(from, in);
        }
    }

    private void serve(NodeId from, String trio, Calls.Request request, WireReader in, Consumer<WireWriter> reply) {
        // A node is asked how far it has read by trios that it isn't in, and any of its own can tell.
        TrioMember member =
                members.get(request == Calls.Request.READ_THROUGH && !members.isEmpty() ? members.firstKey() : trio);
        if (member == null) return;
        switch (request) {
            case COMPARE -> reply.accept(member.compare(in));
            case LIST -> reply.accept(member.pages.list(in));
            case PULL -> member.pages.pull(in, reply);
            case PIECE -> member.servePiece(in, reply);
            case PARCEL -> reply.accept(forwarding.parcels.receive(in));
            case EXPORT_RANGE -> forwarding.serveRange(in, reply);
            case SAVE -> forwarding.serveSave(member, in, reply);
            case READ_THROUGH -> readThrough.refresh(() -> reply.accept(forwarding.testify(trio, member.soundness())));
            case FENCE -> member.fencing.answer(from, reply);
            case MOVE -> reply.accept(member.moves.answer(in));
            case EXPORT ->
                forwarding.serveExport(member, openTrios(member.trio().site()).size(), in, reply);
            case EXPORT_PAGE -> forwarding.servePage(in, reply);
        }
    }
}
