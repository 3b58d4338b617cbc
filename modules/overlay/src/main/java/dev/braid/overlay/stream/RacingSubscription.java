package dev.braid.overlay.stream;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.FrameStreams.Sink;
import dev.braid.overlay.StreamKey;
import dev.braid.overlay.coding.Assembly;
import dev.braid.overlay.coding.Layout;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.stream.Racer.Haste;
import dev.braid.overlay.time.Alarm;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One subscription: a cursor, the frames under way beyond it, and a few digests behind it. */
final class RacingSubscription implements FrameStreams.Subscription {
    private static final int DIGESTS_KEPT = 8;
    /** A copy this large delays the sender's other frames by more than a race with this node's own could gain. */
    private static final int HEAVY_BYTES = 64 << 10;

    /** Frames come every second, so a wait this long means that the racers may be stuck where a standby is not. */
    private static final long STUCK_NANOS = 1500 * Nanos.MILLI;

    /** Until then only one standby is asked, because the cause may be a lack of CPU that more work would make worse. */
    private static final long ASK_ALL_NANOS = 2500 * Nanos.MILLI;

    private static final long REPEAT_NANOS = 650 * Nanos.MILLI;
    /** Longer than two windows, so that a stream that flows needs no demand only to renew its lease. */
    private static final long RENEW_NANOS = 2200 * Nanos.MILLI;

    /** A window that some sender has. */
    private static final class Entry {
        final Digest digest;
        final NodeId witness;
        final long seenAt;
        boolean disputed;

        Entry(Digest digest, NodeId witness, long seenAt) {
            this.digest = digest;
            this.witness = witness;
            this.seenAt = seenAt;
        }
    }

    /** The bytes that have come under one digest, from frames and guesses alike. Only an {@link Entry} can make them a window's frame. */
    private static final class Candidate {
        final int length;
        boolean repaired;
        boolean shown;
        private @Nullable Assembly assembly;
        private byte @Nullable [] bytes;

        Candidate(Layout layout) {
            length = layout.frameBytes();
            assembly = new Assembly(layout);
        }

        void add(int block, int index, byte[] buffer, int offset) {
            if (assembly != null) assembly.add(block, index, buffer, offset);
        }

        boolean isWhole() {
            return assembly == null || assembly.complete();
        }

        /** Once it is whole. Null if they don't have the digest. */
        byte @Nullable [] bytes(Digest digest) {
            if (assembly != null) {
                byte[] joined = assembly.frame();
                if (Digest.of(joined).equals(digest)) bytes = joined;
                repaired = assembly.repaired();
                assembly = null;
            }
            return bytes;
        }
    }

    private final Subscriptions subscriptions;
    private final Loop loop;
    private final StreamKey key;
    private final Sink sink;
    private final SenderSet senderSet;
    private final TreeMap<Long, Entry> entries = new TreeMap<>();
    /** A sender never repeats a symbol that has arrived, so each guess stays until its window is decided. */
    private final TreeMap<Long, Map<Digest, Candidate>> candidates = new TreeMap<>();

    private final HedgeTimer hedgeTimer;
    private final Runnable settleTask = this::settle;
    private long cursor;
    private long limit;
    private long neededFrom = Long.MIN_VALUE;

    private long reportedGone = Long.MIN_VALUE;
    private long waitingSince;
    private long symbolAt;
    private boolean isProtected;
    private boolean small;
    private boolean heavy;
    /** Whether the senders had nothing but routine to hear when the subscription last settled. */
    private boolean calm;

    private boolean settleDue;
    private boolean closed;

    RacingSubscription(Subscriptions subscriptions, Loop loop, StreamKey key, long from, Sink sink) {
        this.subscriptions = subscriptions;
        this.loop = loop;
        this.key = key;
        this.sink = sink;
        senderSet = new SenderSet(subscriptions, this);
        hedgeTimer = new HedgeTimer(senderSet, new Alarm(loop, this::settleSoon));
        cursor = limit = from;
        waitingSince = symbolAt = loop.nanos();
    }

    @Override
    public void allowBefore(long window) {
        if (window <= limit) return;
        if (limit <= cursor) waitingSince = loop.nanos();
        limit = window;
        settleSoon();
    }

