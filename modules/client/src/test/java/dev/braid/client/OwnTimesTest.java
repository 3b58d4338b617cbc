package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Batch;
import dev.braid.frame.InputOrder;
import dev.braid.frame.Rows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rows that bring their own times, through a spool. A row's number is its round trip. */
@Timeout(120)
class OwnTimesTest {
    @TempDir
    Path spool;

    private final MockSite site = new MockSite();
    private final Random random = new Random(60);

    OwnTimesTest() throws IOException {
        site.refusesRivals = true;
    }

    @AfterEach
    void stop() {
        site.close();
    }

    @Test
    void aBacklogKeepsItsTimesThroughARestart() throws Exception {
        var own = new ArrayList<Long>();
        long now = System.currentTimeMillis();
        site.refusalStatus = 401;
        site.saves = batch -> !LateRows.isCarrier(batch);
        var first = site.writer(spool);
        synchronized (first) {
            for (int row = 0; row < 200; row++) {
                own.add(row % 2 == 0 ? System.currentTimeMillis() - 1000 : now - 6000 - random.nextInt(60_000));
                first.addRowAt(own.getLast(), List.of("::1", row), row % 3 == 0 ? "other" : null, null);
            }
        }
        assertThatThrownBy(first::close).hasMessageContaining("401");
        site.saves = _ -> true;
        site.writer(spool).close();
        Map<Long, Long> saved = savedTimes();
        assertThat(saved).hasSize(own.size());
        saved.forEach((row, stamp) -> assertThat(stamp - own.get(row.intValue()))
                .isBetween(0L, row % 2 == 0 ? OwnTimes.TOLERANCE_MILLIS : 0));
        assertThat(site.rows()).contains("other 3", "probe 1");
    }

    /** The clock is moved on by 20 s while the reader waits for room, and the writer has then had four turns to cut. */
    @Test
    void noTimeIsCoveredWhileOldRowsKeepTheReaderWaiting() throws Exception {
        var skew = new AtomicLong(-20_000);
        InstantSource clock = () -> Instant.now().plusMillis(skew.get());
        site.saves = batch -> !LateRows.isCarrier(batch);
        try (var writer = writer(clock)) {
            writer.addRowAt(clock.millis(), List.of("::1", 0), null, null);
            var added = new AtomicInteger();
            var waiting = new AtomicLong();
            var reader = new FutureTask<>(() -> {
                for (int row = 1; row <= 800; row = added.incrementAndGet() + 1)
                    writer.addRowAt(clock.millis() - 60_000 - 10_000L * row, List.of("::1", row), null, null);
                return writer.addRowAt(waiting.get(), List.of("::1", 801), null, null);
            });
            Thread.startVirtualThread(reader);
            while (added.get() < 500) Thread.sleep(10);
            Thread.sleep(750);
            skew.set(0);
            waiting.set(clock.millis() - 10_000);
            Thread.sleep(1000);
            assertThat(site.coveredBy("probe")).isLessThan(waiting.get());
            site.saves = _ -> true;
            reader.get();
        }
        assertThat(savedTimes()).hasSize(802);
    }

    @Test
    void rowsThatAgedInAnUnreadInputCountInTheirOwnWindows() throws Exception {
        var skew = new AtomicLong(-20_000);
        InstantSource clock = () -> Instant.now().plusMillis(skew.get());
        long frozen;
        try (var writer = writer(clock)) {
            frozen = clock.millis();
            writer.coverOnly(() -> frozen);
            skew.set(0);
            Thread.sleep(500);
            for (int row = 2; row < 18; row++)
                assertThat(writer.addRowAt(frozen + 1000L * row, List.of("::1", row), null, null))
                        .isFalse();
            Thread.sleep(500);
        }
        assertThat(savedTimes())
                .hasSize(16)
                .allSatisfy((row, stamp) -> assertThat(stamp).isEqualTo(frozen + 1000 * row));
        assertThat(site.coveredBy("probe")).isLessThan(frozen + 18_000);
    }

    private StreamWriter writer(InstantSource clock) throws IOException {
        var sender = new BatchSender(Nodes.of("t", "http://" + site.address()), "ams", "m", MockSite.SCHEMA);
        return new StreamWriter(
                sender, "probe", MockSite.SCHEMA, new Spool(spool, MockSite.SCHEMA), (_, _) -> {}, clock);
    }

