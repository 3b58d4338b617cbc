package dev.braid.operators.expr;

import dev.braid.frame.Type;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Vector;
import org.jspecify.annotations.Nullable;

/** A function that is simpler written for one row of {@link Boxes boxed} values, none null. */
abstract class RowKernel extends ReportingKernel {
    /** In characters. About a millisecond's work. */
    static final int WORK_BETWEEN_REPORTS = 1 << 20;

    /** Any value that {@link Casts} can bring to the result's type, or null. */
    abstract @Nullable Object compute(Object[] args, Type result);

    @Override
    public void apply(Vector[] args, Vector out, int count) {
        var values = new Object[args.length];
        long work = 0;
        for (int row = 0; row < count; row++) {
            if (out.isNull(row)) continue;
            for (int i = 0; i < values.length; i++) values[i] = Boxes.getPresent(args[i], row);
            Object result = compute(values, out.type());
            Boxes.set(out, row, result == null ? null : Casts.convert(result, out.type(), out.type()));
            if (result instanceof String text) made.accept(text.length());
            for (Object value : values) if (value instanceof String text) work += text.length();
            if (work < WORK_BETWEEN_REPORTS) continue;
            work = 0;
            progress.run();
        }
    }
}
