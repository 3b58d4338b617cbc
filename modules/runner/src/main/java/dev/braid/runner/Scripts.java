package dev.braid.runner;

import dev.braid.frame.Schema;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryGraph;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SqlException;
import dev.braid.sql.ReferenceRun;
import dev.braid.sql.SqlPlanner;
import dev.braid.sql.TableEdit;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The streams, queries and tables of some SQL files, each of which may use what those before it declare. */
record Scripts(Map<String, Schema> streams, Map<String, QueryPlan> queries, Map<String, TableEdit> tables) {
    static Scripts plan(List<Path> files) throws IOException {
        var scripts = new Scripts(new LinkedHashMap<>(), new LinkedHashMap<>(), new LinkedHashMap<>());
        var earlier = new ArrayList<String>();
        for (Path file : files)
            try {
                for (Planner.Declaration declaration :
                        new SqlPlanner().reading(scripts.results()).plan(earlier, Files.readString(file))) {
                    scripts.take(file, declaration, earlier);
                }
            } catch (SqlException e) {
                throw new MalformedException(file + ": " + e.getMessage());
            } catch (CharacterCodingException _) {
                throw new MalformedException(file + " is not UTF-8 text; save it as UTF-8");
            }
        if (scripts.queries.isEmpty()) throw new MalformedException("there is no CREATE QUERY in " + files);
        if (QueryGraph.problemAmong(scripts.queries) instanceof String problem) throw new MalformedException(problem);
        return scripts;
    }

    private Map<String, Planner.Results> results() {
        var results = new LinkedHashMap<String, Planner.Results>();
        queries.forEach((name, plan) -> results.put(name, Planner.Results.of(plan)));
        return results;
    }

    /** These queries and all that they read, each after its inputs. */
    List<String> withInputs(Collection<String> names) {
        var graph = new QueryGraph();
        queries.forEach(graph::add);
        return names.stream()
                .flatMap(name -> Stream.concat(Stream.of(name), graph.below(name).stream()))
                .distinct()
                .sorted(graph.inputsFirst())
                .toList();
    }

    /** Every change to a table counts from the first window. */
    private void take(Path file, Planner.Declaration declaration, List<String> earlier) {
        switch (declaration) {
            case Planner.DeclaredQuery query -> {
                if (queries.put(query.name(), query.plan()) != null && !query.replace())
                    throw new MalformedException(file + ": an earlier file already has a query " + query.name());
                return;
            }
            case Planner.DeclaredChange change -> {
                Objects.requireNonNull(tables.get(change.name())).apply(change.change());
                return;
            }
            case Planner.Dropped _ -> throw new MalformedException(file + ": DROP is for a cluster; leave it out here");
            case Planner.DeclaredStream stream ->
                streams.put(stream.name(), stream.stream().schema());
            case Planner.DeclaredTable table ->
                tables.computeIfAbsent(table.name(), _ -> new TableEdit(table.table(), 0, Long.MAX_VALUE));
            case Planner.DeclaredName _ -> {}
        }
        earlier.add(declaration.sql());
    }

    void fillTables(ReferenceRun run) {
        tables.forEach((name, table) -> run.fillTable(name, table.frames()));
    }

    Schema stream(String name) {
        return find("stream", name, streams);
    }

    QueryPlan query(String name) {
        return find("query", name, queries);
    }

    private static <T> T find(String kind, String name, Map<String, T> declared) {
        T found = declared.get(name);
        if (found == null)
            throw new MalformedException(
                    "no " + kind + " is called " + name + "; there are " + String.join(", ", declared.keySet()));
        return found;
    }
}
