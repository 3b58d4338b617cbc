package dev.braid.simulator.check;

import dev.braid.simulator.cluster.Dice;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * A query over the results of one or two others, as SQL and as plain Java that shares nothing with the planner or the engine. Every query of a
 * stack has a text {@code k} and a number {@code v}, and at most one row for each k, so any can read any.
 *
 * @param seconds the length of its window, if it has one
 */
public record Layer(Shape shape, String first, String second, int seconds) {
    public static final int MOST_SECONDS = 6;

    /** What a model may look at. */
    interface World {
        /** A query's rows. Empty before the reader's input begins. */
        Map<String, Long> rows(String query, long window);

        /** By site, the measurements that the reader counts. */
        Map<String, Long> measurements(long window);

        long tableFrom();
    }

    /** A result depends on an input's windows from {@code oldest} to {@code newest} seconds ago. */
    record Read(String query, int oldest, int newest) {}

    public enum Shape {
        FILTER("SELECT k, v + 1 AS v FROM %1$s WHERE MOD(v, 4) <> 0"),
        HOP(
                "SELECT k, SUM(v) AS v FROM HOP(TABLE %1$s, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '%3$d' SECOND) GROUP BY k"),
        LAGGED(
                "SELECT k, MAX(v) AS v FROM LAGGED(TABLE %1$s, DESCRIPTOR(window_time), INTERVAL '%3$d' SECOND) GROUP BY k"),
        JOIN("SELECT a.k, a.v + b.v AS v FROM %1$s a JOIN %2$s b ON a.k = b.k"),
        LATEST(
                "WITH t AS (SELECT window_time, k, v FROM %1$s WHERE MOD(v, 3) = 0) SELECT k, v FROM LATEST(TABLE t, DESCRIPTOR(window_time), DESCRIPTOR(k))"),
        AS_OF(
                "SELECT a.k, a.v + b.v AS v FROM %1$s a ASOF JOIN (SELECT window_time, k, v FROM %2$s WHERE MOD(v, 2) = 0) b ON a.k = b.k AND a.window_time > b.window_time"),
        WITH_A_STREAM(
                "SELECT a.k, a.v + m.n AS v FROM %1$s a JOIN (SELECT site, COUNT(*) AS n FROM measurements GROUP BY site) m ON a.k = m.site"),
        /** Its table has all of the input's columns. */
        NEWEST("SELECT k, v FROM LATEST(TABLE %1$s, DESCRIPTOR(window_time), DESCRIPTOR(k))");

        private final String sql;

        Shape(String sql) {
            this.sql = sql;
        }
    }

    public static Layer draw(List<String> inputs, RandomGenerator random) {
        var dice = new Dice(random);
        return new Layer(
                dice.one(List.of(Shape.values())),
                dice.one(inputs),
                dice.one(inputs),
                random.nextInt(2, MOST_SECONDS + 1));
    }

    /** The layer that a statement ends with. */
    static Layer of(String statement, List<String> inputs) {
        for (Shape shape : Shape.values())
            for (String first : inputs)
                for (String second : inputs)
                    for (int seconds = 2; seconds <= MOST_SECONDS; seconds++) {
                        var layer = new Layer(shape, first, second, seconds);
                        if (statement.contains(layer.sql())) return layer;
                    }
        throw new IllegalArgumentException("no model has `" + statement + "`");
    }

    public String sql() {
        return shape.sql.formatted(first, second, seconds);
    }

    List<Read> reads() {
        return switch (shape) {
            case FILTER, WITH_A_STREAM -> List.of(new Read(first, 0, 0));
            case HOP -> List.of(new Read(first, seconds - 1, 0));
            case LAGGED -> List.of(new Read(first, seconds, 1));
            case JOIN -> List.of(new Read(first, 0, 0), new Read(second, 0, 0));
            case LATEST, NEWEST -> List.of(new Read(first, 1, 1));
            case AS_OF -> List.of(new Read(first, 0, 0), new Read(second, 1, 0));
        };
    }

    /** How far back it needs input in order to be whole. A table is whole from wherever it began. */
    int lookBack() {
        return shape == Shape.HOP || shape == Shape.LAGGED ? reads().getFirst().oldest() : 0;
    }

    SortedMap<String, Long> rows(long window, World world) {
        var rows = new TreeMap<String, Long>();
        switch (shape) {
            case FILTER ->
                world.rows(first, window).forEach((k, v) -> {
                    if (v % 4 != 0) rows.put(k, v + 1);
                });
            case HOP -> {
                for (int ago = 0; ago < seconds; ago++)
                    world.rows(first, window - ago).forEach((k, v) -> rows.merge(k, v, Long::sum));
            }
            case LAGGED -> {
                for (int ago = 1; ago <= seconds; ago++)
                    world.rows(first, window - ago).forEach((k, v) -> rows.merge(k, v, Math::max));
            }
            case JOIN -> addPairs(world.rows(first, window), world.rows(second, window), rows);
            case LATEST -> rows.putAll(newestMultiples(first, 3, window, world));
            case NEWEST -> rows.putAll(newestMultiples(first, 1, window, world));
            case AS_OF -> addPairs(world.rows(first, window), newestMultiples(second, 2, window, world), rows);
            case WITH_A_STREAM -> addPairs(world.rows(first, window), world.measurements(window), rows);
        }
        return rows;
    }

    private static Map<String, Long> newestMultiples(String query, int divisor, long before, World world) {
        var newest = new TreeMap<String, Long>();
        for (long window = world.tableFrom(); window < before; window++)
            world.rows(query, window).forEach((k, v) -> {
                if (v % divisor == 0) newest.put(k, v);
            });
        return newest;
    }

    private static void addPairs(Map<String, Long> left, Map<String, Long> right, Map<String, Long> rows) {
        left.forEach((k, v) -> {
            if (right.get(k) instanceof Long other) rows.put(k, v + other);
        });
    }
}
