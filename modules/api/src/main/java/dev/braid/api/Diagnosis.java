package dev.braid.api;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.control.lifecycle.QuerySites;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.table.CheckpointHolders;
import dev.braid.control.table.Rewinds;
import dev.braid.operators.plan.QueryGraph;
import dev.braid.platform.Warning;
import dev.braid.replica.flow.Dataflow;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns the placer's view into problems for someone on call, causes before their effects. */
final class Diagnosis {
    /** A window is past its deadline when this many have ended without it. */
    static final int STALE_WINDOWS = 3;

    private static final long CLOCK_ERROR_MILLIS = 1000;
    private static final long LOW_DISK_BYTES = 1L << 30;
    private static final String LINK_CUT = "link-cut";
    /** By then a dead node's neighbours have reported it. */
    private static final long SETTLING_MILLIS = 6000;

    private static final long RETURNING_NANOS = Seconds.nanos(15);
    private static final int MOST_PROBLEMS = 100;
    private static final int MOST_NAMED = 8;
    private static final int MOST_OF_A_KIND = 5;

    /** The members of a trio say the same thing a moment apart, with other figures. */
    private static final Pattern FIGURES = Pattern.compile("(?<![\\w.+-])\\d+");

    /** What each neighbour of a dead node says, when the death has been named once already. */
    private static final List<String> ECHOES_OF_AN_ABSENCE = List.of("node-unreachable", "ingest-member-down");

    private static final List<String> SIGNS_OF_OVERLOAD = List.of("site-late", "stage-behind", "consoles-behind");

    /** A warning, and the queries whose windows it holds up. */
    record Problem(Warning warning, List<String> holdsUp) {}

    private final ControlParts context;
    private final ClusterState state;
    private final ClusterView view;
    private final Observations seen;
    private final QueryGraph graph;
    private final List<Query> running;
    private final LinkedHashMap<Partition, List<String>> lastReplicas = new LinkedHashMap<>();
    private final List<Problem> problems = new ArrayList<>();

    Diagnosis(ControlParts context) {
        this.context = context;
        state = context.state();
        view = context.view();
        seen = new Observations(context);
        graph = state.queryGraph();
        running = state.running().stream()
                .sorted(Comparator.comparing(Query::name, graph.inputsFirst()))
                .toList();
    }

    List<Problem> problems() {
        for (Query query : state.existingQueries())
            if (!query.isOpen())
                add(
                        "query-stopped",
                        query.name() + " was stopped: " + query.stoppedBecause(),
                        query.plan().dueMillis(query.endWindow() - 1),
                        "It gives no more windows",
                        "Remove the cause, then replace or drop the query",
                        List.of(query.name()));
        if (context.placer().isInCharge()) {
            unreachableSites();
            state.suspendedSites().forEach(this::unfinishedSuspension);
            for (Trio trio : state.topology().trios())
                if (trio.keepsTables()) stalledTables(trio);
                else lateSeals(trio);
            state.topology().nodes().forEach(node -> machine(node.id()));
            running.forEach(this::stages);
            lastReplicas();
            consoles();
            running.forEach(this::unfinishedResumes);
            state.topology().sites().forEach(site -> inputHeldFor(site.name()));
            state.topology().sites().forEach(this::unopened);
            state.topology().sites().forEach(this::unfinishedReseating);
            if (state.catalog().spansMachines()) state.topology().trios().forEach(this::sharedMachine);
            state.draining().forEach(this::unfinishedDrain);
            shortages();
            mixedReleases();
        } else
            add(
                    "no-placer",
                    Objects.requireNonNull(seen.blindBecause()),
                    0,
                    "This report is only one node's. Without a placer results still flow, but nothing is repaired or changed",
                    "Another member takes over within seconds if most of "
                            + state.catalog().members()
                            + " can vote. One that has restarted may be waiting for one that is down. If this lasts, start them all, or ask one of them");
        for (String site : state.suspendedSites())
            if (!state.isRemoved(site))
                add(
                        "site-suspended",
                        site + " is suspended",
                        0,
                        "Windows leave out its rows, which stay saved",
                        "When it is back, run `braid site resume " + site + "`");
        nodeWarnings();
        return problems.subList(0, Math.min(problems.size(), MOST_PROBLEMS));
    }

