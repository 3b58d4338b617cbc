package dev.braid.history.rows;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.frame.StreamDefinition;
import dev.braid.history.keep.Chores;
import dev.braid.history.keep.Holding;
import dev.braid.history.keep.Packing;
import dev.braid.history.keep.PieceExchange;
import dev.braid.history.keep.SpanFetcher;
import dev.braid.history.link.OnLoop;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Shelf;
import dev.braid.history.store.Span;
import dev.braid.ingest.SealedLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the raw rows of streams with a retention on two members of their trio. Each of two keepers writes them from its own
 * log, and the third member writes what a keeper lacks. Until then each holds its log back, unless its disk is full.
 */
public final class RowKeeper {
    /** The log has its newest three windows in memory, so they are read about once a second. */
    private static final int PASSES_IN_A_PAUSE = 5;

    private static final Duration TURN = Duration.ofSeconds(5);

    /** How long the keepers get to finish a block, before the third member asks for it. */
    private static final long STANDBY_WINDOWS = 20;

    /** A piece that questions fill stays open this long, so that a dashboard makes no file each time it asks. */
    private static final Duration IDLE_TIME = Duration.ofMinutes(10);

    private static final String NO_ROOM = "the disk has no room for more";

    private interface Duty {
        @Nullable
        String attend(RowPast past) throws IOException, InterruptedException;
    }

    private final LiveLogs logs;
    private final PieceExchange peers;
    private final Archives archives;
    private final Chores chores;
    private final SpanFetcher refill;
    private final Duration pause;
    private final boolean foundFiles;
    private final Map<Shelf, ShelfWriter> writers = new ConcurrentHashMap<>();
    private final Map<String, SealedLog> heldLogs = new HashMap<>();

    /** For each shelf with a retention here. Earlier windows are in a file here, or at both keepers. */
    private final Map<Shelf, Long> safeBefore = new ConcurrentHashMap<>();

    /** Those that this node keeps, and whether it has made a round of copying since it began to, and since it last lost a file. */
    private final Map<Shelf, BooleanSupplier> hasMadeARound = new ConcurrentHashMap<>();

    /** By trio, the window before which its log last wanted to drop everything. */
    private final Map<String, Long> wishes = new ConcurrentHashMap<>();

    /** Without it the logs must go on expiring, or the full disk would stop live windows. Another member may have room. */
    private volatile boolean mayHoldBack = true;

    private volatile List<Trio> trios = List.of();
    private boolean isSaving;
    private boolean isTidying;

    public RowKeeper(LiveLogs logs, PieceExchange peers, Packing packing, Chores chores, Duration pause) {
        this.logs = logs;
        this.peers = peers;
        this.chores = chores;
        this.pause = pause;
        archives = packing.archives();
        refill = new SpanFetcher(archives, peers, packing);
        foundFiles = archives.hasRows();
    }

    /** Call on the loop, after ingest has been given this version. */
    public void catalog(Catalog catalog) {
        trios = catalog.topology().trios();
        var retained = new HashSet<Shelf>();
        var kept = new HashSet<Shelf>();
        heldLogs.keySet().removeIf(trio -> logs.log().apply(trio) == null);
        for (Trio trio : trios) {
            if (!(logs.log().apply(trio.name()) instanceof SealedLog log)) continue;
            if (!log.equals(heldLogs.put(trio.name(), log))) log.retain(wish -> neededFrom(trio.name(), wish));
            for (String name : catalog.topology().site(trio.site()).streams()) {
                if (!(catalog.findStream(name) instanceof StreamDefinition stream) || stream.retentionWindows() == 0)
                    continue;
                retained.add(new Shelf(name, trio.name()));
                if (logs.isKeeper(trio)) kept.add(new Shelf(name, trio.name()));
            }
        }
        safeBefore.keySet().retainAll(retained);
        retained.forEach(shelf -> safeBefore.putIfAbsent(shelf, 0L));
        hasMadeARound.keySet().retainAll(kept);
        kept.forEach(shelf -> hasMadeARound.putIfAbsent(shelf, () -> false));
        if (foundFiles || !retained.isEmpty()) startTidying();
        if (isSaving || retained.isEmpty()) return;
        isSaving = true;
        chores.begin("rows-save", Chores.Trouble.UNSAVED, pause.dividedBy(PASSES_IN_A_PAUSE), () -> tasks(this::save));
    }