    @Override
    public void skipTo(long window) {
        if (window <= cursor) return;
        for (Racer racer : senderSet.racers()) racer.skipped(window);
        advanceTo(window);
        settleSoon();
    }

    @Override
    public void neededFrom(long window) {
        if (Math.max(window, cursor) != Math.max(neededFrom, cursor)) settleSoon();
        neededFrom = window;
    }

    @Override
    public void protect(boolean isProtected) {
        if (isProtected != this.isProtected) settleSoon();
        this.isProtected = isProtected;
    }

    @Override
    public void senders(List<NodeId> senders) {
        if (closed) return;
        senderSet.senders(senders);
        settleSoon();
    }

    @Override
    public void close() {
        closed = true;
        senderSet.senders(List.of());
        dropCandidatesBefore(Long.MAX_VALUE);
        entries.clear();
        hedgeTimer.close();
        subscriptions.closed(this);
    }

    /** Notes a sender's digest, and returns whether it agrees with the first. */
    boolean digest(Racer racer, long window, Digest digest) {
        if (window < cursor - DIGESTS_KEPT || window >= Math.max(limit, cursor)) return false;
        racer.showed(window, loop.nanos());
        Entry entry = entries.get(window);
        if (entry == null) {
            entries.put(window, new Entry(digest, racer.sender, loop.nanos()));
            settleSoon();
            return true;
        }
        if (entry.digest.equals(digest)) return true;
        if (!entry.disputed) {
            entry.disputed = true;
            sink.mismatch(window, entry.witness, racer.sender);
        }
        return false;
    }

    void symbol(long window, Digest digest, Layout layout, int block, int index, byte[] buffer, int offset) {
        Entry entry = entries.get(window);
        if (window < cursor || window >= limit || (entry != null && !entry.digest.equals(digest))) return;
        Map<Digest, Candidate> ofWindow = candidates.computeIfAbsent(window, _ -> new LinkedHashMap<>(2));
        Candidate candidate = ofWindow.get(digest);
        if (candidate == null) {
            candidate = new Candidate(layout);
            ofWindow.put(digest, candidate);
            countAssembling(candidate.length);
        }
        if (candidate.length != layout.frameBytes()) throw new MalformedException("one digest came with two lengths");
        candidate.add(block, index, buffer, offset);
        if (entry != null) {
            symbolAt = loop.nanos();
            sink.progressed();
        }
        if (window == cursor && candidate.isWhole()) settleSoon();
    }

    void beingPrepared() {
        sink.beingPrepared();
    }

    void gone(Racer racer, long window) {
        if (window < cursor || window >= limit) return;
        racer.gone.add(window);
        settleSoon();
    }

    /** While windows come on time, each one settles the subscription. */
    void tick(long now) {
        if (!calm || now - waitingSince > STUCK_NANOS || !senderSet.isSteady(cursor, RENEW_NANOS, now)) settleSoon();
    }

    int rememberedDigests() {
        return entries.size();
    }

    /** Going by the last frame. */
    boolean isHeavy() {
        return heavy;
    }

    void settleSoon() {
        if (!settleDue) loop.defer(settleTask);
        settleDue = true;
    }

    /** Delivers what is ready, then tells the senders where that leaves things. */
    private void settle() {
        deliver();
        settleDue = false;
        if (closed) return;
        long now = loop.nanos();
        Entry awaited = entries.get(cursor);
        // Catch-up that a sender has begun may be slow by design, and more senders would only share its cable.
        boolean begun = awaited != null && cursor < needed() && senderSet.hasSource(cursor);
        long waited = cursor < limit && !begun ? now - Nanos.later(waitingSince, symbolAt) : 0;
        senderSet.review(
                cursor,
                waited > ASK_ALL_NANOS && !subscriptions.jammed() ? SenderSet.ALL : waited > STUCK_NANOS ? 1 : 0,
                now);
        if (awaited != null && !small && cursor >= needed())
            hedgeTimer.watchDigests(
                    cursor, entries.lastKey(), entries.lastEntry().getValue().seenAt, now);
        boolean hurried = cursor >= needed() && !subscriptions.jammed();
        if (awaited != null) hedgeTimer.watch(cursor, hurried, awaited.seenAt, symbolAt, now);
        tellSenders(waited > STUCK_NANOS, now);
        if (reportedGone != cursor && senderSet.allSayGone(cursor)) {
            reportedGone = cursor;
            sink.gone(cursor);
        }
    }

