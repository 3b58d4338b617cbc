package dev.braid.operators.plan;

import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A query that filters a table on a site or region in its key has that filter at the sites, so as not to wait for the others. It still reads
 * the same table as any other query: each trio's share passes such a filter whole, or the query doesn't read that trio.
 */
public final class PlaceFilters {
    private static final Pattern PLACE = Pattern.compile("(site|region)(:VARCHAR0)?");

    private PlaceFilters() {}

    /** The plan without those filters below one of its tables, or the same plan if it has none. */
    public static QueryPlan liftedFrom(QueryPlan plan, List<TableBranch> branches) {
        var stages = new ArrayList<>(plan.stages());
        for (TableBranch branch : branches) {
            List<String> columns = Provenance.ofOutput(plan, branch.siteStage(), Provenance.Detail.EXACT)
                    .columns();
            if (branch.kept() instanceof Operator.Latest latest
                    && latest.keys().stream()
                            .anyMatch(key -> PLACE.matcher(columns.get(key)).matches()))
                stages.set(branch.siteStage(), lifted(plan.stages().get(branch.siteStage())));
        }
        return stages.equals(plan.stages())
                ? plan
                : new QueryPlan(plan.encodingVersion(), plan.output(), List.copyOf(stages), plan.options());
    }

    private static Stage lifted(Stage stage) {
        Program program = Program.decode(stage.program());
        var operators = new ArrayList<>(program.operators());
        for (int index = 0; index < operators.size(); index++) {
            if (!(operators.get(index) instanceof Operator.Filter(int input, Expr condition))
                    || !(operators.get(input) instanceof Operator.Scan(Schema schema))) continue;
            List<Expr> terms = condition instanceof Expr.Call(Op op, List<Expr> args, var _) && op == Op.AND
                    ? args
                    : List.of(condition);
            List<Expr> rest = terms.stream()
                    .filter(term -> !namesPlaces(term, schema.size() + 1))
                    .toList();
            if (rest.size() == terms.size()) return stage;

            if (rest.isEmpty()) remove(operators, index, input);
            else
                operators.set(
                        index,
                        new Operator.Filter(
                                input, rest.size() == 1 ? rest.getFirst() : new Expr.Call(Op.AND, rest, Type.BOOLEAN)));
            byte[] lifted = new Program(operators, program.sliceKeys(), program.order()).encode();
            return new Stage(
                    stage.scope(),
                    stage.stream(),
                    Stage.Reach.EVERYWHERE,
                    stage.inputs(),
                    0,
                    stage.splittable(),
                    lifted);
        }
        return stage;
    }

    private static void remove(List<Operator> operators, int index, int input) {
        operators.remove(index);
        operators.replaceAll(
                operator -> operator.withInputs(read -> read == index ? input : read > index ? read - 1 : read));
    }

    /** Whether a stage's {@link Stage.Reach} says exactly where it holds. */
    private static boolean namesPlaces(Expr term, int siteColumn) {
        if (!(term instanceof Expr.Call(Op op, List<Expr> args, var _))) return false;
        if (op == Op.NOT) return lists(args.getFirst(), siteColumn);
        if (op == Op.OR)
            return term.terms().stream()
                                    .filter(Expr.Ref.class::isInstance)
                                    .distinct()
                                    .count()
                            == 1
                    && args.stream().allMatch(arg -> lists(arg, siteColumn));
        return lists(op == Op.NOT_EQUAL ? new Expr.Call(Op.EQUAL, args, Type.BOOLEAN) : term, siteColumn);
    }

    private static boolean lists(Expr term, int siteColumn) {
        if (!(term instanceof Expr.Call(Op op, List<Expr> args, var _)) || (op != Op.EQUAL && op != Op.IN))
            return false;
        List<Expr> others = args.stream()
                .filter(arg -> !(arg instanceof Expr.Literal literal && literal.text() != null))
                .toList();
        return others.size() == 1
                && (op == Op.EQUAL || others.getFirst().equals(args.getFirst()))
                && others.getFirst() instanceof Expr.Ref ref
                && ref.column() >= siteColumn;
    }
}