    @Test
    void aRowThatIsTooOldOrAheadCostsOnlyItself() throws Exception {
        var rejected = new AtomicInteger();
        site.refusalStatus = 422;
        site.error = "the batch is older than what the site keeps";
        site.saves = batch -> batch.from() > 5000;
        try (var writer = site.writer(
                spool, (_, receipt) -> rejected.addAndGet(receipt.rejected().size()))) {
            long now = System.currentTimeMillis();
            writer.addRowAt(1000, List.of("::1", 1), null, null);
            assertThatThrownBy(() -> writer.addRowAt(now + 600_000, List.of("::1", 2), null, null))
                    .hasMessageContaining("ahead");
            writer.addRowAt(now - 600_000, List.of("::1", 3), null, null);
        }
        assertThat(site.rows()).containsExactly("probe 3");
        assertThat(rejected).hasValue(1);
    }

    /** Own times come in any order, and tie. The second run's clock is behind the first's. */
    @Test
    void eachRowIsSavedWithItsOwnTimeAndItsPlaceThroughARestart() throws Exception {
        var own = new ArrayList<Long>();
        long second = System.currentTimeMillis() / 1000;
        for (int behind : new int[] {0, 3000}) {
            try (var writer = writer(InstantSource.offset(InstantSource.system(), Duration.ofMillis(-behind)))) {
                for (int row = 0; row < 300; row++) {
                    own.add(1000 * (second - random.nextInt(12)));
                    writer.addRowAt(
                            own.getLast(),
                            List.of("::1", own.size() - 1),
                            row % 3 == 0 ? "other" : null,
                            row % 2 == 0 ? "key" : null);
                }
            }
        }
        var byPlace = new TreeMap<Long, List<Long>>();
        for (Batch batch : site.saved) {
            var rows = new Rows(MockSite.SCHEMA);
            batch.appendTo(rows);
            for (int row = 0; row < rows.size(); row++)
                byPlace.put(
                        rows.order().place(row),
                        List.of(rows.longs(2).get(row), rows.order().ownMillis(row)));
        }
        assertThat(byPlace.values())
                .containsExactlyElementsOf(IntStream.range(0, own.size())
                        .mapToObj(row -> List.of((long) row, own.get(row)))
                        .toList());
    }

    /** That release saved no order, so its last row goes by a stamp that can be 5 s after its own time. */
    @Test
    void rowsOfTheLastSecondsOfRelease07FollowItsRowsAndKeepTheirOrderThroughARestart() throws Exception {
        long end = System.currentTimeMillis();
        Files.write(
                spool.resolve("lock"),
                ByteBuffer.allocate(9).putLong(end).put((byte) 1).array());
        var own = new ArrayList<Long>();
        for (int run = 0; run < 2; run++)
            try (var writer = writer(InstantSource.system())) {
                for (int row = 0; row < 300; row++) {
                    own.add(end - 6000 + 500 * random.nextInt(15) - random.nextInt(2));
                    writer.addRowAt(own.getLast(), List.of("::1", own.size() - 1), null, null);
                }
            }
        record Ranked(int row, long millis, long place) {}
        var ranked = new ArrayList<>(List.of(new Ranked(-1, end - 1, InputOrder.NONE)));
        for (Batch batch : site.distinct()) {
            var rows = new Rows(MockSite.SCHEMA);
            batch.appendTo(rows);
            for (int row = 0; row < rows.size(); row++)
                ranked.add(new Ranked(
                        (int) rows.longs(2).get(row),
                        rows.order().ownMillis(row),
                        rows.order().place(row)));
        }
        ranked.sort(Comparator.comparingLong(Ranked::millis).thenComparingLong(Ranked::place));
        assertThat(ranked.stream().map(Ranked::row))
                .containsExactlyElementsOf(IntStream.range(-1, own.size())
                        .boxed()
                        .sorted(Comparator.comparingLong(row -> row < 0 ? end - 5000 : own.get(row)))
                        .toList());
    }

    /** By each row's number. It fails if one is saved twice. */
    private Map<Long, Long> savedTimes() {
        assertThat(site.rows()).doesNotHaveDuplicates();
        return site.stamps();
    }
}
