package dev.braid.sql.algebra;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Rollup;
import dev.braid.sql.script.Position;
import dev.braid.wire.Windows;

/** Makes a relation give, in each window, the rows that it gave some windows before. */
public final class Delay {
    private final int windows;
    private final Position at;

    private Delay(int windows, Position at) {
        this.windows = windows;
        this.at = at;
    }

    public static Rel of(Rel rel, int windows, Position at) {
        return new Delay(windows, at).apply(rel);
    }

    /** Delays the rows that an aggregate reads, where it can, rather than keep a copy of each second's result. */
    private Rel apply(Rel rel) {
        if (rel instanceof Rel.Span span && span.bounds().rounds())
            throw at.refuse(
                    "this window's start is rounded, so it can't be paired by its bounds; give it a longer slide, or use LAGGED with a delay");
        if (rel instanceof Rel.Span span)
            return new Rel.Span(span.input(), span.bounds().delayed(windows), span.at());
        if (rel instanceof Rel.Calc calc)
            return new Rel.Calc(
                    apply(calc.input()),
                    Lists.map(calc.filters(), this::earlier),
                    Lists.map(calc.columns(), this::earlier));
        if (rel instanceof Rel.Unnest) return rel.withInputs(this::apply);
        if (rel instanceof Rel.Aggregate aggregate)
            return new Rel.Aggregate(
                    apply(aggregate.input()),
                    Lists.map(aggregate.keys(), this::earlier),
                    Lists.map(aggregate.calls(), call -> Exprs.map(call, this::earlier)));
        return new Rel.Span(rel, Rollup.bySeconds(windows, windows), at);
    }

    private Expr earlier(Expr expr) {
        Expr then = Expr.call(Op.SUBTRACT, Type.TIMESTAMP, Exprs.WINDOW_START, Expr.of(Windows.startMillis(windows)));
        return Exprs.mapLeaves(expr, leaf -> leaf.equals(Exprs.WINDOW_START) ? then : leaf);
    }
}
