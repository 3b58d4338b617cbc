package dev.braid.simulator.client;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trios;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.StreamDefinition;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.HeadsUp;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.store.SourceId;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import dev.braid.wire.Windows;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A probe or a route feed. It makes batches at a steady pace, and sends each until it has a receipt. */
public final class SimulatedSource {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedSource.class);
    private static final long PROMPT_MILLIS = 200, HEADS_UP_MILLIS = 100;
    private static final int MOST_IN_FLIGHT = 8;
    private static final long NOT_AWAITED = Long.MAX_VALUE;

    /** How a source looks for a node that answers. */
    public enum Manner {
        /** Tries another node after 50 ms, with several batches under way. It declares 0 and its span, and sends heads-ups. */
        HEDGING,
        /** The same, but tries another node only after 700 ms. */
        LAZY,
        /** Hedges, and declares that it does, in place of heads-ups. */
        DECLARING,
        /** Hedges, and says nothing about it. */
        UNDECLARED,
        /** Tries another node after 450 ms, on an uplink that takes two thirds of a batch's span to send it. */
        NARROW,
        /** Hedges, by a clock that is seconds slow. Its rows may be late. */
        SLOW_CLOCK,
        /** Sends one batch at a time to one node, until that fails or takes 3 s. */
        NAIVE,
        /** Hedges, and falls silent now and then. */
        FLAKY,
        /** Hedges, and sends once a second, at a moment of its own. */
        ONCE_A_SECOND,
        /** Takes the nodes in turn, and tries the next only after a second. */
        TURN_TAKING,
        /** Offers every batch to its first node, and tries the next only after a second. */
        RETURNING;

        /** Those that are no fault of their own to run, and declare nothing. */
        public static final List<Manner> PLAIN = List.of(NAIVE, ONCE_A_SECOND, TURN_TAKING, RETURNING, UNDECLARED);

        public boolean sendsHeadsUps() {
            return this == HEDGING || this == LAZY || this == NARROW || this == FLAKY;
        }

        long hedgeMillis() {
            return switch (this) {
                case TURN_TAKING, RETURNING -> 1000;
                case LAZY -> 700;
                case NARROW -> 450;
                default -> 50;
            };
        }
    }

    public final String name;
    public final Site site;
    public final Manner manner;

    /** What it declares, or asks for in its heads-ups, or 0. */
    public final int failoverMillis;

    public final Declaration declaration;

    public final List<SentBatch> batches = new ArrayList<>();

    public final StreamDefinition stream;

    final int number;

    private final SimulatedCluster cluster;
    private final World world;
    private final Map<NodeId, Long> heldUntilMillis = new HashMap<>();
    private final List<Long> awaitedFromWindows = new ArrayList<>();
    private final SplittableRandom random;
    private final Deque<SentBatch> backlog = new ArrayDeque<>();
    private final int nodes;
    private final Traffic traffic;
    private final long batchMillis;
    private final long clockMillis;
    private long uplinkFreeMillis;
    private long warnedUntil;
    private int preferred;
    private int inFlight;
    private int silences;
    private int pardons;
    private long pardonEndedMillis;
    private long awaitedFromMillis = NOT_AWAITED;
    private long unheardBeforeWindow;
    private long stalledUntilMillis;
    private boolean introduced;
    private boolean stopping;
    private boolean stopped;
    private boolean dead;

    public SimulatedSource(SimulatedCluster cluster, Site site, StreamDefinition stream, int number, Manner manner) {
        this(cluster, site, stream, number, manner, Traffic.USUAL);
    }

    public SimulatedSource(
            SimulatedCluster cluster, Site site, StreamDefinition stream, int number, Manner manner, Traffic traffic) {
        this.cluster = cluster;
        this.site = site;
        this.stream = stream;
        this.manner = manner;
        world = cluster.world;
        name = site.name() + "-" + stream.name() + "-" + number;
        random = world.forkRandom();
        this.traffic = traffic;
        batchMillis = manner == Manner.ONCE_A_SECOND ? Windows.LENGTH_MILLIS : traffic.batchMillis();
        nodes = cluster.ingestNodes(site).size();
        this.number = preferred = number;
        // It takes every node of the site in turn, so with several trios it needs longer to reach two of its own.
        int promisedMillis = nodes > Trios.SIZE ? Ingest.MOST_FAILOVER_MILLIS / 2 : (int) manner.hedgeMillis() + 50;
        // A batch of its own may be in the way of the one that a window needs.
        if (manner == Manner.NARROW) promisedMillis += (int) batchMillis;
        failoverMillis = manner == Manner.DECLARING || manner.sendsHeadsUps() ? promisedMillis : 0;
        declaration = manner.sendsHeadsUps()
                ? new Declaration(
                        Ingest.LEAST_FAILOVER_MILLIS, (int) Math.min(batchMillis, Declaration.MOST_SPAN_MILLIS))
                : new Declaration(failoverMillis, Declaration.MOST_SPAN_MILLIS);
        clockMillis = manner == Manner.SLOW_CLOCK ? -random.nextLong(600, 2500) / batchMillis * batchMillis : 0;
        if (manner == Manner.SLOW_CLOCK) pardons++;
    }

    public void start() {
        long now = manner == Manner.ONCE_A_SECOND
                ? world.millis()
                : world.millis() / batchMillis * batchMillis + clockMillis;
        enqueue(Batch.of(name, now - traffic.batchMillis(), now, false, new Rows(stream.schema())));
        coverFrom(now);
    }

    public void stop() {
        stopping = true;
    }

    /** Makes no more batches, and doesn't say so. */
    public void die() {
        LOG.info("{} dies after {}", manner, batches.getLast());
        stopping = stopped = dead = true;
    }

    /** Whether the site may have waited for it in vain in this window, which its batches don't reach. */
    public boolean isGoneIn(long window) {
        return window >= firstUncoveredWindow() && window <= lastWindowAwaited();
    }

    /**
     * A source whose first batch was held up is awaited from a later window than its batches reach, and so is one whose own
     * silence kept its last batch back.
     */
    public long lastWindowAwaited() {
        if (!dead) return unheardBeforeWindow - 1;
        SentBatch last = batches.getLast();
        return Windows.of(Math.max(last.batch.until(), last.receipt == null ? 0 : last.receipt.openFromMillis()));
    }

    private long firstUncoveredWindow() {
        return Windows.of(batches.getLast().batch.until());
    }

    public NavigableSet<Long> lateWindows() {
        var late = new TreeSet<Long>();
        for (SentBatch sent : batches) if (sent.receipt != null) late.addAll(sent.receipt.lateWindows());
        return late;
    }

    /** The windows that must have given up on it: the first without all its rows, after each promise to wait for it. */
    public Set<Long> lapses() {
        NavigableSet<Long> late = lateWindows();
        var lapses = new TreeSet<Long>();
        for (long from : awaitedFromWindows) {
            // A site may await a source sooner than it has promised, and may then have given up on it sooner.
            if (late.contains(from - 1)) continue;
            if (late.ceiling(from) instanceof Long window) lapses.add(window);
            else if (dead && from <= firstUncoveredWindow()) lapses.add(firstUncoveredWindow());
        }
        return lapses;
    }

    /** When the node last gave a receipt that it had long kept this source waiting for, or 0. */
    public long heldUntilMillis(NodeId node) {
        return heldUntilMillis.getOrDefault(node, 0L);
    }

    /** When the batch that a window lacks was due, by the span that it declares. */
    public long dueMillis(long window) {
        long coveredUntil = Windows.startMillis(window);
        for (SentBatch sent : batches)
            if (sent.firstOfferedTo != null && sent.batch.until() < Windows.endMillis(window))
                coveredUntil = sent.batch.until();
        return coveredUntil + declaration.spanMillis();
    }

    /** When it last got further towards a window that it has yet to cover, which starts its lease again. Otherwise 0. */
    public long advancedMillis(long window) {
        long millis = 0;
        for (SentBatch sent : batches.reversed()) {
            if (sent.receipt != null && sent.batch.until() >= Windows.endMillis(window)) return 0;
            if (sent.lastWindow() < window - 1 && millis > 0) break;
            millis = Math.max(millis, sent.receiptMillis);
        }
        return millis;
    }

    /** Whether it has sent a heads-up for a window. */
    public boolean hasWarnedOf(long window) {
        return warnedUntil > Windows.startMillis(window);
    }

    /** Whether it has been trying for so long to have a batch saved that it first offered to this node. */
    boolean isHeldUpBy(NodeId node, long millis) {
        return inFlight > 0
                && batches.stream()
                        .anyMatch(sent -> sent.receipt == null
                                && node.equals(sent.firstOfferedTo)
                                && world.millis() - sent.batch.until() > millis);
    }

    /** Whether it has fallen silent, or died with this window still to give up on it. */
    public boolean isSilentIn(long window) {
        return silences > 0 || (dead && lastWindowAwaited() >= window);
    }

    boolean isPardoned() {
        return pardons > 0;
    }

    public boolean isStopping() {
        return stopping;
    }

    public boolean finished() {
        return stopped && inFlight == 0 && backlog.isEmpty();
    }

    /** Sends no new batch for a while. */
    public void fallSilent(Duration time) {
        LOG.info("{} {} falls silent for {}", manner, name, time);
        Runnable endPardon = pardon();
        silences++;
        world.after(time, () -> {
            silences--;
            endPardon.run();
            pump();
        });
    }

    /** Allows late windows until the returned task has run and the source has caught up. */
    public Runnable pardon() {
        pardons++;
        awaitedFromMillis = NOT_AWAITED;
        return () -> {
            pardons--;
            pardonEndedMillis = world.millis();
        };
    }

    private void coverFrom(long from) {
        long until = from + batchMillis;
        world.afterNanos((until - clockMillis - world.millis()) * 1_000_000 + random.nextLong(3_000_000), () -> {
            if (dead) return;
            stopped = stopping;
            if (manner == Manner.FLAKY && random.nextInt(30) == 0)
                fallSilent(Duration.ofMillis(random.nextLong(300, 4000)));
            enqueue(Batch.of(name, from, until, stopped, traffic.rows(stream, from, until, random)));
            if (!stopped) coverFrom(until);
        });
    }

    private void enqueue(Batch batch) {
        var sent = new SentBatch(site, stream.name(), batch);
        batches.add(sent);
        backlog.add(sent);
        pump();
        if (manner.sendsHeadsUps()) warnUntilSaved(sent, HEADS_UP_MILLIS);
    }

    /** Looks at a batch soon after it was made, and then as each window ends. */
    private void warnUntilSaved(SentBatch sent, long inMillis) {
        world.after(Duration.ofMillis(inMillis), () -> {
            if (sent.receipt != null) return;
            long ended = Windows.startMillis(Windows.of(world.millis()));
            warnUntilSaved(sent, ended + Windows.LENGTH_MILLIS - world.millis());
            if (sent.batch.from() >= ended || warnedUntil == ended || silences > 0) return;
            warnedUntil = ended;
            var headsUp = new HeadsUp(new SourceId(stream.name(), name), ended, failoverMillis);
            for (NodeId node : cluster.ingestNodes(site))
                cluster.<Boolean>call(
                        node,
                        (_, reply) -> cluster.clientLoops(node).headsUp(site.name(), headsUp, reply),
                        _ -> {},
                        () -> {});
        });
    }

    private void pump() {
        if (silences > 0) return;
        int most = manner == Manner.NAIVE || !introduced ? 1 : MOST_IN_FLIGHT;
        for (; inFlight < most && !backlog.isEmpty(); inFlight++) {
            SentBatch next = backlog.remove();
            if (manner == Manner.NARROW) {
                uplinkFreeMillis = Math.max(uplinkFreeMillis, world.millis()) + batchMillis * 2 / 3;
                world.after(
                        Duration.ofMillis(uplinkFreeMillis - world.millis()),
                        () -> new Delivery(next).attempt(preferred));
            } else new Delivery(next).attempt(preferred);
        }
    }

    private void saved(SentBatch sent, SaveOutcome.Saved receipt) {
        sent.receiptMillis = world.millis();
        if (!introduced
                || dead
                || !receipt.lateWindows().isEmpty()
                || world.millis() - sent.batch.until() > PROMPT_MILLIS)
            LOG.debug("{} {} got {} from member {}", manner, sent, receipt, preferred);
        if (awaitedFromMillis == NOT_AWAITED && pardons == 0) {
            if (!introduced && pardonEndedMillis == 0) awaitedFromMillis = receipt.openFromMillis();
            else if (hasCaughtUp(sent.batch))
                awaitedFromMillis = Math.max(receipt.openFromMillis(), Windows.endMillis(sent.lastWindow()));
            if (awaitedFromMillis != NOT_AWAITED) awaitedFromWindows.add(Windows.of(awaitedFromMillis));
        }
        introduced = true;
        if (sent.batch.last() && awaitedFromMillis == NOT_AWAITED)
            unheardBeforeWindow = Windows.of(receipt.openFromMillis());
        for (long window : receipt.lateWindows())
            if (Windows.startMillis(window) >= awaitedFromMillis && !lostItsWay(window))
                throw new Violation("late-through-no-fault", sent + ", " + manner + ", got " + receipt);
        if (random.nextInt(20) == 0)
            world.afterNanos(random.nextLong(8_000_000_000L), () -> send(sent, random.nextInt(nodes), _ -> {}));
        inFlight--;
        pump();
    }

    /** Whether a cut that no node could see kept its only request under way past the window's end. */
    private boolean lostItsWay(long window) {
        boolean lost = manner == Manner.NAIVE
                && stalledUntilMillis >= Windows.endMillis(window)
                && cluster.clientsAloneWereCut(site, window);
        if (lost) cluster.census.add("excused", "late in a cut that no node can see");
        return lost;
    }

    private NodeId node(int member) {
        return cluster.ingestNodes(site).get(member % nodes);
    }

    private boolean hasCaughtUp(Batch saved) {
        return saved.from() >= pardonEndedMillis && world.millis() - saved.until() < PROMPT_MILLIS;
    }

    private void send(SentBatch sent, int member, Consumer<Boolean> settled) {
        NodeId node = node(member);
        if (sent.firstOfferedTo == null) sent.firstOfferedTo = node;
        cluster.<SaveOutcome>call(
                node,
                (_, reply) -> cluster.clientLoops(node).save(site.name(), sent.stream, sent.batch, declaration, reply),
                outcome -> settled.accept(sent.record(node, outcome)),
                () -> settled.accept(false));
    }

    private final class Delivery {
        private final SentBatch sent;
        private final boolean[] busy = new boolean[nodes];
        private long waitMillis = manner.hedgeMillis();
        private final long startMillis = world.millis();
        private final Set<NodeId> unreached = new HashSet<>();
        private boolean done;

        Delivery(SentBatch sent) {
            this.sent = sent;
        }

        /**
         * To the nodes, a source that cuts have kept from them for the whole of its wait is a dead one. These sites have too few
         * sources for any cut to be clear.
         */
        private void pardonIfChased(long reachedMillis) {
            boolean usedItsWait = reachedMillis - startMillis >= stream.failoverGraceMillis();
            if (manner != Manner.NAIVE || unreached.size() < 2 || !usedItsWait) return;
            cluster.census.add("excused", "cut from one node after another");
            pardon().run();
        }

        void attempt(int turn) {
            int member = turn % nodes;
            if (done) return;
            if (manner != Manner.NAIVE) {
                world.after(Duration.ofMillis(waitMillis), () -> attempt(member + 1));
                waitMillis = Math.min(2 * waitMillis, 400);
            }
            if (busy[member]) return;
            busy[member] = true;
            long sentMillis = world.millis();
            boolean meetsCut = cluster.isCutFromClientsAlone(node(member));
            if (meetsCut) unreached.add(node(member));
            send(sent, member, settled -> {
                busy[member] = false;
                long tookMillis = world.millis() - sentMillis;
                if (tookMillis >= PROMPT_MILLIS) stalledUntilMillis = world.millis();
                if (settled && tookMillis > PROMPT_MILLIS) {
                    heldUntilMillis.put(node(member), world.millis());
                    LOG.debug("{} was held by member {} for {} ms", sent, member, tookMillis);
                }
                if (settled && !done) {
                    done = true;
                    if (manner != Manner.RETURNING) preferred = manner == Manner.TURN_TAKING ? member + 1 : member;
                    pardonIfChased(meetsCut ? world.millis() : sentMillis);
                    saved(sent, Objects.requireNonNull(sent.receipt));
                } else if (manner == Manner.NAIVE) world.after(Duration.ofMillis(100), () -> attempt(member + 1));
            });
        }
    }
}
