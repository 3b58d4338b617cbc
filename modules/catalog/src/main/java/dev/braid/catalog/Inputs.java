package dev.braid.catalog;

import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.operators.plan.ResultInput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that a version depends on, through every level of queries that read queries. Guards ask this, and keep no list of their own. A retired
 * site is in none of its lists but {@link #absences} and {@link #awaitedDespite}. See journal/what-a-query-depends-on.md.
 */
public final class Inputs {
    private final Catalog catalog;
    private final Query version;
    private final List<Query> below;

    private Inputs(Catalog catalog, Query version) {
        this.catalog = catalog;
        this.version = version;
        var found = new LinkedHashMap<Long, Query>();
        for (var readers = new ArrayDeque<>(List.of(version)); !readers.isEmpty(); ) {
            Query reader = readers.remove();
            for (String name : reader.plan().queriesRead())
                for (Query input : versionsReadBy(reader, name))
                    if (input.id() != version.id() && found.putIfAbsent(input.id(), input) == null) readers.add(input);
        }
        below = List.copyOf(found.values());
    }

    /** @param version may be one epoch of a version */
    public static Inputs of(Catalog catalog, Query version) {
        return new Inputs(catalog, version);
    }

    /** Every version whose results can reach it, ended ones too. */
    public List<Query> below() {
        return below;
    }

    /** The version, and those below it that still give windows. */
    public List<Query> running() {
        return Stream.concat(
                        Stream.of(version),
                        below.stream()
                                .filter(input -> input.isOpen()
                                        || !catalog.placement()
                                                .ofQuery(input.id())
                                                .isEmpty()))
                .toList();
    }

    /** The names of the queries below it. */
    public SortedSet<String> results() {
        return below.stream().map(Query::name).collect(Collectors.toCollection(TreeSet::new));
    }

    /** The sites whose nodes keep and serve the results that it reads. Empty if it reads none. */
    public List<Site> resultSites() {
        return version.plan().queriesRead().isEmpty()
                ? List.of()
                : catalog.topology().sites().stream()
                        .filter(site -> site.consoles() && !catalog.isRetired(site.name()))
                        .toList();
    }

    /** The trios that its newest windows wait for, the table trio included. */
    public List<Trio> trios() {
        var names = new TreeSet<String>();
        for (Query each : running()) {
            names.addAll(each.trios());
            if (each.plan().readsKeyedTable()) names.add(Topology.TABLES);
        }
        return inService(names.stream());
    }

    /** The sites of those {@link #trios} that take probes' rows. */
    public SortedSet<String> sites() {
        return trios().stream()
                .filter(trio -> !trio.name().equals(Topology.TABLES))
                .map(Trio::site)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /**
     * The oldest window of its input that it may need. That lies before the catalog's safe window while it waits for a suspended site, or has
     * tables that such a site is to return to.
     */
    public long neededFrom() {
        Stream<String> returning =
                version.hasUnboundedHistory() ? Zones.trios(catalog.topology(), version.plan()).stream() : Stream.of();
        return catalog.safeBeforeWindow(Stream.concat(trios().stream(), inService(returning).stream())
                .map(Trio::name)
                .toList());
    }

    /** The trios that it waits for although their sites are suspended, because it or a query below it reads no others. */
    public List<String> awaitedDespite(Collection<String> sites) {
        var lacking = new TreeSet<String>();
        for (Query each : running()) {
            if (each.id() != version.id() && !(each.isOpen() && version.isOpen())) continue;
            List<String> trios = Zones.trios(catalog.topology(), each.plan());
            if (trios.stream()
                    .allMatch(
                            trio -> sites.contains(catalog.topology().trio(trio).site()))) lacking.addAll(trios);
        }
        return List.copyOf(lacking);
    }

    /** Its windows that name a site as left out, because it left that out or because the results that they read did. */
    public List<LeftOutSpan> absences() {
        return absencesOf(version, new HashMap<>());
    }

    /** Those of its absences that it has from its inputs, and that only this version, itself or one below it, tells of. */
    public List<LeftOutSpan> absencesThrough(Query ended) {
        if (ended.id() != version.id() && below.stream().noneMatch(input -> input.id() == ended.id())) return List.of();
        var spans = new ArrayList<>(absences());
        spans.removeAll(
                ended.id() == version.id()
                        ? ownAbsences(version)
                        : absencesOf(version, new HashMap<>(Map.of(ended.id(), List.of()))));
        return spans;
    }

    private List<LeftOutSpan> absencesOf(Query query, Map<Long, List<LeftOutSpan>> known) {
        if (known.putIfAbsent(query.id(), List.of()) instanceof List<LeftOutSpan> spans) return spans;
        var spans = new LinkedHashSet<>(ownAbsences(query));
        for (ResultInput read : ResultInput.all(query.plan()))
            for (Query input : versionsReadBy(query, read.query()))
                for (LeftOutSpan span : absencesOf(input, known))
                    span.seenBy(query, read).ifPresent(spans::add);
        known.put(query.id(), List.copyOf(spans));
        return List.copyOf(spans);
    }

    private List<LeftOutSpan> ownAbsences(Query query) {
        return Stream.concat(catalog.pastAbsencesOf(query).stream(), LeftOutSpan.upTo(query).stream())
                .toList();
    }

    /** A query that was created after the reader, or dropped before it, only has the name of the one that it reads. */
    private List<Query> versionsReadBy(Query reader, String name) {
        var read = new ArrayList<Query>();
        for (Query each : catalog.queries()) {
            long created = each.lineage().firstVersion();
            if (!each.name().equals(name) || created > reader.id()) continue;
            if (!read.isEmpty() && read.getLast().lineage().firstVersion() != created) read.clear();
            read.add(each);
        }
        // One that began after the reader had ended gave it nothing.
        read.removeIf(input -> input.firstWindow() >= reader.endWindow());
        return read;
    }

    private List<Trio> inService(Stream<String> trios) {
        Set<String> retired = catalog.retiredSites();
        return trios.filter(name ->
                        !name.equals(Topology.TABLES) || catalog.topology().tableTrio() != null)
                .map(catalog.topology()::trio)
                .filter(trio -> trio.name().equals(Topology.TABLES) || !retired.contains(trio.site()))
                .toList();
    }
}
