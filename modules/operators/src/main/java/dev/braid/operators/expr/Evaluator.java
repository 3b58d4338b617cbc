package dev.braid.operators.expr;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes expressions over chunks, a function at a time. What they have in common is computed once. */
public final class Evaluator {
    /** Fills the slot {@code target} from other slots. */
    record Step(Kernel kernel, int[] sources, Vector[] args, int target) {}

    /** An input column's slot. */
    record Binding(int column, int slot) {}

    /** What the texts in one vector take. A short row can give a long text, so a chunk of them is not bounded by its input. */
    private static final class TextBytes {
        private final RunContext scope;
        private long held;

        TextBytes(RunContext scope) {
            this.scope = scope;
        }

        void add(int characters) {
            set(held / Character.BYTES + characters);
        }

        void set(long characters) {
            long before = held;
            held = Character.BYTES * characters;
            scope.holdTexts(held - before);
        }
    }

    private final Vector[] slots;
    private final Binding[] bindings;
    private final Step[] steps;
    private final int[] results;

    /** By step, for those that give text. Steps that share a vector share this too. */
    private final @Nullable TextBytes[] texts;

    public Evaluator(List<Expr> exprs, RunContext scope) {
        var compiler = new ExprCompiler(scope);
        results = new int[exprs.size()];
        for (int i = 0; i < results.length; i++) results[i] = compiler.slotOf(exprs.get(i));
        slots = compiler.slots.toArray(new Vector[0]);
        bindings = compiler.bindings.toArray(new Binding[0]);
        steps = compiler.steps.toArray(new Step[0]);
        shareVectors();
        texts = new TextBytes[steps.length];
        var byVector = new IdentityHashMap<Vector, TextBytes>();
        for (int s = 0; s < steps.length; s++) {
            Vector out = slots[steps[s].target()];
            TextBytes bytes = out.isText() ? byVector.computeIfAbsent(out, _ -> new TextBytes(scope)) : null;
            texts[s] = bytes;
            if (!(steps[s].kernel() instanceof ReportingKernel kernel)) continue;
            kernel.progress = scope::progress;
            if (bytes != null) kernel.made = bytes::add;
        }
    }

    /** For {@link #test}. */
    public static Evaluator ofCondition(Expr condition, RunContext scope) {
        return new Evaluator(List.of(ExprAnalysis.isTrue(condition)), scope);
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
        for (int s = 0; s < steps.length; s++) {
            Step step = steps[s];
            Vector[] args = step.args();
            for (int i = 0; i < args.length; i++) args[i] = slots[step.sources()[i]];
            Vector out = slots[step.target()];
            TextBytes bytes = texts[s];
            if (bytes != null && bytes.held > 0) {
                Arrays.fill(out.texts(), "");
                bytes.set(0);
            }
            run(step.kernel(), args, out, input.size());
            // A CASE makes no texts, but keeps those of vectors that are written over.
            if (bytes != null) bytes.set(new Chunk(new Vector[] {out}, input.size()).characters());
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
