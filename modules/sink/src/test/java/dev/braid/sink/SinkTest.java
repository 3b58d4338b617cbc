package dev.braid.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.client.ExactJson;
import dev.braid.client.WindowReader;
import dev.braid.frame.Type;
import dev.braid.platform.FreePorts;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Real servers and real sink processes, each of which is killed while windows flow. */
@Timeout(900)
class SinkTest {
    private static final int WINDOWS = 120;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<Process> started = new ArrayList<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SinkCommand()).execute(arguments));
    }

    @AfterEach
    void stopAll() {
        started.forEach(SinkTest::kill);
    }

    @Test
    void postgresGetsEachWindowOnce() throws Exception {
        Path programs = postgresPrograms();
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
        assertThat(unprivileged(
                                programs + "/initdb",
                                "-D",
                                "data",
                                "-U",
                                "braid",
                                "-A",
                                "trust",
                                "-E",
                                "UTF8",
                                "--no-sync")
                        .waitFor())
                .isZero();
        String port = Integer.toString(FreePorts.one());
        String url = "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=braid";
        Callable<Process> server = () -> unprivileged(programs + "/postgres", "-D", "data", "-p", port, "-k", "");
        Callable<List<String>> delivered = () -> {
            var rows = new ArrayList<String>();
            try (var connection = DriverManager.getConnection(url);
                    var found = connection
                            .createStatement()
                            .executeQuery("SELECT rows FROM braid_windows ORDER BY xmin::text::bigint")) {
                while (found.next()) rows.add(found.getString(1));
            } catch (SQLException _) {
                // The server or the table isn't there yet.
            }
            return rows;
        };
        assertThat(deliverThroughCrashes(server, delivered, "--database", url))
                .isEqualTo(windows().mapToObj(ScriptedNode::rows).toList());

        try (var admin = DriverManager.getConnection(url);
                var statement = admin.createStatement()) {
            statement.execute(
                    "CREATE ROLE writer LOGIN; ALTER ROLE writer SET lock_timeout = 50; REVOKE CREATE ON SCHEMA public FROM PUBLIC;"
                            + " GRANT SELECT, INSERT ON braid_windows TO writer");
            try (var table = new PostgresTable(url.replace("=braid", "=writer"), null, "braid_windows", "q")) {
                assertThat(table.resume())
                        .as("with no right to make tables")
                        .hasValue(ScriptedNode.FIRST + WINDOWS - 1);
                long next = ScriptedNode.FIRST + WINDOWS;
                table.write(window(next));
                table.write(window(next + 1));
                statement.execute("DELETE FROM braid_windows WHERE window_number > " + next);
                assertThatThrownBy(() -> table.write(window(next + 2)))
                        .as("after a restore that ended no connection")
                        .isInstanceOf(IOException.class);
                assertThat(table.resume()).hasValue(next);
                statement.execute("ALTER TABLE braid_windows DROP COLUMN partial");
                try (var owner = new PostgresTable(url, null, "braid_windows", "forced")) {
                    WindowReader.Window forced = window(1);
                    ((ObjectNode) forced.event()).putArray("left_out_sites").add("syd");
                    ((ObjectNode) forced.event()).put("partial", true);
                    owner.resume();
                    owner.write(forced);
                    var kept = statement.executeQuery("SELECT left_out_sites FROM braid_windows WHERE partial");
                    assertThat(kept.next() ? kept.getString(1) : "").isEqualTo("[\"syd\"]");
                }
                statement.execute("REVOKE SELECT ON braid_windows FROM writer");
                assertThatThrownBy(table::resume)
                        .as("a restore grants rights last")
                        .isInstanceOf(IOException.class);
                statement.execute("GRANT SELECT ON braid_windows TO writer");
                assertARestoreInSeveralStepsIsAwaited(url, statement);
                assertWhatARestoreTakesAwayIsAwaited(url, statement);
                assertAWindowIsNeverRecordedWithoutItsTypedRows(url, statement);
                assertRowsThatOnlyTheTypedTableLostComeAgain(url, statement);
                assertSinksThatShareATableGoOnOnlyWithEqualRows(url);
                assertTheManualsViewReadsAnyText(url, statement);
                assertTypedColumnsKeepEveryValueAndFollowTheQuery(url, statement);
                assertNoStatementIsLeftInAPoolersSession(url, statement);
                assertADatabaseInLatin1TakesAnyText(url, statement);
                assertAWriteIntoABlackHoleEnds(url, port);
                admin.setAutoCommit(false);
                statement.execute("LOCK braid_windows");
                assertThatThrownBy(table::resume).as("a reason to wait").isInstanceOf(IOException.class);
                assertNoSessionIsLeftWaitingForALock(url, statement);
            }
        }
    }

    /** The steps of a plain {@code pg_restore --clean}. */
    private static void assertARestoreInSeveralStepsIsAwaited(String url, Statement admin) throws Exception {
        try (var table = new PostgresTable(url, null, "restored", "q")) {
            table.resume();
            table.write(window(1));
            admin.execute("CREATE TABLE dump AS TABLE restored; DROP TABLE restored");
            assertThatThrownBy(() -> table.write(window(2))).isInstanceOf(IOException.class);
            admin.execute("CREATE TABLE restored (LIKE dump)");
            assertThatThrownBy(table::resume).isInstanceOf(IOException.class).hasMessageContaining("primary key");
            admin.execute("INSERT INTO restored TABLE dump");
            assertThatThrownBy(() -> table.write(window(2))).isInstanceOf(IOException.class);
            admin.execute("ALTER TABLE restored ADD PRIMARY KEY (query, window_number)");
            assertThat(table.resume()).hasValue(1);

            admin.execute("TRUNCATE restored");
            assertThatThrownBy(table::resume).isInstanceOf(IOException.class).hasMessageContaining("--from");
            admin.execute("INSERT INTO restored TABLE dump");
            assertThatThrownBy(() -> table.write(window(5))).as("a gap").isInstanceOf(IOException.class);
            assertThat(table.resume()).hasValue(1);
        }
        admin.execute("""
                CREATE TABLE parted (LIKE braid_windows) PARTITION BY RANGE (window_number);
                CREATE TABLE part PARTITION OF parted DEFAULT;
                ALTER TABLE ONLY parted ADD PRIMARY KEY (query, window_number)""");
        try (var table = new PostgresTable(url, null, "parted", "q")) {
            assertThatThrownBy(table::resume).as("its partition has no key yet").hasMessageContaining("primary key");
        }
    }

    private static void assertTypedColumnsKeepEveryValueAndFollowTheQuery(String url, Statement admin)
            throws Exception {
        var columns = new LinkedHashMap<String, Type.Kind>();
        for (Type.Kind kind : Type.Kind.values()) columns.put(kind.name(), kind);
        admin.execute("SET TIME ZONE 'UTC'");
        try (var table = typed(url, "braid_windows", "typed \"?")) {
            table.resume();
            table.write(withRows(1, Map.of("replaced", Type.Kind.DECIMAL), "[{\"replaced\": 1.50}]"));
            table.write(withRows(2, columns, """
                    [{"BIGINT": 9007199254740993, "DECIMAL": 0.10, "DOUBLE": 4.9E-324, "BOOLEAN": true, "VARCHAR": "it's \\u0000",
                      "TIMESTAMP": 253402300799999, "INET": "2001:db8::1", "CIDR": "192.0.2.0/24"},
                     {"TIMESTAMP": -1}, {"TIMESTAMP": 9223372036854775807}, {"TIMESTAMP": 9000000000000001}, {"TIMESTAMP": 9224318015999999}]"""));
            table.write(withRows(3, columns, "[]"));
            columns.put("window_start", Type.Kind.VARCHAR);
            table.write(withRows(4, columns, "[{\"window_start\": \"new\"}]"));
            columns.put("BIGINT", Type.Kind.TIMESTAMP);
            assertThatThrownBy(() -> table.write(withRows(5, columns, "[{\"BIGINT\": 1}]")))
                    .isInstanceOf(MalformedException.class)
                    .hasMessageContaining("rename that column");
            assertThatThrownBy(() -> table.write(withRows(5, columns, "[{\"INET\": \"none\"}]")));
            assertThat(table.resume())
                    .as("a window comes with its rows or not at all")
                    .hasValue(4);
        }
        var rows = new ArrayList<String>();
        var found = admin.executeQuery("""
                SELECT concat_ws('|', extract(epoch FROM window_time)::int, window_row, replaced, "BIGINT", "DECIMAL", "DOUBLE",
                    "BOOLEAN", "VARCHAR", "TIMESTAMP", family("INET"), masklen("CIDR"), window_start)
                FROM "typed ""?" ORDER BY window_time, window_row""");
        while (found.next()) rows.add(found.getString(1));
        assertThat(rows)
                .containsExactly(
                        "1|1|1.50",
                        "2|1|9007199254740993|0.10|5e-324|t|it's \uFFFD|9999-12-31 23:59:59.999+00|6|24",
                        "2|2|1969-12-31 23:59:59.999+00",
                        "2|3|infinity",
                        "2|4|287168-08-24 16:00:00.001+00",
                        "2|5|294276-12-31 23:59:59.999+00",
                        "4|1|new");
        try (var table = typed(url, "braid_windows", "anomalies")) {
            assertThatThrownBy(table::resume).as("the manual's view").hasMessageContaining("rename it");
        }
    }

    private static PostgresTable typed(String url, String table, String query) throws IOException {
        return new PostgresTable(url, null, table, query, true, new PostgresFailures());
    }

    private static WindowReader.Window withRows(long number, Map<String, Type.Kind> columns, String rows)
            throws IOException {
        ObjectMapper json = ExactJson.mapper().build();
        return new WindowReader.Window(
                number, false, json.readTree(rows), json.valueToTree(Map.of("columns", columns)));
    }

    private static WindowReader.Window withCount(long number, int count) throws IOException {
        return withRows(number, Map.of("n", Type.Kind.BIGINT), "[{\"n\": " + count + "}]");
    }

    private static void assertAWindowIsNeverRecordedWithoutItsTypedRows(String url, Statement admin) throws Exception {
        try (var one = typed(url, "aurora", "traffic");
                var other = typed(url, "boreal", "traffic")) {
            one.resume();
            other.resume();
            one.write(withCount(1, 7));
            assertThatThrownBy(() -> other.write(withCount(1, 8)))
                    .isInstanceOf(MalformedException.class)
                    .hasMessageContaining("another sink");
            assertThat(other.resume()).isEmpty();

            admin.execute("TRUNCATE aurora");
            try (var restarted = typed(url, "aurora", "traffic")) {
                assertThat(restarted.resume()).isEmpty();
                restarted.write(withCount(1, 7));
            }
            assertThat(one.resume()).as("its own rows are no conflict").hasValue(1);

            admin.execute("ALTER TABLE traffic DROP COLUMN n");
            one.write(withCount(2, 9));
            var found = admin.executeQuery("SELECT concat(count(*), ' ', sum(n)) FROM traffic");
            assertThat(found.next() ? found.getString(1) : "")
                    .as("after a restore from before the column")
                    .isEqualTo("2 9");
        }
    }

    private static void assertSinksThatShareATableGoOnOnlyWithEqualRows(String url) throws Exception {
        Map<String, Type.Kind> columns = Map.of(
                "n", Type.Kind.DECIMAL, "x", Type.Kind.DOUBLE, "at", Type.Kind.TIMESTAMP, "t", Type.Kind.VARCHAR);
        String row = "{\"n\": 0.10, \"x\": 1.0E-7, \"at\": 1700000000123, \"t\": \"\u00e9 \\u0000\"}";
        String another = "{\"n\": 0.11, \"x\": null, \"at\": 1, \"t\": null}";
        List<String> results = List.of("[]", "[" + row + "]", "[" + another + "]", "[" + row + "," + another + "]");
        for (boolean typed : new boolean[] {false, true}) {
            String query = "shared_" + typed;
            try (var one = new PostgresTable(url, null, "together", query, typed, new PostgresFailures());
                    var other = new PostgresTable(url, null, "together", query, typed, new PostgresFailures())) {
                long number = 0;
                for (String first : results)
                    for (String second : results) {
                        one.resume();
                        other.resume();
                        one.write(withRows(++number, columns, first));
                        WindowReader.Window again = withRows(number, columns, second);
                        if (first.equals(second)) other.write(again);
                        else
                            assertThatThrownBy(() -> other.write(again), "%s after %s", second, first)
                                    .hasMessageContaining("another sink");
                    }
            }
        }
    }

    private static void assertRowsThatOnlyTheTypedTableLostComeAgain(String url, Statement admin) throws Exception {
        try (var table = typed(url, "braid_windows", "apart")) {
            table.resume();
            List<WindowReader.Window> windows =
                    List.of(withCount(1, 1), window(2), withCount(3, 3), window(4), withCount(5, 5));
            for (WindowReader.Window window : windows) table.write(window);
            admin.execute("DELETE FROM apart WHERE n > 1");
            assertThatThrownBy(() -> table.write(window(6))).isInstanceOf(IOException.class);
            assertThat(table.resume()).hasValue(2);
            table.write(windows.get(2));
            assertThat(table.resume()).hasValue(4);
            table.write(windows.get(4));
            table.write(withCount(6, 6));
            var found = admin.executeQuery("SELECT string_agg(n::text, ' ' ORDER BY n) FROM apart");
            assertThat(found.next() ? found.getString(1) : "").isEqualTo("1 3 5 6");

            table.write(window(5000));
            table.write(window(500_000));
            admin.execute("DELETE FROM apart WHERE n > 5");
            assertThat(table.resume()).as("they are days old").hasValue(5);

            admin.execute("TRUNCATE apart");
            assertThatThrownBy(table::resume).isInstanceOf(IOException.class).hasMessageContaining("--from");
            try (var restarted = typed(url, "braid_windows", "apart")) {
                assertThatThrownBy(restarted::resume)
                        .isInstanceOf(IOException.class)
                        .hasMessageContaining("--from");
                restarted.skipBefore(4);
                assertThat(restarted.resume()).hasValue(4);
                restarted.write(windows.get(4));
                assertThat(restarted.resume()).hasValue(5);
                restarted.write(withCount(6, 6));
            }
            assertThat(table.resume()).hasValue(500_000);
            admin.execute("GRANT INSERT ON apart TO writer");
            try (var blind = typed(url.replace("=braid", "=writer"), "braid_windows", "apart")) {
                blind.resume();
                for (long window = 500_001; window < 500_003; window++) blind.write(withCount(window, 8));
            }
            admin.execute("DROP TABLE apart");
            assertThatThrownBy(table::resume).hasMessageContaining("restore it");
        }
    }

    @Test
    void thePasswordFileIsSearchedForEachHost() throws IOException {
        Path file = Files.writeString(directory.resolve("pgpass"), "second:5433:db:sink:secret\n");
        System.setProperty("org.postgresql.pgpassfile", file.toString());
        try {
            assertThat(PostgresSession.passwordOnFile("jdbc:postgresql://first,second:5433/db?user=sink"))
                    .hasValue("secret");
        } finally {
            System.clearProperty("org.postgresql.pgpassfile");
        }
    }

    private static void assertWhatARestoreTakesAwayIsAwaited(String url, Statement admin) throws Exception {
        admin.execute("CREATE DATABASE lost");
        String lost = url.replace("/postgres?", "/lost?");
        var failures = new PostgresFailures();
        Destination.Opener opener = () -> new PostgresTable(lost, null, "braid_windows", "q", false, failures);
        try (Destination table = opener.open()) {
            table.resume();
            table.write(window(1));
        }
        admin.execute("DROP DATABASE lost WITH (FORCE)");
        assertThatThrownBy(opener::open).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> new PostgresTable(lost, null, "braid_windows", "q"))
                .as("a new sink may have a wrong name")
                .isInstanceOf(MalformedException.class);
        admin.execute("CREATE DATABASE lost");
        try (Destination table = opener.open()) {
            assertThatThrownBy(table::resume).isInstanceOf(IOException.class).hasMessageContaining("restore it");
        }
    }

    private static void assertNoSessionIsLeftWaitingForALock(String url, Statement locker) throws Exception {
        // On a busy machine the socket may time out first, even at the login.
        for (String cause = ""; !cause.contains("lock timeout"); ) {
            try (var table = new PostgresTable(url + "&socketTimeout=2", null, "braid_windows", "q")) {
                table.resume();
            } catch (IOException e) {
                cause = e.getMessage();
            }
            for (int tries = 0;
                    locker.executeQuery("SELECT FROM pg_locks WHERE NOT granted")
                            .next();
                    tries++) {
                assertThat(tries).as("looks at a session that still waits").isLessThan(600);
                Thread.sleep(100);
            }
        }
    }

    @Test
    void aPoolersRefusalOfTheLoginIsFinalAndItsOtherErrorsAreNot() {
        var failures = new PostgresFailures();
        assertThatThrownBy(() -> {
                    throw failures.of(new SQLException("FATAL: password authentication failed", "08P01"));
                })
                .isInstanceOf(MalformedException.class);
        assertThat(failures.of(new SQLException("FATAL: no more connections allowed", "08P01")))
                .hasMessageContaining("no more");
    }

    @Test
    void aRejectedConnectionIsFinalOnlyUntilTheSettingsHaveWorked() {
        var failures = new PostgresFailures();
        var rejected = new SQLException("An error occurred while setting up the SSL connection.", "08004");
        assertThatThrownBy(() -> {
                    throw failures.of(rejected);
                })
                .isInstanceOf(MalformedException.class);
        failures.delivered();
        assertThat(failures.of(rejected)).hasMessageContaining("SSL");
    }

    private static void assertTheUsersWordOnExpiredRecordsCountsOnce(String broker) throws Exception {
        var settings = new Properties();
        settings.setProperty("bootstrap.servers", broker);
        var partition = new TopicPartition("expiring", 0);
        try (var admin = Admin.create(settings)) {
            for (long given = 0; given <= 2; given += 2) {
                try (var topic = new KafkaTopic(settings, "expiring", "q", given, new KafkaTopic.Tenure())) {
                    assertThat(topic.resume()).isEmpty();
                    topic.write(window(1));
                }
                // A commit returns before its marker is in the log.
                while (admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(-1)))
                                .lowWatermarks()
                                .get(partition)
                                .get()
                                .lowWatermark()
                        < given + 2) Thread.sleep(10);
                try (var topic = new KafkaTopic(settings, "expiring", "q", given, new KafkaTopic.Tenure())) {
                    assertThatThrownBy(topic::resume)
                            .isInstanceOf(MalformedException.class)
                            .hasMessageEndingWith("--expired expiring=" + (given + 2));
                }
            }
        }
    }

    private static void assertASinkGivesUpAnIdThatAnotherTopicsHas(String broker) throws Exception {
        var settings = new Properties();
        settings.putAll(Map.of("bootstrap.servers", broker, "transactional.id", "both"));
        var tenure = new KafkaTopic.Tenure();
        try (var first = new KafkaTopic(settings, "left", "q", 0, tenure);
                var other = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
                var again = new KafkaTopic(settings, "left", "q", 0, tenure)) {
            first.resume();
            first.write(window(1));
            other.initTransactions();
            assertThatThrownBy(() -> first.write(window(2))).isInstanceOf(IOException.class);
            other.beginTransaction();
            other.send(new ProducerRecord<>("grouped", "q/2", "{}")).get();
            assertThatThrownBy(again::resume).hasMessageContaining("in use for the topic grouped");
            other.commitTransaction();
        }
    }

    private static void assertTheLaterSinkWinsWhateverItsClock(String broker) throws Exception {
        var settings = new Properties();
        settings.setProperty("bootstrap.servers", broker);
        var fast = new KafkaTopic.Tenure(2000);
        for (KafkaTopic.Tenure tenure : List.of(fast, new KafkaTopic.Tenure(1000)))
            try (var topic = new KafkaTopic(settings, "skewed", "q", 0, tenure)) {
                topic.write(window(topic.resume().orElse(0) + 1));
            }
        try (var topic = new KafkaTopic(settings, "skewed", "q", 0, fast)) {
            assertThatThrownBy(topic::resume).hasMessageContaining("taken the topic over");
        }
    }

    private static void assertAGroupInTheSettingsKeepsItsOffsets(String broker) throws Exception {
        var settings = new Properties();
        settings.putAll(Map.of("bootstrap.servers", broker, "group.id", "readers", "auto.commit.interval.ms", "0"));
        try (var topic = new KafkaTopic(settings, "grouped", "q", 0, new KafkaTopic.Tenure())) {
            topic.resume();
            topic.write(window(1));
        }
        try (var topic = new KafkaTopic(settings, "grouped", "q", 0, new KafkaTopic.Tenure());
                var admin = Admin.create(settings)) {
            assertThat(topic.resume()).hasValue(1);
            assertThat(admin.listConsumerGroupOffsets("readers")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .isEmpty();
        }
    }

    private static void assertNoStatementIsLeftInAPoolersSession(String url, Statement admin) throws Exception {
        try (var table = new PostgresTable(url, null, "pooled", "q")) {
            table.resume();
            admin.execute(
                    "CREATE FUNCTION named() RETURNS bigint AS 'SELECT count(*) FROM pg_prepared_statements' LANGUAGE sql;"
                            + " ALTER TABLE pooled ADD COLUMN named bigint DEFAULT named()");
            for (long window = 1; window <= 10; window++) table.write(window(window));
        }
        var found = admin.executeQuery("SELECT count(*) FROM pooled WHERE named = 0");
        assertThat(found.next() ? found.getInt(1) : 0).isEqualTo(10);
    }

    private static void assertTheManualsViewReadsAnyText(String url, Statement admin) throws Exception {
        try (var table = new PostgresTable(url, null, "braid_windows", "anomalies")) {
            table.resume();
            table.write(withRegion("a\0b\\u0000\\\0"));
        }
        String manual = Files.readString(Path.of(System.getProperty("braid.root"), "docs/sink.md"));
        admin.execute(manual.split("```sql|```", -1)[1]);
        var found = admin.executeQuery("SELECT region FROM anomalies");
        assertThat(found.next() ? found.getString(1) : "").isEqualTo("a\uFFFDb\\u0000\\\uFFFD");
    }

    private static void assertADatabaseInLatin1TakesAnyText(String url, Statement admin) throws Exception {
        admin.execute("CREATE DATABASE latin ENCODING LATIN1 LOCALE 'C' TEMPLATE template0");
        String latin = url.replace("/postgres?", "/latin?");
        WindowReader.Window window = withRegion("Zürich 東京");
        try (var table = new PostgresTable(latin, null, "braid_windows", "q");
                var reader = DriverManager.getConnection(latin)) {
            table.resume();
            table.write(window);
            var found = reader.createStatement().executeQuery("SELECT rows FROM braid_windows");
            assertThat(new ObjectMapper().readTree(found.next() ? found.getString(1) : ""))
                    .isEqualTo(window.rows());
        }
    }

    /** The proxy stops reading after the login, and the window is larger than the sockets' buffers. */
    private static void assertAWriteIntoABlackHoleEnds(String url, String port) throws Exception {
        try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var server = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(port));
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            proxy.setReceiveBufferSize(4096);
            var accepted = threads.submit(proxy::accept);
            var _ = threads.submit(
                    () -> server.getInputStream().transferTo(accepted.get().getOutputStream()));
            var _ = threads.submit(() -> {
                for (int bytes = 0; bytes < 10_000; bytes++)
                    server.getOutputStream()
                            .write(accepted.get().getInputStream().read());
                return null;
            });
            String through = url.replace(port, Integer.toString(proxy.getLocalPort())) + "&socketTimeout=3";
            try (var table = new PostgresTable(through, null, "braid_windows", "large");
                    var _ = accepted.get()) {
                var writing = threads.submit(() -> {
                    table.write(withRegion("x".repeat(5 << 20)));
                    return null;
                });
                assertThatThrownBy(() -> writing.get(60, TimeUnit.SECONDS)).hasCauseInstanceOf(IOException.class);
            } finally {
                threads.shutdownNow();
            }
        }
    }

    private static WindowReader.Window withRegion(String region) {
        WindowReader.Window window = window(1);
        ((ArrayNode) window.rows()).addObject().put("region", region);
        return window;
    }

    @Test
    void kafkaGetsEachWindowOnce() throws Exception {
        String broker = "127.0.0.1:" + FreePorts.one();
        Files.writeString(directory.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%s,CONTROLLER://127.0.0.1:%d
                controller.quorum.voters=1@127.0.0.1:%<d
                controller.listener.names=CONTROLLER
                log.dirs=data
                auto.create.topics.enable=false
                log.cleaner.dedupe.buffer.size=4194304
                offsets.topic.num.partitions=1
                offsets.topic.replication.factor=1
                transaction.state.log.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.abort.timed.out.transaction.cleanup.interval.ms=500
                """.formatted(broker, FreePorts.one()));
        assertThat(java(
                                "kafka.tools.StorageTool",
                                "format",
                                "--cluster-id=" + Uuid.randomUuid(),
                                "-c",
                                "broker.properties")
                        .waitFor())
                .isZero();
        var values = new ArrayList<String>();
        try (var consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        broker,
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest"),
                new StringDeserializer(),
                new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition("results", 0)));
            Callable<List<String>> delivered = () -> {
                consumer.poll(Duration.ofMillis(20)).forEach(found -> values.add(found.value()));
                return values;
            };
            deliverThroughCrashes(
                    () -> java("kafka.Kafka", "broker.properties"),
                    delivered,
                    "--brokers",
                    broker,
                    "--topic",
                    "results");
            assertANewSinkShutsTheOldOneOut(broker);
            assertAnAddressThatIsLostLaterIsAReasonToWait(broker);
            assertTheUsersTransactionalIdIsKeptAndRepeatsNoWindow(broker);
            assertAGroupInTheSettingsKeepsItsOffsets(broker);
            assertASinkGivesUpAnIdThatAnotherTopicsHas(broker);
            assertTheUsersWordOnExpiredRecordsCountsOnce(broker);
            assertTheLaterSinkWinsWhateverItsClock(broker);
            assertTheOldSinksRetryDoesNotEndTheNewOne(broker);
            assertALostTailLeavesNoGap(broker);
            assertATimeoutIsNoRivalUnderKafka3sProtocol(broker);
        }
        assertThat(values)
                .isEqualTo(windows()
                        .mapToObj(window -> "{\"query\":\"q\",\"window\":%d,\"missing_sources\":0,\"rows\":%s}"
                                .formatted(window, ScriptedNode.rows(window)))
                        .toList());
    }

    /** Holds a record's commit back. */
    public static final class Stall implements ProducerInterceptor<String, String> {
        @Override
        public ProducerRecord<String, String> onSend(ProducerRecord<String, String> record) {
            return record;
        }

        @Override
        public void onAcknowledgement(RecordMetadata metadata, Exception failure) {
            new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, 4, TimeUnit.SECONDS)
                    .join();
        }

        @Override
        public void configure(Map<String, ?> settings) {}

        @Override
        public void close() {}
    }

    private static void assertATimeoutIsNoRivalUnderKafka3sProtocol(String broker) throws Exception {
        var settings = new Properties();
        settings.setProperty("bootstrap.servers", broker);
        try (var admin = Admin.create(settings)) {
            var older = new FeatureUpdate((short) 0, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
            admin.updateFeatures(Map.of("transaction.version", older), new UpdateFeaturesOptions())
                    .all()
                    .get();
        }
        settings.setProperty("transaction.timeout.ms", "1000");
        settings.setProperty("interceptor.classes", Stall.class.getName());
        try (var topic = new KafkaTopic(settings, "stalled", "q", 0, new KafkaTopic.Tenure())) {
            settings.remove("interceptor.classes");
            topic.resume();
            // A busy broker may notice the timeout only after the commit.
            assertThat(catchThrowable(() -> topic.write(window(1))))
                    .satisfiesAnyOf(
                            thrown -> assertThat(thrown).isNull(),
                            thrown -> assertThat(thrown).isInstanceOf(IOException.class));
        }
    }

    private static void assertTheUsersTransactionalIdIsKeptAndRepeatsNoWindow(String broker) throws Exception {
        var usual = new Properties();
        usual.setProperty("bootstrap.servers", broker);
        var named = (Properties) usual.clone();
        named.setProperty("transactional.id", "team.sink");
        try (var old = new KafkaTopic(usual, "renamed", "q", 0, new KafkaTopic.Tenure());
                var successor = new KafkaTopic(named, "renamed", "q", 0, new KafkaTopic.Tenure());
                var admin = Admin.create(usual)) {
            old.resume();
            old.write(window(1));
            assertThat(successor.resume()).hasValue(1);
            assertThat(admin.listTransactions().all().get())
                    .anyMatch(listed -> listed.transactionalId().equals("team.sink"));
            old.write(window(2));
            assertThatThrownBy(() -> successor.write(window(2))).hasMessageContaining("something else has written");
        }
    }

    /** Does what an old sink's retry does, between a record and its commit. */
    public static final class Fence implements ProducerInterceptor<String, String> {
        private String broker;

        @Override
        public ProducerRecord<String, String> onSend(ProducerRecord<String, String> record) {
            return record;
        }

        @Override
        public void onAcknowledgement(RecordMetadata metadata, Exception failure) {
            try (var admin = Admin.create(Map.of("bootstrap.servers", broker))) {
                admin.fenceProducers(List.of("braid-sink.contested"))
                        .all()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join();
            }
        }

        @Override
        public void configure(Map<String, ?> settings) {
            broker = (String) settings.get("bootstrap.servers");
        }

        @Override
        public void close() {}
    }

    private static void assertTheOldSinksRetryDoesNotEndTheNewOne(String broker) throws Exception {
        var settings = new Properties();
        settings.setProperty("bootstrap.servers", broker);
        KafkaTopic.Tenure older = new KafkaTopic.Tenure(1000), newer = new KafkaTopic.Tenure(2000);
        try (var old = new KafkaTopic(settings, "contested", "q", 0, older)) {
            old.resume();
            old.write(window(1));
        }
        settings.setProperty("interceptor.classes", Fence.class.getName());
        try (var successor = new KafkaTopic(settings, "contested", "q", 0, newer)) {
            settings.remove("interceptor.classes");
            successor.resume();
            assertThatThrownBy(() -> successor.write(window(2))).isInstanceOf(IOException.class);
        }
        try (var successor = new KafkaTopic(settings, "contested", "q", 0, newer);
                var old = new KafkaTopic(settings, "contested", "q", 0, older)) {
            assertThat(successor.resume()).hasValue(1);
            successor.write(window(2));
            assertThatThrownBy(old::resume).hasMessageContaining("taken the topic over");
            successor.write(window(3));
        }
    }

    /** Kafka syncs nothing, so a broker that loses power is back with older logs. The coordinator may be elsewhere, and lose nothing. */
    private void assertALostTailLeavesNoGap(String broker) throws Exception {
        var tenure = new KafkaTopic.Tenure();
        var settings = new Properties();
        settings.setProperty("bootstrap.servers", broker);
        try (var topic = new KafkaTopic(settings, "rolled-back", "q", 0, tenure)) {
            topic.resume();
            topic.write(window(1));
            // A commit returns before its marker is in the log.
            try (var admin = Admin.create(settings)) {
                var partition = new TopicPartition("rolled-back", 0);
                while (admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                                .partitionResult(partition)
                                .get()
                                .offset()
                        < 2) Thread.sleep(10);
            }
            start(List.of(), "cp", "-a", "data/rolled-back-0", "older").waitFor();
            for (long window = 2; window < 5; window++) topic.write(window(window));
            stopAll();
            Files.move(directory.resolve("data/rolled-back-0"), directory.resolve("newer"));
            Files.move(directory.resolve("older"), directory.resolve("data/rolled-back-0"));
            java("kafka.Kafka", "broker.properties");
            assertThatThrownBy(() -> topic.write(window(5))).isInstanceOf(IOException.class);
        }
        try (var topic = new KafkaTopic(settings, "rolled-back", "q", 0, tenure)) {
            assertThat(topic.resume()).hasValue(1);
            topic.write(window(2));
        }
        try (var topic = new KafkaTopic(settings, "rolled-back", "q", 0, tenure)) {
            assertThat(topic.resume()).hasValue(2);
        }
        stopAll();
        try (var log = FileChannel.open(
                directory.resolve("data/rolled-back-0/" + "0".repeat(20) + ".log"), StandardOpenOption.WRITE)) {
            log.truncate(log.size() - 1);
        }
        java("kafka.Kafka", "broker.properties");
        try (var topic = new KafkaTopic(settings, "rolled-back", "q", 0, tenure)) {
            assertThat(topic.resume()).as("without the last commit's marker").hasValue(1);
            topic.write(window(2));
        }
    }

    private static WindowReader.Window window(long number) {
        return new WindowReader.Window(
                number, false, JsonNodeFactory.instance.arrayNode(), JsonNodeFactory.instance.objectNode());
    }

    /** An address with no port fails as a name that doesn't resolve does, and asks no name server. */
    private static void assertAnAddressThatIsLostLaterIsAReasonToWait(String broker) throws IOException {
        var tenure = new KafkaTopic.Tenure();
        var settings = new Properties();
        settings.setProperty("bootstrap.servers", "no-port");
        assertThatThrownBy(() -> new KafkaTopic(settings, "third", "q", 0, tenure))
                .isInstanceOf(MalformedException.class);
        settings.setProperty("bootstrap.servers", broker);
        try (var topic = new KafkaTopic(settings, "third", "q", 0, tenure)) {
            assertThat(topic.resume()).isEmpty();
        }
        settings.setProperty("bootstrap.servers", "no-port");
        assertThatThrownBy(() -> new KafkaTopic(settings, "third", "q", 0, tenure))
                .isInstanceOf(IOException.class);
    }

    private void assertANewSinkShutsTheOldOneOut(String broker) throws Exception {
        try (var node = new ScriptedNode()) {
            node.end = ScriptedNode.FIRST + 100_000;
            String[] command = {
                SinkTest.class.getName(),
                "q",
                "--nodes",
                node.url(),
                "--token-file",
                "token",
                "--from",
                "" + ScriptedNode.FIRST,
                "--brokers",
                broker,
                "--topic",
                "shared"
            };
            Process old = java(command);
            while (node.asked.get() < 3) Thread.sleep(10);
            Process successor = java(command);
            assertThat(old.waitFor(3, TimeUnit.MINUTES)).isTrue();
            assertThat(directory.resolve("log")).content().contains("another sink has taken the topic over");
            assertThat(successor.isAlive()).isTrue();
        }
    }

    private List<String> deliverThroughCrashes(
            Callable<Process> startServer, Callable<List<String>> delivered, String... target) throws Exception {
        try (var node = new ScriptedNode()) {
            node.end = ScriptedNode.FIRST + WINDOWS;
            Files.writeString(directory.resolve("token"), "token\n");
            String[] command = Stream.concat(
                            Stream.of(
                                    SinkTest.class.getName(),
                                    "q",
                                    "--nodes",
                                    node.url(),
                                    "--token-file",
                                    "token",
                                    "--from",
                                    "" + ScriptedNode.FIRST),
                            Stream.of(target))
                    .toArray(String[]::new);
            Process server = startServer.call();
            Process sink = java(command);
            await(delivered, 10, sink);
            kill(sink);
            sink = java(command);
            await(delivered, 40, sink);
            kill(server);
            startServer.call();
            await(delivered, 80, sink);
            kill(sink);
            sink = java(command);
            await(delivered, WINDOWS, sink);
            return delivered.call();
        }
    }

    private void await(Callable<List<String>> delivered, int windows, Process sink) throws Exception {
        while (delivered.call().size() < windows) {
            assertThat(sink.isAlive()).as("see the log in " + directory).isTrue();
            Thread.sleep(10);
        }
    }

    private static LongStream windows() {
        return LongStream.range(ScriptedNode.FIRST, ScriptedNode.FIRST + WINDOWS);
    }

    private static Path postgresPrograms() throws IOException {
        Path versions = Path.of("/usr/lib/postgresql");
        if (!Files.isDirectory(versions)) abort("PostgreSQL is not installed");
        try (Stream<Path> installed = Files.list(versions)) {
            return installed
                    .map(version -> version.resolve("bin"))
                    .filter(programs -> Files.exists(programs.resolve("postgres")))
                    .findAny()
                    .orElseGet(() -> abort("PostgreSQL's server is not installed"));
        }
    }

    /** PostgreSQL refuses to run as root. */
    private Process unprivileged(String... command) throws IOException {
        boolean root = System.getProperty("user.name").equals("root");
        return start(
                root ? List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups") : List.of(), command);
    }

    private Process java(String... command) throws IOException {
        String java = System.getProperty("java.home") + "/bin/java";
        return start(
                List.of(java, "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", System.getProperty("java.class.path")),
                command);
    }

    private Process start(List<String> launcher, String... command) throws IOException {
        started.add(new ProcessBuilder(
                        Stream.concat(launcher.stream(), Stream.of(command)).toList())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("log").toFile()))
                .start());
        return started.getLast();
    }

    private static void kill(Process process) {
        // The id of one that has ended may be another's by now.
        if (!process.isAlive()) return;
        List<ProcessHandle> all = Stream.concat(Stream.of(process.toHandle()), process.descendants())
                .toList();
        all.forEach(ProcessHandle::destroyForcibly);
        all.forEach(each -> each.onExit().join());
    }
}
