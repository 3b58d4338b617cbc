package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real clients of PostgreSQL change tables and ask about the past, at real nodes. */
@Timeout(300)
class PostgresClientsTest {
    private static final String THREE_NOTES = "INSERT INTO notes VALUES (1, 'n_1'), (2, 'n_2'), (3, 'n_3')";

    private static RealCluster cluster;
    private static String analyst;
    private static String admin;

    @BeforeAll
    static void start(@TempDir Path directory) throws Exception {
        cluster = new RealCluster(directory, "");
        cluster.startAll();
        analyst = cluster.token("analyst");
        admin = cluster.token("admin");
        post("sql", file("examples/service-levels.sql") + """
        CREATE TABLE rules (net CIDR, n BIGINT, price DECIMAL(18, 2), share DOUBLE, enabled BOOLEAN, since TIMESTAMP, note VARCHAR, PRIMARY KEY (net));
        CREATE TABLE notes (id BIGINT PRIMARY KEY, note VARCHAR)""");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void emptyTables() throws Exception {
        post("sql", "DELETE FROM rules; DELETE FROM notes");
    }

    @Test
    void jdbcWritesEveryTypeInEachOfItsModes() throws Exception {
        List<Object> values = List.of(
                "10.0.0.0/8",
                Long.MIN_VALUE,
                new BigDecimal("-9999999999999999.99"),
                1e-7,
                true,
                new Timestamp(1_798_840_800_123L),
                "it's \\ ($1); -- é");
        for (String options : List.of("prepareThreshold=0", "prepareThreshold=-1", "preferQueryMode=simple"))
            try (Connection client = connect(analyst, options)) {
                var insert = client.prepareStatement("INSERT INTO public.rules VALUES (?, ?, ?, ?, ?, ?, ?)");
                for (int i = 0; i < values.size(); i++) insert.setObject(i + 1, values.get(i));
                insert.setTimestamp(
                        6, (Timestamp) values.get(5), Calendar.getInstance(TimeZone.getTimeZone("Asia/Tokyo")));
                assertThat(insert.executeUpdate()).as(options).isOne();
                ResultSet row = client.createStatement().executeQuery("SELECT * FROM rules");
                assertThat(row.next()).isTrue();
                for (int i = 0; i < values.size(); i++)
                    assertThat(i == 0 ? row.getString(1) : row.getObject(i + 1))
                            .as(options)
                            .isEqualTo(values.get(i));
                var delete = client.prepareStatement("DELETE FROM rules WHERE note = ? AND n < 0-? AND enabled = ?");
                delete.setObject(1, values.getLast());
                delete.setInt(2, -1);
                delete.setBoolean(3, true);
                assertThat(delete.executeUpdate()).as(options).isOne();
            }
        try (Connection reader = connect(cluster.token("read"), "")) {
            assertThatThrownBy(() -> reader.createStatement().execute("INSERT INTO notes VALUES (1, '')"))
                    .hasMessageContaining("analyst");
        }
    }

    @Test
    void aTransactionTakesEffectWholeOrNotAtAll() throws Exception {
        try (Connection client = connect(analyst, "");
                var statement = client.createStatement()) {
            client.setAutoCommit(false);
            for (String refused : List.of("SELECT * FROM notes", "DELETE FROM rules")) {
                statement.execute("INSERT INTO notes VALUES (1, 'undone')");
                assertThatThrownBy(() -> statement.execute(refused)).hasMessageContaining("commit first");
                client.rollback();
            }
            statement.execute("INSERT INTO notes VALUES (2, 'undone'); INSERT INTO notes VALUES (NULL, '')");
            assertThatThrownBy(client::commit).isInstanceOf(SQLException.class);

            for (int id = 10; id < 1010; id++) statement.addBatch("INSERT INTO notes (id) VALUES (" + id + ")");
            assertThat(statement.executeBatch()).hasSize(1000).containsOnly(1);
            var savepoint = client.setSavepoint();
            statement.execute("DELETE FROM notes");
            client.rollback(savepoint);
            statement.execute("DELETE FROM notes WHERE id >= 1000");
            client.commit();
            assertThat(ask("SELECT count(*), min(id) FROM notes")).containsExactly("990|10");
        }
    }

    @Test
    void statementsThatAreSentTogetherFailTogetherAndEachDeleteHasItsCount() throws Exception {
        post("sql", THREE_NOTES);
        try (Connection client = connect(analyst, "");
                var statement = client.createStatement()) {
            statement.addBatch("DELETE FROM notes");
            statement.addBatch("INSERT INTO notes VALUES (NULL, '')");
            assertThatThrownBy(statement::executeBatch).hasMessageContaining("null");
            for (String sql :
                    List.of("DELETE FROM notes WHERE id = 1", "INSERT INTO notes (id) VALUES (4)", "DELETE FROM notes"))
                statement.addBatch(sql);
            assertThat(statement.executeBatch()).containsExactly(1, 1, 3);
        }
    }

    /** A bar parts the messages, of which any may be refused. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM notes; INSERT INTO notes VALUES (NULL, '')",
                "DELETE FROM notes; SELECT nothing",
                "DELETE FROM notes; INSERT INTO rules (net) VALUES (NULL)",
                "BEGIN READ ONLY | DELETE FROM notes | COMMIT",
                "BEGIN | SET TRANSACTION READ ONLY | DELETE FROM notes | COMMIT",
                "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY | DELETE FROM notes",
                "SET default_transaction_read_only = on | BEGIN | RESET ALL | ROLLBACK | DELETE FROM notes",
                "START TRANSACTION READ ONLY | COMMIT AND CHAIN | DELETE FROM notes | COMMIT",
                "BEGIN | COMMIT AND CHAIN | DELETE FROM notes | ROLLBACK",
                "BEGIN | DELETE FROM notes | COMMIT PREPARED 'x'",
                "BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM notes; COMMIT",
                "DELETE FROM notes -- just this one\rWHERE id = 9",
                "/* off /* yearly */ DELETE FROM notes; --*/",
                "DELETE FROM notes WHERE id < 2 // 2",
                "DELETE FROM notes WHERE id = '1.5'::int",
                "DELETE FROM notes WHERE note NOT LIKE 'n\\_%'"
            })
    void noRowGoesThatPostgreSqlWouldKeep(String messages) throws Exception {
        post("sql", THREE_NOTES);
        try (Connection client = connect(analyst, "preferQueryMode=simple");
                var statement = client.createStatement()) {
            for (String message : messages.split(" \\| ", -1)) {
                var _ = catchThrowableOfType(SQLException.class, () -> statement.execute(message));
            }
        }
        assertThat(ask("SELECT count(*) FROM notes")).containsExactly("3");
    }

    @Test
    void aLoginsOptionsAreObeyedOrRefused() throws Exception {
        try (Connection client = connect(analyst, "options=-c%20default_transaction_read_only=on")) {
            assertThatThrownBy(() -> client.createStatement().execute("DELETE FROM notes"))
                    .hasMessageContaining("read-only");
            client.createStatement().execute("SET statement_timeout = '0.05 s'");
            assertThatThrownBy(() ->
                            client.createStatement().execute("SELECT sum(hash(range)) FROM range(9000000000000000)"))
                    .hasMessageContaining("statement_timeout");
        }
        assertThatThrownBy(() -> connect(analyst, "options=-c%20timezone=Asia/Tokyo"))
                .hasMessageContaining("AT TIME ZONE");
    }

    @Test
    void anUntypedParameterTakesTheTypeOfItsPlaceAndIsNeverRounded() throws Exception {
        try (Connection client = connect(analyst, "stringtype=unspecified")) {
            assertThat(prepare(
                                    client,
                                    "INSERT INTO rules (n, net, price, enabled) VALUES (?, ?, ?, ?)",
                                    "2",
                                    "10.0.0.0/8",
                                    "1.25",
                                    "true")
                            .executeUpdate())
                    .isOne();
            assertThat(prepare(client, "SELECT n FROM rules WHERE price > ? AND n = ANY(?)", "1.249", "{1,2}")
                            .executeQuery()
                            .next())
                    .isTrue();
            for (String condition : List.of("n = ?", "n IN (?, 7)", "n + ? = 4"))
                assertThatThrownBy(() -> prepare(client, "SELECT n FROM rules WHERE " + condition, "1.5")
                                .executeQuery())
                        .hasMessageContaining("'1.5' is no bigint");
            assertThatThrownBy(() -> ask("SELECT n FROM rules WHERE n = '1.5'")).hasMessageContaining("without quotes");
            assertThatThrownBy(() -> ask("SELECT '1.5'::bigint")).hasMessageContaining("is no bigint");

            for (String start : List.of("SELECT n FROM", "DELETE FROM")) {
                var described = prepare(client, start + " rules WHERE n = ? AND ? < since AND note LIKE ?")
                        .getParameterMetaData();
                assertThat(List.of(
                                described.getParameterTypeName(1),
                                described.getParameterTypeName(2),
                                described.getParameterTypeName(3)))
                        .containsExactly("int8", "timestamptz", "text");
            }
            assertThat(prepare(client, "DELETE FROM rules WHERE since < ?", "2027-01-02t09:00:00z")
                            .executeUpdate())
                    .isZero();
            assertThat(prepare(client, "DELETE FROM rules WHERE n = ANY(?)", "{}")
                            .executeUpdate())
                    .isZero();
            assertThat(prepare(
                                    client,
                                    "DELETE FROM rules WHERE n = ANY(?) AND price > ?",
                                    client.createArrayOf("int8", new Long[] {2L}),
                                    "1.249")
                            .executeUpdate())
                    .isOne();
        }
    }

    @Test
    void anOffsetCountsOnlyInATypeWithAZoneAndATimeIsNoText() throws Exception {
        try (Connection client = connect(analyst, "");
                var statement = client.createStatement()) {
            statement.execute("""
            INSERT INTO rules (net, since) VALUES (cidr '1.0.0.0/8', TIMESTAMP '2027-01-05 10:00:00+02'),
                ('2.0.0.0/8', TIMESTAMP WITH TIME ZONE '2027-01-05 10:00:00+02'), ('3.0.0.0/8', '2027-01-05 10:00:00+02')""");
            assertThat(ask("SELECT extract(hour FROM since) FROM rules ORDER BY net"))
                    .containsExactly("10", "8", "8");
            assertThat(statement.executeUpdate("DELETE FROM rules WHERE since = TIMESTAMP '2027-01-05 08:00:00+02'"))
                    .isEqualTo(2);
            assertThatThrownBy(() -> prepare(client, "INSERT INTO notes VALUES (1, ?)", LocalDate.of(2027, 1, 5))
                            .execute())
                    .hasMessageContaining("send its text");
        }
    }

    @Test
    void aParameterIsDescribedWhereverItStands() throws Exception {
        try (Connection client = connect(analyst, "")) {
            var described = prepare(
                            client,
                            "SELECT quantile_cont(share, ?), round(max(price), ?), date_part(?, now() - ? * INTERVAL '1 day')"
                                    + " FROM rules WHERE net >>= ? AND n <> ALL (?) LIMIT ?")
                    .getParameterMetaData();
            var types = new ArrayList<String>();
            for (int i = 1; i <= described.getParameterCount(); i++) types.add(described.getParameterTypeName(i));
            assertThat(types).containsExactly("float8", "int4", "text", "float8", "inet", "_int8", "int8");
        }
    }

    @Test
    void jdbcSendsADateAndReadsAnInterval() throws Exception {
        try (Connection client = connect(analyst, "")) {
            ResultSet row = prepare(client, "SELECT INTERVAL '90 seconds' WHERE now() > ?", Date.valueOf("2020-01-05"))
                    .executeQuery();
            assertThat(row.next()).isTrue();
            assertThat(row.getObject(1).toString()).contains("1 mins 30");
        }
    }

    @Test
    void aPreparedStatementNeverReadsNewColumnsAsTheOldOnes() throws Exception {
        try (Connection client = connect(analyst, "prepareThreshold=1");
                var poll = client.prepareStatement("SELECT * FROM shifting")) {
            for (String columns : List.of("n BIGINT, m BIGINT", "n DOUBLE, m DOUBLE", "m DOUBLE, n DOUBLE")) {
                post(
                        "sql",
                        "DROP TABLE IF EXISTS shifting; CREATE TABLE shifting (k BIGINT PRIMARY KEY, " + columns
                                + "); INSERT INTO shifting (k, n, m) VALUES (1, 7, 8)");
                for (int run = 0; run < 3; run++) {
                    ResultSet row = poll.executeQuery();
                    assertThat(row.next()).isTrue();
                    assertThat(row.getLong("n")).as(columns).isEqualTo(7);
                }
            }
        }
    }

    private static PreparedStatement prepare(Connection client, String sql, Object... values) throws SQLException {
        PreparedStatement statement = client.prepareStatement(sql);
        for (int i = 0; i < values.length; i++) statement.setObject(i + 1, values[i]);
        return statement;
    }

    @Test
    void psqlChangesATableAndDescribesAStream() throws Exception {
        assumeTrue(Files.exists(Path.of("/usr/bin/psql")));
        assertThat(outputOf(
                        "/usr/bin/psql",
                        "-XAt",
                        "-c",
                        "INSERT INTO notes (id) VALUES (1), (2)",
                        "-c",
                        "DELETE FROM notes WHERE id > 1",
                        "-c",
                        "\\d measurements"))
                .startsWith("INSERT 0 2", "DELETE 1", "ts|timestamp with time zone|||")
                .endsWith("late|boolean|||");
    }

    @Test
    void psycopgWritesAndPandasReads() throws Exception {
        assumeTrue(Stream.of("psycopg", "pandas")
                .allMatch(name -> Files.exists(Path.of("/usr/lib/python3/dist-packages", name))));
        assertThat(outputOf("/usr/bin/python3", "-W", "ignore", "-c", """
        import datetime, decimal, pandas, psycopg
        since = datetime.datetime.fromisoformat("2027-01-01T09:00:00.250+09:00")
        with psycopg.connect() as braid:
            braid.cursor().executemany("INSERT INTO rules VALUES (%s, %s, %s, %s, %s, %s, %s)",
                [(f"10.{n}.0.0/16", n, decimal.Decimal("0.25"), n / 2, n > 0, since, None) for n in range(100)])
            braid.commit()
            rules = pandas.read_sql("SELECT * FROM rules WHERE n >= %s AND since = %s", braid, params=[90, since])
            print(len(rules), rules.n.sum(), rules.price.sum(), rules.share.max(), rules.enabled.all(), rules.since[0])
        """))
                .containsExactly("10 945 2.5 49.5 True 2027-01-01 00:00:00.250000+00:00");
    }

    /** Grafana's editor lists tables and columns with these forms. */
    @Test
    void aFunctionInFromGivesItsAliasToItsColumn() throws Exception {
        assertThat(ask("""
        SELECT quote_ident(column_name) FROM information_schema.columns
        WHERE table_name = (parse_ident('public.Notes'))[array_length(parse_ident('a."b"'), 1)] AND quote_ident(table_schema) IN (
          SELECT CASE WHEN path[n] = '"$user"' THEN user ELSE trim(path[n]) END
          FROM generate_series(array_lower(string_to_array('a', ','), 1), array_upper(string_to_array('a', ','), 1)) as n,
               string_to_array(current_setting('search_path'), ',') path)""")).containsExactly("id", "note");
    }

    @Test
    void theMonthlyReportCountsABacklogAndEveryPanelOfTheDashboardIsAnswered() throws Exception {
        post("streams/measurements/batches", "{\"source\":\"p\",\"rows\":[{\"target\":\"::1\",\"rtt_us\":7000}]}");
        long past = System.currentTimeMillis() - 120_000;
        post(
                "streams/measurements/batches",
                "{\"source\":\"q\",\"from\":%d,\"until\":%d,\"last\":true,\"rows\":[{\"ts\":%d,\"target\":\"::1\"}]}"
                        .formatted(past, past + 1, past));
        List<String> report = ask(file("examples/monthly-report.sql")).stream()
                .map(line -> line.substring("2027-01|".length()))
                .toList();
        // A month may have begun in between.
        assertThat(report)
                .isIn(
                        List.of("europe|2|1|50|7|2|50.000"),
                        List.of("europe|1|1|100|null|1|0.000", "europe|1|0|0|7|1|100.000"));

        var rows = new ArrayList<Integer>();
        for (String sql :
                new ObjectMapper().readTree(file("deploy/grafana/results.json")).findValuesAsText("rawSql"))
            rows.add(ask(sql.replace(
                                    "$__timeGroupAlias(window_time, $__interval)",
                                    "floor(extract(epoch from window_time)/20)*20 AS \"time\"")
                            .replace(
                                    "$__timeFilter(window_time)",
                                    "window_time BETWEEN '" + Instant.ofEpochMilli(past) + "' AND '" + Instant.now()
                                            + "'")
                            .replace("${prefix:sqlstring}", "'::/48'"))
                    .size());
        assertThat(rows).containsExactly(1, 1, 1, 1, 0, 0);
    }

    private static String file(String path) throws IOException {
        return Files.readString(Installation.ROOT.resolve(path));
    }

    private static void post(String path, String body) throws Exception {
        try (var http = HttpClient.newHttpClient()) {
            var request = HttpRequest.newBuilder(URI.create(cluster.url(0) + "v1/" + path))
                    .header("Authorization", "Bearer " + admin)
                    .POST(HttpRequest.BodyPublishers.ofString(body));
            HttpResponse<String> reply = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        }
    }

    private static Connection connect(String token, String options) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.postgresPort + "/any?" + options, "anyone", token);
    }

    private static List<String> ask(String sql) throws SQLException {
        try (Connection client = connect(analyst, "");
                ResultSet rows = client.createStatement().executeQuery(sql)) {
            var lines = new ArrayList<String>();
            while (rows.next()) {
                var line = new StringJoiner("|");
                for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) line.add(rows.getString(i));
                lines.add(line.toString());
            }
            return lines;
        }
    }

    private static List<String> outputOf(String... command) throws IOException {
        var client = new ProcessBuilder(command).redirectErrorStream(true);
        client.environment()
                .putAll(Map.of("PGHOST", "127.0.0.1", "PGPORT", "" + cluster.postgresPort, "PGPASSWORD", analyst));
        return client.start().inputReader(StandardCharsets.UTF_8).lines().toList();
    }
}
