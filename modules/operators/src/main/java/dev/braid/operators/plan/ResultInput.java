package dev.braid.operators.plan;

import dev.braid.frame.Batch;
import dev.braid.frame.Column;
import dev.braid.frame.Field;
import dev.braid.frame.JsonRows;
import dev.braid.frame.LongColumn;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Another query's delivered results, as one site stage of a plan reads them. Console nodes run that stage, since they keep the results.
 *
 * @param columns the time of the window, and then those of the query's columns that the stage uses
 * @param newest a result of window W depends on the input's windows from W - {@code oldest} to W minus this
 */
public record ResultInput(String query, int stage, Schema columns, long oldest, long newest) {
    /** The column that holds the start of each row's window. */
    public static final String TIME = "window_time";

    private static final String STREAM_PREFIX = "@";

    /** Nodes ask with each catalog, and finding them decodes a whole plan. */
    private static final Map<QueryPlan, List<ResultInput>> FOUND = Collections.synchronizedMap(new WeakHashMap<>());

    /** How many windows back an operator's rows come from a stage. */
    private record Reach(long oldest, long newest) {
        Reach plus(long older, long newer) {
            return new Reach(oldest + older, newest + newer);
        }

        Reach and(Reach other) {
            return new Reach(Math.max(oldest, other.oldest), Math.min(newest, other.newest));
        }
    }

    /** What plans call a query's results. No name in SQL can begin so. */
    public static String streamOf(String query) {
        return STREAM_PREFIX + query;
    }

    /** Null for any other stream. */
    public static @Nullable String queryOf(@Nullable String stream) {
        return stream != null && stream.startsWith(STREAM_PREFIX) ? stream.substring(STREAM_PREFIX.length()) : null;
    }

    /** The stream of a result with these columns. */
    public static Schema schemaOf(Schema output) {
        return new Schema(Stream.concat(Stream.of(new Field(TIME, Type.TIMESTAMP, false)), output.fields().stream())
                .toList());
    }

    public static List<ResultInput> all(QueryPlan plan) {
        return plan.queriesRead().isEmpty() ? List.of() : FOUND.computeIfAbsent(plan, ResultInput::find);
    }

    /** The first of its columns that a result lacks, or has with another type. Null if it has them all. */
    public @Nullable Field lackingIn(Schema output) {
        return used().filter(field -> placeIn(output, field) < 0).findFirst().orElse(null);
    }

    /** A delivered window as its stage scans it. One from a version that {@linkplain #lackingIn lacks} a column counts as empty. */
    public List<Batch> batchesOf(long window, Schema output, byte[] rowsJson) {
        if (lackingIn(output) != null) return List.of();
        Rows given = JsonRows.read(rowsJson, output);
        if (given.size() == 0) return List.of();
        long start = Windows.startMillis(window);
        var times = (LongColumn) Column.of(Type.TIMESTAMP);
        for (int row = 0; row < given.size(); row++) times.add(start);
        Column[] chosen = Stream.concat(Stream.of(times), used().map(field -> given.column(placeIn(output, field))))
                .toArray(Column[]::new);
        return List.of(Batch.of(query, start, Windows.endMillis(window), false, new Rows(columns, chosen)));
    }

    private Stream<Field> used() {
        return columns.fields().stream().skip(1);
    }

    private static int placeIn(Schema output, Field wanted) {
        for (int place = 0; place < output.size(); place++)
            if (output.field(place).name().equalsIgnoreCase(wanted.name())
                    && output.field(place).type().equals(wanted.type())) return place;
        return -1;
    }

    private static List<ResultInput> find(QueryPlan plan) {
        List<List<Operator>> programs = plan.stages().stream()
                .map(stage -> Program.decode(stage.program()).operators())
                .toList();
        var inputs = new ArrayList<ResultInput>();
        for (int stage = 0; stage < programs.size(); stage++)
            if (plan.stages().get(stage).queryRead() instanceof String query) {
                Reach reach = reachOf(stage, plan, programs);
                inputs.add(new ResultInput(
                        query,
                        stage,
                        ((Operator.Scan) programs.get(stage).getFirst()).schema(),
                        reach.oldest,
                        reach.newest));
            }
        return List.copyOf(inputs);
    }

    /** A table's age doesn't count, as in {@link LookBack}. */
    private static Reach reachOf(int source, QueryPlan plan, List<List<Operator>> programs) {
        var outputs = new HashMap<>(Map.of(source, new Reach(0, 0)));
        for (int stage = source + 1; stage < programs.size(); stage++) {
            List<Stage.Edge> edges = plan.stages().get(stage).inputs();
            var reaches = new ArrayList<Optional<Reach>>();
            for (Operator operator : programs.get(stage)) {
                Optional<Reach> below = operator.reads().stream()
                        .flatMap(input -> reaches.get(input).stream())
                        .reduce(Reach::and);
                reaches.add(
                        switch (operator) {
                            case Operator.Input(int input) -> {
                                Stage.Edge edge = edges.get(input);
                                yield Optional.ofNullable(outputs.get(edge.from()))
                                        .map(reach -> reach.plus(edge.lagWindows(), edge.lagWindows()));
                            }
                            case Operator.Slide slide -> below.map(reach -> reach.plus(slide.oldest(), slide.newest()));
                            default -> below.map(reach -> reach.plus(operator.historyWindows(), 0));
                        });
            }
            if (reaches.getLast().orElse(null) instanceof Reach reach) outputs.put(stage, reach);
        }
        return Objects.requireNonNull(outputs.get(programs.size() - 1));
    }
}
