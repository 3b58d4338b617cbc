package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Peer;
import dev.braid.ingest.link.Peers;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.seal.Agreement;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.SourceId;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes windows in two steps. A member <i>judges</i> a window once it has ended and every awaited source has covered it or
 * been given up on, which takes the word of every live peer. It closes the window only when a peer has judged it too. Two
 * members store a source's first batch, so one of any two knows of it, and no member makes rows late on its own.
 */
public final class Closer {
    /** What closing needs from the rest of the member. */
    public interface Surroundings {
        /** Sends a peer the batches of a window that go beyond where some sources have reached there. */
        void supply(Peer peer, long window, Map<SourceId, Long> reaches);

        /** Says whether a node outside the trio answers, and has had no trouble lately. */
        void checkOn(NodeId forwarder, Consumer<Boolean> well);
    }

    private static final Logger LOG = LoggerFactory.getLogger(Closer.class);
    /** Sources that are still missing then may have reached only the other peer, through a member that has died. */
    private static final long STALL_MILLIS = 80;

    private static final long LOOK_AGAIN_MILLIS = 100, FORWARDER_MILLIS = 10;
    /** Without sources the first member judges first, which saves an idle trio the others' messages. */
    private static final long IDLE_TURN_MILLIS = 25;
    /** The answer to no poll says how far its sender has judged, and whether the last window is plain. Older releases ignore it. */
    private static final long UNASKED = 0;

    private final Loop loop;
    private final Pulse pulse;
    private final Peers peers;
    private final Ledger ledger;
    private final Roster roster;
    private final HealthClock health;
    private final Agreement agreement;
    private final Surroundings surroundings;
    private final Watchdog watchdog;
    private final Patience patience;
    private final Polls polls;
    private final long[] toldBefore = new long[2];

    private long waitingWindow;
    private long lookAt;
    private long mostMissingAt;
    private long peerJudgedAt;
    private boolean hurried;
    private boolean askedStalled;
    private boolean askedForAll;

    public Closer(
            Loop loop,
            Pulse pulse,
            Peers peers,
            Ledger ledger,
            Roster roster,
            Watchdog watchdog,
            Agreement agreement,
            Surroundings surroundings) {
        this.loop = loop;
        this.pulse = pulse;
        this.peers = peers;
        this.ledger = ledger;
        this.roster = roster;
        this.watchdog = watchdog;
        health = watchdog.health;
        this.agreement = agreement;
        this.surroundings = surroundings;
        patience = new Patience(roster, health);
        polls = new Polls(peers);
    }

    public void step() {
        while (ledger.judgedBefore() - ledger.sealedBefore() < Agreement.MAX_UNDECIDED && judge()) {}
        long judgedBefore = ledger.judgedBefore();
        for (long window = ledger.closedBefore(); window < judgedBefore && isSeconded(window); window++)
            if (!agreement.close(window < roster.peerJudgedBefore(0), window < roster.peerJudgedBefore(1))) break;
        if (roster.awaitedCount() == 0 && judgedBefore == ledger.closedBefore()) return;
        for (int slot = 0; slot < 2; slot++) {
            if (toldBefore[slot] == judgedBefore || !peers.get(slot).isOpen()) continue;
            toldBefore[slot] = judgedBefore;
            int plain = agreement.isPlain(judgedBefore - 1) ? 1 : 0;
            peers.get(slot).send(Item.POLL_ANSWER).varint(UNASKED).varint(judgedBefore << 1 | plain);
        }
    }

    public void tick() {
        patience.survey(peers.siteMillis());
    }

    /** Whether a window has ended, and the next batch may be the one that it lacks. */
    public boolean isWaiting() {
        return waitingWindow == ledger.judgedBefore();
    }

    /** The sources that the first window to be judged is waiting for. */
    public List<SourceId> waitingFor() {
        return ids(uncovered(ledger.judgedBefore()));
    }

    /** Looks at the sources again in the next pass. */
    public void reconsider() {
        lookAt = 0;
        pulse.wake();
    }

    public void receivePoll(Peer peer, WireReader in) {
        long id = in.varint();
        long window = in.varint();
        var sources = new ArrayList<Source>();
        var reaches = new HashMap<SourceId, Long>();
        for (int left = in.bounded(in.remaining()); left > 0; left--) {
            SourceId named = SourceId.read(in);
            reaches.put(named, in.varint());
            Source source = roster.find(named);
            // A grace that ran slowly here says nothing about a source that was using another member.
            if (source != null
                    && source.awaited
                    && source.releasedThroughWindow < window
                    && (source.hasUsed(Blame.THIS_MEMBER) || source.excuse.isGranted())) sources.add(source);
        }
        surroundings.supply(peer, window, reaches);
        long endedAt = endedAt(window, peers.siteMillis());
        peer.send(Item.POLL_ANSWER).varint(id).varint(remainingMillis(sources, endedAt, endedAt));
    }

    public void receiveAnswer(Peer peer, WireReader in) {
        long id = in.varint();
        long value = in.varint();
        if (id != UNASKED) {
            polls.answered(peer, id, value);
            return;
        }
        if (roster.peersJudgedBefore() <= ledger.judgedBefore()) peerJudgedAt = health.nowMillis();
        roster.peerJudged(peer.slot(), value >>> 1);
        if ((value & 1) != 0) agreement.receivePlain(peer, (value >>> 1) - 1);
    }

    public void forget(Peer peer) {
        polls.forget(peer);
        toldBefore[peer.slot()] = 0;
        roster.peerJudged(peer.slot(), 0);
    }

