package dev.braid.operators.plan;

import dev.braid.frame.Field;
import dev.braid.wire.Digest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A LATEST whose rows come straight from a site stage. Each trio keeps its own newest row for each key, and a runner is
 * seeded from those, so the stage needs no unbounded history.
 *
 * @param id names the rows, the key and the order, whatever query reads them
 * @param stage the stage that reads it
 * @param operator the index of the {@link Operator.Latest} in that stage's program
 * @param edge the input of that stage that brings its changes
 * @param siteStage the stage that makes those
 */
public record LatestTable(
        String id, int stage, int operator, int edge, int siteStage, List<Integer> keys, List<SortKey> order) {
    /** A stage with unbounded history has none: it keeps checkpoints of its whole state instead. */
    public static List<LatestTable> of(QueryPlan plan) {
        var tables = new ArrayList<LatestTable>();
        for (int index = 0; index < plan.stages().size(); index++) {
            Stage stage = plan.stages().get(index);
            if (stage.historyWindows() == Stage.UNBOUNDED || !mentionsLatest(stage)) continue;
            List<Operator> operators = Program.decode(stage.program()).operators();
            for (int operator = 0; operator < operators.size(); operator++)
                if (find(plan, index, operators, operator) instanceof LatestTable table) tables.add(table);
        }
        return List.copyOf(tables);
    }

    /** Nodes ask on their loop, so most programs must not be decoded. */
    private static boolean mentionsLatest(Stage stage) {
        return new String(stage.program(), StandardCharsets.ISO_8859_1).contains(Operator.Latest.class.getSimpleName());
    }

    private static @Nullable LatestTable find(QueryPlan plan, int stage, List<Operator> operators, int operator) {
        if (!(operators.get(operator) instanceof Operator.Latest latest)) return null;
        Operator below = operators.get(latest.input());
        if (below instanceof Operator.Slide slide) below = operators.get(slide.input());
        if (!(below instanceof Operator.Input(int edge))) return null;
        int siteStage = plan.stages().get(stage).inputs().get(edge).from();
        Stage source = plan.stages().get(siteStage);
        List<Operator> changes = Program.decode(source.program()).operators();
        List<Integer> order = latest.order().stream().map(SortKey::column).toList();
        String id = Digest.of(source.stream() + " " + Lineage.of(changes, changes.size() - 1) + " " + latest.keys()
                        + " " + order)
                .toString();
        return new LatestTable(id, stage, operator, edge, siteStage, latest.keys(), latest.order());
    }

    /**
     * What a site stage's rows are, in terms of the names of its stream's columns, so that a table keeps its id when the stream
     * gains one. Ids name files, so this text must stay the same in later releases.
     */
    private record Lineage(List<String> steps, List<String> columns) {
        static Lineage of(List<Operator> operators, int index) {
            return switch (operators.get(index)) {
                case Operator.Scan scan -> {
                    var names = new ArrayList<>(
                            scan.schema().fields().stream().map(Field::name).toList());
                    names.addAll(List.of("source", "site", "region"));
                    yield new Lineage(List.of(), names);
                }
                case Operator.Values values ->
                    new Lineage(
                            List.of(values.rows().toString()),
                            numbered("value", values.types().size()));
                case Operator.Filter filter -> {
                    Lineage input = of(operators, filter.input());
                    yield input.then(input.text(filter.condition()));
                }
                case Operator.Project project -> {
                    Lineage input = of(operators, project.input());
                    yield new Lineage(
                            input.steps,
                            project.columns().stream().map(input::text).toList());
                }
                case Operator.Join join ->
                    paired(operators, join.left(), join.right()).then(join.kind() + " " + join.match());
                case Operator.JoinAggregate join -> {
                    Lineage left = of(operators, join.left());
                    var columns = new ArrayList<>(left.columns);
                    columns.addAll(numbered("aggregate", join.calls().size()));
                    yield new Lineage(paired(operators, join.left(), join.right()).steps, columns)
                            .then(join.match() + " " + join.calls());
                }
                // The rest can only make a fixed table.
                case Operator _ ->
                    new Lineage(List.of(operators.subList(0, index + 1).toString()), List.of());
            };
        }

        private static Lineage paired(List<Operator> operators, int left, int right) {
            Lineage one = of(operators, left);
            Lineage other = of(operators, right);
            return new Lineage(
                    Stream.concat(one.steps.stream(), other.steps.stream()).toList(),
                    Stream.concat(one.columns.stream(), other.columns.stream()).toList());
        }

        private static List<String> numbered(String kind, int count) {
            return IntStream.range(0, count).mapToObj(number -> kind + number).toList();
        }

        private Lineage then(String step) {
            return new Lineage(Stream.concat(steps.stream(), Stream.of(step)).toList(), columns);
        }

        private String text(Expr expr) {
            return switch (expr) {
                        case Expr.Ref ref ->
                            ref.column() < columns.size() ? columns.get(ref.column()) : "#" + ref.column();
                        case Expr.Literal literal ->
                            literal.text() == null ? "NULL" : literal.text().length() + "'" + literal.text();
                        case Expr.Call call -> call.op() + texts(call.args());
                        case Expr.UserCall call -> call.className() + "." + call.method() + texts(call.args());
                    }
                    + ":" + expr.type().kind() + expr.type().scale();
        }

        private String texts(List<Expr> args) {
            return args.stream().map(this::text).toList().toString();
        }

        @Override
        public String toString() {
            return steps + " " + columns;
        }
    }
}
