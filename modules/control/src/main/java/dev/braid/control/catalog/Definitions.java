package dev.braid.control.catalog;

import dev.braid.catalog.Query;
import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The streams, views, tables and functions that later SQL may use, and what each query was planned on. A text means what its
 * names meant at its place in the list, so a replaced one stays for as long as something later was bound to it. Immutable.
 *
 * @param all oldest first
 * @param bindings for a query's {@link #key}, how many definitions it was planned on. Queries made by 0.3 or earlier have none.
 * @param reads for a reader's key, the other queries as it was planned on them. They may have gained and lost columns since.
 */
public record Definitions(
        List<Definition> all,
        SortedMap<Digest, Integer> bindings,
        SortedMap<Digest, SortedMap<String, Planner.Results>> reads) {
    public static final Definitions NONE = new Definitions(List.of(), Collections.emptySortedMap());

    /** For queries that read no others. */
    public Definitions(List<Definition> all, SortedMap<Digest, Integer> bindings) {
        this(all, bindings, Collections.emptySortedMap());
    }

    public record Definition(String name, String sql) {}

    /** The same for all of a query's versions, until its text or something that it reads is replaced. */
    public static Digest key(String sql, QueryPlan plan) {

        // A stage that has taken over a checkpointed table has a longer history than was planned.
        List<Stage> stages =
                plan.stages().stream().map(Stage::withUnboundedHistory).toList();
        return PlanIdentity.digest(sql, new QueryPlan(plan.encodingVersion(), plan.output(), stages, plan.options()));
    }

    public static Digest key(Query query) {
        return key(query.sql(), query.plan());
    }

    /** The place of the definition that a name meant at some place, or -1. */
    public int find(String name, int place) {
        int index = place - 1;
        while (index >= 0 && !all.get(index).name().equalsIgnoreCase(name)) index--;
        return index;
    }

    /** The places of what these names meant at some place, and of all that those were bound to. */
    public BitSet reached(Collection<String> names, int place, Outliner outliner) {
        var places = new BitSet();
        mark(places, names, place);
        return withTheirUses(places, outliner);
    }

    /** The texts that some statements need. Only these are bound again, since a large table takes seconds. */
    public List<String> usedBy(List<Outline> statements, Outliner outliner) {
        var names = new ArrayList<String>();
        for (Outline statement : statements) {
            names.add(statement.name());
            names.addAll(statement.mentions());
        }
        return texts(reached(names, all.size(), outliner));
    }

    public List<String> texts() {
        return all.stream().map(Definition::sql).toList();
    }

    public List<String> texts(BitSet places) {
        return places.stream().mapToObj(place -> all.get(place).sql()).toList();
    }

    /** Whether declaring this would change nothing. With OR REPLACE, the same text picks up what it reads. */
    public boolean hasAlready(Planner.DeclaredName declared, Outliner outliner) {
        int standing = find(declared.name(), all.size());
        if (standing < 0) return false;
        return !declared.replace()
                || (all.get(standing).sql().equals(declared.sql())
                        && outliner.of(declared.sql()).mentions().stream()
                                .allMatch(name -> find(name, all.size()) <= standing));
    }

    public Definitions with(Definition definition) {
        return new Definitions(
                Stream.concat(all.stream(), Stream.of(definition)).toList(), bindings, reads);
    }

    /** Notes that a query was planned on the definitions before a place, unless that is known already. */
    public Definitions binding(Digest query, int place) {
        var bound = new TreeMap<>(bindings);
        bound.putIfAbsent(query, place);
        return new Definitions(all, bound, reads);
    }

    /** Notes all that a query was planned on. */
    public Definitions binding(Planner.DeclaredQuery query, int place) {
        Digest key = key(query.sql(), query.plan());
        return binding(key, place).reading(key, query.reads());
    }

    /** Notes the results that a query was planned on, unless they are known already. */
    public Definitions reading(Digest query, SortedMap<String, Planner.Results> results) {
        if (results.isEmpty()) return this;
        var bound = new TreeMap<>(reads);
        bound.putIfAbsent(query, results);
        return new Definitions(all, bindings, bound);
    }

    /** With others before a place. No name that stands here changes its meaning, unless it was last declared before that. */
    public Definitions inserting(int place, List<Definition> others) {
        var bound = new TreeMap<>(bindings);
        bound.replaceAll((_, at) -> at <= place ? at : at + others.size());
        var longer = new ArrayList<>(all);
        longer.addAll(place, others);
        return new Definitions(List.copyOf(longer), bound, reads);
    }

    /** Without what no standing name and none of these queries needs. */
    public Definitions keptFor(List<Query> queries, Outliner outliner) {
        var needed = new BitSet();
        mark(needed, all.stream().map(Definition::name).toList(), all.size());
        var bound = new TreeMap<Digest, Integer>();
        var read = new TreeMap<Digest, SortedMap<String, Planner.Results>>();
        for (Query query : queries) {
            Collection<String> names = outliner.of(query.sql()).mentions();
            Digest key = key(query);
            if (reads.containsKey(key)) read.put(key, reads.get(key));
            if (bindings.get(key) instanceof Integer place) {
                mark(needed, names, place);
                bound.put(key, place);
            } else
                for (int place = 0; place < all.size(); place++)
                    if (names.contains(all.get(place).name().toLowerCase(Locale.ROOT))) needed.set(place);
        }
        withTheirUses(needed, outliner);
        bound.replaceAll((_, place) -> needed.get(0, place).cardinality());
        return new Definitions(at(needed), bound, read);
    }

    /** With no text of this name. */
    public Definitions without(String name) {
        var kept = new BitSet();
        for (int place = 0; place < all.size(); place++)
            kept.set(place, !all.get(place).name().equals(name));
        var bound = new TreeMap<>(bindings);
        bound.replaceAll((_, place) -> kept.get(0, place).cardinality());
        return new Definitions(at(kept), bound, reads);
    }

    public List<Definition> at(BitSet places) {
        return places.stream().mapToObj(all::get).toList();
    }

    private void mark(BitSet places, Collection<String> names, int place) {
        var sought = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        sought.addAll(names);
        for (int index = place - 1; index >= 0 && !sought.isEmpty(); index--)
            if (sought.remove(all.get(index).name())) places.set(index);
    }

    private BitSet withTheirUses(BitSet places, Outliner outliner) {
        for (int place = places.length() - 1; place >= 0; place = places.previousSetBit(place - 1))
            mark(places, outliner.of(all.get(place).sql()).mentions(), place);
        return places;
    }
}