    /** False if the next window has to wait. */
    private boolean judge() {
        long window = ledger.judgedBefore();
        long now = peers.siteMillis();
        long due = Windows.endMillis(window);
        if (now >= due && roster.awaitedCount() == 0 && agreement.rank() > 0 && !isSeconded(window))
            due += IDLE_TURN_MILLIS;
        if (now < due) {
            wakeIn(due - now);
            return false;
        }
        if (watchdog.hasJustWoken()
                || (!peers.get(0).isCaughtUp() && !peers.get(1).isCaughtUp())) return false;
        List<SourceId> absent = roster.covered(window) ? List.of() : giveUp(window, now);
        if (absent == null) return false;
        if (!absent.isEmpty())
            LOG.info(
                    "Window {} gave up on {} of {} sources, such as {}",
                    window,
                    absent.size(),
                    roster.awaitedCount(),
                    absent.getFirst().name());
        agreement.judged(window, absent);
        ledger.judged(window);
        roster.gaveUp(window, absent, now);
        return true;
    }

    private boolean isSeconded(long window) {
        return window < roster.peersJudgedBefore() || agreement.isClosedAtAPeer(window);
    }

    /** The sources to give up on, or null to go on waiting. */
    private @Nullable List<SourceId> giveUp(long window, long now) {
        long endedAt = endedAt(window, now);
        if (window != waitingWindow) {
            waitingWindow = window;
            hurried = askedStalled = askedForAll = false;
            mostMissingAt = endedAt;
            pause(Windows.endMillis(window) + STALL_MILLIS - now);
        }
        // Copies wait for a sync to start, but the peers are waiting for the last of this member's.
        if (!hurried && roster.coveredHere(window)) {
            hurried = true;
            for (Peer peer : peers) peer.flush();
        }
        askForSpares(window, now - Windows.endMillis(window));
        if (health.nowMillis() < lookAt) {
            wakeIn(lookAt - health.nowMillis());
            return null;
        }
        List<Source> uncovered = uncovered(window);
        List<Source> pending = new ArrayList<>(uncovered);
        pending.removeIf(source -> source.releasedThroughWindow >= window);
        if (pending.isEmpty()) return ids(uncovered);
        // While most sources are missing, the delay is one that they share. If it outlasts the grace it is an outage.
        if (patience.isHalf(pending.size()) && patience.remainingMillis(pending, endedAt, endedAt) > 0)
            mostMissingAt = health.nowMillis();
        long remaining = remainingMillis(pending, endedAt, mostMissingAt);
        if (remaining <= 0) {
            remaining = polls.remainingMillis(window, pending);
            if (remaining < 0) return null;
            if (remaining == 0 && !patience.suspectsOutage(window, endedAt, now)) return ids(uncovered);
        }
        pause(remaining <= 0 ? LOOK_AGAIN_MILLIS : Math.min(remaining, LOOK_AGAIN_MILLIS));
        return null;
    }

    private long remainingMillis(List<Source> sources, long endedAt, long dueAt) {
        long remaining = patience.remainingMillis(sources, endedAt, dueAt);
        if (remaining > 0) return remaining;
        for (Source source : sources) {
            if (watchdog.isUnsure() && health.nowMillis() - dueAt < source.stream.failoverGraceMillis())
                return LOOK_AGAIN_MILLIS;
            while (!source.forwarders.isEmpty()) checkOn(source.forwarders.removeLast(), source);
            if (source.forwardersBeingAsked > 0) remaining = FORWARDER_MILLIS;
        }
        return remaining;
    }

    private void checkOn(NodeId forwarder, Source source) {
        source.forwardersBeingAsked++;
        surroundings.checkOn(forwarder, well -> {
            source.forwardersBeingAsked--;
            if (!well) source.excuse.renew(Blame.NOBODY, health.nowMillis());
        });
    }

    private void pause(long millis) {
        for (Peer peer : peers) polls.forget(peer);
        lookAt = health.nowMillis() + millis;
        if (millis > 0) wakeIn(millis);
    }

    /** A batch whose taker has died or been cut off may have reached only the other peer. */
    private void askForSpares(long window, long sinceEndMillis) {
        boolean bothPrompt = peers.bothPrompt();
        for (int slot = 0; slot < 2; slot++) {
            Peer peer = peers.get(slot);
            if (!peer.isPrompt()) continue;
            boolean hasAll = window < roster.peerJudgedBefore(slot);
            if (hasAll ? askedForAll : askedStalled || bothPrompt || sinceEndMillis < STALL_MILLIS) continue;
            long waitMillis =
                    hasAll && bothPrompt ? peerJudgedAt + Peers.COPY_LAG_NANOS / 1_000_000 - health.nowMillis() : 0;
            if (waitMillis > 0) {
                wakeIn(waitMillis);
                return;
            }
            askedStalled = true;
            askedForAll = hasAll;
            List<Source> sources = uncovered(window);
            int silent = 1 << (1 - slot);
            if (!hasAll) sources.removeIf(source -> !source.reliesOn(silent));
            polls.ask(peer, window, sources);
        }
    }

    private List<Source> uncovered(long window) {
        var uncovered = new ArrayList<Source>();
        for (Source source : roster.awaited()) if (!source.covers(window)) uncovered.add(source);
        return uncovered;
    }

    private static List<SourceId> ids(List<Source> sources) {
        var ids = new ArrayList<SourceId>();
        for (Source source : sources) ids.add(source.id);
        return ids;
    }

    private long endedAt(long window, long siteMillis) {
        return health.nowMillis() - (siteMillis - Windows.endMillis(window));
    }

    private void wakeIn(long millis) {
        // Whole milliseconds of our own clock, so that repeated requests name one instant and share a timer.
        pulse.wakeAt((Math.floorDiv(loop.nanos(), 1_000_000) + Math.min(millis, 60_000)) * 1_000_000);
    }
}
