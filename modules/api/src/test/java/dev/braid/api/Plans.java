package dev.braid.api;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SqlException;
import dev.braid.operators.plan.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Stands in for the SQL planner. Each word of a script is one statement: {@code shape:name}, or {@code shape:name!} to replace. */
final class Plans implements Planner {
    static final String LANTERNET = "stream:pings regional:anomalies global:worst light:health";

    @Override
    public List<Declaration> plan(List<String> earlier, String script) {
        var declarations = new ArrayList<Declaration>();
        for (String word : script.strip().split("\\s+")) {
            String[] parts = word.split(":");
            if (parts.length != 2) throw new SqlException(1, script.indexOf(word) + 1, "what is " + word + "?");
            String name = parts[1].replace("!", "");
            declarations.add(
                    switch (parts[0]) {
                        case "stream" ->
                            new DeclaredStream(
                                    name,
                                    word,
                                    StreamDefinition.withDefaultGraces(
                                            name, Schema.of(new Field("ts", Type.TIMESTAMP, false))));
                        case "lenient" ->
                            new DeclaredStream(
                                    name,
                                    word,
                                    new StreamDefinition(
                                            name,
                                            Schema.of(new Field("ts", Type.TIMESTAMP, false)),
                                            5000,
                                            10_000,
                                            300_000,
                                            0));
                        case "view" -> new DeclaredName(name, word, false);
                        default -> new DeclaredQuery(name, word, plan(parts[0]), word.endsWith("!"));
                    });
        }
        return declarations;
    }

    @Override
    public List<Outline> outline(String script) {
        return plan(List.of(), script).stream()
                .map(declared -> switch (declared) {
                    case DeclaredStream _ -> new Outline(Outline.Kind.STREAM, declared.name(), Set.of());
                    case DeclaredQuery _ -> new Outline(Outline.Kind.QUERY, declared.name(), Set.of());
                    default -> new Outline(Outline.Kind.OTHER, declared.name(), Set.of());
                })
                .toList();
    }

    static QueryPlan plan(String shape) {
        var stages = new ArrayList<Stage>();
        var reach = shape.equals("nowhere") ? new Stage.Reach(List.of("typo"), null) : Stage.Reach.EVERYWHERE;
        stages.add(new Stage(
                Stage.Scope.SITE,
                shape.equals("unfed") ? "more" : "pings",
                reach,
                List.of(),
                0,
                false,
                shape.equals("table")
                        ? program(new Operator.Scan(Schema.of(new Field("ts", Type.TIMESTAMP, false))))
                        : new byte[200]));
        if (!shape.equals("direct"))
            add(
                    stages,
                    Stage.Scope.REGION,
                    shape.equals("regional") ? 30 : shape.equals("table") ? Stage.UNBOUNDED : 0);
        if (shape.equals("global")) add(stages, Stage.Scope.GLOBAL, 0);
        add(stages, Stage.Scope.FINAL, 0);
        return new QueryPlan(
                1,
                Schema.of(new Field("n", Type.BIGINT, true)),
                stages,
                shape.equals("impatient")
                        ? new QueryOptions(QueryOptions.RegionalFeeds.OFF, 5000, 0)
                        : QueryOptions.DEFAULT);
    }

    private static void add(List<Stage> stages, Stage.Scope scope, int history) {
        boolean splittable = scope != Stage.Scope.FINAL;
        var edge = new Stage.Edge(stages.size() - 1, scope == Stage.Scope.REGION, splittable, 0);
        byte[] program = history == Stage.UNBOUNDED
                ? program(
                        new Operator.Input(0),
                        new Operator.Merge(0, List.of(0)),
                        new Operator.Latest(1, List.of(0), List.of(), null))
                : new byte[200];
        stages.add(new Stage(scope, null, Stage.Reach.EVERYWHERE, List.of(edge), history, splittable, program));
    }

    /** The placer reads the programs that lead to a table. */
    private static byte[] program(Operator... operators) {
        return new Program(List.of(operators), List.of(), List.of()).encode();
    }
}
