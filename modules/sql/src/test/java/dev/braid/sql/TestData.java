package dev.braid.sql;

import dev.braid.frame.Batch;
import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.operators.plan.Planner;
import dev.braid.sql.algebra.Lists;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Random rows of two streams at several sites, both as batches and as DuckDB tables. In DuckDB an address or prefix is
 * its family and then its bits as text, so that containment is {@code starts_with} and the order is that of text.
 */
final class TestData implements AutoCloseable {
    static final String STREAMS = """
            CREATE STREAM m (ts TIMESTAMP, target INET, n BIGINT, d DECIMAL(18, 2), x DOUBLE, tag VARCHAR, ok BOOLEAN);
            CREATE STREAM r (ts TIMESTAMP, prefix CIDR, tag VARCHAR, n BIGINT);
            """;
    static final long FIRST = 1_800_000_000L;
    static final int WINDOWS = 9;
    static final List<String> REGIONS = List.of("asia", "europe", "oceania");
    static final List<String> TAGS = List.of("", "a", "ab", "B", "é", "b c");

    /** One site has two trios, and so appears twice. */
    private static final List<String> SITES =
            List.of("asia/sin", "asia/tyo", "europe/ams", "europe/ams", "europe/lon", "oceania/syd");

    private final Map<Long, List<ReferenceRun.Input>> inputs = new HashMap<>();
    private final Connection duck;
    private final RandomGenerator random;

    private final int stride;
    final int windows;

    TestData(long seed) throws SQLException {
        this(seed, WINDOWS);
    }

    TestData(long seed, int windows) throws SQLException {
        this(seed, windows, 1);
    }

    /** The windows that have rows are {@code stride} apart. */
    TestData(long seed, int windows, int stride) throws SQLException {
        this.stride = stride;
        this.windows = windows;
        random = new SplittableRandom(seed);
        List<Planner.Declaration> streams = new SqlPlanner().plan(List.of(), STREAMS);
        // Otherwise DuckDB starts a thread for each core as it opens.
        var settings = new Properties();
        settings.setProperty("threads", "1");
        duck = DriverManager.getConnection("jdbc:duckdb:", settings);
        execute("CREATE TABLE m (ts BIGINT, target VARCHAR, n BIGINT, d DECIMAL(18, 2), x DOUBLE, tag VARCHAR,"
                + " ok BOOLEAN, source VARCHAR, site VARCHAR, region VARCHAR)");
        execute("CREATE TABLE r (ts BIGINT, prefix VARCHAR, tag VARCHAR, n BIGINT,"
                + " source VARCHAR, site VARCHAR, region VARCHAR)");
        execute("CREATE MACRO cut(a, v4, v6) AS left(a, 1 + CASE WHEN a LIKE '4%' THEN v4 ELSE v6 END)");
        for (Planner.Declaration declared : streams) fill(((Planner.DeclaredStream) declared).stream());
    }

    private void fill(StreamDefinition stream) throws SQLException {
        var tuples = new ArrayList<String>();
        long silent = FIRST + 2 + random.nextInt(WINDOWS - 2);
        for (long window = FIRST; window < FIRST + (long) windows * stride; window += stride)
            for (String place : SITES) {
                if (window == silent || random.nextInt(5) == 0) continue;
                String region = place.split("/")[0];
                String site = place.split("/")[1];
                var batches = new ArrayList<Batch>();
                for (String source : List.of("p" + random.nextInt(3), "q")) {
                    Rows rows = rows(
                            stream.schema(),
                            window,
                            random.nextInt(stream.name().equals("m") ? 6 : 2));
                    batches.add(Batch.of(source, window * 1000, window * 1000 + 1000, false, rows));
                    for (List<Object> row : values(rows))
                        tuples.add(Lists.concat(row, List.<Object>of(source, site, region)).stream()
                                .map(value -> value instanceof String ? "'" + value + "'" : String.valueOf(value))
                                .collect(Collectors.joining(",", "(", ")")));
                }
                inputs.computeIfAbsent(window, _ -> new ArrayList<>())
                        .add(new ReferenceRun.Input(site, region, stream.name(), batches));
            }
        execute("INSERT INTO " + stream.name() + " VALUES " + String.join(",", tuples));
    }

    private Rows rows(Schema schema, long window, int count) {
        var rows = new Rows(schema);
        for (int row = 0; row < count; row++) {
            rows.longs(0).add(window * 1000 + 111 * random.nextInt(10));
            for (int c = 1; c < schema.size(); c++)
                if (random.nextInt(8) == 0) rows.column(c).addNull();
                else
                    switch (schema.field(c).type().kind()) {
                        case BOOLEAN -> rows.longs(c).add(random.nextInt(2));
                        case BIGINT, TIMESTAMP -> rows.longs(c).add(random.nextInt(-3, 9));
                        case DECIMAL -> rows.longs(c).add(25L * random.nextInt(-9, 20) + random.nextInt(2));
                        // Quarters add up exactly in any order, in DuckDB too.
                        case DOUBLE -> rows.longs(c).add(Double.doubleToLongBits(random.nextInt(-9, 20) / 4.0));
                        case VARCHAR -> rows.texts(c).add(TAGS.get(random.nextInt(TAGS.size())));
                        case INET -> rows.nets(c).add(address());
                        case CIDR -> rows.nets(c).add(address().truncate(8 * random.nextInt(5)));
                    }
        }
        return rows;
    }

    private Net address() {
        return NetText.address((random.nextInt(4) == 0 ? "2001:%d:%d::%d" : "10.%d.%d.%d")
                .formatted(random.nextInt(2), random.nextInt(3), random.nextInt(2)));
    }

    /** Rows in the form that DuckDB gives them. */
    static List<List<Object>> values(Rows rows) {
        return Lists.map(
                Lists.upTo(rows.size()),
                row -> Lists.map(Lists.upTo(rows.schema().size()), c -> {
                    if (rows.column(c).isNull(row)) return null;
                    Type type = rows.schema().field(c).type();
                    return switch (type.kind()) {
                        case BOOLEAN -> rows.longs(c).get(row) != 0;
                        case BIGINT, TIMESTAMP -> rows.longs(c).get(row);
                        case DECIMAL -> BigDecimal.valueOf(rows.longs(c).get(row), type.scale());
                        case DOUBLE -> Double.longBitsToDouble(rows.longs(c).get(row));
                        case VARCHAR -> rows.texts(c).get(row);
                        case INET, CIDR -> bits(rows.nets(c).get(row));
                    };
                }));
    }

    static String bits(Net net) {
        var text = new StringBuilder(net.isV6() ? "6" : "4");
        for (int bit = 0; bit < net.length(); bit++)
            text.append((bit < 64 ? net.high() : net.low()) >>> (63 - bit % 64) & 1);
        return text.toString();
    }

    List<ReferenceRun.Input> inputs(long window) {
        return inputs.getOrDefault(window, List.of());
    }

    void execute(String sql) throws SQLException {
        try (var statement = duck.createStatement()) {
            statement.execute(sql);
        }
    }

    List<List<Object>> ask(String sql) throws SQLException {
        try (var statement = duck.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            var rows = new ArrayList<List<Object>>();
            while (result.next()) {
                var row = new ArrayList<>();
                for (int c = 1; c <= result.getMetaData().getColumnCount(); c++) row.add(result.getObject(c));
                rows.add(row);
            }
            return rows;
        }
    }

    @Override
    public void close() throws SQLException {
        duck.close();
    }
}
