package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A row's number is its round trip. The clock moves only when a test moves it. */
@Timeout(120)
class ParcelWriterTest {
    private static final StreamWriter.Listener QUIET = (_, _) -> {};

    private record Row(long number, long ownMillis, long arrivedMillis) {}

    /** Rows, and what their readers have stored. */
    private final class Log implements ParcelWriter.Input {
        final List<Row> rows = new ArrayList<>();
        int saved;
        int packed;
        Parcel.Label label;
        Parcel parcel;
        boolean failsAfterStoring;

        void arrive(long ageMillis) {
            rows.add(new Row(rows.size(), clock.get() - ageMillis, clock.get()));
        }

        @Override
        public long readUntil() {
            return packed < rows.size() ? rows.get(packed).arrivedMillis() : clock.get();
        }

        @Override
        public void fill(Parcel empty) {
            parcel = empty;
            while (packed < Math.min(rows.size(), saved + 40)
                    && empty.takes(rows.get(packed).arrivedMillis())) add(rows.get(packed++), empty);
        }

        @Override
        public void store(Parcel.Label stored) throws IOException {
            label = stored;
            if (failsAfterStoring && packed > saved) throw new IOException("killed");
        }

        void sendAll(ParcelWriter writer) throws Exception {
            do {
                clock.addAndGet(5);
                writer.send(this);
                saved = packed;
            } while (saved < rows.size());
        }
    }

    @TempDir
    Path spools;

    private final MockSite site = new MockSite();
    private final BatchSender sender =
            new BatchSender(Nodes.of("t", "http://" + site.address()), "ams", "m", MockSite.SCHEMA);
    private final AtomicLong clock = new AtomicLong(1_800_000_000_000L);
    private final Log log = new Log();

    ParcelWriterTest() throws IOException {
        site.refusesRivals = true;
    }

    @AfterEach
    void stop() {
        site.close();
    }

    private ParcelWriter writer(String spool) throws Exception {
        return new ParcelWriter(sender, "probe", spools.resolve(spool), QUIET, () -> Instant.ofEpochMilli(clock.get()));
    }

    private static void add(Row row, Parcel parcel) {
        parcel.add(row.ownMillis(), row.arrivedMillis(), List.of("::1", row.number()), null, null);
    }

    private void letRowsArrive(int count, long gapMillis) {
        for (int row = 0; row < count; row++) {
            clock.addAndGet(gapMillis);
            log.arrive(2000);
        }
    }

    private List<Batch> ownBatches() {
        return site.distinct().stream()
                .filter(batch -> batch.source().equals("probe"))
                .toList();
    }

    @Test
    void windowsThatWaitedGetTheRowsThatArrivedInThem() throws Exception {
        try (var writer = writer("a")) {
            log.sendAll(writer);
            letRowsArrive(300, 100);
            log.arrive(60_000);
            log.sendAll(writer);
        }
        for (Row row : log.rows.subList(0, 300))
            assertThat(site.stamps()).containsEntry(row.number(), row.arrivedMillis());
        assertThat(site.stamps()).containsEntry(300L, log.rows.getLast().ownMillis());
        List<Batch> own = ownBatches();
        assertThat(own.stream().mapToInt(Batch::rowCount).sum()).isEqualTo(300);
        for (int next = 1; next < own.size(); next++)
            assertThat(own.get(next).from()).isEqualTo(own.get(next - 1).until());
    }

    @Test
    void windowsThatHaveClosedStayUncoveredAndTheirRecentRowsCountLater() throws Exception {
        try (var writer = writer("a")) {
            log.sendAll(writer);
            long stalled = clock.get();
            letRowsArrive(20, 1000);
            site.openFrom = clock.get() - 500;
            log.sendAll(writer);
            assertThat(ownBatches()).noneMatch(batch -> batch.until() > stalled + 10 && batch.from() < site.openFrom);
        }
        assertThat(site.stamps()).hasSize(20);
        for (Row row : log.rows)
            if (row.ownMillis() < site.openFrom - 5000)
                assertThat(site.stamps()).containsEntry(row.number(), row.ownMillis());
            else assertThat(site.stamps().get(row.number())).isGreaterThanOrEqualTo(site.openFrom);
    }

