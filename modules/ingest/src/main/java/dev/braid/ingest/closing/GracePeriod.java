package dev.braid.ingest.closing;

import dev.braid.ingest.closing.Lease.Remainder;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.SourceId;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The wait of a window that has ended for the sources that haven't covered it, until two members agree that their leases have run out. */
public final class GracePeriod {
    /** The sources that a window waits for, and the rule under which the longest wait runs. */
    public record Wait(List<SourceId> sources, Rule rule) {}

    /** Most batches come well within this time of when they are due, and their windows then cost nothing here. */
    static final long STALL_MILLIS = 80;

    private static final Logger LOG = LoggerFactory.getLogger(GracePeriod.class);

    /** How soon a waiting member looks again at what is about to change, and at the leases. */
    private static final long RETRY_MILLIS = 10, LOOK_MILLIS = 50;

    /** Batches that are due at one moment come this far apart, by their clocks alone. */
    private static final long SKEW_MILLIS = 10;

    private static final long NOTABLE_WAIT_MILLIS = 1500;

    /** A shorter cut loses no more than one segment, which TCP sends again after 200 ms. */
    public static final long QUIET_MILLIS = 180;

    private static final Comparator<Remainder> BY_LENGTH = Comparator.comparingLong(Remainder::millis);

    private final Loop loop;
    private final Pulse pulse;
    private final TrioPeers peers;
    private final Ledger ledger;
    private final Roster roster;
    private final Availability availability;
    private final PeerWatch peerWatch;
    private final Polls polls;
    private final OutageDetector outages;
    private final RequestWitness witness;

    private long window = -1;
    private long lookAt;
    private boolean lookIsDue;
    private boolean measuring;
    private Rule rule = Rule.GRACE;
    private final Set<Rule> loggedRules = EnumSet.noneOf(Rule.class);
    private long beganAt, pingedAt;

    /** When some lease was last seen to be running here. */
    private long leasedAt;

    /** When the wait was last seen to have an end. */
    private long endSeenAt = ReadThrough.NEVER;

    private Loop.@Nullable Timer timer;

    public GracePeriod(
            Loop loop,
            Pulse pulse,
            TrioPeers peers,
            Ledger ledger,
            Roster roster,
            PeerWatch peerWatch,
            Polls polls,
            OutageDetector outages,
            RequestWitness witness) {
        this.witness = witness;
        this.loop = loop;
        this.pulse = pulse;
        this.peers = peers;
        this.ledger = ledger;
        this.roster = roster;
        this.peerWatch = peerWatch;
        this.polls = polls;
        this.outages = outages;
        availability = roster.availability;
    }

    /** Whether a window has ended, and the next batch may be the one that it lacks. */
    public boolean isRunning() {
        return window == ledger.judgedBefore();
    }

    public Wait current() {
        return new Wait(ids(roster.uncovered(ledger.judgedBefore())), rule);
    }

    /** Whether it needs its {@link #tick}. */
    public boolean isWatchful() {
        boolean mayBeCutOff = roster.awaitedCount() > 0
                && availability.nowAt() - availability.readThrough.requestAt() >= QUIET_MILLIS;
        return mayBeCutOff || peerWatch.hasJustWoken();
    }

    /** An outage that no window is waiting in can still make a source back off until one does. */
    public void tick() {
        if (!isWatchful()) return;
        availability.readThrough.refresh(() -> survey(() -> {
            if (!isRunning() && Windows.endMillis(ledger.judgedBefore()) <= peers.siteMillis()) pulse.wake();
        }));
    }

    /** Whether the window waits only for leases that are running out, as a recent look has shown. */
    public boolean awaitsALease() {
        return isRunning()
                && availability.nowAt() - endSeenAt < PeerWatch.FAILURE_MILLIS
                && availability.isCountingTime();
    }

    /** Looks at the sources again in the next pass. */
    public void reconsider() {
        lookIsDue = true;
        pulse.wake();
    }

    /** Begins the wait for the first window that is not judged, unless it has begun. */
    void begin(long nowMillis) {
        if (isRunning()) return;
        window = ledger.judgedBefore();
        long endedAt = roster.at(Windows.endMillis(window), nowMillis);
        lookAt = endedAt + STALL_MILLIS;
        rule = Rule.GRACE;
        loggedRules.clear();
        beganAt = availability.nowAt();
        if (!measuring) measureIn(lookAt - availability.nowAt());
    }

