package dev.braid.node;

import static dev.braid.node.TestNode.READ;
import static dev.braid.node.TestNode.WINDOWS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventStreamTest {
    private TestNode node;
    private long first;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        node = new TestNode(directory);
        first = node.member.firstWindow;
        node.addWindows(5, "[{\"n\":1}]");
    }

    @AfterEach
    void stop() throws IOException {
        node.close();
    }

    @Test
    void itStartsAtTheNewestWindowAndFollows() throws IOException {
        try (Wire wire = node.connect().request("GET", WINDOWS, READ, "")) {
            assertThat(wire.replyHead().headers()).containsEntry("content-type", "text/event-stream");
            assertThat(wire.event("window"))
                    .isEqualTo(
                            "id: %d\ndata: {\"query\":\"slow\",\"window\":%<d,\"late\":true,\"missing_sources\":2,\"rows\":[{\"n\":1}]}",
                            first + 4);
            assertThat(wire.event("status"))
                    .isEqualTo("data: {\"query\":\"slow\",\"stale\":true,\"waiting_for\":[\"syd\"]}");
            node.addWindows(500, "[]");
            for (int i = 5; i < 504; i++) assertThat(wire.event("window")).startsWith("id: " + (first + i));
            assertThat(wire.event("window")).contains("\"late\":false");
            assertThat(wire.event("status")).contains("\"stale\":false");
        }
    }

    @Test
    void lastEventIdWinsOverFrom() throws IOException {
        try (Wire wire =
                node.connect().request("GET", WINDOWS + "?from=" + first, READ, "", "Last-Event-ID: " + (first + 1))) {
            wire.replyHead();
            assertThat(wire.event("window")).startsWith("id: " + (first + 2));
        }
    }

    @Test
    void whatIsNotKeptGets410EvenIfOnlyTheReadShowsIt() throws IOException {
        var reply = node.call("GET", WINDOWS + "?from=" + (first - 1), READ, "");
        assertThat(reply.status()).isEqualTo(410);
        assertThat(reply.json().get("oldest_window").asLong()).isEqualTo(first);
        node.member.oldestReadable = first + 1;
        assertThat(node.call("GET", WINDOWS + "?from=" + first, READ, "").status())
                .isEqualTo(410);
        assertThat(node.call("GET", "/v1/queries/other/windows", READ, "").status())
                .isEqualTo(404);
        assertThat(node.call("GET", WINDOWS + "?from=now", READ, "").status()).isEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(strings = {"queries/unknown/windows", "queries/unknown", "streams/unknown/batches?from=1&to=1"})
    void aNodeThatIsCutOffDeniesNoName(String path) throws IOException {
        assertThat(node.call("GET", "/v1/" + path, READ, "").status()).isEqualTo(404);
        node.member.reachesMembers = false;
        assertThat(node.call("GET", "/v1/" + path, READ, "").status()).isEqualTo(503);
    }

    @Test
    void oneStreamCarriesSeveralQueriesAndOutlivesOneThatEnds() throws IOException {
        try (Wire wire = node.connect().request("GET", "/v1/windows?queries=other,slow:" + (first + 3), READ, "")) {
            assertThat(wire.replyHead().status()).isEqualTo(200);
            assertThat(wire.event("end")).contains("no query named other", "\"query\":\"other\"");
            node.addWindows(2, "[]");
            for (int i = 3; i < 7; i++) assertThat(wire.event("window")).startsWith("id: " + (first + i));
        }
        for (String malformed : new String[] {"", "slow,slow", "slow:now", "slow,"})
            assertThat(node.call("GET", "/v1/windows?queries=" + malformed, READ, "")
                            .status())
                    .isEqualTo(400);
    }

    @Test
    void aNodeThatMayHaveMissedAQueryDoesNotDenyIt() throws IOException {
        node.member.reachesMembers = false;
        assertThat(node.call("GET", "/v1/windows?queries=other", READ, "").status())
                .isEqualTo(503);
        try (Wire wire = node.connect().request("GET", "/v1/windows?queries=other,slow:" + (first + 5), READ, "")) {
            wire.replyHead();
            for (int write = 0; write < 3; write++) assertThat(wire.chunk()).doesNotContain("event: end");
            node.member.reachesMembers = true;
            assertThat(wire.event("end")).contains("no query named other");
        }
    }

    @Test
    void theQueriesOfOneStreamShareItsWrites() throws IOException {
        String queries = "slow:%d,same:%<d".formatted(first + 5);
        try (Wire wire = node.connect().request("GET", "/v1/windows?queries=" + queries, READ, "")) {
            wire.replyHead();
            wire.chunk();
            wire.chunk();
            for (int tick = 0; tick < 3; tick++)
                assertThat(wire.chunk().split("event: status")).hasSize(3);
            node.addWindows(1, "[]");
            String write = wire.chunk();
            while (!write.contains("event: window")) write = wire.chunk();
            assertThat(write.split("event: window")).hasSize(3);
        }
    }

    @Test
    void eachQueryGetsItsEndThoughNoneCanBeServed() throws IOException {
        try (Wire wire = node.connect().request("GET", "/v1/windows?queries=other,slow:" + (first - 1), READ, "")) {
            assertThat(wire.replyHead().status()).isEqualTo(200);
            assertThat(wire.event("end")).contains("no query named other");
            assertThat(wire.event("end")).contains("\"query\":\"slow\"", "\"oldest_window\":" + first);
        }
    }

    @Test
    void stalledConsolesShareOneCopyOfALargeWindow() throws Exception {
        String rows = "[\"" + "x".repeat(2_000_000) + "\"]";
        node.addWindows(3, rows);
        var stalled = new ArrayList<Wire>();
        for (int i = 0; i < 20; i++) {
            stalled.add(node.connect().request("GET", WINDOWS + "?from=" + (first + 5), READ, ""));
            stalled.getLast().replyHead();
        }
        assertThat(node.member.windowsRead).isOne();
        assertThat(node.metric("braid_console_held_bytes")).isEqualTo(rows.length());
        for (int i = 0; i < 3; i++)
            assertThat(stalled.getLast().event("window")).endsWith(rows + "}");
        for (Wire wire : stalled.subList(0, 19)) wire.close();
        TestNode.await("all the room free", () -> node.metric("braid_console_held_bytes") == 0);
        stalled.getLast().close();
    }

    @Test
    void aConsoleThatStopsReadingHoldsUpNobodyAndMissesNothing() throws Exception {
        String rows = "[\"" + "x".repeat(100_000) + "\"]";
        try (Wire stalled = node.connect().request("GET", WINDOWS, READ, "")) {
            stalled.replyHead();
            node.addWindows(100, rows);
            try (Wire other = node.connect().request("GET", WINDOWS, READ, "")) {
                other.replyHead();
                assertThat(other.event("window")).startsWith("id: " + (first + 104));
            }
            assertThat(node.member.windowsRead).isLessThan(20);
            stalled.event("window");
            for (int i = 5; i < 105; i++)
                assertThat(stalled.event("window"))
                        .startsWith("id: " + (first + i))
                        .endsWith(rows + "}");
        }
        TestNode.await("both streams closed", () -> node.metric("braid_console_streams") == 0);
    }
}
