package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cluster.NodeId;
import dev.braid.testing.ExpectedToFail;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table gets so many changes in one second that they don't fit in the heap unpacked. */
class HeavySecondTest extends TableScenario {
    private final Random random = new Random(1);
    private final Map<Integer, String> notes = new HashMap<>();

    @Test
    void aSixthOfTheHeapIsReadAndCompacted() {
        restartWithHeap(24 << 20);
        assertThat(readInPages()).isEqualTo(notes);
        world.runFor(Duration.ofSeconds(45));
        for (NodeId member : cluster.topology.tableTrio().members())
            assertThat(cluster.machine(member).disk().copy())
                    .as("the files of %s", member)
                    .anySatisfy((name, bytes) -> assertThat(name.startsWith("tables/notes") ? bytes.length : 0)
                            .isGreaterThan(2_000_000));
        assertThat(readInPages()).isEqualTo(notes);
    }

    @Test
    @ExpectedToFail(because = "A second's changes must fit in the heap while they are packed", with = "does not answer")
    void soIsMostOfTheHeap() {
        restartWithHeap(5 << 20);
        assertThat(readInPages()).isEqualTo(notes);
    }

    /** The table gets 4 MB at once, and then some of the rows are replaced. */
    @BeforeEach
    void change() {
        startScript("CREATE TABLE notes (k BIGINT, t VARCHAR, PRIMARY KEY (k));" + query("n", "measurements"), PLANNER);
        List<NodeId> members = cluster.topology.tableTrio().members();
        Requests.ok(cluster, members.getLast(), "POST tables/notes/rows", rows(0, 3900));
        world.runFor(Duration.ofSeconds(5));
        Requests.ok(cluster, members.getFirst(), "POST tables/notes/rows", rows(0, 20));
    }

    private String rows(int first, int count) {
        var rows = new StringJoiner(",", "[", "]");
        var bytes = new byte[500];
        for (int key = first; key < first + count; key++) {
            random.nextBytes(bytes);
            notes.put(key, HexFormat.of().formatHex(bytes));
            rows.add("{\"k\":" + key + ",\"t\":\"" + notes.get(key) + "\"}");
        }
        return rows.toString();
    }

    /** Only the trio's members, so that the reader has room. */
    private void restartWithHeap(long bytes) {
        long usual = cluster.heapBytes;
        cluster.heapBytes = bytes;
        List<Machine> members = cluster.topology.tableTrio().members().stream()
                .map(cluster::machine)
                .toList();
        members.forEach(Machine::kill);
        members.forEach(Machine::start);
        world.runFor(Duration.ofSeconds(15));
        cluster.heapBytes = usual;
    }

    private Map<Integer, String> readInPages() {
        NodeId reader = cluster.topology.nodes().stream()
                .map(node -> node.id())
                .filter(node -> !cluster.topology.tableTrio().members().contains(node))
                .findFirst()
                .orElseThrow();
        var found = new HashMap<Integer, String>();
        for (String page = "first"; page != null; ) {
            JsonNode reply = Requests.ok(cluster, reader, "GET tables/notes/rows?page=" + page, "");
            reply.get("rows")
                    .forEach(row -> found.put(row.get("k").asInt(), row.get("t").asText()));
            page = reply.path("next_page").textValue();
        }
        return found;
    }
}
