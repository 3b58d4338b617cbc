package dev.braid.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Location;
import dev.braid.cluster.Names;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.cluster.Trios;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.Health;
import dev.braid.control.health.Lag;
import dev.braid.control.lifecycle.HandoverJudge;
import dev.braid.control.lifecycle.QuerySites;
import dev.braid.control.table.CheckpointHolders;
import dev.braid.control.table.TableChoice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds, suspends and resumes sites. The placer then changes the sites of each query that is concerned. */
final class SiteChanges {
    private static final double SUSPEND_SECONDS = 20;

    /** By then a node whose report is overdue has been heard again, or counts as out of reach. */
    private static final double FALTERING_SECONDS = 5;

    private final ControlParts context;

    SiteChanges(ControlParts context) {
        this.context = context;
    }

    /** For a site that exists, this can add streams, switch its consoles and change its trios. */
    void add(Call call) {
        JsonNode body = call.json();
        Site site = parse(body);
        var groups = new ArrayList<List<NodeId>>();
        for (JsonNode trio : ApiJson.items(body, "ingest"))
            groups.add(trio.valueStream()
                    .map(member -> new NodeId(member.asText()))
                    .toList());
        Site before = context.state().topology().findSite(site.name());
        List<NodeId> leaving = before != null && before.consoles() && !site.consoles() ? idsOf(before) : List.of();
        call.refresh(Inventory.otherHolders(context, leaving), answered -> add(call, site, groups, answered));
    }

    private static List<NodeId> idsOf(Site site) {
        return site.nodes().stream().map(Node::id).toList();
    }

    private void add(Call call, Site site, List<List<NodeId>> groups, Predicate<NodeId> answered) {
        Site before = context.state().topology().findSite(site.name());
        call.change(
                draft -> {
                    for (String stream : site.streams())
                        if (draft.streams.stream()
                                .noneMatch(declared -> declared.name().equals(stream)))
                            throw new Refusal(422, "no stream is named " + stream + "; declare it first");
                    Site old = draft.topology.findSite(site.name());
                    Site changed = old == null ? site : amend(draft, old, site);
                    if (!changed.trios().isEmpty() && !groups.isEmpty())
                        changed = TrioChanges.relist(draft, changed, groups);
                    if (changed.equals(old)) return;
                    if (old != null && old.consoles() && !changed.consoles() && !call.isForced()) {
                        new HandoverJudge(context.view()).checkMayForget(context.state(), old.nodes());
                        List<NodeId> leaving = idsOf(old);
                        Inventory.refuseAny(new Inventory(context, answered.and(node -> !leaving.contains(node)))
                                .lastResultsOn(leaving));
                    }
                    NodeChanges.setSite(draft, changed);
                    if (old != null) noteGains(draft, old, changed);
                    if (changed.trios().isEmpty() && !changed.streams().isEmpty())
                        formTrios(draft, changed, groups.isEmpty() ? List.of(List.of()) : groups);
                },
                () -> call.confirm(
                        before == null
                                ? "Added " + site.name()
                                        + "; start its nodes. Its rows count from a few seconds after that, plus as long as the queries look back"
                                        + keptShut(site.name())
                                : "Updated " + site.name() + comingStreams(site.name())
                                        + TrioChanges.describe(
                                                before,
                                                context.state().topology().site(site.name()))));
    }

    /** Each query goes on without the sites as soon as it safely can. The order is refused only if none can now. */
    void suspend(Call call) {
        List<String> sites = sites(call);
        call.await(() -> !isAnotherConsoleFaltering(sites), FALTERING_SECONDS, () -> suspend(call, sites));
    }

    private void suspend(Call call, List<String> sites) {
        List<String> readers = stillCounting(sites).stream().map(Query::name).toList();
        call.change(
                draft -> {
                    draft.suspendedSites.addAll(sites);
                    if (call.isForced()) draft.forcedSites.addAll(sites);
                    if (draft.topology.trios().stream()
                            .allMatch(trio -> trio.keepsTables() || draft.suspendedSites.contains(trio.site())))
                        throw new Refusal(409, "that would suspend every site that ingests");
                    List<Query> hopeful = stillCounting(sites).stream()
                            .filter(query -> !draft.triosFor(query.plan()).isEmpty())
                            .toList();
                    if (!hopeful.isEmpty() && hopeful.stream().allMatch(query -> obstacle(call, query) != null))
                        throw new Refusal(409, Objects.requireNonNull(obstacle(call, hopeful.getFirst())));
                },
                () -> call.await(
                        () -> stillCounting(sites).stream()
                                .allMatch(query -> obstacle(call, query) != null && !isAnotherConsoleFaltering(sites)),
                        SUSPEND_SECONDS,
                        () -> reportSuspension(call, readers)));
    }

