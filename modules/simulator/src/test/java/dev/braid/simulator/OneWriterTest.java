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
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Clients race to raise one counter by swaps, while members of the table trio die, pause, lose power and are cut off, from all nodes or from some.
 * If two writers ever overlapped, or one missed what another had saved, two swaps from one value would both be acknowledged.
 */
class OneWriterTest extends TableScenario {
    private static final String ROW = "{\"k\": 1, \"v\": %d}";

    private final List<Long> acknowledged = new ArrayList<>();
    private final List<String> wrong = new ArrayList<>();
    private Random random;
    private long highestSeen;
    private int open;
    private boolean isOver;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("braid.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noTwoSwapsOfOneValueAreAcknowledged(long seed) {
        random = new Random(seed);
        startScript("CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT); CREATE QUERY q AS SELECT v FROM t", PLANNER);
        Requests.ok(cluster, operatorsNode, "POST sql", "INSERT INTO t VALUES (1, 0)");
        for (int client = 0; client < 6; client++) raise();
        for (int faults = 0; faults < 12; faults++) {
            List<NodeId> members = cluster.catalog().topology().tableTrio().members();
            // The first member is the usual writer.
            Runnable mend = strike(cluster.machine(members.get(Math.max(0, random.nextInt(-2, 3)))), members);
            world.runFor(Duration.ofMillis(random.nextInt(300, 6000)));
            mend.run();
            world.runFor(Duration.ofMillis(random.nextInt(2000, 5000)));
        }
        isOver = true;
        world.runFor(Duration.ofSeconds(40));

        System.out.printf("Seed %d: %d swaps acknowledged, %d open%n", seed, acknowledged.size(), open);
        assertThat(wrong).isEmpty();
        assertThat(acknowledged).doesNotHaveDuplicates().hasSizeGreaterThan(30);
        assertThat(keysAfter(1)).isBetween((long) acknowledged.size(), (long) acknowledged.size() + open);
        assertThat(deliveries.of("q").values().stream()
                        .filter(window -> window.rowsJson().length > 2)
                        .map(TableScenario::numberIn))
                .isSorted();
    }

    private Runnable strike(Machine machine, List<NodeId> members) {
        Predicate<Machine> itself = machine::equals;
        switch (random.nextInt(5)) {
            case 0 -> machine.kill();
            case 1 -> machine.losePower();
            case 2 -> {
                machine.pause();
                return machine::resume;
            }
            case 3 -> {
                return world.network().cut(itself, itself.negate());
            }
            default -> {
                return world.network()
                        .cut(itself, other -> !other.equals(machine) && members.contains(new NodeId(other.name())));
            }
        }
        return machine::start;
    }

    private void raise() {
        if (isOver) return;
        long known = highestSeen;
        send("GET tables/t/rows", "", read -> {
            if (read.status() != 200) {
                raise();
                return;
            }
            JsonNode rows = Requests.json(read).get("rows");
            long value = rows.at("/0/v").asLong();
            if (value < known) wrong.add("read " + value + " after " + known);
            highestSeen = Math.max(highestSeen, value);
            send("POST tables/t/swap", "[" + ROW.formatted(value) + "," + ROW.formatted(value + 1) + "]", swap -> {
                if (swap.status() == 200) {
                    acknowledged.add(value);
                    highestSeen = Math.max(highestSeen, value + 1);
                } else if (swap.status() != 409) open++;
                raise();
            });
        });
    }

    private void send(String line, String body, Consumer<Api.Response> outcome) {
        List<Node> nodes = cluster.topology.nodes();
        NodeId node = nodes.get(random.nextInt(nodes.size())).id();
        List<Api.Response> answers =
                cluster.running(node) == null ? List.of() : Requests.begin(cluster, node, line, body);
        await(answers, world.millis() + 8000, outcome);
    }

    private void await(List<Api.Response> answers, long untilMillis, Consumer<Api.Response> outcome) {
        if (!answers.isEmpty()) outcome.accept(answers.getFirst());
        else if (world.millis() >= untilMillis) outcome.accept(new Api.Response(503, new byte[0]));
        else world.after(Duration.ofMillis(20), () -> await(answers, untilMillis, outcome));
    }
}
