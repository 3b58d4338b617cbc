package dev.braid.node.clock;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.node.clock.TimeNote.Anchor;
import dev.braid.node.clock.Witnesses.Reading;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Beat;
import dev.braid.platform.Loop;
import dev.braid.platform.NodeClock;
import dev.braid.platform.NodeClock.Skip;
import dev.braid.platform.Platform;
import dev.braid.platform.Uptime;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a node's {@link NodeClock}, and decides when it may leap. Monotonic clocks carry the time: this machine's through a step or
 * a restart, and a witness's through a reboot. If none has stayed up, the time is the system's and <i>provisional</i>.
 * Whatever it passes over unmeasured is a {@link Skip}, which ages no data.
 */
public final class Timekeeper {
    private static final Logger LOG = LoggerFactory.getLogger(Timekeeper.class);

    /** An operator creates it to say that the system's clock is right. */
    private static final String OPERATORS_WORD = "clock-is-right";

    private static final long NOTE_MILLIS = 10_000, POLL_MILLIS = 2000, ASK_AGAIN_NANOS = 500_000_000;

    /** Time for a machine that has just booted to reach its time server. */
    private static final long PROVISIONAL_MILLIS = 600_000;

    private static final int MOST_SKIPS = 64, MOST_ANCHORS = 24;

    private final Platform platform;
    private final Loop loop;
    private final NodeClock clock;
    private final NoteFile file;
    private final Witnesses witnesses;
    private final long startedNanos;
    private final Uptime startedAt;
    private final Map<NodeId, Reading> latest = new LinkedHashMap<>();
    private final List<Skip> skips = new ArrayList<>();

    /** The note from before a reboot, while a witness may yet carry its time on. */
    private @Nullable TimeNote uncarried;

    private boolean isHeld;
    private boolean isProvisional;
    private boolean isInCluster;
    private boolean isPolling;
    private boolean isIgnoring;
    private long polledNanos;
    private long sleptMillis;

    /** Make it before anything reads the time. */
    public Timekeeper(Platform platform, NodeId self, Messenger messenger) {
        this.platform = platform;
        loop = platform.loop();
        clock = loop.clock();
        file = new NoteFile(platform.disk());
        witnesses = new Witnesses(platform, self, messenger, () -> !isHeld || isProvisional, this::hear);
        startedNanos = loop.nanos();
        startedAt = platform.host().uptime();
        if (file.read() instanceof TimeNote note) resume(note);
    }

    /** A new node has nothing to guard until it has a catalog. */
    public void follow(Topology topology) {
        witnesses.choose(topology);
        latest.keySet().retainAll(witnesses.all());
        if (isInCluster) return;
        isInCluster = true;
        if (!isHeld) {
            shift(0);
            writeNote();
        }
        poll();
        loop.schedule(Beat.nanosToNext(loop), this::tick);
    }

    private void resume(TimeNote note) {
        skips.addAll(note.skips());
        isProvisional = note.isProvisional();
        shift(0);
        OptionalLong carried = note.carriedTo(platform.host().uptime());
        if (carried.isPresent()) {
            shift(carried.getAsLong() - clock.millis());
            return;
        }
        uncarried = note;
        isProvisional = true;
        clock.settle(false);
        skip(note.millis() + NOTE_MILLIS, clock.millis());
        shift(0);
    }

    private void tick() {
        loop.schedule(Beat.nanosToNext(loop), this::tick);
        if (clock.ignoredMillis() != 0) allowForSleep();
        if (platform.disk().exists(OPERATORS_WORD)) {
            platform.disk().delete(OPERATORS_WORD);
            endProvision();
            leap("an operator has said that it is right");
        }
        if (millisSince(startedNanos) > PROVISIONAL_MILLIS) endProvision();
        long ignored = clock.ignoredMillis();
        // A millisecond a second is more than two sound clocks ever drift apart.
        if (ignored == 0) shift(Long.signum(clock.leadMillis()));
        else if (!isIgnoring) LOG.warn("This machine's clock has leapt by {} ms, and is not followed", ignored);
        isIgnoring = ignored != 0;
        if (!isPolling && (isIgnoring || millisSince(polledNanos) >= NOTE_MILLIS - Windows.LENGTH_MILLIS)) poll();
    }

    private void endProvision() {
        uncarried = null;
        isProvisional = false;
    }

    private void poll() {
        isPolling = true;
        polledNanos = loop.nanos();
        ask(polledNanos);
    }

    private void ask(long poll) {
        if (!isPolling || poll != polledNanos) return;
        if (millisSince(poll) >= POLL_MILLIS || witnesses.all().isEmpty()) {
            conclude();
            return;
        }
        loop.schedule(ASK_AGAIN_NANOS, () -> ask(poll));
        for (NodeId witness : witnesses.all()) if (!isFresh(latest.get(witness))) witnesses.ask(witness);
    }

