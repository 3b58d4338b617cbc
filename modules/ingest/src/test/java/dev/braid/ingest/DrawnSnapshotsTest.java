package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Members crash together, and one disk at a time comes back empty or from any earlier moment, while a sender shows the marks of all earlier
 * receipts. That must stop nothing. Then two go back to before a receipt, which must. Node 3 is outside the trio.
 */
class DrawnSnapshotsTest {
    private static final String LOST = "ingest-history-lost";

    @TestFactory
    Stream<DynamicTest> oneOldDiskSetsOffNoAlarmAndTwoDo() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 100))
                .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> new Run(seed).run()));
    }

    private static final class Run {
        final Random random;
        final TestSite site;
        final List<Mark> marks = new ArrayList<>();
        final List<List<Map<String, byte[]>>> snapshots = new ArrayList<>();

        Run(long seed) {
            random = new Random(seed);
            site = new TestSite(seed, 4).unsharded().start();
            site.follows = false;
            snapshots.add(List.of(Map.of(), Map.of(), Map.of()));
        }

        void run() {
            site.run(5000);
            for (int round = 0; round < 4; round++) {
                for (int batch = 0; batch < 3; batch++) snapshotAndSave(random.nextInt(3));
                loseOneDisk();
            }
            for (int node = 0; node < 3; node++) assertThat(site.warnings(node)).doesNotContain(LOST);
            for (Mark mark : marks)
                assertThat(site.export(0, mark.stub().window(), mark.stub().window()))
                        .isNotEmpty();
            loseTwoDisks();
        }

        private void loseOneDisk() {
            int old = random.nextInt(3), away = random.nextInt(6);
            if (away < 3) {
                site.machine(away).losePower();
                site.run(random.nextInt(14_000));
                snapshotAndSave((away + 1) % 3);
            }
            for (int crashes = random.nextInt(1, 4); crashes > 0; crashes--) {
                for (int node = 0; node < 4; node++)
                    if (node == old || random.nextBoolean()) {
                        if (random.nextBoolean()) site.machine(node).kill();
                        else site.machine(node).losePower();
                    }
                site.machine(old)
                        .disk()
                        .restore(snapshots.get(random.nextInt(snapshots.size())).get(old));
                for (Machine machine : site.world.machines()) {
                    if (!machine.isUp()) machine.start();
                    site.run(random.nextInt(1 << random.nextInt(11)));
                    show(marks.get(random.nextInt(marks.size())));
                }
                snapshot();
            }
            assertThat(site.world.runUntil(this::areAllWhole, Duration.ofSeconds(40)))
                    .as("all three are whole")
                    .isTrue();
            marks.forEach(this::show);
            site.run(1000);
        }

        /** The third stays down, so the batch is on just those two. */
        private void loseTwoDisks() {
            int third = random.nextInt(3);
            site.machine(third).losePower();
            snapshotAndSave((third + 1) % 3);
            List<Map<String, byte[]>> before = snapshots.getLast();
            site.world.machines().forEach(Machine::losePower);
            for (int node = 0; node < 3; node++)
                if (node != third) site.machine(node).disk().restore(before.get(node));
            site.world.machines().forEach(Machine::start);
            // Its stub names an older batch, as that of a resend does.
            Stub last = marks.getLast().stub(), first = marks.getFirst().stub();
            var mark =
                    new Mark(0, site.window(), 0, new Stub(last.shard(), first.window(), first.key(), last.synced()));
            site.run(random.nextInt(1, 3000));
            show(mark);
            site.run(8000);
            for (int node = 0; node < 3; node++) assertThat(site.warnings(node)).contains(LOST);
        }

        private boolean areAllWhole() {
            return IntStream.range(0, 3)
                    .mapToObj(node -> site.ingest(node).trios().getFirst())
                    .allMatch(trio -> trio.whole() && trio.notStoring().isEmpty());
        }

        private void snapshot() {
            snapshots.add(IntStream.range(0, 3)
                    .<Map<String, byte[]>>mapToObj(
                            node -> site.machine(node).disk().copy())
                    .toList());
        }

        private void snapshotAndSave(int node) {
            long now = site.run(random.nextInt(1, 1000)).world.millis();
            snapshot();
            var saved = (SaveOutcome.Saved) site.save(node, TestSite.batch("a" + marks.size(), now - 1, now, true, 1));
            marks.add(new Mark(0, site.window(), 0, saved.stub()));
        }

        private void show(Mark mark) {
            int node = random.nextInt(4);
            if (site.machine(node).isUp())
                site.machine(node).run(() -> site.ingest(node).echoed(mark, _ -> {}));
        }
    }
}
