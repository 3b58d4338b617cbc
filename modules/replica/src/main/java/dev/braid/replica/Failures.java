package dev.braid.replica;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.operators.plan.Stage;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.replica.flow.Dataflow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work that this node has given up or paused, and when to try it again. */
final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    private static final Failure BUSY =
            new Failure(Failure.Kind.SHORT_OF_CPU, "more important work needs the processors");
    private static final long FIRST_BACKOFF_NANOS = 5_000_000_000L;
    private static final long LONGEST_BACKOFF_NANOS = 300_000_000_000L;

    /** What it needs may have shrunk, so after this many backoffs it is tried without room. */
    private static final int BACKOFFS_WITHOUT_ROOM = 12;

    private static final int MOST_NAMED = 5;

    private record Entry(Query query, Partition partition, Failure failure, long heldBytes, long sinceMillis) {}

    private record Backoff(long sinceNanos, long nanos) {}

    private final Loop loop;
    private final NodeId self;
    private final Map<Long, Entry> stopped = new TreeMap<>();
    private final Map<Long, Entry> shed = new TreeMap<>();
    private final Map<Long, Entry> suspected = new TreeMap<>();
    private final Map<Partition, Entry> evicted = new LinkedHashMap<>();
    private final Map<Partition, Backoff> backoffs = new LinkedHashMap<>();

    Failures(Loop loop, NodeId self) {
        this.loop = loop;
        this.self = self;
    }

    /** A failure of size costs only the partition, unless it is sure to come again however the stage is sliced. */
    void add(Query query, Partition partition, Failure failure, long heldBytes) {
        Stage stage = query.plan().stages().get(partition.stage());
        if (failure.kind() == Failure.Kind.OVER_LIMIT && !stage.canBeResliced())
            failure = new Failure(Failure.Kind.BROKEN, failure.reason(), failure.causeWindow());
        var entry = new Entry(query, partition, failure, heldBytes, loop.wallMillis());
        if (!failure.isOfSize()) {
            LOG.error("The query {} stops: {}", query.name(), failure.reason());
            stopped.put(query.id(), entry);
            return;
        }
        LOG.warn("Stage {} of {} pauses: {}", partition.stage(), query.name(), failure.reason());
        evicted.put(partition, entry);
        Backoff last = backoffs.get(partition);
        boolean first = last == null || query.priority() == Priority.PROTECTED;
        long nanos = last == null || first ? FIRST_BACKOFF_NANOS : Math.min(2 * last.nanos(), LONGEST_BACKOFF_NANOS);
        backoffs.put(partition, new Backoff(loop.nanos(), nanos));
    }

    /** Takes the queries that are now paused for want of CPU. */
    void shed(List<Query> queries) {
        int before = shed.size();
        shed.values()
                .removeIf(entry -> queries.stream()
                        .noneMatch(query -> query.id() == entry.query().id()));
        for (Query query : queries)
            shed.computeIfAbsent(query.id(), _ -> new Entry(query, query.finalPartition(), BUSY, 0, loop.wallMillis()));
        if (shed.size() > before)
            LOG.warn("Pausing {} more of the queries, since {}", shed.size() - before, BUSY.reason());
        if (shed.size() < before) LOG.info("Resuming {} of the paused queries", before - shed.size());
    }

    /** Follows the verdicts on the running queries. True if any has changed. */
    boolean heed(Suspects suspects, List<Query> running) {
        var before = Map.copyOf(suspected);
        int stops = stopped.size();
        suspected.clear();
        for (Query query : running) {
            if (!(suspects.verdictOn(query) instanceof Failure failure) || stopped.containsKey(query.id())) continue;
            if (!failure.isPause()) add(query, query.finalPartition(), failure, 0);
            else
                suspected.put(
                        query.id(),
                        before.getOrDefault(
                                query.id(), new Entry(query, query.finalPartition(), failure, 0, loop.wallMillis())));
        }
        suspects.forgetUnlessNeededBy(running);
        return stopped.size() != stops || !suspected.keySet().equals(before.keySet());
    }

    /** Lifts the pause of partitions whose time has come. A protected one needs no room, since others give way to it. */
    boolean retry(long roomBytes) {
        long room = roomBytes;
        boolean any = false;
        for (Map.Entry<Partition, Backoff> backoff : List.copyOf(backoffs.entrySet())) {
            long waited = loop.nanos() - backoff.getValue().sinceNanos();
            Entry entry = evicted.get(backoff.getKey());
            if (entry == null && waited > (BACKOFFS_WITHOUT_ROOM + 1) * LONGEST_BACKOFF_NANOS)
                backoffs.remove(backoff.getKey());
            if (entry == null) continue;
            boolean fits = entry.query().priority() == Priority.PROTECTED || entry.heldBytes() / 4 * 5 <= room;
            if (waited < backoff.getValue().nanos() * (fits ? 1 : BACKOFFS_WITHOUT_ROOM)) continue;
            evicted.remove(entry.partition());
            room -= entry.heldBytes();
            any = true;
        }
        return any;
    }

    @Nullable
    Failure of(Partition partition) {
        Entry entry =
                stopped.getOrDefault(partition.query(), evicted.getOrDefault(partition, pauseOf(partition.query())));
        return entry == null ? null : entry.failure();
    }

    private @Nullable Entry pauseOf(long query) {
        return suspected.getOrDefault(query, shed.get(query));
    }

    /** A slice that has taken over gets another try at once, since the replicas that it had to fit beside are gone. */
    void follow(Dataflow before, Dataflow now) {
        stopped.keySet().removeIf(query -> !now.isPlaced(query));
        evicted.values().removeIf(entry -> {
            Partition partition = entry.partition();
            Query query = now.query(partition.query());
            if (query == null
                    || !now.isPlaced(query.id())
                    || query.priority() != entry.query().priority()) return true;
            return !now.isSitePartition(query, partition)
                    && (!now.isHere(partition) || (now.isServed(partition) && !before.isServed(partition)));
        });
    }

    /** Adds a report for each failure, and for each replica that ran here once, given how far that had come. */
    void addReports(
            Map<Partition, Long> retired, Function<Partition, List<Long>> checkpoints, List<Replicas.Report> reports) {
        var rest = new LinkedHashMap<>(retired);
        for (Entry entry : all()) {
            long next = Objects.requireNonNullElse(rest.remove(entry.partition()), 0L);
            reports.add(Replicas.Report.ofIdle(
                    entry.partition(), next, entry.heldBytes(), checkpoints.apply(entry.partition()), entry.failure()));
        }
        // The placer must not take a paused replica for one that lags.
        rest.forEach((partition, next) -> reports.add(Replicas.Report.ofIdle(
                partition,
                next,
                0,
                checkpoints.apply(partition),
                pauseOf(partition.query()) instanceof Entry pause ? pause.failure() : null)));
    }

    int pausedQueries() {
        return pausedNames().size();
    }

    void addWarnings(List<Warning> warnings) {
        for (Entry entry : stopped.values())
            warnings.add(new Warning(
                    "query-stopped",
                    "the query " + entry.query().name() + " stopped on " + self + ": "
                            + entry.failure().reason(),
                    entry.sinceMillis(),
                    "that query gives no more windows",
                    "remove the cause, then replace the query"));
        addPauses(evicted.values(), "look less far back, use fewer keys, or give the nodes a larger heap", warnings);
        addPauses(suspected.values(), "give the nodes a larger heap, if it happens again", warnings);
        addPauses(shed.values(), "drop queries, lower the priority of others, or add nodes", warnings);
    }

    private void addPauses(Collection<Entry> entries, String advice, List<Warning> warnings) {
        if (entries.isEmpty()) return;
        Entry first = entries.iterator().next();
        List<String> names =
                entries.stream().map(entry -> entry.query().name()).distinct().toList();
        String named = names.stream().limit(MOST_NAMED).collect(Collectors.joining(", "))
                + (names.size() > MOST_NAMED ? " and " + (names.size() - MOST_NAMED) + " more" : "");
        warnings.add(new Warning(
                "query-paused",
                self + " has paused " + named + ": " + first.failure().reason(),
                first.sinceMillis(),
                "their windows are late unless other nodes give them, and none is lost",
                advice));
    }

    private List<String> pausedNames() {
        return all().stream()
                .filter(entry -> entry.failure().isPause())
                .map(entry -> entry.query().name())
                .distinct()
                .toList();
    }

    private List<Entry> all() {
        var all = new ArrayList<>(stopped.values());
        all.addAll(evicted.values());
        all.addAll(suspected.values());
        all.addAll(shed.values());
        return all;
    }
}
