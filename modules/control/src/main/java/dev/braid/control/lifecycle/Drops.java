package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.Refusal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/** Takes a stream, view, table or function out of the catalog, unless something uses it. */
final class Drops {
    private Drops() {}

    static void drop(Draft draft, String name, List<Query> queries, Outliner outliner) {
        Definitions definitions = draft.definitions;
        if (definitions.find(name, definitions.all().size()) < 0) return;

        var users = new TreeSet<String>();
        users.addAll(definitionsUsing(definitions, name, outliner));
        users.addAll(queriesUsing(draft, name, queries, outliner));
        if (!users.isEmpty())
            throw new Refusal(
                    409, name + " is used by " + String.join(", ", users) + "; drop or replace what uses it first");

        List<String> sites = draft.topology.sites().stream()
                .filter(site -> site.feeds(name, Query.NEXT_ID))
                .map(Site::name)
                .toList();
        boolean isStream = draft.streams.removeIf(stream -> stream.name().equals(name));
        if (isStream && !sites.isEmpty())
            throw new Refusal(
                    409,
                    name + " is ingested at " + String.join(", ", sites) + ", whose saved rows need its definition");

        draft.keyedTables.removeIf(table -> table.name().equals(name));
        draft.definitions = definitions.without(name);
    }

    private static List<String> definitionsUsing(Definitions definitions, String name, Outliner outliner) {
        return definitions.all().stream()
                .map(Definitions.Definition::name)
                .filter(other -> !other.equals(name))
                .filter(other ->
                        reaches(definitions, List.of(other), definitions.all().size(), name, outliner))
                .map(other -> "the view " + other)
                .toList();
    }

    private static List<String> queriesUsing(Draft draft, String name, List<Query> queries, Outliner outliner) {
        var users = new ArrayList<String>();
        for (Query query : queries) {
            Definitions definitions = draft.definitions;
            int place = definitions
                    .bindings()
                    .getOrDefault(Definitions.key(query), definitions.all().size());
            if (reaches(definitions, outliner.of(query.sql()).mentions(), place, name, outliner))
                users.add("the query " + query.name());
        }

        return users;
    }

    private static boolean reaches(
            Definitions definitions, Collection<String> names, int place, String name, Outliner outliner) {
        return definitions.at(definitions.reached(names, place, outliner)).stream()
                .anyMatch(reached -> reached.name().equals(name));
    }
}
