package dev.braid.operators.plan;

import dev.braid.frame.Field;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which queries read which. A name may have several plans, as while it is being replaced. */
public final class QueryGraph {
    private final SequencedMap<String, Set<String>> inputs = new LinkedHashMap<>();

    public QueryGraph add(String name, QueryPlan plan) {
        inputs.computeIfAbsent(name, _ -> new TreeSet<>()).addAll(plan.queriesRead());
        return this;
    }

    /** Why some queries, each with one plan, can't run together. Null if they can. */
    public static @Nullable String problemAmong(Map<String, QueryPlan> plans) {
        var graph = new QueryGraph();
        plans.forEach(graph::add);
        for (Map.Entry<String, QueryPlan> reader : plans.entrySet()) {
            if (graph.cycleThrough(reader.getKey()) instanceof String cycle) return cycle;
            for (String input : reader.getValue().queriesRead())
                if (mismatch(reader.getKey(), reader.getValue(), input, Objects.requireNonNull(plans.get(input)))
                        instanceof String reason) return reason;
        }
        return null;
    }

    /** Why a reader can't go on with this plan of its input, or null if it can. */
    public static @Nullable String mismatch(String reader, QueryPlan plan, String input, QueryPlan inputsPlan) {
        for (ResultInput read : ResultInput.all(plan)) {
            if (!read.query().equals(input)) continue;
            if (read.lackingIn(inputsPlan.output()) instanceof Field field)
                return reader + " reads the column " + field.name() + " " + field.type() + " of " + input
                        + ", which would no longer have it; replace or drop " + reader + " first";
            if (inputsPlan.latenessWindows() > plan.latenessWindows())
                return input + " would allow more lateness than " + reader + ", which reads it; give " + reader
                        + " as much first";
        }
        return null;
    }

    /** Null unless a query comes to read itself. */
    public @Nullable String cycleThrough(String name) {
        return below(name).contains(name)
                ? name + " would read its own results"
                        + inputsOf(name).stream()
                                .filter(input ->
                                        !input.equals(name) && below(input).contains(name))
                                .findFirst()
                                .map(input -> ", through " + input)
                                .orElse("")
                : null;
    }

    /** All that a query reads, directly or not. */
    public SortedSet<String> below(String name) {
        var found = new TreeSet<String>();
        for (var open = new ArrayDeque<>(inputsOf(name)); !open.isEmpty(); ) {
            String next = open.remove();
            if (found.add(next)) open.addAll(inputsOf(next));
        }
        return found;
    }

    /** All that read any of these, directly or not. */
    public List<String> above(Collection<String> names) {
        return inputs.keySet().stream()
                .filter(name -> !Collections.disjoint(below(name), names))
                .toList();
    }

    /** Puts each query after those that it reads, since it has more below it than any of them. */
    public Comparator<String> inputsFirst() {
        return Comparator.comparingInt(name -> below(name).size());
    }

    private Set<String> inputsOf(String name) {
        return inputs.getOrDefault(name, Set.of());
    }
}