    /** A machine may be full of other programs' work, which is no problem while every query keeps up. */
    private void shortages() {
        if (running.stream().anyMatch(query -> query.pausedBecause() != null)
                || problems.stream()
                        .anyMatch(problem ->
                                SIGNS_OF_OVERLOAD.contains(problem.warning().code())))
            problems.addAll(
                    0,
                    new Shortages(state, view)
                            .warnings().stream()
                                    .limit(MOST_OF_A_KIND)
                                    .map(warning -> new Problem(warning, List.of()))
                                    .toList());
    }

    private void unfinishedSuspension(String site) {
        boolean seals =
                state.openTrios(state.topology().site(site)).stream().allMatch(trio -> Lag.sealsOnTime(view, trio));
        boolean forced = state.forcedSites().contains(site);
        var reasons = new LinkedHashMap<String, String>();
        for (Query query : running)
            if (query.isOpen()
                    && !query.isRegionalFeed()
                    && QuerySites.firstCounting(view, state, query, List.of(site)) instanceof Query version
                    && context.placer().querySites().obstacle(state, version, List.of(site), forced)
                            instanceof String reason) reasons.put(query.name(), reason);
        if (reasons.isEmpty()) return;
        List<String> queries = List.copyOf(reasons.keySet());
        add(
                "suspension-waits",
                site + " is suspended, but " + queries.getFirst() + " still counts it: "
                        + reasons.firstEntry().getValue(),
                0,
                some(queries) + (seals ? " will go on with its rows" : " must wait for its rows"),
                "A query follows by itself once it can",
                seals ? List.of() : queries);
    }

    private void unfinishedResumes(Query query) {
        for (String site : query.isOpen() ? query.leftOutSites() : List.<String>of()) {
            if (state.suspendedSites().contains(site)) continue;
            List<NodeId> holders = new CheckpointHolders(view, state).awaitedFor(query, site);
            if (!holders.isEmpty())
                add(
                        "resume-waits",
                        query.name() + " can't count " + site + " again without the checkpoints on " + some(holders),
                        0,
                        "Its windows leave out " + site,
                        "Start those nodes. If their disks are lost, start them on empty ones or remove them with --force; the table then lacks those rows");
        }
    }

    private void inputHeldFor(String site) {
        if (state.hasGivenUp(site)) return;
        var rewinds = new Rewinds(view, state);
        long due = state.oldestInput(Windows.of(view.millis()));
        List<String> queries = running.stream()
                .filter(query -> query.isOpen() && query.leftOutSites().contains(site))
                .filter(query ->
                        rewinds.reservesFor(query, site).stream().anyMatch(reserve -> reserve.inputFromWindow() < due)
                                || rewinds.toCome(query, site).stream().anyMatch(need -> need.fromWindow() < due))
                .map(Query::name)
                .toList();
        if (!queries.isEmpty())
            add(
                    "input-held",
                    "Logs keep batches past their time, so that the tables of " + some(queries) + " get the rows of "
                            + site + " when it returns",
                    0,
                    "They grow until then, and a site whose disks are full refuses batches",
                    "Bring the site back, and give it more room if its own disks are full. `braid site suspend " + site
                            + " --force` gives those rows up");
    }

