package dev.braid.overlay.path;

import dev.braid.cluster.Node;
import dev.braid.overlay.congestion.Bottleneck;
import dev.braid.overlay.congestion.DelayEstimator;
import dev.braid.overlay.congestion.Pacer;
import dev.braid.overlay.datagram.Route;
import dev.braid.overlay.geography.Geography;
import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.packet.Ack;
import dev.braid.overlay.packet.SendQueue;
import dev.braid.overlay.path.Detours.Purpose;
import dev.braid.overlay.time.Nanos;
import dev.braid.overlay.time.WindowedMax;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** The paths to one peer: added on suspicion, kept proven, and dropped on proof. */
public final class PathSet {
    private static final int MAX_PATHS = 12;
    private static final int MAX_OCEAN_DETOURS = 4;
    /** Every way through two of three other regions. */
    private static final int MAX_RELAY_PAIRS = 6;
    /** Flows of this rate would fill the few quickest relays together, so they draw theirs by capacity. */
    private static final int HEAVY_BYTES_PER_SECOND = 60_000;

    private static final int BULK_STANDBYS = 2;
    private static final long CALM_AFTER_NANOS = 10 * Nanos.SECOND;
    private static final long RENOMINATE_NANOS = 3 * Nanos.SECOND;
    private static final long ADD_RELAY_NANOS = 400 * Nanos.MILLI;
    private static final Comparator<Path> BY_COST = Comparator.comparingLong(Path::cost);

    public final Path direct;
    public final PrimaryPath primary;
    public final PathSelector selector;
    private final RandomGenerator random;
    private final Geography geography;
    private final Detours detours;
    private final Pacer pacer;
    private final Node peer;
    private final Nearness reach;
    private final SendQueue sendQueue;
    private final List<Path> all = new ArrayList<>();
    private final TimeoutBackoff backoff = new TimeoutBackoff();

    private final WindowedMax failingStandbys;
    private int nextId;
    private boolean heavy;
    private long troubledAt;
    private long nominatedAt;
    private long triedPairsAt;
    private long addedRelayAt;
    private long workedAt;

    public PathSet(
            RandomGenerator random,
            Geography geography,
            Detours detours,
            Pacer pacer,
            Node peer,
            SendQueue sendQueue,
            long now) {
        this.random = random;
        this.geography = geography;
        this.detours = detours;
        this.pacer = pacer;
        this.peer = peer;
        reach = geography.reach(peer);
        this.sendQueue = sendQueue;

        direct = create(Route.DIRECT, Route.DIRECT, now);
        primary = new PrimaryPath(direct, now);
        selector = new PathSelector(reach, all, primary, backoff, now);
        troubledAt = nominatedAt = triedPairsAt = addedRelayAt = now - Nanos.AGES;
        workedAt = now;
        failingStandbys = new WindowedMax(3 * Nanos.SECOND, now);
    }

    public List<Path> all() {
        return all;
    }

    public boolean allSound() {
        for (int i = 0; i < all.size(); i++) if (!all.get(i).sound()) return false;
        return true;
    }

    public long unreachableNanos(long now) {
        return selector.lead(now) == null ? Math.max(1, now - workedAt) : 0;
    }

    public void acknowledged(Ack ack, long now) {
        for (int i = 0; i < all.size(); i++)
            if (all.get(i).id == ack.path()) all.get(i).acknowledged(ack, now);
    }

    /** The peer has a new session, which was heard of by this route. */
    public void restart(Route arrivedBy, long now) {
        // A neighbour that is back needs none of the ways overseas that were tried for it, and each would be probed at
        // once.
        if (reach != Nearness.WORLD && arrivedBy.isDirect()) {
            for (Path path : List.copyOf(all)) if (!path.sound() && path != primary.path()) drop(path);
            nominatedAt = now - Nanos.AGES;
        }
        for (Path path : all) path.restart(now);
    }

    /** The flow is in use again, and what went wrong before the break is no longer news. */
    public void resume(long now) {
        workedAt = now;
        direct.pardon();
    }

    /** Reacts to a path's change of state. */
    public void review(long now) {
        if (selector.lead(now) != null) workedAt = now;
        if (selector.well()) return;
        if (primary.path().suspect()) {
            widen(now);
            if (mayNeedTwoRelays(now)) tryPairs(now);
            Path lead = selector.lead(now);
            if (lead != null && lead != primary.path()) primary.path().handOver();
        }
        primary.review(all, now);
    }