    /** It only paces changes of seats. A round can end with gaps, so whether a copy may be given up follows from the files. */
    public boolean isCopying(String trio) {
        return hasMadeARound.entrySet().stream()
                .anyMatch(each ->
                        trio.equals(each.getKey().trio()) && !each.getValue().getAsBoolean());
    }

    /** Without a retention its files are a cache of the log, which questions fill. */
    public ShelfWriter writerOf(Shelf shelf) throws IOException {
        startTidying();
        Archive archive = archives.of(shelf);
        return writers.computeIfAbsent(shelf, _ -> new ShelfWriter(logs, archives, archive));
    }

    private synchronized void startTidying() {
        if (isTidying) return;
        isTidying = true;
        chores.begin("rows-refill", Chores.Trouble.INCOMPLETE, pause, () -> {
            Map<Shelf, Chores.Task> tasks = tasks(this::tidy);
            var shelves = new HashSet<>(archives.rowShelves());
            shelves.addAll(writers.keySet());
            for (Shelf shelf : shelves)
                for (Trio trio : trios)
                    if (trio.name().equals(shelf.trio()) && !trio.members().contains(logs.self()))
                        tasks.put(shelf, () -> handOver(shelf, trio));
            return tasks;
        });
    }

    private Map<Shelf, Chores.Task> tasks(Duty duty) throws IOException, InterruptedException {
        var tasks = new LinkedHashMap<Shelf, Chores.Task>();
        logs.pasts().forEach((shelf, past) -> tasks.put(shelf, () -> duty.attend(past)));
        return tasks;
    }

    private long neededFrom(String trio, long wish) {
        wishes.put(trio, wish);
        if (!mayHoldBack) return wish;
        long from = wish;
        for (var each : safeBefore.entrySet())
            if (trio.equals(each.getKey().trio())) from = Math.min(from, each.getValue());
        return from;
    }

    private @Nullable String save(RowPast past) throws IOException, InterruptedException {
        if (!(safeBefore.get(past.shelf()) instanceof Long safe)) return null;
        // Members learn each other's machines with no change of the catalog.
        if (past.isKeeper() != hasMadeARound.containsKey(past.shelf()))
            logs.loop()
                    .execute(() -> catalog(Objects.requireNonNull(logs.catalog().get())));
        mayHoldBack = archives.mayHoldBack();
        if (!archives.hasRoom()) {
            writerOf(past.shelf()).finishIfIdleFor(Duration.ZERO);
            return NO_ROOM;
        }
        if (past.isKeeper()) {
            copyForATurn(past, past.inLog());
            noteSafeBefore(past, archives.of(past.shelf()).firstLacking(past.inLog()));
        } else noteSafeBefore(past, standIn(past, past.inLog().since(safe)));
        return null;
    }

    /** Writes what a keeper lacks of a span, and returns how far two copies are now known to reach. */
    private long standIn(RowPast past, Span unsafe) throws IOException, InterruptedException {
        Span due = unsafe.before(past.blockStart(unsafe.to() - STANDBY_WINDOWS));
        for (Span unsure : archives.of(past.shelf()).lacking(due))
            for (NodeId keeper : RowPast.keepersOf(past.trio()))
                for (Span gap : peers.lackingAt(keeper, past.shelf(), unsure)) {
                    if (!copyForATurn(past, gap)) return unsure.from();
                    writerOf(past.shelf()).finishIfIdleFor(Duration.ZERO);
                }
        // A log with a size limit may not last a block. It is a busy one, so its keepers finish files sooner.
        long safe = Math.max(due.from(), due.to());
        var pressing = new Span(safe, wishes.getOrDefault(past.trio().name(), 0L));
        for (NodeId keeper : RowPast.keepersOf(past.trio()))
            if (pressing.hasWindows())
                for (Span gap : peers.lackingAt(keeper, past.shelf(), pressing)) pressing = pressing.before(gap.from());
        return Math.max(safe, pressing.to());
    }