    private void unopened(Site site) {
        List<Trio> shut = site.trios().stream()
                .filter(trio -> site.needs(trio) && !state.catalog().isOpened(trio.name()))
                .toList();
        if (shut.isEmpty() || isUnreachable(site)) return;
        List<NodeId> away = shut.stream()
                .flatMap(trio -> trio.members().stream())
                .filter(this::isAway)
                .toList();
        String advice = away.isEmpty()
                ? context.placer().querySites().whyShut(state, site)
                : "Start " + some(away) + ", or give those seats to others with `braid nodes replace`";
        if (advice == null) return;
        if (site.buckets().founders().contains(shut.getFirst().name()))
            add("site-unopened", site.name() + " can't open", 0, "Its batches are refused", advice);
        else
            add(
                    "trio-waits",
                    "The new trio " + shut.getFirst().name() + " can't open",
                    0,
                    "It takes no share of the sources",
                    advice);
    }

    private void unfinishedReseating(Site site) {
        for (Trio trio : site.trios()) {
            if (site.leavers(trio).isEmpty()) continue;
            List<NodeId> away = Stream.concat(trio.members().stream(), site.homesOf(trio).stream())
                    .distinct()
                    .filter(node -> !state.topology().contains(node) || isAway(node))
                    .toList();
            add(
                    "trio-waits",
                    trio.name() + " still has seats on " + some(site.leavers(trio)),
                    0,
                    "Those nodes are needed until others have copied its batches",
                    away.isEmpty()
                            ? "Wait; its seats move one at a time"
                            : "Start " + some(away) + ", or name other nodes in the site's `ingest`");
        }
    }

    private void sharedMachine(Trio trio) {
        long machines =
                trio.members().stream().mapToLong(view::machineOf).distinct().count();
        if (machines < trio.members().size())
            add(
                    "trio-shares-machine",
                    (machines == 1 ? "All of " : "Two of ") + trio.members() + " run on one machine",
                    0,
                    machines == 1
                            ? trio.name() + " saves nothing, since a receipt needs two machines"
                            : "The loss of either machine would stop " + trio.name(),
                    "Replace one of them with a node on another machine, using `braid nodes replace`"
                            + (machines == 1
                                    ? ". To try Braid on one machine, start every node with BRAID_TRIAL=1"
                                    : ""));
    }

    private void unfinishedDrain(NodeId node) {
        if (!state.moves().isEmpty() || !context.placer().fitness().isLastResort(node)) return;
        String site = state.topology().node(node).site();
        List<String> queries = state.replicasOn(node).stream()
                .flatMap(replica -> state.servedBy(replica).stream())
                .filter(query -> state.topology().sites().stream()
                        .anyMatch(other ->
                                !other.name().equals(site) && Dataflow.guards(state.topology(), query, other.name())))
                .map(Query::name)
                .distinct()
                .toList();
        if (!queries.isEmpty())
            add(
                    "drain-waits",
                    node + " is drained, but " + some(queries)
                            + " must run at two sites, and no second one has a node for that",
                    0,
                    "It keeps replicas, and can't be removed",
                    "Start, add or undrain a node at a second site, or suspend the sites that are being retired");
    }

    private void unreachableSites() {
        List<Site> silent = state.topology().sites().stream()
                .filter(site -> isUnreachable(site) && !state.suspendedSites().contains(site.name()))
                .toList();
        if (silent.isEmpty()) return;
        List<String> names = silent.stream().map(Site::name).toList();
        List<String> waiting = queriesCounting(trio -> names.contains(trio.site()));
        add(
                "site-unreachable",
                "No node at " + some(names) + " can be reached",
                since(silent.getFirst().nodes().getFirst().id()),
                waiting.isEmpty() ? "No query reads its rows" : some(waiting) + " must wait for its rows",
                "Check its power and uplinks. Nothing is lost meanwhile. To go on without it, run `braid site suspend "
                        + String.join(" ", names) + "`",
                waiting);
    }

    private void stalledTables(Trio trio) {
        List<NodeId> away = trio.members().stream().filter(this::isAway).toList();
        long behind = Lag.sealsBehind(view, trio).orElse(0);
        if (away.size() < 2 && behind < STALE_WINDOWS) return;

        List<String> waiting = queriesCounting(trio::equals);
        add(
                "tables-down",
                "the trio that keeps the tables, " + some(trio.members()) + ", can't save or seal"
                        + (away.isEmpty() ? "" : ", with " + some(away) + " down"),
                away.isEmpty() ? view.millis() - 1000 * behind : since(away.getFirst()),
                "INSERT and DELETE are refused" + andWaiting(waiting),
                "Start those nodes, or mend the links between them",
                waiting);
    }