    /** One late report is no reason to tell an operator that a query waits. */
    private boolean isAnotherConsoleFaltering(List<String> sites) {
        ClusterState state = context.state();
        return context.placer().isPlacer()
                && state.topology().sites().stream()
                        .filter(site -> site.consoles()
                                && !sites.contains(site.name())
                                && !state.suspendedSites().contains(site.name()))
                        .flatMap(site -> site.nodes().stream())
                        .map(Node::id)
                        .anyMatch(node ->
                                context.view().isUp(node) && context.view().isOverdue(node));
    }

    private @Nullable String obstacle(Call call, Query query) {
        if (!context.placer().isPlacer()) return "the placer has changed";
        return context.placer().querySites().obstacle(context.state(), query, sites(call), call.isForced());
    }

    private void reportSuspension(Call call, List<String> readers) {
        List<String> sites = sites(call);
        ObjectNode page = ApiJson.object();
        ArrayNode lines = page.putArray("queries");
        var result = new StringBuilder("Suspended " + String.join(", ", sites));
        for (String name : readers) {
            Query query = context.state().newest(name);
            if (query == null || !query.isOpen()) continue;
            ObjectNode line = lines.addObject().put("name", name);
            if (QuerySites.firstCounting(context.view(), context.state(), query, sites) instanceof Query waiting) {
                String reason =
                        Objects.requireNonNullElse(obstacle(call, waiting), "not every gateway has confirmed yet");
                line.putNull("first_window").put("waits_because", reason);
                result.append(".\n" + name + " still waits: " + reason);
            } else {
                long first = firstWindowWithout(query, sites);
                line.put("first_window", first).putNull("waits_because");
                result.append(".\n" + name + " leaves it out from window " + first);
            }
        }
        call.answer(page.put("result", result.toString()));
    }

    private long firstWindowWithout(Query open, List<String> sites) {
        long first = open.firstWindow();
        for (Query version : context.state().epochs(open.name()).reversed()) {
            if (QuerySites.counts(context.state(), version, sites)) break;
            if (!Collections.disjoint(version.leftOutSites(), sites)) first = version.firstWindow();
        }
        return first;
    }

    private String keptShut(String name) {
        ClusterState state = context.state();
        return context.placer().isPlacer()
                        && context.placer()
                                        .querySites()
                                        .whyShut(state, state.topology().site(name))
                                instanceof String reason
                ? ". But " + reason
                : "";
    }

    private String comingStreams(String name) {
        Site site = context.state().topology().site(name);
        var coming = new TreeSet<>(site.gainedStreams().keySet());
        site.streams().forEach(coming::remove);
        return coming.isEmpty()
                ? ""
                : ". It takes " + String.join(", ", coming)
                        + " after a few seconds, plus as long as the queries look back, and answers 503 until then";
    }

    void resume(Call call) {
        List<String> sites = sites(call);
        call.change(
                draft -> {
                    draft.suspendedSites.removeAll(sites);
                    draft.forcedSites.removeAll(sites);
                    setRemoved(draft, sites, false);
                },
                () -> call.confirm("Resumed " + String.join(", ", sites)
                        + "; each query counts it again once it seals on time and the query has gathered its history"
                        + lacking(sites)));
    }

    /** A suspended site may be saving behind a cut, so only the operator can say that its rows are no longer owed. */
    void remove(Call call) {
        Site site = Call.site(context.state().topology(), call.name());
        call.change(
                draft -> {
                    if (site.trios().isEmpty())
                        throw new Refusal(
                                409,
                                site.name()
                                        + " ingests nothing, and goes with its last node; use `braid nodes remove`");
                    if (!isSwitchedOff(site))
                        throw new Refusal(
                                409, "suspend " + site.name() + ", drain its nodes and switch them off first");
                    if (!call.isForced())
                        throw new Refusal(
                                409,
                                "questions would lack all raw rows of " + site.name()
                                        + ", with no mark. Force it if you are sure");
                    setRemoved(draft, List.of(site.name()), true);
                },
                () -> call.confirm("Questions do without the raw rows of " + site.name() + ", unless it is resumed"));
    }

    private boolean isSwitchedOff(Site site) {
        return context.state().suspendedSites().contains(site.name())
                && site.nodes().stream()
                        .map(node -> context.view().health(node.id()))
                        .allMatch(health -> health == Health.DOWN || health == Health.UNREACHABLE);
    }

    private static void setRemoved(Draft draft, List<String> sites, boolean removed) {
        draft.inputs.replaceAll(
                input -> sites.contains(draft.topology.trio(input.trio()).site()) ? input.withRemoved(removed) : input);
    }

