package dev.braid.overlay.path;

import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.packet.Lane;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.time.Nanos;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which of the paths to one peer carry each packet. */
public final class PathSelector {
    /** Bulk is split over the detours whose round trip is within this of the best. */
    private static final long STRIPE_SLACK_NANOS = 200 * Nanos.MILLI;

    private static final long LATELY_NANOS = 10 * Nanos.SECOND;

    private final Nearness reach;
    private final List<Path> all;
    private final Path direct;
    private final List<Path> justDirect;
    private final PrimaryPath primary;
    private final TimeoutBackoff backoff;

    private long racedAt;
    private long guardedAt;
    private long bulkAt;

    /** @param all the paths as they come and go, the direct one first */
    PathSelector(Nearness reach, List<Path> all, PrimaryPath primary, TimeoutBackoff backoff, long now) {
        this.reach = reach;
        this.all = all;
        this.primary = primary;
        this.backoff = backoff;

        direct = all.getFirst();
        justDirect = List.of(direct);
        racedAt = guardedAt = bulkAt = now - Nanos.AGES;
    }

    boolean carriesSmallFrames(long now) {
        return now - racedAt < LATELY_NANOS;
    }

    boolean guardsAgainstCuts(long now) {
        return now - guardedAt < LATELY_NANOS;
    }

    boolean carriesBulk(long now) {
        return now - bulkAt < LATELY_NANOS;
    }

    boolean well() {
        return primary.isDirect() && direct.sound();
    }

    boolean spills(long now) {
        return reach == Nearness.WORLD && direct.bottleneck.overloaded(now) && backoff.nanos(now) < Nanos.SECOND;
    }

    /** A detour out of a jam helps only if it has room. Otherwise it loads two full cables in place of one. */
    boolean pointless(Path path, long now) {
        return path != direct && direct.overrun(now) && path.full(now);
    }

    /** The path for an urgent packet: the best that works, or else one that has not yet fallen. */
    @Nullable
    public Path lead(long now) {
        // Inside a site a lost packet costs less than any detour, so there the direct path is never held down.
        if (reach == Nearness.SITE && direct.sound()) return direct;
        if (primary.path().sound()) return primary.path();
        Path lead = null;
        for (Path path : all) if (standsIn(path, now) && (lead == null || path.cost() < lead.cost())) lead = path;
        if (lead != null || !primary.path().down()) return lead != null ? lead : primary.path();
        return direct.down() ? null : direct;
    }

    /** A standby takes over at the first silence, unless the peer has a habit of being slow: then it must prove itself. */
    private boolean standsIn(Path path, long now) {
        Path main = primary.path();
        return path.sound()
                && !pointless(path, now)
                && (main.sound()
                        || main.failedBeside(path)
                        || (reach == Nearness.WORLD && !main.down() && !backoff.noticeable(now))
                        || path == direct);
    }

    /** The paths that take a copy of a packet with small frames. */
    public List<Path> copies(Path lead, PacketChunk.Guard guard, long now) {
        racedAt = now;

        var copies = new ArrayList<Path>();
        // The twin and the standby are farther, so a lost packet would cost the difference.
        if (lead.feedback.wantsDoubles(now)) copies.add(lead);
        // A direct path that comes and goes is the fastest whenever it is there.
        if (lead != direct && direct.hasRoom(Lane.URGENT) && !direct.overrun(now)) copies.add(direct);
        if (guard != PacketChunk.Guard.CUTS) return copies;
        guardedAt = now;
        boolean jam = lead.feedback.nodeCongested(now);
        // Jitter on a detour looks like a queue, so its copy stops only if the lead has met one too.
        Path spare = null;
        for (Path path : all) {
            if (path == lead
                    || path.forward.isDirect()
                    || path.down()
                    || !path.hasRoom(Lane.URGENT)
                    || (jam && path.full(now) && lead.queuedLately(now))) continue;
            if (path.sound()) spare = spare == null || path.cost() < spare.cost() ? path : spare;
            else if (lead.suspect() && !jam && !backoff.noticeable(now)) copies.add(path);
        }
        if (spare != null) copies.add(spare);
        return copies;
    }

    /** The paths that share paced packets. */
    public List<Path> stripes(long now) {
        bulkAt = now;
        return carriers(now);
    }

    /** The paths for catch-up. Nobody waits for it, so it leaves a narrow direct link to live traffic if some detour has room. */
    public List<Path> catchUpStripes(long now) {
        if (!direct.bottleneck.narrow(now)) return carriers(now);
        List<Path> roomy = all.stream()
                .filter(path -> path.avoidsDirectLink
                        && path.sound()
                        && !path.bottleneck.narrow(now)
                        && !path.bottleneck.rationed(now))
                .toList();
        // Any other detour may cross the same link, and would have to find its limit all over again.
        return !roomy.isEmpty() ? roomy : direct.sound() ? justDirect : carriers(now);
    }

    /** A standby has had too few packets to tell, so each of its hops is taken to lose what the direct path does. */
    public double randomLoss(long now) {
        double most = 0;
        for (Path path : carriers(now)) {
            double assumed = direct.feedback.randomLoss(now) * (1 + path.forward.relays());
            most = Math.max(most, path.feedback.knowsLoss() ? path.feedback.randomLoss(now) : assumed);
        }
        return most;
    }

    /** The primary, then the other detours that share its load. */
    public List<Path> carriers(long now) {
        boolean spills = spills(now);
        if (well() && !spills) return justDirect;
        Path lead = lead(now);
        if (lead == null) return List.of();
        boolean straight = lead == primary.path() && lead.forward.isDirect();
        if (!lead.sound() || reach != Nearness.WORLD || (straight && !spills)) return List.of(lead);
        var carriers = new ArrayList<Path>();
        if (straight || !lead.forward.isDirect()) carriers.add(lead);
        boolean rationed = false;
        for (Path path : all) rationed |= path.bottleneck.rationed(now);
        long shortest = Nanos.AGES;
        for (Path path : all) if (path.sound() && !path.forward.isDirect()) shortest = Math.min(shortest, path.cost());
        // A shorter detour that comes back must not push out those that carry the load.
        if (!lead.forward.isDirect()) shortest = Math.max(shortest, lead.cost());
        for (Path path : all)
            if (path != lead
                    && standsIn(path, now)
                    && !(straight
                            && (!path.avoidsDirectLink
                                    || path.feedback.overflowedLately(now)
                                    || path.queuedLately(now)
                                    || path.full(now)))
                    && !path.forward.isDirect()
                    && path.cost() < shortest + (rationed ? 3 : 1) * STRIPE_SLACK_NANOS) carriers.add(path);
        return carriers.isEmpty() ? List.of(lead) : carriers;
    }

    /** Why the carriers are what they are, which may be other paths than the one that the flow relies on. */
    public String reason(long now) {
        List<Path> carriers = carriers(now);
        if (carriers.isEmpty()) return "no path answers";
        if (carriers.getFirst().forward.isDirect()) {
            if (carriers.size() > 1) return "the direct path is full";
            return carriers.getFirst() == direct ? "direct" : "direct, with answers on a detour";
        }
        return primary.path().forward.isDirect() ? "the usual path has missed an answer" : primary.reason();
    }
}
