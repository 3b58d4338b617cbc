package dev.braid.operators.expr;

import dev.braid.frame.Net;
import dev.braid.frame.Type;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.function.FunctionCalls;
import dev.braid.operators.function.FunctionClasses;
import dev.braid.operators.function.Signature;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.UserFunction;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Vector;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls a {@link UserFunction}, in another process. */
final class UserMethod extends ReportingKernel {
    private final Signature signature;
    private final MethodTypeDesc types;

    /** The result for arguments that are all constant, once that is known. */
    private @Nullable List<@Nullable Object> constant;

    UserMethod(Expr.UserCall call) {
        List<MethodTypeDesc> found = FunctionClasses.signatures(call.className(), call.method()).stream()
                .filter(method -> method.parameterCount() == call.args().size())
                .toList();
        if (found.size() != 1)
            throw new QueryLimitException(call.className() + "." + call.method()
                    + " can't be loaded on this node, as exactly one public static method marked @UserFunction."
                    + " Install its jar on all.");
        types = found.getFirst();
        signature = new Signature(call.className(), call.method(), types.descriptorString());
        typeOf(types.returnType());
    }

    Type parameterType(int index) {
        return typeOf(types.parameterType(index));
    }

    private Type typeOf(ClassDesc java) {
        if (Signature.typeOf(java) instanceof Type type) return type;
        throw new QueryLimitException(signature.method() + " uses a " + java.displayName() + ", which no column holds");
    }

    @Override
    public void apply(Vector[] args, Vector out, int count) {
        var rows = new int[count];
        int wanted = 0;
        for (int row = 0; row < count; row++) if (!out.isNull(row)) rows[wanted++] = row;
        if (wanted > 0 && args.length > 0 && Stream.of(args).allMatch(Vector::isConstant)) {
            if (constant == null) constant = call(args, rows, 0, 1);
            for (int i = 0; i < wanted; i++) set(out, rows[i], constant.getFirst());
            return;
        }
        for (int done = 0; done < wanted; ) {
            if (done > 0) progress.run();
            for (Object result : call(args, rows, done, wanted)) set(out, rows[done++], result);
        }
    }

    /** The results for the first few of these rows. */
    private List<@Nullable Object> call(Vector[] args, int[] rows, int from, int to) {
        var calls = new FunctionCalls(signature);
        var values = new Object[args.length];
        for (int next = from; next < to && (next == from || !calls.isFull()); next++) {
            for (int i = 0; i < values.length; i++) values[i] = Boxes.getPresent(args[i], rows[next]);
            calls.add(values);
        }
        return calls.make();
    }

    private void set(Vector out, int row, @Nullable Object result) {
        if (result instanceof Double number && !Double.isFinite(number)) result = null;
        if (result instanceof Net net)
            result = net.truncate(net.isV6() ? 128 : 32).unmapped();
        Boxes.set(out, row, result == null ? null : Casts.convert(result, out.type(), out.type()));
        if (result instanceof String text) made.accept(text.length());
    }
}
