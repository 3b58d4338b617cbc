package dev.braid.node;

import static dev.braid.node.TestNode.BATCHES;
import static dev.braid.node.TestNode.INGEST;
import static dev.braid.node.TestNode.READ;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.ingest.ExportOutcome;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    @Test
    void aNodeTellsItsSiteAndThoseThatBorrowFromIt() throws IOException {
        assertThat(node.call("GET", BATCHES.replace("batches", "site"), INGEST, "")
                        .body())
                .isEqualTo("{\"site\":\"ams\",\"lends_to\":[\"rtm\"]}");
    }

    @Test
    void aBatchIsAtTheSiteThatItNamesOrElseAtItsNodes() throws IOException {
        node.call("POST", BATCHES + "?site=rtm", INGEST, TestNode.batch(1));
        node.call("POST", BATCHES, INGEST, TestNode.batch(1));
        assertThat(node.member.savedAtSites).containsExactly("rtm", "ams");
    }

    @Test
    void oneThatCountsOnItsAddressesIsRefused() throws IOException {
        String listed = "Braid-Nodes: 127.0.0.1:" + node.port + ",127.0.0.1:2,127.0.0.1:4";
        assertThat(node.call("POST", BATCHES, INGEST, TestNode.batch(1), listed).status())
                .isEqualTo(421);
        assertThat(node.member.saved).isEmpty();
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
