package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.api.Api;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Impatient clients change and read a table at any node, through kills, pauses and cuts. Each has two rows, which it changes in one script.
 * Every read and every window must show its last acknowledged change, or an unanswered one that it sent after that.
 */
class DrawnChangesTest extends TableScenario {
    private static final int CLIENTS = 8;
    private static final int DELETED = 0;

    /** Just over the second after which a change must not be undone. */
    private static final int LEAST_PATIENCE_MILLIS = 1100;

    /** @param fromWindow negative unless it was acknowledged */
    private record Change(int value, long fromWindow) {}

    private final List<String> wrong = new ArrayList<>();
    private Random random;
    private boolean isOver;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("braid.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aTableHoldsWhatWasAcknowledged(long seed) {
        random = new Random(seed);
        startScript("CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT); CREATE QUERY q AS SELECT k, v FROM t", PLANNER);
        List<Client> clients = IntStream.range(0, CLIENTS).mapToObj(Client::new).toList();
        clients.forEach(Client::next);
        for (int faults = 0; faults < 10; faults++) {
            Runnable mend = strike(cluster.machine(anyNode()));
            world.runFor(Duration.ofMillis(random.nextInt(300, 5000)));
            mend.run();
            world.runFor(Duration.ofMillis(random.nextInt(4000)));
        }
        isOver = true;
        world.runFor(Duration.ofSeconds(40));

        assertThat(console.isLagging()).as(cluster::complaints).isFalse();
        deliveries.of("q").forEach((window, result) -> {
            JsonNode rows = Requests.json(new Api.Response(200, result.rowsJson()));
            clients.forEach(client -> client.check(rows, window));
        });
        assertThat(wrong).isEmpty();
        List<Change> all =
                clients.stream().flatMap(client -> client.changes.stream()).toList();
        long acknowledged = all.stream().filter(change -> change.fromWindow > 0).count();
        System.out.printf("Seed %d: %d changes, %d acknowledged%n", seed, all.size(), acknowledged);
        assertThat(acknowledged).isGreaterThan(50);
    }

    private Runnable strike(Machine machine) {
        Predicate<Machine> itself = machine::equals;
        return switch (random.nextInt(3)) {
            case 0 -> {
                machine.kill();
                yield machine::start;
            }
            case 1 -> {
                machine.pause();
                yield machine::resume;
            }
            default -> world.network().cut(itself, itself.negate());
        };
    }

    private NodeId anyNode() {
        List<NodeId> nodes = random.nextBoolean()
                ? cluster.catalog().topology().tableTrio().members()
                : cluster.topology.nodes().stream().map(Node::id).toList();
        return nodes.get(random.nextInt(nodes.size()));
    }

    private final class Client {
        final List<Change> changes = new ArrayList<>(List.of(new Change(DELETED, 0)));
        private final int key;

        Client(int number) {
            key = 2 * number;
        }

        void next() {
            if (isOver) return;
            int kind = random.nextInt(12), value = kind < 3 ? DELETED : changes.size();
            if (kind >= 8) {
                send("GET tables/t/rows", "", answer -> {
                    if (answer != null) check(answer.get("rows"), Long.MAX_VALUE);
                });
                return;
            }
            String sql = value != DELETED
                    ? "INSERT INTO t VALUES (%1$d, %3$d), (%2$d, %3$d)"
                    : kind == 0
                            ? "DELETE FROM t WHERE k BETWEEN %d AND %d"
                            : "DELETE FROM t WHERE k = %d; DELETE FROM t WHERE k = %d";
            send(
                    "POST sql",
                    sql.formatted(key, key + 1, value),
                    answer -> changes.add(new Change(
                            value,
                            answer == null ? -1 : answer.get("from_window").asLong())));
        }

        void check(JsonNode rows, long window) {
            int last = changes.size() - 1;
            while (changes.get(last).fromWindow < 0 || changes.get(last).fromWindow > window) last--;
            List<Integer> allowed = changes.stream()
                    .skip(last)
                    .filter(change -> change.fromWindow <= window)
                    .map(Change::value)
                    .toList();
            int seen = valueOf(key, rows), twin = valueOf(key + 1, rows);
            if (seen != twin || !allowed.contains(seen))
                wrong.add("window %d, key %d: %d and %d after change %d, %s"
                        .formatted(window, key, seen, twin, last, changes.get(last)));
        }

        private static int valueOf(int key, JsonNode rows) {
            return rows.valueStream()
                    .filter(row -> row.get("k").asInt() == key)
                    .mapToInt(row -> row.get("v").asInt())
                    .findFirst()
                    .orElse(DELETED);
        }

        /** The outcome is null unless it was a 200 in time. */
        private void send(String line, String body, Consumer<JsonNode> outcome) {
            NodeId node = anyNode();
            await(
                    cluster.running(node) == null ? List.of() : Requests.begin(cluster, node, line, body),
                    world.millis() + LEAST_PATIENCE_MILLIS + random.nextInt(3) * 1000L,
                    outcome);
        }

        private void await(List<Api.Response> answers, long untilMillis, Consumer<JsonNode> outcome) {
            boolean isAcknowledged = !answers.isEmpty() && answers.getFirst().status() == 200;
            if (isAcknowledged || world.millis() >= untilMillis) {
                outcome.accept(isAcknowledged ? Requests.json(answers.getFirst()) : null);
                next();
            } else world.after(Duration.ofMillis(20), () -> await(answers, untilMillis, outcome));
        }
    }
}
