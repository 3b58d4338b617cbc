package dev.braid.operators.expr;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Computes expressions over chunks, a function at a time. What they have in common is computed once. */
public final class Evaluator {
    /** Fills the slot {@code target} from other slots. */
    record Step(Kernel kernel, int[] sources, Vector[] args, int target) {}

    /** An input column's slot. */
    record Binding(int column, int slot) {}

    private final Vector[] slots;
    private final Binding[] bindings;
    private final Step[] steps;
    private final int[] results;

    /** @param window gives the window being run */
    public Evaluator(List<Expr> exprs, LongSupplier window) {
        var compiler = new ExprCompiler(window);
        results = new int[exprs.size()];
        for (int i = 0; i < results.length; i++) results[i] = compiler.slotOf(exprs.get(i));
        slots = compiler.slots.toArray(new Vector[0]);
        bindings = compiler.bindings.toArray(new Binding[0]);
        steps = compiler.steps.toArray(new Step[0]);
        shareVectors();
    }

    /** For {@link #test}. */
    public static Evaluator ofCondition(Expr condition, LongSupplier window) {
        return new Evaluator(List.of(ExprAnalysis.isTrue(condition)), window);
    }

    /** Lets a step write over a result that nothing reads any more, so that a long expression stays in the cache. */
    private void shareVectors() {
        var lastReaders = new int[slots.length];
        for (int s = 0; s < steps.length; s++) for (int source : steps[s].sources()) lastReaders[source] = s;
        for (int result : results) lastReaders[result] = steps.length;
        var writers = new ArrayList<Integer>();
        for (int s = 0; s < steps.length; s++) {
            int target = steps[s].target();
            for (int w = 0; w < writers.size(); w++) {
                int earlier = writers.get(w);
                if (lastReaders[earlier] >= s || !slots[earlier].type().equals(slots[target].type())) continue;
                slots[target] = slots[earlier];
                writers.remove(w);
                break;
            }
            writers.add(target);
        }
    }

    /** The results, good until the next call and while the input is. */
    public Chunk evaluate(Chunk input) {
        for (Binding binding : bindings) slots[binding.slot()] = input.column(binding.column());
        for (Step step : steps) {
            Vector[] args = step.args();
            for (int i = 0; i < args.length; i++) args[i] = slots[step.sources()[i]];
            run(step.kernel(), args, slots[step.target()], input.size());
        }
        return new Chunk(slots, input.size()).pick(results);
    }

    /** For a single boolean expression, 1 where it is true and 0 where it is false or null. */
    public long[] test(Chunk input) {
        return evaluate(input).column(0).values();
    }

    static void run(Kernel kernel, Vector[] args, Vector out, int count) {
        out.reset(count);
        if (kernel.strict()) for (Vector arg : args) if (arg.hasNulls()) or(arg.nulls(), out.writableNulls(), count);
        kernel.apply(args, out, count);
        out.zeroNulls(count);
    }

    private static void or(long[] source, long[] target, int count) {
        for (int i = 0; i < count; i++) target[i] |= source[i];
    }
}
