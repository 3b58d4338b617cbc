package dev.braid.control.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.catalog.Query;
import dev.braid.cluster.Location;
import dev.braid.cluster.Names;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trios;
import dev.braid.control.placer.Refusal;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Draft;
import dev.braid.operators.plan.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds, suspends and resumes sites. The placer then gives each query that is concerned a new version. */
final class SiteChanges {
    private static final double SUSPEND_SECONDS = 20;

    private final Office office;

    SiteChanges(Office office) {
        this.office = office;
    }

    /** For a site that exists, this can add streams and switch its consoles. */
    void add(Call call) {
        JsonNode body = call.json();
        Site site = parse(body);
        var groups = new ArrayList<List<NodeId>>();
        for (JsonNode trio : Json.items(body, "ingest"))
            groups.add(trio.valueStream()
                    .map(member -> new NodeId(member.asText()))
                    .toList());
        if (groups.isEmpty()) groups.add(List.of());
        boolean isNew = office.state().topology().findSite(site.name()) == null;
        office.change(
                call,
                draft -> {
                    for (String stream : site.streams())
                        if (draft.streams.stream()
                                .noneMatch(declared -> declared.name().equals(stream)))
                            throw new Refusal(422, "no stream is named " + stream + "; declare it first");
                    Site old = draft.topology.findSite(site.name());
                    Site changed = old == null ? site : amend(old, site);
                    if (changed.equals(old)) return;
                    NodeChanges.setSite(draft, changed);
                    if (changed.trios().isEmpty() && !changed.streams().isEmpty()) formTrios(draft, changed, groups);
                },
                () -> call.confirm(
                        isNew
                                ? "Added " + site.name()
                                        + "; start its nodes. Its rows count from a few seconds after that, plus as long as the queries look back"
                                        + forgetting()
                                : "Updated " + site.name()));
    }

    void suspend(Call call) {
        List<String> sites = sites(call);
        office.change(
                call,
                draft -> {
                    var silent = new ArrayList<>(office.placer().handovers().silentConsoleSites(office.state()));
                    silent.removeAll(sites);
                    if (!silent.isEmpty())
                        throw new Refusal(
                                409,
                                "the consoles at " + String.join(", ", silent)
                                        + " can't be reached either, and may have windows that the others lack; wait, or suspend them too");
                    String doubt = office.placer().roster().doubtAboutSuspending(office.state(), sites);
                    if (doubt != null && !call.isForced())
                        throw new Refusal(
                                409,
                                doubt
                                        + "; wait for the site, or force it if some consoles may show other rows than the rest for the windows at the cut");
                    draft.suspendedSites.addAll(sites);
                    if (draft.topology.trios().stream().allMatch(trio -> draft.suspendedSites.contains(trio.site())))
                        throw new Refusal(409, "that would suspend every site that ingests");
                    if (call.isForced()) office.placer().handovers().force();
                },
                () -> office.await(call, () -> stillCounting(sites).isEmpty(), SUSPEND_SECONDS, () -> {
                    List<String> waiting = stillCounting(sites);
                    call.confirm("Suspended " + String.join(", ", sites)
                            + (waiting.isEmpty()
                                    ? "; windows from " + firstWithout(sites) + " on leave it out, and name it"
                                    : "; " + String.join(", ", waiting)
                                            + " will leave it out once every gateway has confirmed")
                            + forgetting());
                }));
    }

    void resume(Call call) {
        List<String> sites = sites(call);
        office.change(
                call,
                draft -> draft.suspendedSites.removeAll(sites),
                () -> call.confirm("Resumed " + String.join(", ", sites)
                        + "; each query counts it again once it seals on time and the query has gathered its history"
                        + forgetting()));
    }

    private long firstWithout(List<String> sites) {
        return office.state().catalog().queries().stream()
                .filter(query -> query.isOpen() && !Collections.disjoint(query.leftOutSites(), sites))
                .mapToLong(Query::firstWindow)
                .max()
                .orElse(office.window());
    }

    private String forgetting() {
        List<String> unbounded = office.state().catalog().queries().stream()
                .filter(query -> query.isOpen() && query.hasUnboundedHistory())
                .map(Query::name)
                .toList();
        return unbounded.isEmpty()
                ? ""
                : ". The tables of " + String.join(", ", unbounded)
                        + " are built again from the input that is still kept, and lose older rows";
    }

    private List<String> sites(Call call) {
        return Stream.of(call.name().split(","))
                .map(name -> Call.site(office.state().topology(), name).name())
                .toList();
    }

    private List<String> stillCounting(List<String> sites) {
        ClusterState state = office.state();
        var draft = new Draft(state);
        return state.catalog().queries().stream()
                .filter(query -> query.isOpen() && !draft.triosFor(query.plan()).isEmpty())
                .filter(query -> query.trios().stream()
                        .anyMatch(trio ->
                                sites.contains(state.topology().trio(trio).site())))
                .map(Query::name)
                .toList();
    }

    private Site amend(Site old, Site wanted) {
        if (!old.region().equals(wanted.region()) || !wanted.streams().containsAll(old.streams()))
            throw new Refusal(
                    409, old.name() + " exists, and keeps its region and streams for life; to retire it, suspend it");
        for (Query query :
                old.trios().isEmpty() ? List.<Query>of() : office.state().running())
            for (Stage stage : query.plan().stages())
                if (stage.stream() != null
                        && wanted.streams().contains(stage.stream())
                        && !old.streams().contains(stage.stream()))
                    throw new Refusal(
                            409,
                            query.name() + " reads " + stage.stream() + ", and would miss its first rows from "
                                    + old.name()
                                    + "; add the stream as a site of its own, whose `ingest` may name the same nodes");
        return new Site(
                old.name(),
                old.region(),
                wanted.location(),
                wanted.streams(),
                wanted.consoles(),
                old.nodes(),
                old.trios());
    }

    private static void formTrios(Draft draft, Site site, List<List<NodeId>> groups) {
        for (List<NodeId> group : groups) {
            for (NodeId member : group) Call.node(draft.topology, member.name());
            if (!group.isEmpty() && (group.size() != Trios.SIZE || new HashSet<>(group).size() != Trios.SIZE))
                throw new Refusal(400, "each list in `ingest` must name three different nodes");
        }
        NodeChanges.setSite(draft, Trios.form(site, groups, draft.topology));
    }

    private static Site parse(JsonNode body) {
        String name = Json.text(body, "name");
        String region = Json.text(body, "region");
        NodeChanges.check(Names.problemWithName(name));
        NodeChanges.check(Names.problemWithName(region));
        List<Node> nodes = Json.items(body, "nodes").stream()
                .map(node -> NodeChanges.parse(node, name))
                .toList();
        if (nodes.isEmpty()) throw new Refusal(400, "a site needs at least one node");
        List<String> streams = List.copyOf(new TreeSet<>(Json.texts(body, "streams")));
        return new Site(
                name,
                region,
                location(Json.items(body, "location")),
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