    private void lateSeals(Trio trio) {
        if (isUnreachable(state.topology().site(trio.site()))) return;
        List<NodeId> away = trio.members().stream().filter(this::isAway).toList();
        long behind = Lag.sealsBehind(view, trio).orElse(0);
        if (away.size() < 2 && behind < STALE_WINDOWS) return;
        List<String> waiting = queriesCounting(trio::equals);
        if (away.size() >= 2)
            add(
                    "trio-down",
                    trio.site() + " can't save or seal, with " + some(away) + " down",
                    since(away.getFirst()),
                    "Its batches are refused" + andWaiting(waiting),
                    "Start them again, or run `braid site suspend " + trio.site() + "`",
                    waiting);
        else
            add(
                    "site-late",
                    trio.site() + " has " + behind + " windows that it has not sealed",
                    view.millis() - 1000 * behind,
                    "Its rows are held back" + andWaiting(waiting),
                    "Its own warnings say what it waits for. If that is probes that are gone, run `braid site release "
                            + trio.site() + "`",
                    waiting);
    }

    private void mixedReleases() {
        var releases = new TreeMap<String, List<String>>();
        for (Node node : state.topology().nodes())
            if (view.report(node.id()) instanceof NodeReport report)
                releases.computeIfAbsent(report.release(), _ -> new ArrayList<>())
                        .add(node.id().name());
        if (releases.size() > 1)
            add(
                    "mixed-releases",
                    releases.entrySet().stream()
                            .map(release -> "Braid " + release.getKey() + " runs on " + some(release.getValue()))
                            .collect(Collectors.joining(". ")),
                    0,
                    "Nothing, since they have the same numbers",
                    "Run `braid upgrade VERSION` with the one that you want, unless that is under way");
    }

    private void machine(NodeId node) {
        if (isAway(node) && !isUnreachable(state.topology().siteOf(node))) {
            List<String> trios = state.triosOf(node).stream().map(Trio::name).toList();
            add(
                    "node-down",
                    node + " is down",
                    since(node),
                    trios.isEmpty()
                            ? "Its replicas are replaced"
                            : "The ingest of " + some(trios) + " can't lose another node",
                    "Start it again; an empty disk will do. If it is gone for good, run `braid nodes "
                            + (trios.isEmpty() ? "remove " + node : "replace " + node + " --with NEW") + "`");
        }
        Long limping = context.placer().fitness().limpingSinceNanos().get(node);
        if (limping != null)
            add(
                    "node-limping",
                    node + " is slower than its peers",
                    view.millisAt(limping),
                    "Its replicas move to nodes that have room, and it gets none for ten minutes",
                    "Check its CPU, disk and uplink. If `braid nodes list` shows that all are busy, add nodes");
        NodeReport report = view.report(node);
        if (report == null) return;
        if (Math.abs(view.clockErrorMillis(node)) > CLOCK_ERROR_MILLIS)
            add(
                    "clock-wrong",
                    "The clock of " + node + " is off by " + view.clockErrorMillis(node) + " ms",
                    0,
                    "Results are right, but it may misjudge what is late",
                    "Check its time service");
        if (report.freeDiskBytes() < LOW_DISK_BYTES)
            add(
                    "disk-low",
                    node + " has " + (report.freeDiskBytes() >> 20) + " MiB of disk left",
                    0,
                    "When it is full, it refuses batches",
                    "Free some space, or run `braid catalog retention`");
    }

