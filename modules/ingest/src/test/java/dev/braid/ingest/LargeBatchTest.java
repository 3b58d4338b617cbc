package dev.braid.ingest;

import static dev.braid.ingest.SavingTest.late;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.OneOff;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.ingest.store.Content;
import dev.braid.wire.Digest;
import dev.braid.world.Machine;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A large batch is saved however long its copy takes, is on each disk once, and never travels or waits in memory whole. */
class LargeBatchTest {
    private static final Schema SCHEMA =
            Schema.of(new Field("ts", Type.BIGINT, false), new Field("v", Type.BIGINT, false));
    private static final int ROWS = 250_000;
    /** A copy then takes over 11 s. */
    private static final long NARROW_NANOS_PER_BYTE = 5000;

    private static final int OUTSIDER = 3;

    private final TestSite site = new TestSite(1, 4);
    private final SplittableRandom random = new SplittableRandom(1);

    @BeforeEach
    void start() {
        site.streams = List.of(StreamDefinition.withDefaultGraces(TestSite.STREAM, SCHEMA));
        site.start().run(20_000);
    }

    @AfterEach
    void noMessageWasLarge() {
        assertThat(site.wires.largestSeenBytes).isLessThan(Content.LARGE_BYTES);
    }

    @Test
    void aLateBatchArrivesOverANarrowLink() {
        site.wires.nanosPerByte = NARROW_NANOS_PER_BYTE;
        Batch batch = batch("a", site.world.millis() - 10_000, ROWS);
        assertThat(late(site.save(0, batch))).hasSize(1);
        assertThat(site.run(5000).windows().values())
                .filteredOn(window -> window.arrivals().containsKey(batch.digest()))
                .hasSize(1);
        assertWrittenOnce(batch.size());
        assertThat(site.worstDelayMillis(site.window() - 20)).isLessThan(3000);
    }

    @ParameterizedTest
    @CsvSource({"STAMPED, 1", "STAMPED_ONCE, 1", "STAMPED, 100"})
    void rowsWithNoTimeAreStampedOverANarrowLink(OneOff.Timing timing, int sources) {
        site.wires.nanosPerByte = NARROW_NANOS_PER_BYTE;
        List<Batch> parts = random.ints(sources)
                .mapToObj(name -> batch("s" + name, 0, ROWS / sources))
                .toList();
        Batch batch = (sources == 1 ? parts.getFirst() : Batch.relaying(parts))
                .asOneOff(new OneOff(timing, new Digest(1, 2)));
        assertThat(late(site.save(0, batch))).isEmpty();
        site.run(5000).wires.nanosPerByte = 0;
        assertWrittenOnce(batch.size());
        assertThat(exported(2))
                .filteredOn(saved -> saved.lateWindows().isEmpty())
                .singleElement()
                .satisfies(saved -> {
                    var rows = new Rows(SCHEMA);
                    saved.batch().appendTo(rows);
                    assertThat(rows.size()).isEqualTo(ROWS);
                    assertThat(List.of(rows.longs(0).get(0), rows.longs(0).get(ROWS - 1)))
                            .containsOnly(saved.batch().from());
                });
    }

    @Test
    void smallLateBatchesAreWrittenOnceToo() {
        long bytes = 0;
        for (int i = 0; i < 100; i++) {
            Batch batch = batch("a" + i, site.world.millis() - 10_000, ROWS / 100);
            assertThat(late(site.save(i % 3, batch))).hasSize(1);
            bytes += batch.size();
        }
        assertThat(site.run(3000).windows().values())
                .flatMap(window -> window.arrivals().keySet())
                .hasSize(100);
        assertWrittenOnce(bytes);
    }

    @Test
    void aWindowWaitsForAnAwaitedSourcesPieces() {
        site.addProbes(4, false);
        long from = site.run(3000).runToPhase(100).world.millis();
        late(site.save(0, TestSite.batch("a", from - 100, from, false, 0)));
        site.wires.nanosPerByte = 1000;
        assertThat(late(site.save(0, batch("a", from, ROWS)))).isEmpty();
    }

    @Test
    void aNodeOutsideTheTrioSavesAndExportsIt() {
        site.wires.nanosPerByte = 1000;
        Batch batch = batch("a", site.world.millis() + 9000, ROWS);
        assertThat(late(site.save(OUTSIDER, batch))).isEmpty();
        assertExports(OUTSIDER, batch);
        assertThat(exported(1).getFirst().batch().isOnDisk()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aCopyThatAPowerCutBreaksOffIsMadeAgain(int victim) {
        site.wires.nanosPerByte = 500;
        Batch batch = batch("a", site.world.millis(), ROWS);
        site.send(0, TestSite.STREAM, batch, _ -> {});
        site.run(500).machine(victim).losePower();
        site.run(4000);
        late(site.save(2, batch));
        site.machine(victim).start();
        site.run(10_000).world.machines().forEach(Machine::losePower);
        site.start();
        for (int node = 0; node < 3; node++) assertExports(node, batch);
    }

    @Test
    void emptyAndDamagedDisksAreRefilledInTurn() {
        Batch batch = batch("a", site.world.millis() - 10_000, ROWS);
        late(site.save(0, batch));
        for (int node = 0; node < 3; node++) {
            Machine machine = site.run(15_000).machine(node);
            machine.kill();
            SortedMap<String, byte[]> files = machine.disk().copy();
            byte[] log = files.values().stream()
                    .max(Comparator.comparingInt(file -> file.length))
                    .orElseThrow();
            log[batch.size() / 2] ^= 1;
            machine.disk().restore(files);
            if (node != 1) machine.disk().wipe();
            machine.start();
            assertExports(node, batch);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, ROWS})
    void lateRowsOutliveTheirOwnWindows(int rows) {
        site.keepWindows = 400;
        site.exportsArrivals = true;
        site.publish();
        Batch batch = batch("a", site.run(400_000).world.millis() - 390_000, rows);
        long sent = site.window();
        late(site.save(0, batch));
        site.run(200_000).world.machines().forEach(Machine::losePower);
        site.start().run(170_000);
        for (int node = 0; node < 3; node++)
            assertThat(site.export(node, sent, sent + 5))
                    .map(saved -> saved.batch().digest())
                    .containsExactly(batch.digest());
    }

    private void assertExports(int node, Batch batch) {
        site.run(12_000);
        assertThat(exported(node)).map(saved -> saved.batch().digest()).containsExactly(batch.digest());
    }

    private List<ExportOutcome.SavedBatch> exported(int node) {
        return site.export(node, TestSite.FIRST_WINDOW, site.window() - 2);
    }

    /** A log fills its room with zeros ahead of use, and a ninth of these batches is zeros too. */
    private void assertWrittenOnce(long bytes) {
        for (int node = 0; node < 3; node++) {
            long written = 0;
            for (byte[] file : site.machine(node).disk().copy().values())
                for (byte each : file) if (each != 0) written++;
            assertThat(written).isBetween(bytes * 8 / 10, bytes * 11 / 10);
        }
    }

    private Batch batch(String source, long millis, int count) {
        var rows = new Rows(SCHEMA);
        for (int row = 0; row < count; row++) {
            rows.longs(0).add(millis);
            rows.longs(1).add(random.nextLong());
        }
        return Batch.of(source, millis, millis + 1, true, rows);
    }
}
