package dev.braid.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Move;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.Health;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Warning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** How the cluster, its queries and its nodes are doing. */
final class StatusPages {
    private static final int MOST_POLLED = 200;
    private static final long FRESH_NANOS = Seconds.nanos(0.5);

    private final ControlParts context;

    StatusPages(ControlParts context) {
        this.context = context;
    }

    void status(Call call) {
        ClusterState state = context.state();
        ObjectNode page = header(context);
        ApiJson.putTexts(page, "members", state.catalog().members());
        page.put("sites", state.topology().sites().size());
        ObjectNode nodes = page.putObject("nodes");
        var seen = new Observations(context);
        for (Health health : Health.values())
            nodes.put(
                    ApiJson.word(health),
                    state.topology().nodes().stream()
                            .filter(node -> seen.health(node.id()) == health)
                            .count());
        ArrayNode queries = page.putArray("queries");
        for (Query query : state.existingQueries()) queries.add(progress(query));
        ArrayNode moves = page.putArray("moves");
        for (Move move : state.moves()) {
            ObjectNode line = moves.addObject()
                    .put("partition", state.describe(move.partition()))
                    .put("reason", move.reason())
                    .put("since_ms", move.sinceMillis());
            ApiJson.putTexts(
                    line, "to", move.joiners().stream().map(ReplicaId::node).toList());
            ApiJson.putTexts(
                    line, "from", move.leavers().stream().map(ReplicaId::node).toList());
        }
        putProblems(page, new Diagnosis(context).problems());
        call.answer(page);
    }

    /** Routine reports are some seconds old, which is too old for someone who is looking at a stale console. */
    void whyStale(Call call) {
        if (!context.placer().isInCharge()) {
            explainStaleness(call);
            return;
        }
        Topology topology = context.state().topology();
        int perSite = Math.max(1, MOST_POLLED / topology.sites().size());
        List<NodeId> polled = topology.sites().stream()
                .flatMap(site -> site.nodes().stream()
                        .map(Node::id)
                        .filter(context.view()::isUp)
                        .limit(perSite))
                .filter(node -> context.view().reportAgeNanos(node) > FRESH_NANOS)
                .toList();
        call.refresh(polled, _ -> explainStaleness(call));
    }

    private void explainStaleness(Call call) {
        String name = call.parameter("query");
        List<Query> asked =
                name == null ? context.state().existingQueries() : List.of(Call.query(context.state(), name));
        ObjectNode page = header(context);
        ArrayNode queries = page.putArray("queries");
        for (Query query : asked) queries.add(progress(query));
        List<Diagnosis.Problem> problems = new Diagnosis(context).problems();
        Predicate<Diagnosis.Problem> cause =
                problem -> asked.stream().anyMatch(query -> problem.holdsUp().contains(query.name()));
        // With a cause come the nodes' own warnings, which say more about it.
        boolean anyCause =
                problems.stream().anyMatch(cause) || !context.placer().isInCharge();
        putProblems(
                page,
                !anyCause
                        ? List.of()
                        : Stream.concat(
                                        problems.stream().filter(cause),
                                        problems.stream()
                                                .filter(problem ->
                                                        problem.holdsUp().isEmpty()))
                                .toList());
        call.answer(page);
    }

    void nodes(Call call) {
        ClusterState state = context.state();
        Map<NodeId, Long> replicas = state.catalog().replicas().stream()
                .collect(Collectors.groupingBy(Replica::node, Collectors.counting()));
        var trios = new HashMap<NodeId, List<String>>();
        for (Trio trio : state.topology().trios())
            for (NodeId member : trio.members())
                trios.computeIfAbsent(member, _ -> new ArrayList<>()).add(trio.name());
        ObjectNode page = header(context);
        ArrayNode nodes = page.putArray("nodes");
        var seen = new Observations(context);
        for (Node node : state.topology().nodes()) {
            NodeId id = node.id();
            ObjectNode line = nodes.addObject()
                    .put("name", id.name())
                    .put("site", node.site())
                    .put("peer", node.peer())
                    .put("http", node.http());
            line.put("health", ApiJson.word(seen.health(id)))
                    .put("draining", state.draining().contains(id));
            line.put("member", state.catalog().members().contains(id)).put("replicas", replicas.getOrDefault(id, 0L));
            ApiJson.putTexts(line, "trios", trios.getOrDefault(id, List.of()));
            if (state.draining().contains(id)) DrainProgress.describe(context, id, line);
            NodeReport report = context.placer().isInCharge() ? context.view().report(id) : null;
            if (report != null)
                line.put("ready", report.ready())
                        .put("load_percent", report.loadPercent())
                        .put("free_disk_bytes", report.freeDiskBytes())
                        .put("version", report.version())
                        .put("release", report.release());
        }
        call.answer(page);
    }