    /** Names the first stage that is behind, unless something upstream already explains it. */
    private void stages(Query query) {
        var partitions = new LinkedHashMap<Partition, List<Replica>>();
        state.catalog().replicasFor(query).stream()
                .filter(Replica::serving)
                .sorted(Comparator.comparingInt(replica -> replica.partition().stage()))
                .forEach(replica -> partitions
                        .computeIfAbsent(replica.partition(), _ -> new ArrayList<>())
                        .add(replica));
        partitions.forEach((partition, replicas) -> {
            if (isExplained(query)) return;
            List<NodeId> nodes = replicas.stream().map(Replica::node).toList();
            List<NodeId> away = nodes.stream().filter(this::isAway).toList();
            long behind = windowsBehind(query, replicas);
            boolean isDown = away.size() == nodes.size();
            if (!isDown && behind < STALE_WINDOWS) {
                if (away.size() == nodes.size() - 1)
                    lastReplicas
                            .computeIfAbsent(partition, _ -> new ArrayList<>())
                            .add(query.name());
                return;
            }
            List<String> served = running.stream()
                    .filter(other -> other.equals(query)
                            || (!isExplained(other)
                                    && state.catalog().replicasFor(other).contains(replicas.getFirst())
                                    && (isDown || windowsBehind(other, replicas) >= STALE_WINDOWS)))
                    .map(Query::name)
                    .distinct()
                    .toList();
            String stale = some(served) + (served.size() == 1 ? " is" : " are") + " stale";
            if (isDown)
                add(
                        "stage-down",
                        state.describe(partition) + " has no replica left, with " + some(nodes) + " away",
                        since(nodes.getFirst()),
                        stale,
                        "New replicas start by themselves, unless those nodes seem only cut off. To move them anyway, drain them",
                        served);
            else
                add(
                        "stage-behind",
                        state.describe(partition) + " is " + behind + " windows behind on " + some(nodes),
                        view.millis() - 1000 * behind,
                        stale + " until it has caught up",
                        "If this doesn't shrink, see `braid query explain " + query.name()
                                + "` for its cost and `braid routes` for its links",
                        served);
        });
    }

    private long windowsBehind(Query query, List<Replica> replicas) {
        // The history that a new version replays was never due.
        long due = Lag.replaysHistory(view, state, query) ? 0 : view.present(query.plan()) - query.firstWindow();
        return replicas.stream()
                .flatMapToLong(
                        replica -> Lag.replicaBehindFor(view, state.topology(), query, ReplicaId.of(replica)).stream())
                .map(windows -> Math.min(windows, due))
                .min()
                .orElse(0);
    }

    /** One dead node leaves many stages with one replica. */
    private void lastReplicas() {
        if (lastReplicas.isEmpty()) return;
        int others = lastReplicas.size() - 1;
        add(
                "one-replica",
                state.describe(lastReplicas.firstEntry().getKey()) + " has one replica left"
                        + (others == 0 ? "" : ", like " + others + " more"),
                0,
                "Another failure would make "
                        + some(lastReplicas.values().stream()
                                .flatMap(List::stream)
                                .distinct()
                                .toList()) + " late",
                "A second starts by itself when there is a node for it");
    }

    /** A busy console site is late with all its queries, which is one problem. */
    private void consoles() {
        var bySites = new LinkedHashMap<List<String>, List<String>>();
        for (Query query : running) {
            boolean readsALateOne = bySites.values().stream()
                    .anyMatch(names -> graph.above(names).contains(query.name()));
            if (readsALateOne || isExplained(query) || Lag.replaysHistory(view, state, query)) continue;
            List<String> late = state.topology().sites().stream()
                    .filter(site -> site.consoles()
                            && Lag.resultsBehind(view, site, query).orElse(0) >= STALE_WINDOWS)
                    .map(Site::name)
                    .toList();
            if (!late.isEmpty())
                bySites.computeIfAbsent(late, _ -> new ArrayList<>()).add(query.name());
        }
        bySites.forEach((late, names) -> add(
                "consoles-behind",
                some(names) + (names.size() == 1 ? " is" : " are") + " stale at " + some(late)
                        + ", though no site or stage is known to be behind",
                0,
                "The consoles there",
                "See `braid routes`, or read from another site",
                names));
    }