    /** False if there is more to do. */
    private boolean copyForATurn(RowPast past, Span wanted) throws IOException, InterruptedException {
        long sinceNanos = System.nanoTime();
        ShelfWriter.Outcome outcome;
        do outcome = writerOf(past.shelf()).step(past, wanted);
        while (outcome == ShelfWriter.Outcome.MORE && System.nanoTime() - sinceNanos < TURN.toNanos());
        return outcome == ShelfWriter.Outcome.DONE;
    }

    private void noteSafeBefore(RowPast past, long window) {
        safeBefore.replace(past.shelf(), window);
    }

    private @Nullable String tidy(RowPast past) throws IOException, InterruptedException {
        Archive archive = archives.of(past.shelf());
        archive.deleteIf(past::hasLost);
        peers.wantFrom(past.shelf(), past.kept().from() - Holding.EXPIRY_SLACK_WINDOWS);
        archive.scrub();
        long lastBlock = past.blockStart(past.kept().to() - STANDBY_WINDOWS);
        if (!hasMadeARound.containsKey(past.shelf())) {
            writerOf(past.shelf()).finishIfIdleFor(IDLE_TIME);
            return null;
        }
        // A node that has lost its seat keeps its files until they have been copied.
        List<NodeId> holders = Stream.concat(past.trio().members().stream(), peers.offering(past.shelf()))
                .distinct()
                .filter(node -> !node.equals(logs.self()))
                .toList();
        long losses = archive.losses();
        refill.fetchFrom(past, holders);
        if (archive.firstLacking(past.inLog()) >= lastBlock || !archives.hasRoom())
            hasMadeARound.replace(past.shelf(), () -> archive.losses() == losses);
        return null;
    }

    private @Nullable String handOver(Shelf shelf, Trio trio) throws IOException, InterruptedException {
        writerOf(shelf).finishIfIdleFor(Duration.ZERO);
        writers.remove(shelf);
        if (archives.of(shelf).pieces().isEmpty()) return null;
        var wanted = new ArrayList<Span>();
        for (NodeId heir : heirsIn(trio))
            wanted.addAll(peers.offer(heir, shelf, Span.ALWAYS.since(expiredBefore(shelf))));
        archives.of(shelf).deleteIf(piece -> wanted.stream().noneMatch(piece.span()::overlaps));
        return null;
    }

    /** The keepers, and the third member too unless it is known to add no second machine. See {@link LiveLogs#isKeeper}. */
    private List<NodeId> heirsIn(Trio trio) throws InterruptedException {
        List<NodeId> keepers = RowPast.keepersOf(trio);
        var machines = new HashSet<Long>();
        for (NodeId member : Stream.concat(keepers.stream(), trio.members().stream())
                .distinct()
                .toList()) {
            if (!(peers.machineOf(member) instanceof Long machine)) return trio.members();
            machines.add(machine);
            if (machines.size() > 1) return keepers.contains(member) ? keepers : trio.members();
        }
        return keepers;
    }

    /** The keepers say what has expired. This is for when they are gone, and does without this node's clock, which nothing checks. */
    private long expiredBefore(Shelf shelf) throws IOException, InterruptedException {
        return OnLoop.<Long>await(logs.loop(), reply -> {
            if (!(logs.catalog().get() instanceof Catalog now
                    && now.findStream(shelf.name()) instanceof StreamDefinition stream)) reply.complete(0L);
            else if (stream.retentionWindows() == 0) reply.complete(Span.ALWAYS.to());
            else reply.complete(now.safeBeforeWindow() - stream.retentionWindows());
        });
    }
}
