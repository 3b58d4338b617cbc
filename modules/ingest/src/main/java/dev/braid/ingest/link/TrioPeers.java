package dev.braid.ingest.link;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.store.Serials;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The other two members of a trio. */
public final class TrioPeers implements Iterable<TrioPeer> {
    /** While both peers answer, a copy that one has and this member lacks nearly always comes within this time. */
    public static final long COPY_LAG_NANOS = 30_000_000;

    /** If two clocks are set back by more than this, the site's time was wrong, and it follows them. */
    private static final long LONGEST_STANDSTILL_MILLIS = 60_000;

    private static final long UNKNOWN = Long.MIN_VALUE;

    public final long ownMachine;

    /** The most that this member has heard of each of the three. */
    public Serials serials = Serials.NONE;

    private final Loop loop;
    private final List<TrioPeer> both = new ArrayList<>(2);
    private boolean spansMachines;
    private boolean hasMetAnotherMachine;
    private boolean shareAnotherMachine;
    private long latestMillis;

    /** The site's clock as a peer first gave it, less our monotonic one. It stands in for a member that was never heard. */
    private long standInMillis = UNKNOWN;

    public TrioPeers(Loop loop, long ownMachine) {
        this.ownMachine = ownMachine;
        this.loop = loop;
    }

    public void add(IntFunction<TrioPeer> forSlot) {
        both.add(forSlot.apply(both.size()));
    }

    public void replace(TrioPeer peer) {
        both.set(peer.slot(), peer);
    }

    public TrioPeer get(int slot) {
        return both.get(slot);
    }

    public TrioPeer other(TrioPeer peer) {
        return get(1 - peer.slot());
    }

    public @Nullable TrioPeer find(NodeId id) {
        for (TrioPeer peer : both) if (peer.id().equals(id)) return peer;
        return null;
    }

    public boolean bothPrompt() {
        return get(0).isPrompt() && get(1).isPrompt();
    }

    /** See {@link dev.braid.catalog.Catalog#spansMachines}. */
    public void configure(boolean clusterSpansMachines) {
        spansMachines = clusterSpansMachines;
    }

    /** Call with each message. A peer on another machine shows that this is no trial, before the catalog does. */
    public void noteMachine(TrioPeer peer) {
        hasMetAnotherMachine |= peer.status().machine() != ownMachine;
        Status one = get(0).status(), other = get(1).status();
        if (!one.equals(Status.UNKNOWN) && !other.equals(Status.UNKNOWN))
            shareAnotherMachine = one.machine() == other.machine() && one.machine() != ownMachine;
    }

    /** As of when both were last heard. */
    public boolean shareAnotherMachine() {
        return shareAnotherMachine;
    }

    /** Whether a peer's copy counts as one on a second machine. */
    public boolean isApart(TrioPeer peer) {
        return !(spansMachines || hasMetAnotherMachine) || peer.status().machine() != ownMachine;
    }

    /** Whether some peer can hold the copy that a receipt needs. */
    public boolean anyStoring() {
        for (int slot = 0; slot < 2; slot++) if (get(slot).isStoring() && isApart(get(slot))) return true;
        return false;
    }

    /** Some peer has taken the windows before this one for past their time. */
    public long expiredBefore() {
        long window = 0;
        for (TrioPeer peer : both) window = Math.max(window, peer.status().expiredBefore());
        return window;
    }

    public boolean bothStoring() {
        return get(0).isStoring() && get(1).isStoring();
    }

    /**
     * The site's clock: the middle one of the three, so that one wrong clock changes nothing. It stands still rather
     * than run backwards. Of only two that disagree it is the slower, since nothing that is done too early can be undone.
     */
    public long siteMillis() {
        long own = loop.wallMillis(), monotonic = Math.floorDiv(loop.nanos(), 1_000_000);
        long first = peerMillis(0, own, monotonic);
        long second = peerMillis(1, own, monotonic);
        boolean known = knowsSiteClock(own, first, second);
        long middle = known
                ? Math.clamp(own, Math.min(first, second), Math.max(first, second))
                : Math.min(own, Math.min(first, second));
        if (middle < latestMillis && latestMillis - middle <= LONGEST_STANDSTILL_MILLIS) return latestMillis;
        if (known) latestMillis = middle;
        return middle;
    }

    /** Whether all three clocks have been heard, or two that agree. */
    public boolean knowsSiteClock() {
        long own = loop.wallMillis(), monotonic = Math.floorDiv(loop.nanos(), 1_000_000);
        return knowsSiteClock(own, peerMillis(0, own, monotonic), peerMillis(1, own, monotonic));
    }

    /** Call it as messages come. A member that starts beside a dead one has only two clocks, and either may be wrong. */
    public void learnSiteClock() {
        if (standInMillis != UNKNOWN) return;
        for (TrioPeer peer : both)
            if (peer.status().siteMillis() != 0)
                standInMillis = peer.status().siteMillis() - Math.floorDiv(loop.nanos(), 1_000_000);
    }

    public long ownClockErrorMillis() {
        return loop.wallMillis() - siteMillis();
    }

    @Override
    public Iterator<TrioPeer> iterator() {
        return both.iterator();
    }

    private boolean knowsSiteClock(long own, long first, long second) {
        if (get(0).clock.isKnown() && get(1).clock.isKnown()) return true;
        return (get(0).clock.isKnown() || get(1).clock.isKnown())
                && (standInMillis != UNKNOWN || Math.abs(first - own + second - own) < Windows.LENGTH_MILLIS);
    }

    private long peerMillis(int slot, long own, long monotonicMillis) {
        if (!get(slot).clock.isKnown() && get(1 - slot).clock.isKnown() && standInMillis != UNKNOWN)
            return standInMillis + monotonicMillis;
        return get(slot).clock.nearestTo(own, monotonicMillis);
    }
}