    @Test
    void noRunBeginsWhileTheInputIsFarBehind() throws Exception {
        letRowsArrive(100, 10);
        clock.addAndGet(60_000);
        try (var writer = writer("a")) {
            log.sendAll(writer);
            assertThat(site.rows()).hasSize(100);
            assertThat(ownBatches()).isEmpty();
            log.sendAll(writer);
            assertThat(ownBatches()).isNotEmpty();
        }
    }

    @Test
    void aBacklogsRecentRowLeavesNoWindowWaiting() throws Exception {
        log.arrive(-60_000);
        letRowsArrive(100, 10);
        clock.addAndGet(60_000);
        try (var writer = writer("a")) {
            writer.send(log);
            assertThat(ownBatches().getFirst().rowCount()).isOne();
            assertThat(ownBatches().getLast().last()).isTrue();
            assertThat(writer.awaitedFrom()).isZero();
        }
    }

    @Test
    void theRecentRowsOfAKilledWritersParcelGoToWindowsThatWaitForIt() throws Exception {
        try (var writer = writer("a");
                var heir = writer("b")) {
            log.sendAll(writer);
            letRowsArrive(10, 10);
            log.failsAfterStoring = true;
            assertThatThrownBy(() -> log.sendAll(writer)).hasMessage("killed");
            heir.finish(log.label, parcel -> log.rows.forEach(row -> add(row, parcel)));
        }
        assertThat(site.stamps().values()).hasSize(10).allMatch(stamp -> stamp >= log.label.from());
    }

    @Test
    void aReplacedWritersLastBatchIsNotTakenForItsSuccessorsRows() throws Exception {
        try (var replaced = writer("a");
                var successor = writer("b");
                var heir = writer("c")) {
            log.sendAll(replaced);
            successor.goOnFrom(replaced.awaitedFrom());
            log.sendAll(successor);
            letRowsArrive(10, 10);
            log.failsAfterStoring = true;
            assertThatThrownBy(() -> log.sendAll(successor)).hasMessage("killed");
            clock.addAndGet(3000);
            replaced.pause();
            successor.pause();
            heir.finish(log.label, parcel -> log.rows.forEach(row -> add(row, parcel)));
        }
        assertThat(site.rows()).hasSize(10);
    }

    @Test
    void aQuestionThatLosesARaceIsAskedAgain() throws Exception {
        try (var writer = writer("a")) {
            log.sendAll(writer);
            letRowsArrive(3, 10);
            log.failsAfterStoring = true;
            assertThatThrownBy(() -> log.sendAll(writer)).hasMessage("killed");
            var offers = new AtomicLong();
            site.refusalStatus = 409;
            site.coveredUntil = log.label.from();
            site.saves = batch -> LateRows.isCarrier(batch) || offers.incrementAndGet() % 2 == 0;
            writer.finish(log.label, parcel -> log.rows.forEach(row -> add(row, parcel)));
            log.saved = log.packed;
            writer.ask(log);
            site.saves = _ -> true;
        }
        assertThat(site.rows()).hasSize(3);
    }