    private void hear(NodeId witness, Reading reading) {
        latest.put(witness, reading);
        if (uncarried instanceof TimeNote note
                && carriedLead(note, reading).stream().anyMatch(Timekeeper::isSmall)) carry(note, 0);
        if (isPolling && answers().size() == witnesses.all().size()) conclude();
    }

    private void conclude() {
        isPolling = false;
        // A monotonic clock can only have stood still, as in a paused virtual machine, so the foremost is the best.
        if (uncarried instanceof TimeNote note)
            answers().stream()
                    .flatMapToLong(reading -> carriedLead(note, reading).stream())
                    .max()
                    .ifPresent(lead -> carry(note, lead));
        clock.settle(true);
        if (clock.ignoredMillis() != 0 && isBorneOut(clock.ignoredMillis())) leap("other nodes bear it out");
        else writeNote();
    }

    /**
     * Whether two witnesses have kept the time that the system's clock now shows, or one shows it and none keeps this node's.
     * Clocks that have merely leapt together prove nothing, unless all that they left was provisional.
     */
    private boolean isBorneOut(long leapMillis) {
        int backing = 0, showing = 0, keeping = 0;
        for (Reading reading : answers()) {
            if (reading.provisional() && !isProvisional) continue;
            long kept = lead(reading, reading.millis()), shown = lead(reading, reading.systemMillis());
            if (!reading.provisional() && isSmall(kept - leapMillis)) backing++;
            if (isSmall(kept - leapMillis) || isSmall(shown - leapMillis)) showing++;
            else if (reading.provisional() && isSmall(kept)) keeping++;
            if (!reading.provisional() && isSmall(kept)) keeping++;
        }
        return backing >= 2 || (showing > 0 && keeping == 0);
    }

    private void leap(String because) {
        long leapMillis = clock.ignoredMillis(), from = clock.millis();
        if (leapMillis != 0) LOG.warn("Following this machine's clock by {} ms, since {}", leapMillis, because);
        skip(from, from + leapMillis);
        shift(leapMillis);
        writeNote();
    }

    private void carry(TimeNote note, long leadMillis) {
        uncarried = null;
        isProvisional = note.isProvisional();
        // The time first, so that no thread sees the wrong one without its skip.
        shift(leadMillis);
        skips.clear();
        skips.addAll(note.skips());
        shift(0);
        clock.settle(true);
    }

    /** A step back takes away the skips that it undoes. */
    private void skip(long fromMillis, long toMillis) {
        long from = Windows.of(fromMillis), to = Windows.of(toMillis);
        skips.replaceAll(skip -> new Skip(skip.fromWindow(), Math.min(skip.toWindow(), Math.min(from, to))));
        skips.add(new Skip(from, to));
        skips.removeIf(skip -> skip.toWindow() <= skip.fromWindow());
        if (skips.size() > MOST_SKIPS) {
            Skip oldest = skips.removeFirst();
            skips.set(0, new Skip(oldest.fromWindow(), skips.getFirst().toWindow()));
        }
    }

    private void shift(long millis) {
        isHeld = true;
        clock.hold(millis, skips);
    }

    private void writeNote() {
        if (!clock.isSettled()) return;
        Uptime uptime = platform.host().uptime();
        long now = clock.millis();
        var anchors = new ArrayList<>(List.of(new Anchor(uptime, now)));
        for (Reading reading : latest.values())
            anchors.add(new Anchor(reading.uptime(), now - millisSince(reading.nanos())));
        if (uncarried != null) anchors.addAll(uncarried.anchors());
        file.write(new TimeNote(now, anchors.stream().limit(MOST_ANCHORS).toList(), List.copyOf(skips), isProvisional));
    }

    /** How far ahead of this node's time a witness's uptime has carried that of the note. */
    private OptionalLong carriedLead(TimeNote note, Reading reading) {
        OptionalLong carried = note.carriedTo(reading.uptime());
        return carried.isEmpty() ? carried : OptionalLong.of(lead(reading, carried.getAsLong()));
    }

    private long lead(Reading reading, long millisThen) {
        return millisThen + millisSince(reading.nanos()) - clock.millis();
    }

    private static boolean isSmall(long millis) {
        return Math.abs(millis) <= NodeClock.TOLERANCE_MILLIS;
    }

    private List<Reading> answers() {
        return latest.values().stream().filter(this::isFresh).toList();
    }

    private boolean isFresh(@Nullable Reading reading) {
        return reading != null && reading.nanos() - polledNanos >= 0;
    }

    /** The loop's clock stops while the machine sleeps, and its uptime doesn't. */
    private void allowForSleep() {
        Uptime uptime = platform.host().uptime();
        long slept = uptime.millis() - startedAt.millis() - millisSince(startedNanos);
        if (!uptime.follows(startedAt) || slept - sleptMillis < Windows.LENGTH_MILLIS) return;
        shift(slept - sleptMillis);
        sleptMillis = slept;
    }

    private long millisSince(long nanos) {
        return (loop.nanos() - nanos) / 1_000_000;
    }
}
