package dev.braid.overlay.path;

import dev.braid.overlay.time.Nanos;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which path a flow relies on. It leaves a dead one at once, and a live one only for a gain that lasts. */
public final class PrimaryPath {
    private static final long FIRST_HOLD_DOWN_NANOS = 8 * Nanos.SECOND;
    private static final long MAX_HOLD_DOWN_NANOS = 128 * Nanos.SECOND;
    private static final long GAIN_LASTS_NANOS = 4 * Nanos.SECOND;
    private static final long MINUTE_NANOS = 60 * Nanos.SECOND;

    private static final int MOST_CHANGES_A_MINUTE = 4;

    /** For each change in the last minute, a silent path gets this much longer to come back. Others stand in for it. */
    private static final long PATIENCE_NANOS = Nanos.SECOND;

    private final Path direct;
    private Path path;
    private String reason = "";
    private long changes;
    private long changedAt;
    private final long[] lastChanges = new long[MOST_CHANGES_A_MINUTE];
    private long noGainAt;
    private long holdDownNanos = FIRST_HOLD_DOWN_NANOS;

    PrimaryPath(Path direct, long now) {
        this.direct = direct;
        path = direct;
        changedAt = noGainAt = now;
        Arrays.fill(lastChanges, now - Nanos.AGES);
    }

    public Path path() {
        return path;
    }

    boolean isDirect() {
        return path == direct;
    }

    /** Why the flow last left a path. */
    String reason() {
        return reason;
    }

    public long changes() {
        return changes;
    }

    public long changedAt() {
        return changedAt;
    }

    void review(List<Path> paths, long now) {
        Path best = null;
        for (Path other : paths) {
            boolean eligible = other != path
                    && other.sound()
                    && !heldDown(other, now)
                    && !((path.sound() ? path.jammed(now) : path.overrun(now)) && other.full(now));
            if (eligible && (best == null || other.cost() < best.cost())) best = other;
        }
        // The last working path is never held down.
        Path refuge = best == null && !isDirect() && direct.sound() ? direct : best;
        int recent = 0;
        for (long at : lastChanges) if (now - at <= MINUTE_NANOS) recent++;
        boolean mayLeave = recent < MOST_CHANGES_A_MINUTE && path.missingNanos(now) >= recent * PATIENCE_NANOS;
        if (refuge != null && ((mayLeave && path.staysDownBeside(refuge)) || !paths.contains(path))) {
            leave(refuge, isDirect() ? "the direct path is silent" : "the last detour failed", now);
            return;
        }
        // The flow left in the first moments of a jam, which look like a cut.
        if (!isDirect() && direct.sound() && direct.jammed(now) && path.full(now) && recent < MOST_CHANGES_A_MINUTE) {
            change(direct, now);
            return;
        }
        boolean gains = best != null && best.cost() * 3 / 2 + 30 * Nanos.MILLI < path.cost();
        if (!gains) noGainAt = now;
        Path home = home(paths, now);
        // A change of choice may force another, and the two must fit within four a minute.
        boolean mayChoose = recent + 2 <= MOST_CHANGES_A_MINUTE;
        if (home != null && (mayChoose || path.forward.isDirect())) change(home, now);
        else if (mayChoose && best != null && now - noGainAt > GAIN_LASTS_NANOS)
            leave(best, "the " + (isDirect() ? "direct path" : "last detour") + " is slow or lossy", now);
    }

    /** A path without relays on the way out saves their bandwidth, so it needs no gain, only no real loss. */
    private @Nullable Path home(List<Path> paths, long now) {
        if (isDirect()) return null;
        for (Path other : paths) {
            boolean nearerHome = other == direct || (other.forward.isDirect() && !path.forward.isDirect());
            if (nearerHome
                    && other.sound()
                    && !heldDown(other, now)
                    && other.cost() < path.cost() * 9 / 8 + Nanos.MILLI) return other;
        }
        return null;
    }

    /** Whether a path goes straight to the peer, and has not yet worked for long enough since the flow left that way. */
    private boolean heldDown(Path other, long now) {
        return !isDirect()
                && other != path
                && other.forward.isDirect()
                && Math.min(other.upNanos(now), now - changedAt) < holdDownNanos;
    }

    private void leave(Path next, String why, long now) {
        if (isDirect()) {
            boolean relapse = changes > 0 && now - changedAt < MAX_HOLD_DOWN_NANOS;
            holdDownNanos = relapse ? Math.min(2 * holdDownNanos, MAX_HOLD_DOWN_NANOS) : FIRST_HOLD_DOWN_NANOS;
        }
        reason = why;
        change(next, now);
    }

    private void change(Path next, long now) {
        if (!next.forward.equals(path.forward)) lastChanges[(int) (changes++ % lastChanges.length)] = now;
        path = next;
        changedAt = noGainAt = now;
    }
}