    /** The sources to give up on, or null to go on waiting. */
    @Nullable
    List<SourceId> giveUp(long nowMillis) {
        boolean timed = lookIsDue;
        if (!polls.takeNews() && !timed) return null;
        lookIsDue = false;
        // Sources that take turns are missing from every window at first, and no lease is shorter than a grace.
        Source first = roster.firstUncovered();
        if (nowMillis + LOOK_MILLIS < Windows.endMillis(window) + first.stream.graceMillis()
                && first.releasedThroughWindow < window) {
            endSeenAt = availability.nowAt();
            return null;
        }
        List<Source> uncovered = roster.uncovered(window);
        var pending = new ArrayList<>(uncovered);
        pending.removeIf(source -> source.releasedThroughWindow >= window);
        Remainder verdict = pending.isEmpty() ? new Remainder(0, Rule.RELEASED) : weigh(pending, nowMillis, timed);
        String example = (pending.isEmpty() ? uncovered : pending).getFirst().id.name();
        if (verdict.millis() <= 0) {
            if (uncovered.stream()
                    .anyMatch(source -> mayBeMissingFromAnEarlierSeal(source) || polls.isOnItsWay(source, window))) {
                lookIn(RETRY_MILLIS);
                return null;
            }
            LOG.info(
                    "Window {} gave up on {} of {} sources, such as {}, {} ms after its end. They got {}",
                    window,
                    uncovered.size(),
                    roster.awaitedCount(),
                    example,
                    nowMillis - Windows.endMillis(window),
                    verdict.rule().allowance());
            for (Source source : pending) source.givenUpInWindow = window;
            return ids(uncovered);
        }
        rule = verdict.rule();
        if (availability.nowAt() - beganAt > NOTABLE_WAIT_MILLIS && loggedRules.add(rule)) {
            LOG.info(
                    "Window {} is waiting for {} of {} sources, such as {}. They get {}",
                    window,
                    pending.size(),
                    roster.awaitedCount(),
                    example,
                    rule.allowance());
        }
        lookIn(verdict.millis());
        return null;
    }

    private void lookIn(long millis) {
        if (millis >= lookAt - availability.nowAt()) return;
        lookAt = availability.nowAt() + millis;
        if (timer == null) return;
        timer.cancel();
        measureIn(Math.min(RETRY_MILLIS, millis));
    }

    /** The peers may have given up on it in a window that this member closed on their votes, or judged without it. */
    private boolean mayBeMissingFromAnEarlierSeal(Source source) {
        return ledger.sealedBefore() < window && source.newestUntil < Windows.startMillis(window);
    }

    /** The wait for the source that has the longest to go. */
    private Remainder weigh(List<Source> pending, long nowMillis, boolean mayPoll) {
        long now = availability.nowAt();
        long heldMillis = availability.uptimeMillisSince(roster.at(Windows.endMillis(window), nowMillis));
        var own = new LinkedHashMap<Source, Remainder>();
        for (Source source : pending)
            if (heldMillis < source.lease.longestMillis()) own.put(source, source.lease.remainder(window, nowMillis));
        boolean isOutage = availability.isInOutage();
        if (!isOutage && nowMillis > Windows.deadlineMillis(window))
            own.forEach((source, remainder) -> {
                if (remainder.rule() == Rule.FAILOVER_GRACE) source.habits.heldWindow(now);
            });
        Remainder longest = own.values().stream().max(BY_LENGTH).orElse(new Remainder(0, Rule.OUTAGE_GRACE));
        // Polls would only add to the load while sources that are still arriving keep the window open.
        if (longest.millis() > 0) {
            leasedAt = endSeenAt = now;
            return isOutage ? new Remainder(longest.millis(), Rule.OUTAGE_GRACE) : longest;
        }
        long owedSinceAt = ReadThrough.NEVER;
        for (Source source : own.keySet())
            owedSinceAt = Math.max(owedSinceAt, source.lease.owedSinceAt(window, nowMillis));
        if (outages.isHalfUnheardSince(owedSinceAt - SKEW_MILLIS))
            return new Remainder(RETRY_MILLIS, isOutage ? Rule.OUTAGE_GRACE : longest.rule());
        if (mayPoll) polls.askForLeases(window, pending);
        long millis = polls.anyAnswered(window) ? 0 : LOOK_MILLIS;
        for (var each : own.entrySet())
            millis = Math.max(
                    millis,
                    polls.remainingMillis(each.getKey(), window, each.getValue().millis(), leasedAt));
        if (millis < Polls.UNMET && polls.anyAnswered(window)) endSeenAt = now;
        return new Remainder(millis, longest.rule());
    }

    private void measureIn(long millis) {
        measuring = true;
        timer = loop.schedule(Math.clamp(millis, 0, STALL_MILLIS) * 1_000_000, () -> {
            timer = null;
            if (isRunning()) availability.readThrough.refresh(this::measured);
            else measuring = false;
        });
    }

    /** The window has been judged, so its timer need not wake the node. */
    void end() {
        if (timer == null) return;
        timer.cancel();
        timer = null;
        measuring = false;
    }

    private void measured() {
        long now = availability.nowAt();
        boolean due = now >= lookAt;
        if (due) {
            lookAt = now + LOOK_MILLIS;
            if (isRunning()) witness.tellOfHeldRequests(roster.uncovered(window));
            survey(this::reconsider);
        }
        // With no batches to copy, the members would not hear that each other's disks are full.
        if (now - Math.max(beganAt, pingedAt) > NOTABLE_WAIT_MILLIS) {
            pingedAt = now;
            for (TrioPeer peer : peers) peer.send(Item.PING);
        }
        // Each marker has the clients read at once. But behind busy parsers, a look has only the earlier ones to go by.
        measureIn(Math.min(availability.readThrough.isBehindAMarker() ? RETRY_MILLIS : LOOK_MILLIS, lookAt - now));
    }

    private void survey(Runnable done) {
        peerWatch.wake();
        outages.survey(ledger.judgedBefore(), peers.siteMillis(), done);
    }

    private static List<SourceId> ids(List<Source> sources) {
        return sources.stream().map(source -> source.id).toList();
    }
}
