package dev.braid.history;

import static dev.braid.history.TestCluster.COLUMNS;
import static dev.braid.history.TestCluster.MONTH;
import static dev.braid.history.TestCluster.START;
import static dev.braid.history.TestCluster.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.frame.Schema;
import dev.braid.history.ask.Asker;
import dev.braid.history.ask.Question;
import dev.braid.history.ask.Questions;
import dev.braid.history.job.Unanswered;
import dev.braid.history.postgres.PostgresServer;
import dev.braid.history.postgres.Visit;
import dev.braid.platform.FreePorts;
import dev.braid.platform.Heap;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real clients of PostgreSQL. */
class PostgresTest {
    private static final Path PSQL = Path.of("/usr/bin/psql");
    private static final int PORT = FreePorts.one();
    private static final Set<String> REVOKED = ConcurrentHashMap.newKeySet();
    private static final BlockingQueue<String> LEFT = new LinkedBlockingQueue<>();
    private static TestCluster cluster;
    private static PostgresServer server;

    @BeforeAll
    static void start(@TempDir Path directory) throws Exception {
        cluster = new TestCluster(directory, version(1, COLUMNS, START, MONTH));
        cluster.next = START + 100;
        server = new PostgresServer(new InetSocketAddress("127.0.0.1", PORT));
        Questions questions = cluster.start("a").questions();
        server.serve(new Heap(384 << 20), token -> new Guest(questions, token).checked(), null);
    }

    private record Guest(Questions questions, String token) implements Visit {
        Guest checked() {
            if (!token.startsWith("good") || REVOKED.contains(token))
                throw new Unanswered(Unanswered.Cause.NOT_ADMITTED, "a bad token");
            return this;
        }

        @Override
        public Question ask(String sql, Questions.Wanted wanted) {
            return checked().questions.ask(sql, wanted, Asker.STAFF);
        }

        @Override
        public void checkToken() {
            checked();
        }

        @Override
        public Schema columnsOf(String table) {
            throw new Unanswered(Unanswered.Cause.BAD_SQL, "no such table");
        }

        @Override
        public List<Long> change(String script, long waitedNanos) {
            throw new Unanswered(Unanswered.Cause.BAD_SQL, "no such table");
        }

        @Override
        public void close() {
            LEFT.add(token);
        }
    }

    @AfterAll
    static void stop() throws Exception {
        server.close();
        cluster.close();
    }

    @Test
    void parametersAndValuesSurviveInTextAndInBinary() throws Exception {
        String text = "it's \\ $1; -- é";
        for (String options : List.of("prepareThreshold=0", "prepareThreshold=-1", "preferQueryMode=simple"))
            try (Connection client = connect("good", options);
                    var statement = client.prepareStatement(
                            "SELECT window_time, n, ?, ?, ?, ?, sum(n) OVER (), NULL::int, INTERVAL '14 months 25 hours', '$2;'"
                                    + " FROM pings WHERE window_time >= ? AND n > ? ORDER BY n LIMIT ?")) {
                statement.setString(1, text);
                statement.setBigDecimal(2, new BigDecimal("-120000.00340"));
                statement.setDouble(3, 0.1);
                statement.setBoolean(4, true);
                statement.setTimestamp(5, new Timestamp((START + 98) * 1000));
                statement.setLong(6, 0);
                statement.setInt(7, 1);
                ResultSet row = statement.executeQuery();
                assertThat(row.next()).isTrue();
                var values = new ArrayList<>();
                for (int i = 1; i <= 10; i++) values.add(i == 9 ? row.getString(i) : row.getObject(i));
                assertThat(values)
                        .as(options)
                        .containsExactly(
                                new Timestamp((START + 98) * 1000),
                                START + 98,
                                text,
                                new BigDecimal("-120000.00340"),
                                0.1,
                                true,
                                BigDecimal.valueOf(2 * START + 197),
                                null,
                                "1 year 2 mons 25:00:00",
                                "$2;");
                assertThat(row.next()).isFalse();
            }
    }

