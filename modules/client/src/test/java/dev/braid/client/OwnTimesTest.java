package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rows that bring their own times, through a spool and in parcels. A row's number is its round trip. */
@Timeout(120)
class OwnTimesTest {
    private static final StreamWriter.Listener QUIET = (_, _) -> {};

    @TempDir
    Path spool;

    private final MockSite site = new MockSite();
    private final Random random = new Random(60);

    OwnTimesTest() throws IOException {
        site.refusalStatus = 409;
        site.coveredUntil = Long.MAX_VALUE;
        site.saves = batch -> site.saved.stream().noneMatch(other -> areRivals(batch, other));
    }

    @AfterEach
    void stop() {
        site.close();
    }

    private static boolean areRivals(Batch one, Batch other) {
        return one.source().equals(other.source())
                && one.from() < other.until()
                && other.from() < one.until()
                && !one.digest().equals(other.digest());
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
            var sender = new BatchSender(Nodes.of("t", "http://" + site.address()), "ams", "m", MockSite.SCHEMA);
            InstantSource clock = InstantSource.offset(InstantSource.system(), Duration.ofMillis(-behind));
            try (var writer = new StreamWriter(
                    sender, "probe", MockSite.SCHEMA, new Spool(spool, MockSite.SCHEMA), QUIET, clock)) {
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

    /** Its packer and two heirs each send a drawn share of a parcel, in a drawn order. The heirs' input may have lost rows. */
    @Test
    void whoeverCompletesAParcelEachRowCountsOnce() throws Exception {
        var sender = new BatchSender(Nodes.of("t", "http://" + site.address()), "ams", "m", MockSite.SCHEMA);
        var expected = new ArrayList<Long>();
        try (var writer = new StreamWriter(sender, "probe", MockSite.SCHEMA, spool, QUIET)) {
            for (int draw = 0; draw < 40; draw++) {
                var ages = new HashMap<Long, Integer>();
                for (long row = 0; row < 8; row++) ages.put(100L * draw + row, random.nextInt(9000) - 1000);
                Parcel packed = writer.pack(parcel -> fill(parcel, ages));
                var steps = new ArrayList<Step>();
                steps.add(() -> packed.sendLate(QUIET));
                steps.add(() -> {
                    try {
                        packed.sendRecent(QUIET);
                    } catch (RefusedException refusal) {
                        assertThat(refusal.status()).isEqualTo(409);
                    }
                });
                steps.add(() -> Parcel.settle(packed.label(), sender, _ -> {}));
                steps.removeIf(_ -> random.nextInt(3) == 0);
                for (int heir = 0; heir < 2; heir++)
                    steps.add(() -> {
                        ages.keySet().removeIf(_ -> random.nextInt(10) == 0);
                        boolean saved = Parcel.settle(packed.label(), sender, _ -> {});
                        writer.repack(packed.label(), saved, parcel -> fill(parcel, ages))
                                .sendLate(QUIET);
                    });
                Collections.shuffle(steps, random);
                for (Step step : steps) step.take();
                expected.addAll(ages.keySet());
            }
        }
        assertThat(savedTimes()).containsKeys(expected.toArray(Long[]::new));
    }

    private interface Step {
        void take() throws Exception;
    }

    private static void fill(Parcel parcel, Map<Long, Integer> ages) {
        ages.forEach((row, age) -> parcel.add(parcel.packedMillis() - age, List.of("::1", row), null, row / 4));
    }

    /** By each row's number. It fails if one is saved twice. */
    private Map<Long, Long> savedTimes() {
        assertThat(site.rows()).doesNotHaveDuplicates();
        var times = new HashMap<Long, Long>();
        for (Batch batch : site.saved) {
            var rows = new Rows(MockSite.SCHEMA);
            batch.appendTo(rows);
            for (int row = 0; row < rows.size(); row++)
                times.put(rows.longs(2).get(row), rows.longs(0).get(row));
        }
        return times;
    }
}
