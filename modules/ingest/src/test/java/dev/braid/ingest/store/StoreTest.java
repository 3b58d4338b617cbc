package dev.braid.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreTest {
    private static final long WINDOW = Windows.of(World.START_MILLIS);

    private final World world = new World(1);
    private Store store;
    private long bytesRead;
    private final Machine machine = world.add(
                    "a", "a:1", platform -> store = new Store(counting(platform), "ams", () -> {}))
            .start();

    @Test
    void whatAFailedSyncLeftInThePageCacheIsWrittenAgain() {
        add(0, "synced");
        sync();
        for (int filler = 0; filler < 100; filler++) add(1, "cached " + filler);
        store.log().barrier();
        store.log().commit();
        machine.disk().failSyncs();
        machine.kill();
        machine.start();
        sync();
        assertThat(store.batchesIn(WINDOW + 1)).hasSize(100);
        machine.losePower();
        machine.start();
        assertThat(store.batchesIn(WINDOW + 1)).hasSize(100);
    }

    @Test
    void aSegmentIsKeptForAsLongAsALaterOneNeedsItsPieces() {
        var bytes = new byte[1 << 20];
        new Random(1).nextBytes(bytes);
        Label first = label("a", 0, "first"), restamped = label("a", 1000, "restamped");
        for (Label label : List.of(first, restamped)) {
            assertThat(store.log().hasRoomForBatch(2 * bytes.length)).isTrue();
            store.add(label, bytes);
            store.log().rollSoon();
            sync();
        }
        world.runFor(Duration.ofSeconds(1));
        assertThat(store.bytes()).isLessThan(bytes.length * 11L / 10);
        machine.losePower();
        machine.start();
        store.dropBefore(WINDOW + 500);
        assertThat(store.read(store.find(WINDOW + 1000, restamped.key()))).isEqualTo(bytes);
        store.dropBefore(WINDOW + 2000);
        assertThat(store.bytes()).isLessThan(10_000);
    }

    @Test
    void aLargeBatchThatRelease04WroteWholeIsReadInPieces() {
        var bytes = new byte[1 << 20];
        new Random(1).nextBytes(bytes);
        Label label = label("a", 0, "whole");
        assertThat(store.log().hasRoomForBatch(2 * bytes.length)).isTrue();
        store.log().append(label, Content.of(bytes), true, ContentCache.NOWHERE);
        sync();
        machine.kill();
        machine.start();
        Entry entry = store.find(WINDOW, label.key());
        assertThat(store.content(entry).isWhole()).isFalse();
        assertThat(store.read(entry)).isEqualTo(bytes);
    }

    @Test
    void aFastLogBeginsEachSegmentWithRoomAndLosesNothingByThat() {
        var bytes = new byte[100_000];
        var labels = new ArrayList<Label>();
        for (int commit = 1; commit <= 45; commit++) {
            for (int i = 0; i < 6; i++) {
                Arrays.fill(bytes, (byte) labels.size());
                labels.add(label("s" + i, commit, "batch " + labels.size()));
                assertThat(store.log().hasRoomForBatch(2 * bytes.length)).isTrue();
                store.add(labels.getLast(), bytes.clone());
            }
            if (commit % 20 == 0) store.log().rollSoon();
            sync();
            if (commit == 40) assertThat(store.log().room()).isGreaterThan(10_000_000);
        }
        assertThat(machine.disk().copy()).containsKey("ingest/trio-ams/spare");
        machine.losePower();
        machine.start();
        assertThat(machine.disk().copy()).doesNotContainKey("ingest/trio-ams/spare");
        for (int i = 0; i < labels.size(); i++) {
            Arrays.fill(bytes, (byte) i);
            assertThat(store.read(store.find(
                            labels.get(i).firstWindow(), labels.get(i).key())))
                    .isEqualTo(bytes);
        }
    }

    @Test
    void whatFollowsATornWriteIsCutOff() {
        add(0, "synced");
        sync();
        Entry torn = add(1, "torn");
        add(2, "after");
        store.note(new Frontiers(WINDOW + 3, 0, 0));
        store.log().barrier();
        store.log().commit();
        restartWithout(torn);
        assertThat(held(0, 1, 2)).containsExactly(true, false, false);
        assertThat(store.progress().closedBefore()).isZero();
    }

    @Test
    void damageInSyncedRecordsCostsOnlyThose() {
        Entry damaged = add(0, "damaged");
        add(1, "after");
        sync();
        store.note(new Frontiers(WINDOW + 2, 0, 0));
        sync();
        restartWithout(damaged);
        assertThat(held(0, 1)).containsExactly(false, true);
        assertThat(store.progress().closedBefore()).isEqualTo(WINDOW + 2);
    }

    @Test
    void aStartReadsLittleOfALongLog() {
        for (int window = 0; window < 400_000; window++) {
            add(window / 100, "batch " + window);
            if (window % 1000 != 0) continue;
            store.liveFrom(WINDOW + window / 100);
            sync();
        }
        sync();
        assertThat(store.liveEntries()).isLessThan(3000);
        machine.kill();
        bytesRead = 0;
        machine.start();
        assertThat(bytesRead).isLessThan(machine.disk().usedBytes() / 10);
        assertThat(store.batchesIn(WINDOW + 1234)).hasSize(100);
        assertThat(store.read(store.batchesIn(WINDOW + 1234).getFirst()))
                .asString()
                .isEqualTo("batch 123400");
    }

    /** Release 0.3 began a log afresh at every start if its directory was a link. */
    @Test
    void segmentsThatShareANumberAreAllRead() {
        var files = new TreeMap<String, byte[]>();
        for (int life = 0; life < 6; life++) {
            for (int batch = 0; batch <= 10 * life; batch++) add(life, life + " " + batch);
            sync();
            machine.kill();
            files.putAll(machine.disk().copy());
            machine.disk().wipe();
            machine.start();
        }
        machine.kill();
        machine.disk().restore(files);
        for (int start = 0; start < 2; start++) {
            machine.start();
            add(10, "new " + start);
            sync();
            for (int life = 0; life < 6; life++)
                assertThat(store.batchesIn(WINDOW + life))
                        .hasSize(10 * life + 1)
                        .allMatch(entry -> Digest.of(store.read(entry))
                                .equals(entry.label().key()));
            machine.kill();
        }
    }

    @Test
    void aLogOfAnUnknownFormatIsRefused() {
        machine.kill();
        machine.disk().restore(Map.of("ingest/trio-ams/" + "0".repeat(32) + ".v2", new byte[1]));
        assertThatThrownBy(machine::start).hasMessageContaining("format");
    }

    @Test
    void backlogsAddToManyOldPagesAndReadEachOnce() {
        int pages = 12;
        for (int window = 0; window < pages * Page.WINDOWS; window++) add(window, "live " + window);
        sync();
        store.log().rollSoon();
        add(1000, "newer");
        sync();
        store.liveFrom(WINDOW + 1000);
        for (int source = 0; source < 20; source++) {
            if (source == 1) bytesRead = 0;
            for (int page = 0; page < pages; page++) {
                Label late = label("late-" + source, page * Page.WINDOWS, "backlog " + source + " " + page);
                assertThat(store.overlapping(late)).isEmpty();
                late = late.with(late.source(), new Marks(WINDOW + 1000, WINDOW + 1000, Marks.NEVER));
                store.add(late, new byte[1]);
                // The hedge of an earlier batch.
                if (source > 0)
                    assertThat(store.find(late.firstWindow(), Digest.of("backlog 0 " + page)))
                            .isNotNull();
                assertThat(store.hasOverlaps(late)).isFalse();
            }
        }
        assertThat(bytesRead).isZero();

        assertThat(store.find(WINDOW, Digest.of("backlog 7 0"))).isNotNull();
        assertThat(store.find(WINDOW + 8, Digest.of("live 8"))).isNotNull();
        assertThat(store.overlapping(label("a", 16, "rival")))
                .extracting(Label::key)
                .containsExactly(Digest.of("live 16"));
        assertThat(store.overlapping(label("late-7", 24, "rival"))).hasSize(1);
        assertThat(store.hasOverlaps(
                        store.add(label("a", 32, "rival"), new byte[1]).label()))
                .isTrue();
        assertThat(store.batchesIn(WINDOW + 40)).hasSize(21);
    }

    /** Whatever is in memory, being read or dropped, the index answers as a list of all records would. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void pagesThatAreReadOnOtherThreadsMissNothingThatIsAddedMeanwhile(int seed) {
        var random = new Random(seed);
        var all = new ArrayList<Label>();
        int[] waiting = {0};
        store.liveFrom(WINDOW + 200);
        for (int step = 0; step < 3000; step++) {
            long from = Windows.startMillis(WINDOW) + 250L * random.nextInt(600);
            long span = random.nextInt(20) == 0 ? random.nextInt(50_000) : 250 * random.nextInt(3);
            var source = new SourceId("s", "p" + random.nextInt(100));
            Label label = random.nextInt(8) == 0 && !all.isEmpty()
                    ? all.get(random.nextInt(all.size()))
                    : new Label(
                            Label.Kind.BATCH,
                            Digest.of("b" + step),
                            source,
                            from,
                            from + span,
                            false,
                            Label.Era.PRESENT,
                            null,
                            Marks.NONE);
            Runnable add = () -> {
                waiting[0]--;
                assertThat(store.find(label.lastWindow(), label.key()) != null).isEqualTo(all.contains(label));
                List<Label> rivals = all.stream()
                        .filter(other ->
                                other.source().equals(label.source()) && other.overlaps(label) && !other.equals(label))
                        .toList();
                assertThat(store.overlapping(label)).containsExactlyInAnyOrderElementsOf(rivals);
                assertThat(store.log().hasRoomForBatch(16_000)).isTrue();
                store.add(label, new byte[1]);
                if (!rivals.isEmpty()) assertThat(store.hasOverlaps(label)).isTrue();
                if (!all.contains(label)) all.add(label);
            };
            waiting[0]++;
            long page = Page.of(label.firstWindow());
            switch (random.nextInt(4)) {
                case 0 -> add.run();
                case 1 -> assertThat(store.oldPages().withAround(label, 1, add)).isTrue();
                case 2 -> store.oldPages().withWhole(page, Loop.Priority.EXPORT, add);
                default -> store.oldPages().withOutlines(page, page + 2, Loop.Priority.QUERY, add);
            }
            world.runFor(Duration.ofNanos(random.nextInt(600_000)));
            if (step % 500 == 250) {
                store.log().rollSoon();
                sync();
            }
            if (step % 1000 == 999) {
                world.runFor(Duration.ofSeconds(1));
                assertThat(waiting[0]).isZero();
                sync();
                machine.kill();
                machine.start();
                store.liveFrom(WINDOW + 200);
            }
        }
        assertThat(store.shrunkPages()).isZero();
    }

    private Entry add(long window, String content) {
        return store.add(label("a", window, content), content.getBytes(StandardCharsets.UTF_8));
    }

    private Label label(String source, long window, String content) {
        long from = Windows.startMillis(WINDOW + window);
        var label = new Label(
                Label.Kind.BATCH,
                Digest.of(content),
                new SourceId("s", source),
                from,
                from + 1,
                false,
                Label.Era.PRESENT,
                null,
                Marks.NONE);
        assertThat(store.log().hasRoomForBatch(1000)).isTrue();
        return label;
    }

    private void sync() {
        long ticket = store.log().barrier();
        world.runUntil(
                () -> {
                    store.log().commit();
                    return store.log().reached(ticket);
                },
                Duration.ofSeconds(1));
    }

    private void restartWithout(Entry entry) {
        machine.kill();
        SortedMap<String, byte[]> files = machine.disk().copy();
        files.get(entry.segment.name)[entry.position + RecordFile.HEADER_BYTES + 3] ^= 1;
        machine.disk().restore(files);
        machine.start();
    }

    private List<Boolean> held(long... windows) {
        return LongStream.of(windows)
                .mapToObj(window -> !store.batchesIn(WINDOW + window).isEmpty())
                .toList();
    }

    private Platform counting(Platform platform) {
        Disk disk = spy(
                Disk.class,
                platform.disk(),
                (_, result) -> result instanceof DiskFile file ? spy(DiskFile.class, file, this::count) : result);
        return new Platform(platform.loop(), platform.network(), disk, platform.metrics(), platform.host());
    }

    private Object count(String method, Object result) {
        if (method.equals("read")) bytesRead += (int) result;
        return result;
    }

    private static <T> T spy(Class<T> type, T real, BiFunction<String, Object, Object> after) {
        return type.cast(java.lang.reflect.Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> after.apply(method.getName(), method.invoke(real, arguments))));
    }
}