    /** The slow upkeep of a flow that is in use. */
    public void tick(double bytesPerSecond, long now) {
        heavy = bytesPerSecond > (heavy ? 0.5 : 1) * HEAVY_BYTES_PER_SECOND;
        if (selector.lead(now) != null) workedAt = now;
        primary.review(all, now);
        int failing = 0;
        for (int i = all.size() - 1; i > 0; i--) {
            Path path = all.get(i);
            if (path.suspect() && path.forward.relays() < 2) failing++;
            if ((path.down() || hasNeedlessRelay(path)) && path != primary.path()) drop(path);
        }
        failingStandbys.add(failing, now);
        // A busy machine answers late by every path.
        long usualNanos = direct.feedback.hasBusyEnd(now)
                ? direct.delays.recentRoundTripNanos()
                : direct.delays.leastRoundTripNanos();
        boolean poor = direct.cost() > 2 * usualNanos + 100 * Nanos.MILLI;
        if (selector.lead(now) == null) gamble(now);
        else if (primary.isDirect() && (direct.sound() ? direct.jammed(now) : direct.overrun(now))) sitOutJam(now);
        else if (!primary.isDirect() || direct.suspect() || poor) widen(now);
        else keepStandbys(now);
    }

    public boolean needsProof(Path path, long now) {
        if (selector.pointless(path, now)) return false;
        return path.needsProof() || (path.sound() && path.untestedSinceFailureOf(primary.path()));
    }

    /** Data proves the primary. The others need a packet now and then, and a direct path that is out of use often. */
    public boolean dueForProbe(Path path, long now) {
        if (!path.idle() || (path == primary.path() && path.sound())) return false;
        if (selector.pointless(path, now)) return false;
        long gap = path == direct ? Nanos.SECOND / 3 : 2 * Nanos.SECOND;
        return path.feedback.nodeCongested(now)
                ? path.quietNanos(now) > 2 * gap
                : path.down() || path.quietNanos(now) > gap;
    }

    private void widen(long now) {
        troubledAt = now;
        if (now - nominatedAt < RENOMINATE_NANOS || (primary.isDirect() && direct.overrun(now))) return;
        // One silence is more often loss than a cut, and one detour will tell which.
        if (reach == Nearness.WORLD && primary.isDirect() && direct.missedOnce() && !selector.carriesBulk(now)) {
            if (all.size() == 1) nominate(1, purpose(now), now);
            return;
        }
        nominate(reach == Nearness.SITE ? 1 : reach == Nearness.REGION ? 2 : MAX_OCEAN_DETOURS, purpose(now), now);
        nominatedAt = now;
        // If only the way back is cut, the data can still go straight.
        Path detour = primary.path();
        if (direct.down()
                && !detour.forward.isDirect()
                && all.stream().filter(p -> p.forward.isDirect()).count() == 1) add(Route.DIRECT, detour.back, now);
    }

    /** The usual path and a detour have both fallen silent. Reports can't help yet: they are older than the cut. */
    private boolean mayNeedTwoRelays(long now) {
        if (reach != Nearness.WORLD) return false;
        boolean probablyLoss = primary.path().missedOnce() && direct.feedback.wantsDoubles(now);
        if (probablyLoss) return false;
        if (backoff.noticeable(now) || direct.feedback.nodeCongested(now)) return false;
        boolean triedInThisSilence = now - triedPairsAt <= primary.path().missingNanos(now);
        if (triedInThisSilence || all.stream().anyMatch(Path::sound)) return false;
        return all.stream().anyMatch(path -> path != direct && path.suspect());
    }

    private void tryPairs(long now) {
        triedPairsAt = now;
        for (Route route : detours.pairs(peer, MAX_RELAY_PAIRS)) add(route, route.reversed(), now);
    }

    /** A second relay loads a third cable, so it stays only while no way through one works. */
    private boolean hasNeedlessRelay(Path path) {
        return path.forward.relays() == 2
                && all.stream().anyMatch(other -> other.forward.relays() == 1 && other.sound());
    }

    /** Probing many detours for every flow on a jammed cable would take more bytes than their frames do. */
    private void sitOutJam(long now) {
        if (now - nominatedAt < RENOMINATE_NANOS) return;
        nominatedAt = now;
        if (!selector.spills(now)) troubledAt = now - Nanos.AGES;
        keepStandbys(now);
    }

    private void keepStandbys(long now) {
        int standbys = selector.carriesBulk(now) ? BULK_STANDBYS : selector.guardsAgainstCuts(now) ? 1 : 0;
        // The quickest way round is drawn again and again while it is cut, so each that fails is backed by one more.
        if (standbys > 0 && !direct.feedback.nodeCongested(now)) standbys += (int) failingStandbys.value();
        if (reach != Nearness.WORLD) standbys = 0;
        // Busy machines often answer late, and the copies and probes on needless detours would make them busier.
        boolean falseAlarm = reach != Nearness.WORLD && direct.wasOnlyLate();
        if (falseAlarm) nominatedAt = now - Nanos.AGES;
        if (falseAlarm || now - troubledAt > CALM_AFTER_NANOS) {
            for (int i = all.size() - 1; i > 0; i--) if (!suitsAsStandby(all.get(i), now)) drop(all.get(i));
            while (all.size() > standbys + 1) drop(Collections.max(all.subList(1, all.size()), BY_COST));
        }
        if (all.size() <= standbys) nominate(standbys, purpose(now), now);
    }

