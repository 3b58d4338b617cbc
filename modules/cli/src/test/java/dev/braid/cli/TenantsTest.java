package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a customer's token gets from real nodes. Everything of another customer's has the word "secret" in it. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TenantsTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String SCRIPT = """
            CREATE TABLE rules (customer VARCHAR, name VARCHAR, most BIGINT, PRIMARY KEY (customer, name))
              WITH (tenant_column = 'customer');
            CREATE TABLE owners (prefix CIDR PRIMARY KEY, customer VARCHAR) WITH (tenant_column = 'customer', tenant_access = 'read');
            CREATE TABLE plans (customer VARCHAR PRIMARY KEY) WITH (tenant_column = 'customer', tenant_access = 'read');
            CREATE TABLE prices (item VARCHAR PRIMARY KEY);
            CREATE TABLE fixed (word VARCHAR) AS VALUES ('secret');
            CREATE QUERY shown WITH (tenant_column = 'customer') AS
              SELECT name, customer FROM rules WHERE name <> 'secret text' ORDER BY name;
            CREATE QUERY hidden AS SELECT * FROM rules;
            INSERT INTO rules VALUES ('c7', 'a', 1), ('secret', 'b', 2), ('c7', 'c', 3);
            INSERT INTO owners VALUES ('10.0.0.0/8', 'secret');
            INSERT INTO prices VALUES ('secret')""";
    private static final String C7_ROWS = "[{\"name\":\"a\",\"customer\":\"c7\"},{\"name\":\"c\",\"customer\":\"c7\"}]";

    private final HttpClient http = HttpClient.newHttpClient();
    private RealCluster cluster;
    private Path directory;
    private String admin;
    private String c7;

    @BeforeAll
    void start(@TempDir Path temporary) throws Exception {
        directory = temporary;
        cluster = new RealCluster(directory, "tenant_quotas: {rows: 5, connections: 4, work_seconds: 600}");
        cluster.startAll();
        admin = cluster.token("admin");
        c7 = cluster.tenantToken("analyst", "c7");
        expect(200, admin, "POST sql", SCRIPT);
        while (!firstWindow(admin, "queries/shown/windows").contains("secret")) Thread.sleep(200);
    }

    @AfterAll
    void stop() {
        http.shutdownNow();
        cluster.close();
    }

    @Test
    void eventsHaveOnlyItsOwnRowsAlsoThroughALogin() throws Exception {
        String derived = expect(200, c7, "POST session", "").path("read_token").asText();
        for (String token : List.of(c7, derived))
            for (String path : List.of("queries/shown/windows", "windows?queries=hidden,shown"))
                assertThat(firstWindow(token, path)).endsWith("\"rows\":" + C7_ROWS + "}");
        expect(403, derived, "POST sql", "DELETE FROM rules");
    }

    /** The neighbour's result is cut, and it is served each window first. */
    @Test
    void allThatItGetsIsTheSameWhetherOrNotAnotherHasRows() throws Exception {
        expect(200, admin, "POST sql", """
                CREATE TABLE notes (customer VARCHAR, name VARCHAR, PRIMARY KEY (customer, name)) WITH (tenant_column = 'customer');
                CREATE QUERY noted WITH (tenant_column = 'customer') AS SELECT name, customer FROM notes ORDER BY name;
                INSERT INTO notes VALUES ('c1', '1'), ('c1', '2')""");
        String own = cluster.tenantToken("analyst", "c1"), neighbour = cluster.tenantToken("read", "secret");
        try {
            while (!firstWindow(admin, "queries/noted/windows").contains("c1")) Thread.sleep(200);
            List<String> alone = allThatIsTold(own, neighbour);
            List<String> rows = IntStream.range(0, 10_500)
                    .mapToObj(n -> "{\"customer\":\"secret\",\"name\":\"n" + n + "\"}")
                    .toList();
            expect(200, admin, "POST tables/notes/rows", rows.toString());
            while (!firstWindow(admin, "queries/noted/windows").contains("more_rows")) Thread.sleep(200);
            assertThat(allThatIsTold(own, neighbour)).containsExactlyElementsOf(alone);
        } finally {
            expect(200, admin, "DELETE queries/noted", "");
            expect(200, admin, "POST sql", "DROP TABLE notes");
        }
    }

    /** By every call of the manual and at PostgreSQL's port, without what tells the time or the nodes' load. */
    private List<String> allThatIsTold(String token, String neighbour) throws Exception {
        var told = new ArrayList<String>();
        for (String path : List.of("queries/noted/windows?from=", "windows?queries=noted:")) {
            long soon = System.currentTimeMillis() / 1000 + 1;
            try (var _ = http.send(
                            request(neighbour, "GET " + path + soon, ""), HttpResponse.BodyHandlers.ofInputStream())
                    .body()) {
                String event;
                while ((event = firstWindow(token, path + soon)).isEmpty()) Thread.sleep(200);
                told.add(event.replace("\"late\":true", "\"late\":false"));
            }
        }
        String rows = "[{\"customer\":\"c1\",\"name\":\"1\"},{\"customer\":\"c1\",\"name\":\"2\"}]";
        for (String address : calls("notes", "noted"))
            if (!address.endsWith("noted/windows"))
                told.add(finalAnswer(token, address, address.endsWith("rows") ? rows : ""));
        for (String customer : List.of("c1", "secret"))
            for (String pair : List.of("[null, #]", "[#, null]"))
                told.add(finalAnswer(
                        token,
                        "POST tables/notes/swap",
                        pair.replace("#", "{\"customer\":\"" + customer + "\",\"name\":\"n1\"}")));
        List<String> changes = List.of(
                "DELETE FROM notes WHERE name = 'n1'",
                "DELETE FROM notes WHERE customer = 'secret' AND name = 'n1'",
                "INSERT INTO notes VALUES ('secret', 'n1')",
                "INSERT INTO notes VALUES ('c1', 'n1')",
                "DELETE FROM notes WHERE name LIKE 'n%'");
        List<String> questions = List.of(
                "SELECT count(*) FROM notes",
                "SELECT sum(CAST(name AS BIGINT)) FROM notes",
                "SELECT count(DISTINCT customer) FROM noted");
        for (String sql : changes) told.add(finalAnswer(token, "POST sql", sql));
        for (String sql : questions) told.add(finalAnswer(token, "POST select", sql));
        try (Connection session = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.postgresPort + "/any", "anyone", token)) {
            for (List<String> texts : List.of(changes, questions))
                for (String sql : texts)
                    try (Statement statement = session.createStatement()) {
                        boolean hasRow = statement.execute(sql)
                                && statement.getResultSet().next();
                        told.add(sql + ": "
                                + (hasRow ? statement.getResultSet().getString(1) : statement.getUpdateCount()));
                    } catch (SQLException refusal) {
                        told.add(sql + ": " + refusal.getMessage());
                    }
        }
        told.replaceAll(text -> text.replaceAll("braid1_[\\w-]+|\\d{10,}|\"state\":\"\\w+", "#"));
        return told;
    }

    private String finalAnswer(String token, String address, String body) throws Exception {
        for (; ; Thread.sleep(200)) {
            HttpResponse<String> response =
                    http.send(request(token, address, body), HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() != 503)
                return address + " " + body + ": " + response.statusCode() + " " + response.body();
        }
    }

    /** Every call of the manual. */
    private static List<String> calls(String table, String query) throws IOException {
        var calls = new ArrayList<String>();
        JsonNode paths = new ObjectMapper(new YAMLFactory())
                .readTree(Installation.ROOT.resolve("docs/openapi.yaml").toFile())
                .path("paths");
        for (var path : paths.properties())
            for (String method : List.of("GET", "POST", "PUT", "DELETE"))
                if (path.getValue().has(method.toLowerCase(Locale.ROOT)))
                    calls.add(method + " "
                            + path.getKey().replaceAll("\\{\\w+}", path.getKey().contains("tables") ? table : query));
        return calls;
    }

    @Test
    void whatHasNoTenantColumnSeemsNotToExist() throws Exception {
        assertThat(expect(200, c7, "GET queries", "").path("queries")).hasSize(1);
        assertThat(expect(200, c7, "GET tables", "").findValuesAsText("table"))
                .containsExactly("rules", "owners", "plans");
        for (String address : List.of(
                "GET queries/hidden", "GET queries/hidden/windows", "GET tables/prices", "GET tables/prices/rows"))
            assertThat(expect(404, c7, address, "").toString().replaceAll("hidden|prices", "none"))
                    .isEqualTo(expect(404, c7, address.replaceAll("hidden|prices", "none"), "")
                            .toString());
    }

    /** A call that is added to the manual must refuse a tenant, or be added here. */
    @Test
    void everyOtherCallRefusesIt() throws Exception {
        var served = new TreeSet<String>();
        for (String address : calls("rules", "shown")) {
            HttpResponse<Stream<String>> response =
                    http.send(request(c7, address, ""), HttpResponse.BodyHandlers.ofLines());
            try (Stream<String> lines = response.body()) {
                assertThat(lines.limit(8)).as(address).noneMatch(line -> line.contains("secret"));
            }
            if (response.statusCode() != 403) served.add(address.replace("/v1/", ""));
        }
        assertThat(served)
                .containsExactlyInAnyOrder(
                        "GET /ready",
                        "GET session",
                        "POST session",
                        "GET windows",
                        "GET queries",
                        "GET queries/shown",
                        "GET queries/shown/windows",
                        "POST queries",
                        "POST sql",
                        "POST select",
                        "GET table-version",
                        "GET tables",
                        "GET tables/rules",
                        "GET tables/rules/rows",
                        "POST tables/rules/rows",
                        "POST tables/rules/swap",
                        "PUT tables/rules/rows");
    }

    @Test
    void itCanCreateAndDropNothingAndChangeNoOtherRows() throws Exception {
        for (String script : List.of(
                "CREATE VIEW v AS SELECT * FROM prices",
                "CREATE OR REPLACE QUERY shown AS SELECT * FROM prices",
                "DROP TABLE owners",
                "INSERT INTO plans VALUES ('c7')",
                "DELETE FROM plans",
                "DELETE FROM rules WHERE name LIKE '%" + "a_".repeat(5000) + "'",
                "DELETE FROM rules WHERE name LIKE name",
                "DELETE FROM rules WHERE REPLACE(name, 'a', name) = name || name",
                "ALTER STREAM measurements ADD COLUMN x BIGINT",
                "DELETE FROM rules; DROP TABLE owners",
                "DELETE FROM rules WHERE name IN (SELECT word FROM fixed)",
                "DELETE FROM rules; INSERT INTO rules VALUES ('secret', 'b', 9)",
                "INSERT INTO owners VALUES ('10.0.0.0/8', 'c7'); DELETE FROM owners",
                "INSERT INTO owners VALUES ('11.0.0.0/8', NULL)"))
            assertThat(expect(403, c7, "POST sql", script).toString()).doesNotContain("secret");
        expect(404, c7, "POST sql", "DELETE FROM prices");
        expect(403, c7, "POST sql?dry_run=true", "DELETE FROM rules");
        assertThat(expect(200, c7, "GET tables/rules/rows", "").path("rows").findValuesAsText("name"))
                .containsExactly("a", "c");
        assertThat(expect(200, admin, "GET tables/owners/rows", "").findValuesAsText("customer"))
                .contains("secret");
    }

    @Test
    void itsChangesReachOnlyItsOwnRowsWithinItsQuota() throws Exception {
        String c8 = cluster.tenantToken("analyst", "c8");
        String insert = "INSERT INTO rules (customer, name) VALUES ";
        expect(200, c8, "POST sql", insert + "('c8', '1'), ('c8', '2'), ('c8', '3'), ('c8', '4'), ('c8', '5')");
        assertThat(expect(422, c8, "POST sql", insert + "('c8', '6')").toString())
                .contains("quota of c8 is 5 rows");
        expect(422, c8, "POST sql", "DELETE FROM rules; " + insert + "('c8', '" + "x".repeat(1000) + "')");
        expect(200, admin, "POST sql", insert + "('c8', '6')");
        expect(200, c8, "POST sql", insert + "('c8', '6')");

        assertThat(expect(200, c8, "POST sql", "DELETE FROM rules WHERE name IN ('1', 'b') OR (name LIKE 'b%')")
                        .findPath("deleted")
                        .asInt())
                .isOne();
        assertThat(expect(200, c8, "PUT tables/rules/rows", "[]")
                        .findPath("deleted")
                        .asInt())
                .isEqualTo(5);
        assertThat(expect(200, admin, "GET tables/rules/rows", "").path("rows")).hasSize(3);
        assertThat(Files.readString(directory.resolve("ams-0.log")))
                .containsPattern("by c8 \\(analyst of the tenant c8, id \\w+\\): POST /v1/sql DELETE FROM rules WHERE");
    }

    @Test
    void itsConnectionsAreLimitedAndAnothersAreNot() throws Exception {
        String c9 = cluster.tenantToken("read", "c9");
        var open = new ArrayList<InputStream>();
        while (open.size() < 4)
            open.add(http.send(request(c9, "GET queries/shown/windows", ""), HttpResponse.BodyHandlers.ofInputStream())
                    .body());
        assertThat(expect(429, c9, "GET queries/shown/windows", "").toString()).contains("4 connections");
        assertThat(firstWindow(c7, "queries/shown/windows")).contains(C7_ROWS);
        for (InputStream stream : open) stream.close();
        while (!firstWindow(c9, "queries/shown/windows").endsWith("\"rows\":[]}")) Thread.sleep(100);
    }

    @Test
    void itIsToldTheLatenessThatItsQuestionsMustAllowFor() throws Exception {
        expect(200, admin, "POST sql", """
                CREATE QUERY waiting WITH (tenant_column = 'customer', allowed_lateness = '20 s') AS
                  SELECT source AS customer, COUNT(*) AS n FROM pings GROUP BY source""");
        try {
            assertThat(expect(200, c7, "GET queries/waiting", "")
                            .path("allowed_lateness_ms")
                            .asLong())
                    .isEqualTo(20_000);
        } finally {
            expect(200, admin, "DELETE queries/waiting", "");
        }
    }

    @Test
    void itReadsOnlyTheVersionsThatHaveATenantColumn() throws Exception {
        String text = "CREATE OR REPLACE QUERY opened %s AS SELECT name, customer FROM rules";
        long first = expect(200, admin, "POST sql", text.replace("%s", ""))
                .findPath("first_window")
                .asLong();
        firstWindow(admin, "queries/opened/windows");
        long opened = expect(200, admin, "POST sql", text.replace("%s", "WITH (tenant_column = 'customer')"))
                .findPath("first_window")
                .asLong();
        while (firstWindow(c7, "queries/opened/windows").isEmpty()) Thread.sleep(100);
        assertThat(expect(410, c7, "GET queries/opened/windows?from=" + first, "")
                        .path("oldest_window")
                        .asLong())
                .isEqualTo(opened);
        expect(200, admin, "POST sql", text.replace("%s", "WITH (tenant_column = 'name')"));
        HttpResponse<InputStream> replay = http.send(
                request(c7, "GET queries/opened/windows?from=" + opened, ""),
                HttpResponse.BodyHandlers.ofInputStream());
        replay.body().close();
        assertThat(replay.statusCode()).as("by the former column").isEqualTo(410);

        try (Stream<String> events = http.send(
                        request(c7, "GET queries/opened/windows", ""), HttpResponse.BodyHandlers.ofLines())
                .body()) {
            expect(200, admin, "POST sql", text.replace("%s", ""));
            assertThat(events.toList()).contains("event: end").noneMatch(line -> line.contains("secret"));
        }
    }

    @Test
    void oneOffSqlSeesOnlyItsOwnRows() throws Exception {
        for (String relation : List.of("shown", "rules")) {
            assertThat(expect(200, c7, "POST select", "SELECT DISTINCT name, customer FROM " + relation + " ORDER BY 1")
                            .path("rows"))
                    .hasToString(C7_ROWS);
            expect(
                    200,
                    c7,
                    "POST select",
                    "SELECT 1 FROM " + relation + " WHERE CAST(NULLIF(customer, 'c7') AS BIGINT) > 0");
        }
        for (String relation : List.of("hidden", "prices", "measurements"))
            expect(404, c7, "POST select", "SELECT * FROM " + relation);
    }

    @Test
    void onlyAnAdminDropsOrReplacesAProtectedQuery() throws Exception {
        String analyst = cluster.token("analyst");
        expect(403, analyst, "DELETE queries/worst_prefixes", "");
        for (String address : List.of("POST queries", "POST sql")) {
            expect(403, analyst, address, "CREATE OR REPLACE QUERY worst_prefixes AS SELECT COUNT(*) FROM pings");
            expect(403, analyst, address, "CREATE STREAM more (ts TIMESTAMP NOT NULL)");
        }
        expect(200, admin, "DELETE queries/worst_prefixes", "");
    }

    @Test
    void aTokenForOneStreamReachesNoOther() throws Exception {
        String probe = cluster.outputOf("token", "--role", "ingest", "--stream", "measurements")
                .strip();
        expect(
                200,
                probe,
                "POST streams/measurements/batches",
                "{\"source\":\"p\",\"rows\":[{\"target\":\"192.0.2.7\"}]}");
        expect(200, probe, "GET streams/measurements", "");
        expect(403, probe, "GET streams/route_changes", "");
        assertThat(expect(200, probe, "GET streams", "").toString())
                .contains("measurements")
                .doesNotContain("route_changes");
        expect(403, probe, "POST streams/route_changes/batches", "{\"source\":\"p\",\"rows\":[]}");
    }

    private JsonNode expect(int status, String token, String address, String body) throws Exception {
        HttpResponse<String> response = http.send(request(token, address, body), HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode())
                .as("%s %s: %s", address, body, response.body())
                .isEqualTo(status);
        return JSON.readTree(response.body());
    }

    /** Empty if the request is refused. */
    private String firstWindow(String token, String path) throws Exception {
        try (Stream<String> lines = http.send(request(token, "GET " + path, ""), HttpResponse.BodyHandlers.ofLines())
                .body()) {
            return lines.filter(line -> line.contains("\"rows\":")).findFirst().orElse("");
        }
    }

    private HttpRequest request(String token, String address, String body) {
        String[] parts = address.split(" ", 2);
        return HttpRequest.newBuilder(URI.create(cluster.url(0) + "v1/").resolve(parts[1]))
                .header("Authorization", "Bearer " + token)
                .method(parts[0], HttpRequest.BodyPublishers.ofString(parts[0].equals("GET") ? "" : body))
                .build();
    }
}