    private void nodeWarnings() {
        var told = new HashSet<String>();
        var warnings = new ArrayList<>(context.warnings().get());
        for (Node node : context.placer().isInCharge() ? state.topology().nodes() : List.<Node>of())
            warnings.addAll(view.details(node.id()).warnings());
        // A node that dies or returns looks like a cut link to its peers for a while.
        boolean linkCutsAreReal =
                warnings.stream().anyMatch(warning -> warning.code().equals(LINK_CUT))
                        && (!aNodeCameOrWent() || aLinkIsDown());
        boolean someoneAway = state.topology().nodes().stream().anyMatch(node -> isAway(node.id()));
        var counts = new HashMap<String, Integer>();
        for (Warning warning : warnings) {
            if ((someoneAway && ECHOES_OF_AN_ABSENCE.contains(warning.code()))
                    || (warning.code().equals(LINK_CUT)
                            && !(linkCutsAreReal && view.millis() - warning.sinceMillis() >= SETTLING_MILLIS))
                    || !told.add(FIGURES.matcher(warning.problem()).replaceAll(""))) continue;
            if (counts.merge(warning.code(), 1, Integer::sum) <= MOST_OF_A_KIND)
                problems.add(new Problem(warning, List.of()));
        }
        for (var count : new TreeMap<>(counts).entrySet())
            if (count.getValue() > MOST_OF_A_KIND)
                add(
                        count.getKey(),
                        (count.getValue() - MOST_OF_A_KIND) + " more warnings of this kind are not shown",
                        0,
                        "As above",
                        "See `braid routes`, and the nodes' metrics");
    }

    private boolean aNodeCameOrWent() {
        return state.topology().nodes().stream()
                .anyMatch(node -> seen.health(node.id()) != Health.UP || view.upNanos(node.id()) < RETURNING_NANOS);
    }

    private boolean aLinkIsDown() {
        return state.topology().sites().stream()
                .flatMap(site -> seen.linksFrom(site).stream())
                .anyMatch(link -> link.state() == Observations.LinkState.DOWN);
    }

    private boolean isExplained(Query query) {
        return problems.stream().anyMatch(problem -> problem.holdsUp().contains(query.name()));
    }

    private List<String> queriesCounting(Predicate<Trio> which) {
        return running.stream()
                .filter(query ->
                        query.isOpen() && state.sourcesOf(query).stream().anyMatch(which))
                .map(Query::name)
                .toList();
    }

    private boolean isUnreachable(Site site) {
        return site.nodes().stream().allMatch(node -> isAway(node.id()));
    }

    private boolean isAway(NodeId node) {
        return view.health(node) != Health.UNKNOWN && (!view.isUp(node) || view.isOverdue(node));
    }

    private long since(NodeId node) {
        return view.millis() - Seconds.toMillis(view.silentNanos(node));
    }

    private static String andWaiting(List<String> queries) {
        return queries.isEmpty() ? "" : ", and " + some(queries) + " must wait";
    }

    private static String some(List<?> names) {
        String first = names.stream().limit(MOST_NAMED).map(Object::toString).collect(Collectors.joining(", "));
        return names.size() <= MOST_NAMED ? first : first + " and " + (names.size() - MOST_NAMED) + " more";
    }

    private void add(String code, String problem, long sinceMillis, String affects, String advice) {
        add(code, problem, sinceMillis, affects, advice, List.of());
    }

    private void add(
            String code, String problem, long sinceMillis, String affects, String advice, List<String> holdsUp) {
        List<String> readers = graph.above(holdsUp).stream()
                .filter(name -> !holdsUp.contains(name))
                .toList();
        problems.add(new Problem(
                new Warning(
                        code,
                        problem,
                        sinceMillis,
                        affects + (readers.isEmpty() ? "" : ". That also holds up " + some(readers)),
                        advice),
                Stream.concat(holdsUp.stream(), readers.stream()).toList()));
    }
}