    static ObjectNode header(ControlParts context) {
        String blindBecause = new Observations(context).blindBecause();
        return ApiJson.object()
                .put("view", blindBecause == null ? "cluster" : "local")
                .put("blind_because", blindBecause)
                .put("time_ms", context.view().millis())
                .put("version", context.store().version())
                .put("placer", context.state().placer().name())
                .put("from_placer", context.placer().isInCharge());
    }

    /** At the console site that is furthest behind, over all versions that are still delivering. */
    private ObjectNode progress(Query newest) {
        ClusterState state = context.state();
        var staleAt = new TreeSet<String>();
        LongStream.Builder lags = LongStream.builder();
        for (Query query : state.running())
            for (Site site :
                    query.name().equals(newest.name()) ? state.topology().sites() : List.<Site>of()) {
                OptionalLong behind = site.consoles() && context.placer().isInCharge()
                        ? Lag.resultsBehind(context.view(), site, query)
                        : OptionalLong.empty();
                behind.ifPresent(lags);
                if (behind.orElse(0) >= Diagnosis.STALE_WINDOWS) staleAt.add(site.name());
            }
        OptionalLong worst = lags.build().max();
        ObjectNode line = ApiJson.object().put("name", newest.name());
        line.put(
                "state",
                !newest.isOpen() ? "stopped" : worst.isEmpty() ? "unknown" : staleAt.isEmpty() ? "live" : "stale");
        ApiJson.putOptional(line, "windows_behind", worst);
        if (newest.isOpen() && context.placer().isInCharge())
            putCatchingUp(line, state.chain(newest.name()).getFirst());
        ApiJson.putTexts(line, "stale_at", staleAt);
        ApiJson.putTexts(line, "left_out_sites", newest.leftOutSites());
        return line;
    }

    /** For a query that is on its way from a start in the past, to the time of its creation. */
    private void putCatchingUp(ObjectNode page, Query oldest) {
        long next = Lag.nextResult(context.view(), context.state().topology(), oldest);
        long present = context.view().present(oldest.plan());
        long from = Math.min(oldest.firstWindow(), oldest.lineage().fromWindow());
        if (next >= oldest.lineage().createdWindow()) return;
        ObjectNode progress = page.putObject("catching_up")
                .put("next_window", next)
                .put("percent", (next - from) * 100 / Math.max(1, present - from));
        long spent = present - oldest.lineage().createdWindow();
        long gained = next - from - spent;
        ApiJson.putOptional(
                progress,
                "seconds_left",
                gained > 0 ? OptionalLong.of((present - next) * spent / gained) : OptionalLong.empty());
    }

    private static void putProblems(ObjectNode page, List<Diagnosis.Problem> problems) {
        ArrayNode list = page.putArray("problems");
        for (Diagnosis.Problem problem : problems) {
            Warning warning = problem.warning();
            ObjectNode line = list.addObject().put("code", warning.code()).put("problem", warning.problem());
            ApiJson.putOptional(
                    line,
                    "since_ms",
                    warning.sinceMillis() == 0 ? OptionalLong.empty() : OptionalLong.of(warning.sinceMillis()));
            line.put("affects", warning.affects()).put("advice", warning.advice());
            ApiJson.putTexts(line, "holds_up", problem.holdsUp());
        }
    }
}
