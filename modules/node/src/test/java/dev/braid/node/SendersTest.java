package dev.braid.node;

import static dev.braid.node.TestNode.BATCHES;
import static dev.braid.node.TestNode.INGEST;
import static dev.braid.node.TestNode.READ;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.ingest.ExportOutcome;
import dev.braid.testing.ExpectedToFail;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node tells senders of their site, and what it does with a relay's batch. */
class SendersTest {
    private static final Batch RELAY = Batch.relaying(List.of(batch("a"), batch("relay")));

    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        node = new TestNode(directory);
    }

    @AfterEach
    void stop() throws IOException {
        node.close();
    }

    /** The ports are those of ams-2, ams-3 and rtm-1. */
    @ParameterizedTest
    @CsvSource({
        "'127.0.0.1:2,127.0.0.1:4', rtm",
        "'alias:80, 127.0.0.1:4', rtm",
        "'127.0.0.1:2', ams",
        "'alias:80,127.0.0.1:3', ams"
    })
    void aSendersAddressesShowItsSite(String others, String site) throws IOException {
        var reply = postWithNodes(others);
        assertThat(node.member.savedAtSites).containsExactly(site);
        assertThat(reply.headers()).containsEntry("braid-site", site);
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1:2,alias:80", "127.0.0.1:5", "127.0.0.1:3,127.0.0.1:4"})
    void addressesThatFitTwoSitesOrNoneAreRefused(String others) throws IOException {
        var reply = postWithNodes(others);
        assertThat(reply.status()).isEqualTo(421);
        assertThat(reply.headers().get("braid-nodes").split(",")).contains("127.0.0.1:3", "127.0.0.1:4");
        assertThat(node.member.saved).isEmpty();
    }

    @Test
    @ExpectedToFail(
            because = "Its request is byte for byte that of one of the neighbour's own senders",
            with = "the sites that saved it.*ams")
    void aSmallSitesSenderThatKnowsOnlyAProxyIsNotTakenForTheNeighbours() throws IOException {
        node.call("POST", BATCHES, INGEST, TestNode.batch(1));
        assertThat(node.member.savedAtSites).as("the sites that saved it").doesNotContain("ams");
    }

    @Test
    void aRelaysBatchIsSavedWholeAndExportedAsALineForEachSource() throws IOException {
        assertThat(post(RELAY).headers()).containsEntry("braid-batch-format", "3");
        assertThat(node.member.saved).singleElement().returns(RELAY.digest(), Batch::digest);

        var pages = new ArrayDeque<>(List.of(
                List.of(new ExportOutcome.SavedBatch(RELAY, List.of(1L))), List.<ExportOutcome.SavedBatch>of()));
        node.member.exportOutcome = (ExportOutcome.Pages) (page, _) -> page.accept(pages.remove());
        assertThat(node.call("GET", BATCHES + "?from=1&to=1", READ, "").body().lines())
                .allMatch(line -> line.endsWith("[{\"ts\":1500,\"rtt_us\":42}],\"late_windows\":[1]}"))
                .satisfiesExactly(
                        line -> assertThat(line).contains("\"source\":\"a\"", "one_off"),
                        line -> assertThat(line)
                                .contains("\"source\":\"relay\"")
                                .doesNotContain("one_off"));
    }

    @Test
    void aSealedExportGivesNoLateRowsThatHaveYetToArrive() throws IOException {
        var late = List.of(new ExportOutcome.SavedBatch(RELAY, List.of(1L)));
        var pages = new ArrayDeque<>(List.of(late, List.<ExportOutcome.SavedBatch>of()));
        node.member.exportOutcome = (ExportOutcome.Pages) (page, _) -> page.accept(pages.remove());
        assertThat(node.call("GET", BATCHES + "?from=1&to=1&sealed=true", READ, "")
                        .body())
                .contains("yet to arrive")
                .doesNotContain("late_windows");
    }

    private Wire.Reply postWithNodes(String others) throws IOException {
        return node.call(
                "POST", BATCHES, INGEST, TestNode.batch(1), "Braid-Nodes: 127.0.0.1:" + node.port + "," + others);
    }

    private Wire.Reply post(Batch batch) throws IOException {
        String bytes = new String(batch.bytes(), StandardCharsets.ISO_8859_1);
        return node.call("POST", BATCHES, INGEST, bytes, "Content-Type: application/vnd.braid.batch");
    }

    private static Batch batch(String source) {
        var rows = new Rows(ScriptedMember.PINGS.schema());
        rows.longs(0).add(1500);
        rows.longs(1).add(42);
        return Batch.of(source, 1000, 2000, false, rows);
    }
}
