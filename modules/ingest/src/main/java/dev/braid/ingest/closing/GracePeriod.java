package dev.braid.ingest.closing;

import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.SourceId;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The wait of a window that has ended for the sources that haven't covered it, until the evidence allows giving up. */
public final class GracePeriod {
    /** The sources that a window waits for, and the rule under which the longest wait runs. */
    public record Wait(List<SourceId> sources, Rule rule) {}

    /** Most batches come well within this time of when they are due, and their windows then cost nothing here. */
    static final long STALL_MILLIS = 80;

    private static final Logger LOG = LoggerFactory.getLogger(GracePeriod.class);

    /** How often a waiting member measures its read-through time, and the longest between two looks at the evidence. */
    private static final long MARKER_MILLIS = 10, LOOK_MILLIS = 50;

    private static final long NOTABLE_WAIT_MILLIS = 1500;
    private static final long NOT_CHECKING = Long.MAX_VALUE;

    private final Loop loop;
    private final Pulse pulse;
    private final TrioPeers peers;
    private final Ledger ledger;
    private final Roster roster;
    private final Availability availability;
    private final PeerWatch peerWatch;
    private final RequestWitness witness;
    private final Polls polls;
    private final OutageDetector outages;

    private long window = -1;
    private long lookAt;
    private boolean lookIsDue;
    private boolean measuring;
    private Rule rule = Rule.GRACE;
    private final Set<Rule> loggedRules = EnumSet.noneOf(Rule.class);
    private long beganAt;

    /** Since when a source has been overdue for this window. */
    private Loop.@Nullable Timer timer;

    private long checkingSinceAt = NOT_CHECKING;

    public GracePeriod(
            Loop loop,
            Pulse pulse,
            TrioPeers peers,
            Ledger ledger,
            Roster roster,
            PeerWatch peerWatch,
            RequestWitness witness,
            Polls polls,
            OutageDetector outages) {
        this.loop = loop;
        this.pulse = pulse;
        this.peers = peers;
        this.ledger = ledger;
        this.roster = roster;
        this.peerWatch = peerWatch;
        this.witness = witness;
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
        boolean mayBeCutOff = roster.awaitedCount() > 0 && availability.hearing.isDeaf();
        return mayBeCutOff || peerWatch.hasJustWoken();
    }

    /** An outage that no window is waiting in can still make a source back off until one does. */
    public void tick() {
        if (!isWatchful()) return;
        availability.readThrough.refresh(() -> survey(() -> {
            if (!isRunning() && Windows.endMillis(ledger.judgedBefore()) <= peers.siteMillis()) pulse.wake();
        }));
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
        checkingSinceAt = NOT_CHECKING;
        if (!measuring) measureIn(lookAt - availability.nowAt());
    }

    /** The sources to give up on, or null to go on waiting. */
    @Nullable
    List<SourceId> giveUp(long nowMillis) {
        boolean timed = lookIsDue;
        if (!polls.takeNews() && !timed) return null;
        lookIsDue = false;
        List<Source> uncovered = roster.uncovered(window);
        var pending = new ArrayList<>(uncovered);
        pending.removeIf(source -> source.releasedThroughWindow >= window);
        GraceVerdict verdict =
                pending.isEmpty() ? new GraceVerdict(Rule.RELEASED, 0) : weigh(pending, nowMillis, timed);
        String example = (pending.isEmpty() ? uncovered : pending).getFirst().id.name();
        if (verdict.remainingMillis() <= 0) {
            if (uncovered.stream()
                    .anyMatch(source -> mayBeMissingFromAnEarlierSeal(source) || polls.isOnItsWay(source, window))) {
                lookAt = Math.min(lookAt, availability.nowAt() + MARKER_MILLIS);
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
            for (Source source : pending) witness.givesUp(source, window);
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
        long nextAt = availability.nowAt() + Math.min(verdict.remainingMillis(), LOOK_MILLIS);
        lookAt = timed ? nextAt : Math.min(lookAt, nextAt);
        return null;
    }

    /** The peers may have given up on it in a window that this member closed on their votes, or judged without it. */
    private boolean mayBeMissingFromAnEarlierSeal(Source source) {
        return ledger.sealedBefore() < window && source.newestUntil < Windows.startMillis(window);
    }

    /** The verdict on the source that has the longest to go. */
    private GraceVerdict weigh(List<Source> pending, long nowMillis, boolean mayPoll) {
        long now = availability.nowAt();
        long heldMillis = availability.uptimeMillisSince(roster.at(Windows.endMillis(window), nowMillis));
        var batches = new ArrayList<Owed>(pending.size());
        var own = new ArrayList<Evidence>(pending.size());
        long ownRemainingMillis = 0;
        for (Source source : pending) {
            Owed batch = witness.owed(source, window);
            Evidence evidence = witness.evidence(source, batch);
            batches.add(batch);
            own.add(evidence);
            if (now - batch.dueAt() >= STALL_MILLIS) checkingSinceAt = Math.min(checkingSinceAt, now);
            if (heldMillis >= longestMillis(source, now)) continue;
            long remainingMillis = Math.min(
                    source.stream.graceMillis() - evidence.usedMillis(),
                    source.longWaitMillis(now) - evidence.absentMillis());
            ownRemainingMillis = Math.max(ownRemainingMillis, remainingMillis);
        }
        // Polls would only add to the load while sources that are still arriving keep the window open.
        if (ownRemainingMillis > 0)
            return new GraceVerdict(outages.isHalfMissing() ? Rule.OUTAGE_GRACE : Rule.GRACE, ownRemainingMillis);
        if (mayPoll) polls.askForEvidence(window, pending);
        int inTouch = 1;
        for (TrioPeer peer : peers) if (peer.isStoring()) inTouch++;
        boolean isPastDeadline = nowMillis > Windows.deadlineMillis(window);
        var longest = new GraceVerdict(Rule.GRACE, Long.MIN_VALUE);
        for (int i = 0; i < pending.size(); i++) {
            Source source = pending.get(i);
            @Nullable Evidence[] nodes = polls.evidence(source, window, batches.get(i), own.get(i));
            GraceVerdict verdict = heldMillis >= longestMillis(source, now) && polls.anyAnswered(window)
                    ? new GraceVerdict(Rule.OUTAGE_GRACE, 0)
                    : GraceVerdict.of(source, nodes, inTouch, nowMillis - source.progress(window), now);
            if (isPastDeadline && verdict.rule() == Rule.FAILOVER_GRACE) source.habits.heldWindow(now);
            if (verdict.remainingMillis() > longest.remainingMillis()) longest = verdict;
        }
        return longest;
    }

    /** No window waits longer than this while the member is up, whatever the evidence. */
    static long longestMillis(Source source, long nowAt) {
        return Math.max(source.longWaitMillis(nowAt), source.stream.outageGraceMillis()) + Windows.LENGTH_MILLIS;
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
            if (checkingSinceAt != NOT_CHECKING) peerWatch.checkLink(checkingSinceAt);
            survey(this::reconsider);
        }
        measureIn(checkingSinceAt == NOT_CHECKING ? lookAt - now : Math.min(MARKER_MILLIS, lookAt - now));
    }

    private void survey(Runnable done) {
        peerWatch.wake();
        if (availability.hearing.isClearlyCutOff(availability.readThrough.at()) && witness.hearsMostSources())
            availability.cutFromSenders();
        outages.survey(ledger.judgedBefore(), peers.siteMillis(), done);
    }

    private static List<SourceId> ids(List<Source> sources) {
        return sources.stream().map(source -> source.id).toList();
    }
}
