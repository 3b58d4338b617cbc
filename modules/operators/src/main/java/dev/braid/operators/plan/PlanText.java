package dev.braid.operators.plan;

import dev.braid.frame.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Writes out what the stages of a plan compute, for people to read. */
public final class PlanText {
    private static final int MOST_CONSTANT_CHARS = 200;

    private PlanText() {}

    /** A heading for each stage, then its numbered operators. {@code $n} is a column, and {@code #n} an operator. */
    public static String describe(QueryPlan plan) {
        var text = new StringBuilder();
        for (int index = 0; index < plan.stages().size(); index++) {
            Stage stage = plan.stages().get(index);
            text.append("stage %d: %s\n".formatted(index, heading(stage)));
            for (String line : operators(stage)) text.append("  ").append(line).append('\n');
        }
        return text.toString();
    }

    /** A line for each operator. */
    public static List<String> operators(Stage stage) {
        var lines = new ArrayList<String>();
        for (Operator operator : Program.decode(stage.program()).operators())
            lines.add("#" + lines.size() + " " + operator(stage, operator));
        return lines;
    }

    private static String heading(Stage stage) {
        var notes = new ArrayList<>(List.of(stage.scope().name().toLowerCase(Locale.ROOT)));
        if (stage.reach().regions() != null)
            notes.add("regions " + stage.reach().regions());
        if (stage.reach().sites() != null) notes.add("sites " + stage.reach().sites());
        if (!stage.reach().exceptRegions().isEmpty())
            notes.add("not regions " + stage.reach().exceptRegions());
        if (!stage.reach().exceptSites().isEmpty())
            notes.add("not sites " + stage.reach().exceptSites());
        if (stage.historyWindows() == Stage.UNBOUNDED) notes.add("unbounded history");
        else if (stage.historyWindows() > 0) notes.add(stage.historyWindows() + " s of history");
        if (stage.splittable()) notes.add("splittable");
        return String.join(", ", notes);
    }

    private static String operator(Stage stage, Operator operator) {
        return switch (operator) {
            case Operator.Scan _ ->
                "scan " + (stage.queryRead() instanceof String query ? "the results of " + query : stage.stream());
            case Operator.Input(int index) -> edge(stage.inputs().get(index));
            case Operator.Values values -> values.rows().size() + " fixed rows";
            case Operator.Filter(int input, Expr condition) -> "filter #" + input + " " + expr(condition);
            case Operator.Project(int input, var columns) -> "project #" + input + " " + exprs(columns);
            case Operator.Unnest(int input, int column, String separator) ->
                "unnest #%d $%d by '%s'".formatted(input, column, separator);
            case Operator.Aggregate(int input, var keys, var calls) ->
                "aggregate #" + input + " by " + exprs(keys) + " " + calls(calls);
            case Operator.Merge merge -> "merge #" + merge.input();
            case Operator.Slide(int input, int oldest, int newest) ->
                "slide #%d from %d to %d s ago".formatted(input, oldest, newest);
            case Operator.Panes(int input, Rollup rollup) ->
                "panes of #%d, %d s each, from %d to %d s ago"
                        .formatted(input, rollup.paneWindows(), rollup.oldest(), rollup.newest());
            case Operator.Sequence(int input, var groups, var _, var succession) ->
                switch (succession) {
                    case Succession.Lag(int column, int offset, int range, var _) ->
                        "lag #%d by %s: $%d of %d before, within %d s".formatted(input, groups, column, offset, range);
                    case Succession.Carry _ -> "join as of, over both sides #%d by %s".formatted(input, groups);
                    case Succession.Sessions(int gap, int longest) ->
                        "sessions #%d by %s: gap %d s, at most %d s".formatted(input, groups, gap, longest);
                };
            case Operator.Finish(int input) -> "finish #" + input;
            case Operator.Join(var kind, int left, int right, Match match, int keepsAllUpTo) ->
                "%s join #%d #%d on %s".formatted(kind.name().toLowerCase(Locale.ROOT), left, right, match(match))
                        + (keepsAllUpTo > 0 ? ", only of over " + keepsAllUpTo + " groups" : "");
            case Operator.JoinAggregate(int left, int right, Match match, var calls) ->
                "for each of #%d, aggregate #%d on %s %s".formatted(left, right, match(match), calls(calls));
            case Operator.Latest latest -> "latest of #" + latest.input() + " by columns " + latest.keys();
            case Operator.TopN top -> "top %d of #%d by columns %s".formatted(top.limit(), top.input(), top.groups());
            case Operator.Narrow narrow -> "one query's share of #" + narrow.input() + ": calls " + narrow.sources();
            case Operator.Bundle(var sections) -> "send " + map(sections, section -> "#" + section.input());
            case Operator.Section(int edge, int index) ->
                "section " + index + " of " + edge(stage.inputs().get(edge));
            case Operator.Union(var inputs) -> "union " + map(inputs, input -> "#" + input);
        };
    }

    private static String edge(Stage.Edge edge) {
        return "frames of stage " + edge.from() + (edge.sameRegion() ? " from this region" : " from everywhere")
                + (edge.lagWindows() > 0 ? ", " + edge.lagWindows() + " s ago" : "");
    }

    private static String match(Match match) {
        var parts = new ArrayList<>(map(match.keys(), key -> "$%d = right $%d".formatted(key.left(), key.right())));
        if (match.containment() instanceof Match.Containment(int left, int right, boolean longestOnly))
            parts.add("$%d in %sright $%d".formatted(left, longestOnly ? "longest " : "", right));
        if (match.condition() != null) parts.add(expr(match.condition()));
        return parts.toString();
    }

    private static String calls(List<AggregateCall> calls) {
        return map(
                        calls,
                        call -> call.kind()
                                + (call.fraction() == null ? "" : " " + call.fraction())
                                + (call.distinct() ? " DISTINCT" : "")
                                + exprs(call.args())
                                + (call.filter() == null ? "" : " where " + expr(call.filter())))
                .toString();
    }

    private static String exprs(List<Expr> exprs) {
        return "(" + String.join(", ", map(exprs, PlanText::expr)) + ")";
    }

    private static String expr(Expr expr) {
        return switch (expr) {
            case Expr.Ref ref -> "$" + ref.column();
            case Expr.Literal(String text, Type type) ->
                text != null && type.equals(Type.VARCHAR) ? "'" + shortened(text) + "'" : String.valueOf(text);
            case Expr.Call call -> call.op() + exprs(call.args());
            case Expr.UserCall call -> call.className() + "." + call.method() + exprs(call.args());
        };
    }

    private static String shortened(String text) {
        if (text.codePointCount(0, text.length()) <= MOST_CONSTANT_CHARS) return text;
        return text.substring(0, text.offsetByCodePoints(0, MOST_CONSTANT_CHARS)) + "…";
    }

    private static <T> List<String> map(List<T> items, Function<T, String> text) {
        return items.stream().map(text).toList();
    }
}
