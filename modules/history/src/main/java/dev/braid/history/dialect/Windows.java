package dev.braid.history.dialect;

import static java.util.stream.Collectors.joining;

import dev.braid.history.dialect.Tree.*;
import dev.braid.history.job.ValueType;
import dev.braid.history.values.Interval;
import java.util.List;

/** Translates what follows OVER. */
record Windows(Expressions expressions, List<NamedWindow> named) {
    private static final List<String> BOUNDS =
            List.of("UNBOUNDED PRECEDING", " PRECEDING", "CURRENT ROW", " FOLLOWING", "UNBOUNDED FOLLOWING");

    String of(Window written) {
        Window window = whole(written, named);
        var sql = new StringBuilder();
        if (!window.partition().isEmpty())
            sql.append(expressions.ofAll(window.partition()).stream()
                    .map(key -> Expressions.term(key.equalityKey()))
                    .collect(joining(", ", "PARTITION BY ", "")));
        if (!window.order().isEmpty())
            sql.append(window.order().stream().map(expressions::order).collect(joining(", ", " ORDER BY ", "")));
        if (window.frame() instanceof Frame frame) {
            if (BOUNDS.indexOf(frame.start().words())
                    > BOUNDS.indexOf(frame.end().words())) throw Refusal.mistake("a frame can't end before it starts");
            sql.append(" %s BETWEEN %s AND %s"
                    .formatted(frame.unit(), bound(frame.start(), frame, window), bound(frame.end(), frame, window)));
        }
        return sql.toString();
    }

    /** With what it takes from an earlier one. */
    private static Window whole(Window window, List<NamedWindow> earlier) {
        if (window.base() == null) return window;
        int place = earlier.stream().map(NamedWindow::name).toList().indexOf(window.base());
        if (place < 0) throw Refusal.mistake("there is no window " + window.base());
        Window base = whole(earlier.get(place).window(), earlier.subList(0, place));
        if (window.partition().isEmpty() && window.order().isEmpty() && window.frame() == null) return base;
        if (!window.partition().isEmpty()
                || base.frame() != null
                || (!window.order().isEmpty() && !base.order().isEmpty()))
            throw Refusal.mistake("a window can only add to " + window.base());
        return new Window(
                null, base.partition(), base.order().isEmpty() ? window.order() : base.order(), window.frame());
    }

    private String bound(Bound bound, Frame frame, Window window) {
        if (bound.offset() == null) return bound.words();
        SqlType sorted = frame.unit().equals("RANGE") && window.order().size() == 1
                ? expressions.of(window.order().getFirst().term()).type()
                : SqlType.INT8;
        boolean isTime = sorted.ladder().contains(ValueType.TIMESTAMPTZ);
        Value offset = Casts.implicit(expressions.of(bound.offset()), isTime ? SqlType.INTERVAL : SqlType.INT8);
        String plain = offset.plain() == null ? "0" : offset.plain();
        if (!offset.isConstant()
                || plain.contains("-")
                || (isTime
                        ? sorted.kind() == ValueType.DATE
                                || Interval.read(plain).months() != 0
                        : !sorted.isInteger()))
            throw Refusal.of("such a frame", "give it a whole number, or over a timestamp an interval without months");
        return offset.sql() + bound.words();
    }
}
