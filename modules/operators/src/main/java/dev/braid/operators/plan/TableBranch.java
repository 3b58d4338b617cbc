package dev.braid.operators.plan;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * A table whose changes come straight from a site stage, or one branch of a union of such. Each trio can keep its own share: its newest row
 * for each key, or its sums for each pane.
 *
 * @param stage the stage that reads it
 * @param operator the index of {@code kept} in that stage's program
 * @param branch its place in the union, or 0
 * @param edge the input of that stage that brings its changes. Sums may be merged on their way there.
 * @param siteStage the stage that makes those
 */
public record TableBranch(int stage, int operator, int branch, int edge, int siteStage, Operator kept) {
    private record Route(int edge, int siteStage) {}

    public static List<TableBranch> of(QueryPlan plan) {
        var tables = new ArrayList<TableBranch>();
        for (int index = 0; index < plan.stages().size(); index++) {
            Stage stage = plan.stages().get(index);
            if (!mentionsTable(stage)) continue;
            if (Program.isTooDeep(plan)) return List.of();
            List<Operator> operators = Program.decode(stage.program()).operators();
            for (int operator = 0; operator < operators.size(); operator++)
                tables.addAll(find(plan, index, operators, operator));
        }
        return List.copyOf(tables);
    }

    /** The branches of one table. None if its changes don't come straight from site stages. */
    public static List<TableBranch> at(QueryPlan plan, int stage, int operator) {
        return find(
                plan, stage, Program.decode(plan.stages().get(stage).program()).operators(), operator);
    }

    /** Nodes ask on their loop, so most programs must not be decoded. */
    public static boolean mentionsTable(Stage stage) {
        var text = new String(stage.program(), StandardCharsets.ISO_8859_1);
        return text.contains(Operator.Latest.class.getSimpleName())
                || text.contains(Operator.Panes.class.getSimpleName());
    }

    public boolean isOfPanes() {
        return kept instanceof Operator.Panes;
    }

    /** Panes are summed from the log as their readers see it. The shares of a LATEST serve readers with any lateness. */
    public long latenessOfShares(QueryPlan plan) {
        return isOfPanes() ? plan.latenessWindows() : 0;
    }

    /** Its edge, as if that came straight from the sites. */
    public Stage.Edge edgeFromSites(QueryPlan plan) {
        Stage.Edge own = plan.stages().get(stage).inputs().get(edge);
        return new Stage.Edge(siteStage, own.sameRegion(), own.sliced(), own.lagWindows());
    }

    private static List<TableBranch> find(QueryPlan plan, int stage, List<Operator> operators, int operator) {
        Operator kept = operators.get(operator);
        var routes = new ArrayList<Route>();
        boolean comesFromSites = switch (kept) {
            case Operator.Latest latest ->
                addRoutes(
                        plan,
                        stage,
                        operators,
                        operators.get(latest.input()) instanceof Operator.Slide slide ? slide.input() : latest.input(),
                        false,
                        routes);
            case Operator.Panes panes -> addRoutes(plan, stage, operators, panes.input(), true, routes);
            default -> false;
        };
        if (!comesFromSites) return List.of();
        var branches = new ArrayList<TableBranch>();
        for (Route route : routes)
            branches.add(new TableBranch(stage, operator, branches.size(), route.edge(), route.siteStage(), kept));
        return branches;
    }

    /** False if more is done to the sites' rows than to put them together. */
    private static boolean addRoutes(
            QueryPlan plan, int stage, List<Operator> operators, int index, boolean areSums, List<Route> routes) {
        return switch (operators.get(index)) {
            case Operator.Merge _ when !areSums -> false;
            case Operator.Union _, Operator.Merge _ ->
                operators.get(index).reads().stream()
                        .allMatch(input -> addRoutes(plan, stage, operators, input, areSums, routes));
            case Operator.Input(int edge) -> {
                int from = plan.stages().get(stage).inputs().get(edge).from();
                if (plan.stages().get(from).scope() == Stage.Scope.SITE)
                    yield plan.stages().get(from).queryRead() == null && routes.add(new Route(edge, from));
                if (!areSums) yield false;
                List<Operator> producer =
                        Program.decode(plan.stages().get(from).program()).operators();
                var before = new ArrayList<Route>();
                if (!addRoutes(plan, from, producer, producer.size() - 1, true, before)) yield false;
                for (Route route : before) routes.add(new Route(edge, route.siteStage()));
                yield true;
            }
            default -> false;
        };
    }
}
