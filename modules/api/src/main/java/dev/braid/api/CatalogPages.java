package dev.braid.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.LeftOutSpan;
import dev.braid.catalog.Query;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Location;
import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.catalog.SliceOrder;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.CrossRegionStreams;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;

/** What any node can say from its own copy of the catalog. */
final class CatalogPages {
    static final int BACKUP_FORMAT = 1;

    private final ControlParts context;

    CatalogPages(ControlParts context) {
        this.context = context;
    }

    void streams(Call call) {
        ObjectNode page = ApiJson.object();
        ArrayNode streams = page.putArray("streams");
        for (StreamDefinition stream : context.state().catalog().streams())
            if (call.caller().knowsStream().test(stream.name())) streams.add(describe(stream));
        call.answer(page);
    }

    void stream(Call call) {
        if (!call.caller().knowsStream().test(call.name()))
            throw new Refusal(403, "the token is not for the stream " + call.name());
        StreamDefinition stream = context.state().catalog().findStream(call.name());
        if (stream == null) throw new Refusal(404, "no stream is named " + call.name());
        ObjectNode page = describe(stream);
        ArrayNode spans = page.putArray("left_out");
        var latestFrom = new TreeMap<String, Long>();
        var newestLatestFrom = new TreeMap<String, Long>();
        var lineages = new HashSet<Long>();
        for (Query query : context.state().catalog().queries()) {
            if (query.isRegionalFeed()
                    || query.plan().stages().stream()
                            .noneMatch(stage -> stream.name().equals(stage.stream()))) continue;
            for (TableUse use : query.tables()) {
                // Panes forget, unless a LATEST keeps their sums.
                if (use.table().isKeyed()
                        || (use.table().isOfPanes()
                                && use.in(query.plan()).fills().isEmpty())) continue;
                latestFrom.merge(query.name(), use.table().inputFromWindow(), Math::min);
                newestLatestFrom.merge(query.name(), use.table().firstWindow(), Math::max);
            }
            var absences = new ArrayList<>(LeftOutSpan.of(query));
            if (lineages.add(query.lineage().firstVersion()))
                absences.addAll(0, context.state().catalog().pastAbsencesOf(query));
            for (LeftOutSpan absence : absences) {
                ObjectNode span =
                        spans.addObject().put("query", query.name()).put("first_window", absence.firstWindow());
                putEnd(span, absence.endWindow());
                span.putArray("sites").add(absence.site());
            }
        }
        latestFrom.forEach(page.putObject("latest_from")::put);
        newestLatestFrom.forEach(page.putObject("newest_latest_from")::put);
        call.answer(page);
    }

    private static void putEnd(ObjectNode page, long window) {
        ApiJson.putOptional(page, "end_window", window == Query.OPEN ? OptionalLong.empty() : OptionalLong.of(window));
    }

    void queries(Call call) {
        ObjectNode page = ApiJson.object();
        ArrayNode queries = page.putArray("queries");
        for (Query query : context.state().existingQueries())
            if (!query.isRegionalFeed() && call.caller().sees(query.tenantColumn()))
                queries.add(describeFor(call, query));
        call.answer(page);
    }

    void query(Call call) {
        Query query = Call.query(context.state(), call.name());
        if (!call.caller().sees(query.tenantColumn())) throw Call.noQuery(call.name());
        call.answer(describeFor(call, query));
    }

    /** A query's text, and the reasons why it stopped, may name other tenants. */
    private ObjectNode describeFor(Call call, Query query) {
        ObjectNode page = describe(context.state(), query);

        return call.caller().tenant() == null
                ? page
                : page.retain("name", "state", "first_window", "columns", "tenant_column", "allowed_lateness_ms");
    }

    void revocations(Call call) {
        ObjectNode page = ApiJson.object();
        ApiJson.putTexts(page, "revoked", context.state().catalog().revokedTokens());
        call.answer(page);
    }

    /** All that people have put in the catalog. Placement and windows belong to one cluster, and are left out. */
    ObjectNode backup() {
        ClusterState state = context.state();
        ObjectNode page = ApiJson.object()
                .put("format", BACKUP_FORMAT)
                .put("version", state.catalog().version());
        page.put("retention_s", state.catalog().keepWindows());
        ApiJson.putTexts(page, "definitions", state.definitions().texts());
        ArrayNode queries = page.putArray("queries");
        for (Query query : state.existingQueries()) {
            if (query.isRegionalFeed()) continue;
            Digest key = Definitions.key(query);
            ObjectNode line = queries.addObject()
                    .put("name", query.name())
                    .put("sql", query.sql())
                    .put("priority", query.priority().label())
                    .put("plan", BackupSql.fingerprint(key));
            if (state.definitions().bindings().get(key) instanceof Integer place) line.put("planned_on", place);
            state.definitions()
                    .reads()
                    .getOrDefault(key, Collections.emptySortedMap())
                    .forEach((input, results) ->
                            BackupSql.putRead(line.withArrayProperty("reads").addObject(), input, results));
        }
        ArrayNode orders = page.putArray("slices");
        for (SliceOrder order : state.sliceOrders())
            orders.addObject()
                    .put("query", order.query())
                    .put("stage", order.stage())
                    .put("zone", order.zone())
                    .put("slices", order.slices());
        ApiJson.putTexts(page, "revoked", state.catalog().revokedTokens());
        ApiJson.putTexts(page, "suspended", state.suspendedSites());
        ApiJson.putTexts(page, "drained", state.draining());
        ArrayNode sites = page.putArray("sites");
        for (Site site : state.topology().sites()) sites.add(describe(site));
        return page;
    }