    @Test
    void aNumericParameterRoundsNoColumn() throws Exception {
        for (String options : List.of("prepareThreshold=0", "preferQueryMode=simple"))
            try (Connection client = connect("good", options);
                    var statement = client.prepareStatement(
                            "SELECT coalesce(v, ?) AS found, v * ? AS product FROM (SELECT 90000000000000.25::DECIMAL(18, 4) AS v)")) {
                statement.setBigDecimal(1, BigDecimal.ZERO);
                statement.setBigDecimal(2, new BigDecimal("2000.0"));
                ResultSet row = statement.executeQuery();
                assertThat(row.next()).isTrue();
                assertThat(row.getBigDecimal("found")).as(options).isEqualByComparingTo("90000000000000.25");
                assertThat(row.getBigDecimal("product")).as(options).isEqualByComparingTo("180000000000000500");
            }
    }

    @Test
    void norDoesOneInAProduct() throws Exception {
        try (Connection client = connect("good", "");
                var statement = client.prepareStatement("SELECT coalesce(1.25, 1::BIGINT * ?) AS found")) {
            statement.setBigDecimal(1, BigDecimal.TWO);
            assertThat(column(statement.executeQuery(), "found").getFirst()).isEqualTo("1.25");
        }
    }

    @Test
    void aSessionOutlivesErrorsAndCancellingButNotItsToken() throws Exception {
        assertThatThrownBy(() -> connect("bad", "")).hasMessageContaining("a bad token");
        try (Connection client = connect("good for now", "");
                var statement = client.createStatement()) {
            for (String sql :
                    List.of("SELECT * FROM nothing", "DELETE FROM pings", "SET TIME ZONE 'Asia/Tokyo'", "SELECT $1"))
                assertThatThrownBy(() -> statement.execute(sql)).as(sql).isInstanceOf(SQLException.class);
            statement.setQueryTimeout(1);
            assertThatThrownBy(() -> statement.execute("SELECT sum(hash(range)) FROM range(9000000000000000)"))
                    .hasMessageContaining("cancelled");
            statement.setQueryTimeout(0);
            client.setAutoCommit(false);
            statement.setFetchSize(30);
            assertThat(column(statement.executeQuery("SELECT abs(n) FROM pings"), "abs"))
                    .hasSize(200);
            client.commit();
            REVOKED.add("good for now");
            // The session may have been ended already.
            assertThatThrownBy(() -> statement.execute("SELECT 1")).hasMessageFindingMatch("a bad token|I/O error");
        }
    }

    @Test
    void anIdleSessionEndsWithItsTokenAndItsCursorGivesNoMoreRows() throws Exception {
        try (Connection client = connect("good until fetched", "");
                var statement = client.createStatement()) {
            client.setAutoCommit(false);
            statement.setFetchSize(1);
            ResultSet rows = statement.executeQuery("SELECT n FROM pings");
            assertThat(rows.next()).isTrue();
            REVOKED.add("good until fetched");
            while (!LEFT.poll(1, TimeUnit.MINUTES).equals("good until fetched")) {}
            assertThatThrownBy(rows::next).isInstanceOf(SQLException.class);
        }
    }

    @Test
    void jdbcListsRelationsAndColumns() throws Exception {
        try (Connection client = connect("good", "")) {
            assertThat(column(client.getMetaData().getTables(null, "public", "%", null), "TABLE_NAME"))
                    .containsExactly("pings");
            assertThat(column(client.getMetaData().getColumns(null, null, "pings", "%"), "TYPE_NAME"))
                    .containsExactly("timestamptz", "cidr", "int8");
        }
    }

    @Test
    void psqlDescribesAQuery() throws Exception {
        assumeTrue(Files.exists(PSQL));
        Process psql = new ProcessBuilder(
                        PSQL.toString(),
                        "-XAt",
                        "host=127.0.0.1 password=good port=" + PORT,
                        "-c",
                        "\\d",
                        "-c",
                        "\\d pings",
                        "-c",
                        "SELECT 1; SELECT count(*) FROM pings")
                .redirectErrorStream(true)
                .start();
        assertThat(new String(psql.getInputStream().readAllBytes(), StandardCharsets.UTF_8).lines())
                .containsExactly(
                        "public|pings|table|braid",
                        "window_time|timestamp with time zone|||",
                        "prefix|cidr|||",
                        "n|bigint|||",
                        "1",
                        "200");
    }

    private static Connection connect(String token, String options) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + PORT + "/any?" + options, "anyone", token);
    }

    private static List<String> column(ResultSet rows, String name) throws SQLException {
        var values = new ArrayList<String>();
        while (rows.next()) values.add(rows.getString(name));
        return values;
    }
}