    /** While small frames come on time, a sender hears of every second one, in the packet that acknowledges it. */
    private void tellSenders(boolean stuck, long now) {
        long end = Math.clamp(limit, cursor, cursor + Demand.MAX_WINDOWS_AHEAD);
        long needed = Math.clamp(needed(), cursor, end);
        calm = true;
        for (Racer racer : senderSet.racers()) {
            Share share = senderSet.share(racer, cursor);
            // A near sender that is alive but behind may be waiting for the very link that the far one's copy would
            // load.
            boolean standsIn = !small && share != Share.NONE && senderSet.hasLiveNearer(racer, cursor, now);
            boolean hedged = standsIn || (share != Share.WHOLE && hedgeTimer.hedges(cursor));
            var terms = new Demand.Terms(cursor, end, needed, standsIn ? Share.NONE : share, hedged, isProtected);
            boolean doubt = stuck || !racer.keepsUp(cursor);
            boolean routine = !doubt && needed == cursor && racer.canWait(cursor, end) && racer.wasTold(terms);
            calm &= routine && !hedged;
            // Asking again is also what uncovers a sender's restart.
            boolean lapsed = racer.toldNanos(now) >= (doubt && !subscriptions.jammed() ? REPEAT_NANOS : RENEW_NANOS);
            boolean news = !racer.knows(terms);
            if (news && !routine) racer.tell(key, terms, Haste.PROMPT, now);
            else if (news && !small) racer.tell(key, terms, Haste.ROUTINE, now);
            else if (news && racer.windowsSinceTold(cursor) >= 2) racer.tell(key, terms, Haste.WITH_ANSWER, now);
            else if (lapsed) racer.tell(key, terms, Haste.PROMPT, now);
        }
    }

    /** After a pause the twin is probably ahead, and the subscription's owner needs a moment to find that out. */
    private long needed() {
        return subscriptions.justWoke() ? Long.MAX_VALUE : neededFrom;
    }

    private void deliver() {
        while (!closed && candidates.get(cursor) instanceof Map<Digest, Candidate> ofWindow) {
            Entry entry = entries.get(cursor);
            if (entry == null) {
                showGuesses(cursor, ofWindow);
                return;
            }
            Candidate candidate = ofWindow.get(entry.digest);
            if (entry.disputed || candidate == null || !candidate.isWhole()) return;
            byte[] frame = candidate.bytes(entry.digest);
            if (frame == null) {
                entry.disputed = true;
                sink.mismatch(cursor, entry.witness, entry.witness);
                return;
            }
            subscriptions.delivered(candidate.repaired);
            small = frame.length <= PacketChunk.SMALL_BYTES;
            heavy = frame.length >= HEAVY_BYTES;
            advanceTo(cursor + 1);
            sink.frame(cursor - 1, frame);
        }
    }

    private void showGuesses(long window, Map<Digest, Candidate> guesses) {
        byte[] newest = null;
        for (Map.Entry<Digest, Candidate> each : guesses.entrySet()) {
            Candidate guess = each.getValue();
            if (guess.shown || !guess.isWhole()) continue;
            guess.shown = true;
            newest = guess.bytes(each.getKey());
        }
        if (newest != null) sink.guess(window, newest);
    }

    private void dropCandidatesBefore(long window) {
        while (!candidates.isEmpty() && candidates.firstKey() < window)
            for (Candidate candidate : candidates.pollFirstEntry().getValue().values())
                countAssembling(-candidate.length);
    }

    private void countAssembling(long bytes) {
        subscriptions.assemblies.add(bytes);
        sink.assembling(bytes);
    }

    private void advanceTo(long window) {
        dropCandidatesBefore(window);
        cursor = window;
        waitingSince = loop.nanos();
        entries.headMap(cursor - DIGESTS_KEPT).clear();
    }
}
