package dev.braid.simulator.operator;

import dev.braid.simulator.cluster.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Creates, replaces and drops queries, and brings them back from a backup. */
final class QueryOperations {
    private static final Duration PAUSE = Duration.ofSeconds(6);
    private static final List<String> BODIES = List.of(
            "SELECT site, COUNT(*) AS n, SUM(rtt_us) AS total FROM measurements GROUP BY site",
            "SELECT prefix, COUNT(*) AS n FROM LAGGED(TABLE pings, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY prefix",
            "SELECT * FROM degraded WHERE region = 'r0' ORDER BY severity DESC, prefix LIMIT 3");

    private final ControlClient client;
    private final List<String> droppable = new ArrayList<>(List.of("worst_prefixes"));

    QueryOperations(ControlClient client) {
        this.client = client;
    }

    List<Runnable> all() {
        return List.of(this::create, this::replace, this::drop, this::backUpAndRestore);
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
                "CREATE QUERY " + droppable.getLast() + " AS " + client.dice.one(BODIES));
    }

    private void replace() {
        client.request(
                "replace query", "POST queries", "CREATE OR REPLACE QUERY region_health AS " + client.dice.one(BODIES));
    }

    private void drop() {
        client.request("drop query", "DELETE queries/" + client.dice.one(droppable), "");
    }

    private void backUpAndRestore() {
        client.request("back up", "GET catalog", "", backup -> {
            drop();
            client.within(PAUSE, () -> client.request("restore", "POST catalog/restore", backup.toString()));
        });
    }
}