    /** Such a query goes back to its baselines from before the suspension, and can't once that input has expired. */
    private String lacking(List<String> sites) {
        ClusterState state = context.state();
        List<String> names = state.catalog().queries().stream()
                .filter(query -> query.isOpen() && !Collections.disjoint(query.leftOutSites(), sites))
                .filter(query -> sites.stream()
                        .allMatch(site -> new CheckpointHolders(context.view(), state)
                                .awaitedFor(query, site)
                                .isEmpty()))
                .filter(query -> new TableChoice(context.view(), state, new Draft(state), query)
                                        .to(
                                                query.plan(),
                                                Zones.trios(state.topology(), query.plan()),
                                                context.view().present(query.plan()),
                                                query.inputFromWindow())
                                instanceof TableChoice.Start start
                        && !Collections.disjoint(
                                query.withTables(start.tables())
                                        .leavingOut(List.of())
                                        .sitesLackingInTables(),
                                sites))
                .map(Query::name)
                .toList();
        return names.isEmpty()
                ? ""
                : ". The tables of " + String.join(", ", names)
                        + " will lack that site's rows up to now, since the input can't be replayed from the suspension on; send them again";
    }

    private List<String> sites(Call call) {
        return Stream.of(call.name().split(","))
                .map(name -> Call.site(context.state().topology(), name).name())
                .toList();
    }

    /** One version for each query that has yet to go on without the sites. */
    private List<Query> stillCounting(List<String> sites) {
        ClusterState state = context.state();
        return state.catalog().queries().stream()
                .filter(query -> query.isOpen() && !query.isRegionalFeed())
                .flatMap(query -> Stream.ofNullable(QuerySites.firstCounting(context.view(), state, query, sites)))
                .toList();
    }

    /** A site that ingests already gains a stream in two steps, so that no running version's inputs change. */
    private static Site amend(Draft draft, Site old, Site wanted) {
        if (!old.region().equals(wanted.region()) || !wanted.streams().containsAll(old.streams()))
            throw new Refusal(
                    409, old.name() + " exists, and keeps its region and streams for life; to retire it, suspend it");
        var gained = new TreeMap<>(old.gainedStreams());
        for (String stream : wanted.streams())
            if (!old.trios().isEmpty() && !old.streams().contains(stream))
                gained.putIfAbsent(stream, draft.nextQueryId());
        return new Site(
                old.name(),
                old.region(),
                wanted.location(),
                old.trios().isEmpty() ? wanted.streams() : old.streams(),
                wanted.consoles(),
                old.nodes(),
                old.trios(),
                gained,
                old.buckets());
    }

    /** A query that has waited may go on from windows that the site has let go. They had no rows of its new streams, so nobody asks for them. */
    private void noteGains(Draft draft, Site old, Site changed) {
        for (String stream : changed.gainedStreams().keySet()) {
            if (old.gainedStreams().containsKey(stream)) continue;
            for (Trio trio : old.trios()) {
                // The site takes the stream only once it seals on time, and so has passed both.
                long window = Math.max(Lag.sealedBefore(context.view(), trio), draft.safeBeforeWindow);
                draft.inputs.replaceAll(feed -> feed.trio().equals(trio.name()) ? feed.gaining(stream, window) : feed);
            }
        }
    }

    private void formTrios(Draft draft, Site site, List<List<NodeId>> groups) {
        for (List<NodeId> group : groups) if (!group.isEmpty()) TrioChanges.check(draft, group);
        Site formed = Trios.form(site, groups, draft.topology);
        for (Trio trio : formed.trios())
            for (NodeId member : trio.members()) {
                String home = draft.topology.siteOf(member).name();
                if (!home.equals(site.name())
                        && (draft.suspendedSites.contains(home) || draft.draining.contains(member))
                        && !context.view().isUp(member))
                    throw new Refusal(
                            409,
                            site.name() + " would borrow " + member
                                    + ", which is retired and doesn't run; name three other nodes in its `ingest`");
            }
        NodeChanges.setSite(draft, formed);
    }

    private static Site parse(JsonNode body) {
        String name = ApiJson.text(body, "name");
        String region = ApiJson.text(body, "region");
        NodeChanges.check(Names.problemWithName(name));
        NodeChanges.check(Names.problemWithName(region));
        List<Node> nodes = ApiJson.items(body, "nodes").stream()
                .map(node -> NodeChanges.parse(node, name))
                .toList();
        if (nodes.isEmpty()) throw new Refusal(400, "a site needs at least one node");
        List<String> streams = List.copyOf(new TreeSet<>(ApiJson.texts(body, "streams")));
        return new Site(
                name,
                region,
                location(ApiJson.items(body, "location")),
                streams,
                body.path("consoles").asBoolean(),
                nodes,
                List.of());
    }

    private static @Nullable Location location(List<JsonNode> degrees) {
        if (degrees.isEmpty()) return null;
        if (degrees.size() != 2
                || !degrees.stream().allMatch(JsonNode::isNumber)
                || Math.abs(degrees.get(0).asDouble()) > 90
                || Math.abs(degrees.get(1).asDouble()) > 180)
            throw new Refusal(400, "`location` must be [latitude, longitude]");
        return new Location(degrees.get(0).asDouble(), degrees.get(1).asDouble());
    }
}