    /** Its packer and two heirs each send a drawn share of a parcel, in a drawn order. The heirs' input may have lost rows. */
    @Test
    void whoeverCompletesAParcelEachRowCountsOnce() throws Exception {
        var random = new Random(60);
        var expected = new ArrayList<Long>();
        log.failsAfterStoring = true;
        try (var writer = writer("a")) {
            for (int draw = 0; draw < 40; draw++) {
                clock.addAndGet(random.nextInt(600, 3000));
                for (int row = 0; row < 8; row++) log.arrive(random.nextInt(12_000) - 1000);
                assertThatThrownBy(() -> log.sendAll(writer)).hasMessage("killed");
                var kept = new ArrayList<>(log.rows.subList(log.saved, log.packed));
                var steps = new ArrayList<Step>();
                steps.add(() -> log.parcel.sendLate(QUIET));
                steps.add(() -> {
                    try {
                        log.parcel.sendRecent(QUIET);
                    } catch (RefusedException refusal) {
                        assertThat(refusal.status()).isEqualTo(409);
                    }
                });
                steps.add(() -> Parcel.settle(log.label, clock.get(), sender, _ -> {}));
                steps.add(writer::pause);
                steps.removeIf(_ -> random.nextInt(3) == 0);
                for (int heir = 0; heir < 2; heir++)
                    steps.add(() -> {
                        kept.removeIf(_ -> random.nextInt(10) == 0);
                        writer.finish(log.label, parcel -> kept.forEach(row -> add(row, parcel)));
                    });
                Collections.shuffle(steps, random);
                for (Step step : steps) step.take();
                kept.forEach(row -> expected.add(row.number()));
                log.saved = log.packed;
            }
        }
        assertThat(site.rows()).doesNotHaveDuplicates();
        assertThat(site.stamps()).containsKeys(expected.toArray(Long[]::new));
    }

    /** That release judged a row's age by the clock, and asked about a batch with an empty one of its whole span. */
    @Test
    void aParcelOfRelease07IsFinishedByItsOwnRules() throws Exception {
        long packed = clock.get() - 60_000;
        Parcel.Label label = new ObjectMapper()
                .readValue("""
                {"carrier": "%s", "packedMillis": %d, "site": "ams", "stream": "m", "source": "probe", "from": %d, "until": %d, "columns": 3}
                """.formatted(LateRows.newCarrier(), packed, packed - 200, packed + 1), Parcel.Label.class);
        sender.send(Batch.of("probe", label.from(), label.until(), false, new Rows(MockSite.SCHEMA)), _ -> {});
        try (var writer = writer("a")) {
            for (int heir = 0; heir < 2; heir++)
                writer.finish(
                        label,
                        parcel -> LongStream.range(0, 10)
                                .forEach(row -> add(new Row(row, packed - 1000 * row, 0), parcel)));
        }
        assertThat(site.rows()).hasSize(10).doesNotHaveDuplicates();
        for (Batch batch : site.saved)
            if (batch.rowCount() > 0) assertThat(batch.source()).contains(batch.from() < packed - 5000 ? "." : "+");
    }

    /** While only the site says that they are ahead, its clock may be the wrong one. */
    @Test
    void aParcelThatWasPackedUnderAWrongClockLosesOnlyItsRowsOfThatTime() throws Exception {
        long right = clock.get();
        site.refusalStatus = 422;
        site.error = "the batch ends over 10 s ahead of the site's clock";
        clock.addAndGet(3_600_000);
        log.failsAfterStoring = true;
        try (var writer = writer("a")) {
            log.arrive(0);
            log.arrive(3_600_000);
            writer.goOnFrom(clock.get());
            assertThatThrownBy(() -> log.sendAll(writer)).hasMessage("killed");
            site.saves = batch -> batch.until() < right + 10_000;
            assertThatThrownBy(() -> writer.finish(log.label, _ -> {})).hasMessageContaining("ahead");
        }
        clock.set(right);
        var places = new ArrayList<Long>();
        try (var writer = writer("a")) {
            writer.finish(log.label, parcel -> {
                log.parcel = parcel;
                for (Row row : log.rows) {
                    add(row, parcel);
                    places.add(parcel.lastPlace());
                }
            });
        }
        assertThat(site.rows()).containsExactly("probe 1");
        assertThat(places).map(log.parcel::rejectionOf).containsExactly("its time is ahead of the site's clock", null);
    }

    private interface Step {
        void take() throws Exception;
    }
}