    static String stateOf(Query query) {
        return query.isOpen() ? "running" : query.stoppedBecause() == null ? "dropped" : "stopped";
    }

    static ObjectNode describe(ClusterState state, Query query) {
        ObjectNode page = ApiJson.object().put("name", query.name()).put("id", query.id());
        page.put("state", stateOf(query));
        page.put("stopped_because", query.stoppedBecause()).put("first_window", query.firstWindow());
        putEnd(page, query.endWindow());
        page.put("input_from_window", query.inputFromWindow());
        page.put("priority", query.priority().label()).put("paused_because", query.pausedBecause());
        query.tables().stream()
                .mapToLong(use -> use.table().firstWindow())
                .max()
                .ifPresent(window -> page.put("tables_from_window", window));
        ApiJson.putTexts(page, "left_out_sites", query.leftOutSites());
        long leaveOutAfter = query.plan().options().leaveOutAfterMillis();
        ApiJson.putOptional(
                page, "leave_out_after_ms", leaveOutAfter == 0 ? OptionalLong.empty() : OptionalLong.of(leaveOutAfter));
        page.put(
                "allowed_lateness_ms",
                Windows.startMillis(query.plan().options().latenessWindows()));
        ArrayNode feeds = page.putArray("regional_feeds");
        for (String region : state.feedRegions(query)) {
            Query feed = state.newest(query.feedName(region));
            ObjectNode line = feeds.addObject()
                    .put("region", region)
                    .put("query", query.feedName(region))
                    .put("running", feed != null && feed.isOpen());
            putLacks(line, state.topology(), query.plan(), region);
        }
        putColumns(page, query.plan().output());
        return page.put("tenant_column", query.tenantColumn()).put("sql", query.sql());
    }

    /** The rows from elsewhere that the whole query would mix into a region's result rows, and that its feed doesn't read. */
    private static void putLacks(ObjectNode feed, Topology topology, QueryPlan whole, String region) {
        ArrayNode lacks = feed.putArray("lacks");
        for (String stream : CrossRegionStreams.of(whole)) {
            List<String> sites = topology.sites().stream()
                    .filter(site -> !site.region().equals(region))
                    .filter(site -> whole.stages().stream()
                            .anyMatch(
                                    stage -> stream.equals(stage.stream()) && Zones.reads(Query.NEXT_ID, stage, site)))
                    .map(Site::name)
                    .toList();
            if (!sites.isEmpty()) ApiJson.putTexts(lacks.addObject().put("stream", stream), "sites", sites);
        }
    }

    /** In the words of the cluster file. */
    static ObjectNode describe(Site site) {
        ObjectNode page = ApiJson.object().put("name", site.name()).put("region", site.region());
        Location location = site.location();
        if (location != null) page.putArray("location").add(location.latitude()).add(location.longitude());
        ApiJson.putTexts(page, "streams", site.streams());
        page.put("consoles", site.consoles());
        ArrayNode nodes = page.putArray("nodes");
        for (Node node : site.nodes())
            nodes.addObject()
                    .put("name", node.id().name())
                    .put("peer", node.peer())
                    .put("http", node.http());
        ArrayNode trios = page.putArray("ingest");
        for (Trio trio : site.trios()) {
            if (trio.retired() && site.leavers(trio).isEmpty()) continue;
            ArrayNode members = trios.addArray();
            trio.members().forEach(member -> members.add(member.name()));
        }
        return page;
    }

    static void putColumns(ObjectNode page, Schema schema) {
        ArrayNode columns = page.putArray("columns");
        for (Field field : schema.fields())
            columns.addObject()
                    .put("name", field.name())
                    .put("type", field.type().toString())
                    .put("nullable", field.nullable());
    }

    private static ObjectNode describe(StreamDefinition stream) {
        ObjectNode page = ApiJson.object().put("name", stream.name());
        putColumns(page, stream.schema());
        return page.put("failover_ms", stream.failoverMillis() == 0 ? null : Integer.valueOf(stream.failoverMillis()))
                .put("grace_ms", stream.graceMillis())
                .put("failover_grace_ms", stream.failoverGraceMillis())
                .put("outage_grace_ms", stream.outageGraceMillis())
                .put(
                        "retention_ms",
                        stream.retentionWindows() == 0
                                ? null
                                : Long.valueOf(stream.retentionWindows() * Windows.LENGTH_MILLIS));
    }
}
