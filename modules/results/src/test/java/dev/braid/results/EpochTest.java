package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A version's sites change in place. {@link Rig} holds each window against the sites of its epoch, look-back included. */
class EpochTest {
    private static final int HISTORY = 30;

    private final Rig rig = new Rig(2).start(HISTORY);
    private final Query query = rig.queries.getFirst();

    @Test
    void aSiteLeavesAndReturnsWithoutALateWindow() {
        rig.run(40);
        leaveOut("a2", rig.now() + HISTORY + 3, _ -> true);
        rig.run(45);
        count("a2", rig.now() + HISTORY + 3);
        rig.run(45);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(Windows.DEADLINE_MILLIS);
    }

    @Test
    void aSiteThatIsCutOffIsLeftOutFromTheFirstWindowThatIsHeldUp() {
        rig.run(40.5);
        rig.isolate("a2");
        long held = rig.now();
        rig.run(3);
        assertThat(leaveOut("a2", Rig.FIRST, _ -> true)).isEqualTo(held);
        rig.run(5);
        rig.assertCurrent();
    }

    /** Its replicas could serve the old sites all through, since those count again later. */
    @Test
    void consoleNodesThatMissAnAbsenceGetNoneOfItsWindowsFromTheStages() {
        rig.run(20);
        rig.deaf.addAll(List.of("c1-1", "c1-2", "c1-3"));
        long first = leaveOut("a2", rig.now() + 3, node -> !rig.deaf.contains(node));
        rig.run(2);
        count("a2", first + 10);
        rig.run(25);
        assertThat(rig.report("c1-2", query.finalPartition()).nextWindow()).isEqualTo(first);
        rig.deaf.clear();
        rig.publish();
        rig.run(4);
        rig.assertCurrent();
    }

    @Test
    void aNodeWithAnEmptyDiskGetsTheWindowsOfEveryEpoch() {
        rig.run(20);
        count("a2", leaveOut("a2", rig.now() + 3, _ -> true) + 10);
        rig.run(25);
        rig.consoleNodes().forEach(rig::wipe);
        rig.consoleNodes().forEach(node -> rig.world.machine(node).start());
        rig.run(3);
        Console console = rig.read("b1-2", Rig.FIRST);
        rig.run(40);
        assertThat(console.next).isGreaterThanOrEqualTo(rig.now() - 1);
    }

    private long leaveOut(String site, long hold, Predicate<String> answers) {
        return rig.recount(
                query.id(), hold, answers, (timeline, change) -> timeline.without(site, List.of(site), change));
    }

    private void count(String site, long from) {
        rig.run(1);
        rig.recount(
                query.id(), from, node -> !rig.deaf.contains(node), (timeline, change) -> timeline.with(site, change));
    }
}
