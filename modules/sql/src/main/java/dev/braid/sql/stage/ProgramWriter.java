package dev.braid.sql.stage;

import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Stage;
import dev.braid.sql.algebra.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lists the operators of one stage, each once, and lags the edges whose current window the stage doesn't need. */
final class ProgramWriter {
    private final List<Operator> operators = new ArrayList<>();
    private final List<PlanStep> edges = new ArrayList<>();
    private final Set<PlanStep> neededAtOnce = new HashSet<>();
    private final int historyWindows;
    private PlanStep.@Nullable Source source;

    ProgramWriter(PlanStep last) {
        findNeededAtOnce(last);
        write(last);
        historyWindows = history(last);
    }

    List<Operator> operators() {
        return operators;
    }

    List<PlanStep> edges() {
        return edges;
    }

    /** An edge that is needed at once as well as later is read once, and kept. */
    int lagWindows(PlanStep edge) {
        return neededAtOnce.contains(edge) ? 0 : 1;
    }

    int historyWindows() {
        return historyWindows;
    }

    PlanStep.@Nullable Source source() {
        return source;
    }

    private void findNeededAtOnce(PlanStep step) {
        if (step.isEdge()) neededAtOnce.add(step);
        else if (edgeReadLater(step) == null) step.inputs().forEach(this::findNeededAtOnce);
    }

    /** The edge under a slide that leaves out the current window, if nothing between them depends on the window. */
    private static @Nullable PlanStep edgeReadLater(PlanStep step) {
        if (!(step.operator() instanceof Operator.Slide slide) || slide.newest() == 0) return null;
        PlanStep below = step.input();
        while (below.operator() instanceof Operator.Merge) below = below.input();
        return below.isEdge() ? below : null;
    }

    private int lagBelow(PlanStep step) {
        PlanStep edge = edgeReadLater(step);
        return edge == null ? 0 : lagWindows(edge);
    }

    private int history(PlanStep step) {
        if (step.isEdge()) return 0;
        if (step.operator() instanceof Operator.Latest) return isKeptAtSites(step) ? 0 : Stage.UNBOUNDED;
        if (step.operator() instanceof Operator.Panes) return isSumOfSites(step.input()) ? 0 : Stage.UNBOUNDED;
        long below = step.inputs().stream().mapToInt(this::history).max().orElse(0);
        int own = step.operator().historyWindows() - lagBelow(step);
        return (int) Math.min(Stage.UNBOUNDED, below + own);
    }

    /** Whether a runner can be seeded with this table: see {@link dev.braid.operators.plan.TableBranch}. */
    private static boolean isKeptAtSites(PlanStep latest) {
        PlanStep changes = latest.input().input();
        return changes.comesFromSites() || changes.isUnionOfSites();
    }

    private static boolean isSumOfSites(PlanStep step) {
        boolean onlyCombines =
                step.isEdge() || step.operator() instanceof Operator.Merge || step.operator() instanceof Operator.Union;
        return step.comesFromSites() || (onlyCombines && step.inputs().stream().allMatch(ProgramWriter::isSumOfSites));
    }

    private int write(PlanStep step) {
        if (step.isEdge()) return Lists.intern(operators, new Operator.Input(Lists.intern(edges, step)));
        if (step.source() != null) source = step.source();
        List<Integer> inputs = Lists.map(step.inputs(), this::write);
        Operator operator = step.operator();
        if (operator instanceof Operator.Slide slide) {
            int lag = lagBelow(step);
            if (slide.oldest() == lag) return inputs.getFirst();
            operator = new Operator.Slide(0, slide.oldest() - lag, slide.newest() - lag);
        }
        return Lists.intern(operators, inputs.isEmpty() ? operator : reading(inputs, operator));
    }

    private static Operator reading(List<Integer> inputs, Operator operator) {
        if (operator instanceof Operator.Union) return new Operator.Union(inputs);
        Iterator<Integer> each = inputs.iterator();
        return operator.withInputs(_ -> each.next());
    }
}