    /** What was found by trial may share the direct path's cable, and what was drawn for bulk may be long. */
    private boolean suitsAsStandby(Path path, long now) {
        return (path.nominatedFor == Purpose.SMALL_FRAMES && !heavy) || path.nominatedFor == purpose(now);
    }

    private void gamble(long now) {
        // A peer that has been silent for long is probably dead, and gets fewer tries.
        int tries = reach == Nearness.WORLD && now - workedAt < 3 * Nanos.SECOND ? 4 : 1;
        for (int i = 0; i < tries; i++) {
            Route forward = detours.gamble(peer);
            boolean lopsided = forward.relays() == 2 && random.nextInt(tries > 1 ? 8 : 3) == 0;
            if (lopsided) add(Route.via(forward.first()), Route.via(forward.second()), now);
            else add(forward, forward.reversed(), now);
        }
    }

    private void nominate(int total, Purpose purpose, long now) {
        int known = all.size();
        for (Route route : detours.nominate(peer, detoursInUse(), total, purpose)) add(route, route.reversed(), now);
        for (Path path : all.subList(known, all.size())) path.nominatedFor = purpose;
    }

    private List<Route> detoursInUse() {
        var inUse = new ArrayList<Route>();
        for (Path path : all) if (!path.forward.isDirect() && !path.down()) inUse.add(path.forward);
        return inUse;
    }

    private Purpose purpose(long now) {
        return selector.carriesSmallFrames(now) && !heavy ? Purpose.SMALL_FRAMES : Purpose.BULK;
    }

    /** The peer got through this way, so it is worth a try when nothing else works. */
    public void hint(Route arrivedBy, Route back, long now) {
        if (!arrivedBy.isDirect() && selector.lead(now) == null) add(back, arrivedBy, now);
    }

    /**
     * A near peer probes a detour only when it misses answers. If what went to it asked for none before its next round,
     * this end would take a second longer to find that it is being lost.
     */
    public boolean isPutInDoubtBy(Route probed) {
        return reach != Nearness.WORLD && !probed.isDirect() && !direct.idle() && !direct.awaitsPromptAnswer();
    }

    /** A full relay stays in use, and the flow adds another. Returns whether this flow passes it. */
    public boolean refusedBy(int relay, boolean exhausted, long now) {
        boolean passes = false;
        for (Path path : selector.carriers(now)) {
            if (!path.forward.passes(relay)) continue;
            passes = true;
            if (exhausted) path.bottleneck.congestion.sawOverflow(now);
        }
        if (!passes || !selector.carriesBulk(now) || now - addedRelayAt < ADD_RELAY_NANOS) return passes;
        addedRelayAt = troubledAt = now;
        nominate(detoursInUse().size() + 1, Purpose.OVERFLOW, now);
        return true;
    }

    private void add(Route forward, Route back, long now) {
        for (Path path : all) if (path.forward.equals(forward) && path.back.equals(back)) return;
        if (all.size() < MAX_PATHS) create(forward, back, now);
    }

    private Path create(Route forward, Route back, long now) {
        long guess = (geography.guessNanos(forward, peer) + geography.guessNanos(back.reversed(), peer)) / 2;

        var path = new Path(
                nextId++ & 0xfffff,
                forward,
                back,
                new DelayEstimator(guess, now),
                reach,
                bottleneck(forward, peer),
                pacer.conditions,
                backoff,
                sendQueue,
                now);
        if (forward.isDirect() && !all.isEmpty()) path.shareDoubt(all.getFirst());
        path.avoidsDirectLink = avoidsDirectLink(forward);
        all.add(path);
        return path;
    }

    /** A route through two relays can pass a third region, and still cross from this one to the peer's in one hop. */
    private boolean avoidsDirectLink(Route route) {
        String home = geography.region(geography.self());
        String goal = geography.region(peer);
        var regions = new ArrayList<>(List.of(home));
        for (Node relay : geography.relays(route)) regions.add(geography.region(relay));
        regions.add(goal);
        return !List.of(home, goal).containsAll(regions)
                && Collections.indexOfSubList(regions, List.of(home, goal)) < 0;
    }

    /** Paths to the same region, by the same relays or over the same cable, are taken to share their narrowest link. */
    private Bottleneck bottleneck(Route route, Node end) {
        Nearness distance = geography.reach(end);
        String place = switch (distance) {
            case SITE -> end.id().name();
            case REGION -> end.site();
            case WORLD -> geography.region(end);
        };
        boolean crossesDirectLink = distance == Nearness.WORLD && !avoidsDirectLink(route);
        return pacer.bottleneck(crossesDirectLink ? Route.DIRECT : route, distance, place);
    }

    private void drop(Path path) {
        if (path == direct) return;
        path.retire();
        all.remove(path);
    }
}
