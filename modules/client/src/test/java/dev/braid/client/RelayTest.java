package dev.braid.client;

import static dev.braid.client.MockSite.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a writer sends other sources' rows, to sites and from spools of this release and earlier ones. */
@Timeout(60)
class RelayTest {
    @TempDir
    Path spool;

    private MockSite site;

    @BeforeEach
    void start() throws IOException {
        site = new MockSite();
    }

    @AfterEach
    void stop() {
        site.close();
    }

    @Test
    void relayedRowsTravelInTheBatchThatTheSiteWaitsFor() throws Exception {
        var savedBySource = new ConcurrentHashMap<String, Integer>();
        try (var writer = site.writer(
                spool, (batch, receipt) -> savedBySource.merge(batch.source(), receipt.saved(), Integer::sum))) {
            for (int i = 0; i < 4000; i++) writer.addRow(List.of("192.0.2.7", i), "p" + i, null);
        }
        assertThat(site.saved.stream().map(Batch::source).distinct()).containsExactly("probe");
        assertThat(site.rows()).hasSize(4000).doesNotHaveDuplicates().allMatch(row -> row.matches("p(\\d+) \\1"));
        assertThat(savedBySource).containsEntry("p17", 1).containsEntry("probe", 0);
    }

    @Test
    void aRejectedRowIsReportedForItsOwnSource() {
        var answer = new Answer(new Receipt(2, List.of(7L), List.of("bad"), 0), List.of(1));
        assertThat(answer.receiptsOf(List.of(batch("a", 1), batch("b", 2), batch("probe", 3))))
                .extracting(Receipt::saved)
                .containsExactly(1, 0, 1);
    }

    @Test
    void rowsWhoseReceiptWasLostGoTogetherAgainBeforeTheSiteHasAnswered() throws Exception {
        site.writer(spool).close();
        spoolOneCut();
        site.saves = _ -> false;
        sendUntil(() -> !site.refused.isEmpty());
        assertThat(site.refused).allMatch(Batch::isRelay);
    }

    @Test
    void aFirstRunThatBeganInAnOutageSendsItsRowsTogether() throws Exception {
        try (var earlier = new Spool(spool, SCHEMA)) {
            earlier.add(List.of(Batch.of("probe", 999, 1000, false, new Rows(SCHEMA))));
        }
        spoolOneCut();
        site.saves = _ -> site.refused.size() > 2;
        site.writer(spool).close();
        assertThat(site.saved).allMatch(batch -> batch.source().equals("probe"));
        assertThat(site.rows()).containsExactly("a 1", "probe 2");
    }

    /** Each release's writer took twelve rows with no node in reach, and was killed. That of 0.3 also paused once. */
    @ParameterizedTest
    @CsvSource({"c73b1ab, false", "f52223d5, true"})
    void aReleasedSpoolIsSentWholeAndInItsOwnForm(String release, boolean relayed) throws Exception {
        try (var zip = new ZipInputStream(getClass().getResourceAsStream("/released/spool-" + release + ".zip"))) {
            for (var entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry())
                Files.copy(zip, spool.resolve(entry.getName()));
        }
        site.writer(spool).close();
        site.writer(spool).close();

        assertThat(site.rows())
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 12)
                        .mapToObj(i -> (relayed && i % 3 != 0 ? "p" + i % 3 : "probe") + " " + i)
                        .toList());
        // The release may have sent any of them already, and only the same bytes count once.
        assertThat(site.saved).noneMatch(Batch::isRelay);
        try (Stream<Path> left = Files.list(spool)) {
            assertThat(left).noneMatch(file -> file.toString().contains(".batch"));
        }
    }

    private void sendUntil(BooleanSupplier enough) throws Exception {
        var sender = new BatchSender(Nodes.of("t", "http://" + site.address()), "ams", "m", SCHEMA);
        try (var opened = new Spool(spool, SCHEMA);
                var sending = new SpoolSender(opened, sender, (_, _) -> {}, () -> {})) {
            sending.start();
            site.await(enough);
        }
    }

    private void spoolOneCut() throws IOException {
        try (var earlier = new Spool(spool, SCHEMA)) {
            earlier.add(List.of(batch("a", 1), batch("probe", 2)));
        }
    }

    private static Batch batch(String source, int roundTrip) {
        var rows = new Rows(SCHEMA);
        RowValues.append(rows, List.of(1000L, "192.0.2.7", roundTrip));
        return Batch.of(source, 1000, 1250, !source.equals("probe"), rows);
    }
}
