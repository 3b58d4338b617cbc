package dev.braid.simulator.operator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.simulator.cluster.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Creates, replaces and drops queries, and brings them back from a backup. */
public final class QueryOperations {
    private static final Duration PAUSE = Duration.ofSeconds(6);
    private static final List<String> BODIES = List.of(
            "SELECT site, COUNT(*) AS n, SUM(rtt_us) AS total FROM measurements GROUP BY site",
            "SELECT prefix, COUNT(*) AS n FROM LAGGED(TABLE pings, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY prefix",
            "SELECT window_start, region, COUNT(*) AS n FROM TUMBLE(TABLE pings, DESCRIPTOR(ts), INTERVAL '20' SECOND) GROUP BY window_start, region",
            "SELECT prefix, COUNT(*) AS n, MAX(rtt_us) FROM HOP(TABLE pings, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '2' HOUR) GROUP BY window_end, prefix",
            "WITH t AS (SELECT THIS_SECOND() AS ts, site, COUNT(*) AS n FROM pings GROUP BY site)"
                    + " SELECT site, SUM(n) AS n, MAX(n) FROM LAGGED(TABLE t, DESCRIPTOR(ts), INTERVAL '1' DAY) GROUP BY site",
            "SELECT * FROM degraded WHERE region = 'r0' ORDER BY severity DESC, prefix LIMIT 3");

    /** Readers of tables that other queries may keep already, some over fewer sites or with a look back. */
    private static final List<String> TABLE_READERS = List.of(
            "WITH t AS (SELECT ts, target, rtt_us FROM measurements WHERE rtt_us < 100000 AND rtt_us > 0)"
                    + " SELECT MAX(rtt_us) AS slowest, COUNT(*) AS n FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(target)) WHERE rtt_us > 30000",
            "WITH t AS (SELECT MAX(ts) AS ts, target, COUNT(*) AS n FROM measurements WHERE rtt_us < 60000 GROUP BY target),"
                    + " sizes AS (SELECT THIS_SECOND() AS ts, SUM(n) AS n FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(target)))"
                    + " SELECT SUM(n) AS n FROM HOP(TABLE sizes, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND)",
            "WITH t AS (SELECT THIS_SECOND() AS ts, region, prefix, COUNT(*) AS n FROM pings GROUP BY region, prefix)"
                    + " SELECT SUM(n) AS n FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(region, prefix))",
            "WITH t AS (SELECT ts, target, rtt_us FROM measurements WHERE rtt_us > 50000 UNION ALL SELECT THIS_SECOND(), target, 0 FROM measurements WHERE rtt_us IS NULL)"
                    + " SELECT SUM(rtt_us) AS total, MAX(ts) AS newest FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(target)) WHERE rtt_us > 0",
            "SELECT COUNT(*) AS n FROM LATEST(TABLE pings, DESCRIPTOR(ts), DESCRIPTOR(site, prefix)) WHERE site = 's0'",
            "SELECT SUM(rtt_us) AS total FROM LATEST(TABLE pings, DESCRIPTOR(ts), DESCRIPTOR(site, prefix))");

    private final SimulatedAdmin client;
    private final List<String> droppable = new ArrayList<>(List.of("worst_prefixes"));

    QueryOperations(SimulatedAdmin client) {
        this.client = client;
    }

    List<Runnable> all() {
        return List.of(
                this::create,
                this::readTable,
                this::readTable,
                this::replace,
                this::drop,
                this::backUpAndRestore,
                this::renameColumn,
                this::sliceTable,
                this::setRetention);
    }

    private void create() {
        if (client.random.nextInt(8) == 0) {
            client.request(
                    "create a broken query",
                    "POST queries",
                    "CREATE QUERY broken AS SELECT nothing FROM pings",
                    answer -> {
                        throw new Violation("bad-answer", "a broken query got " + answer);
                    });
            return;
        }
        droppable.add("extra" + droppable.size());
        String start = client.random.nextBoolean() ? "" : "?from=-" + client.random.nextInt(1, 4);
        client.request(
                "create query",
                "POST queries" + start,
                "CREATE QUERY " + droppable.getLast() + " WITH (" + lateness() + ") AS " + client.dice.one(BODIES));
    }

    private void readTable() {
        droppable.add("extra" + droppable.size());
        String start = client.random.nextInt(4) > 0 ? "" : "?from=-" + client.random.nextInt(1, 4);
        client.request(
                "create a table's reader",
                "POST queries" + start,
                "CREATE QUERY " + droppable.getLast() + " AS " + client.dice.one(TABLE_READERS));
    }

    private void replace() {
        String query = client.dice
                .one(List.of("region_health WITH (%s)", "anomalies WITH (regional_feeds = 'standby', %s)"))
                .formatted(lateness());
        replaceKeepingTables("replace query", "CREATE OR REPLACE QUERY " + query + " AS " + client.dice.one(BODIES));
    }

    private void replaceKeepingTables(String operation, String script) {
        client.request(operation, "POST queries?force=" + client.random.nextBoolean(), script, _ -> {}, error -> {
            if (error.contains("would start empty"))
                throw new Violation("bad-answer", script + " empties no table, and got: " + error);
        });
    }

    private String lateness() {
        return "allowed_lateness = '" + client.dice.one(List.of(0, 0, 0, 2, 12)) + " s'";
    }

    /** Queries of a table that trios keep and of one that checkpoints do, whose versions differ in a column's name and a filter on the key. */
    public static String newest(String column, String filter) {
        return """
CREATE OR REPLACE QUERY newest AS
WITH times AS (SELECT ts, target, rtt_us FROM measurements WHERE rtt_us < 100000 AND rtt_us > 0)
SELECT COUNT(*) AS targets, SUM(rtt_us) AS %s FROM LATEST(TABLE times, DESCRIPTOR(ts), DESCRIPTOR(target))%s;
CREATE OR REPLACE QUERY newest_counts AS
WITH counts AS (SELECT MAX(ts) AS ts, target, COUNT(*) AS n FROM measurements WHERE rtt_us < 60000 GROUP BY target)
SELECT COUNT(*) AS targets, SUM(n) AS %s FROM LATEST(TABLE counts, DESCRIPTOR(ts), DESCRIPTOR(target))%s;
""".formatted(column, filter, column, filter);
    }

    private void renameColumn() {
        String filter = client.dice.one(List.of("", "", " WHERE FAMILY(target) = 4"));
        String script = newest("total" + client.random.nextInt(100), filter);
        boolean exists = client.cluster.catalog().queries().stream()
                .anyMatch(query -> query.name().equals("newest"));
        if (!exists || client.random.nextInt(4) > 0) replaceKeepingTables("replace a table's query", script);
        else
            client.request(
                    "empty a table unforced", "POST queries", script.replace("rtt_us > 0", "rtt_us > 1"), answer -> {
                        throw new Violation("bad-answer", "a replacement that empties a table got " + answer);
                    });
    }

    private void sliceTable() {
        client.request(
                "slice a table", "PUT slices/peaks", "{\"stage\": 1, \"slices\": " + client.random.nextInt(2, 4) + "}");
    }

    /** Long enough that a console which a storm holds up is not overtaken by it. */
    private void setRetention() {
        client.request(
                "set retention", "PUT retention", "{\"retention_s\": " + client.random.nextInt(600, 100_000) + "}");
    }

    private void drop() {
        client.request("drop query", "DELETE queries/" + client.dice.one(droppable), "");
    }

    private void backUpAndRestore() {
        client.request("back up", "GET catalog", "", backup -> {
            drop();
            // A restore doesn't say from which window its queries run.
            for (JsonNode query : backup.path("queries"))
                if (query.path("name").asText() instanceof String name
                        && (droppable.contains(name) || name.startsWith(StackOperations.TOP)))
                    client.texts.sent(query.path("sql").asText());
            client.within(PAUSE, () -> client.request("restore", "POST catalog/restore", backup.toString()));
        });
    }
}
