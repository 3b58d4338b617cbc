package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the placer does about replicas that are too big for their nodes. */
class RescueTest {
    private static final Partition EUROPE = new Partition(1, 1, "europe", 0, 1);

    private final Rig rig = Rig.formed(1, Maps.topology(15, 3, 6));

    @Test
    void aStageThatHasGivenUpIsSplitAtOnceOverDifferentNodes() {
        rig.catchUpMillis = _ -> 60_000;
        rig.outgrown = EUROPE::equals;
        rig.await("a split", 6, () -> rig.serving(EUROPE).isEmpty());
        assertThat(slices()).hasSize(8).allMatch(Replica::serving);
        assertThat(slices()).extracting(Replica::node).doesNotHaveDuplicates();
        rig.run(10);
        assertThat(rig.query("anomalies").isOpen()).isTrue();
    }

    @Test
    void aSplitThatIsUnderWayTakesOverWithWhatItHasReplayed() {
        beginSlowSplit();
        List<Replica> joiners = slices();
        rig.outgrown = EUROPE::equals;
        rig.await("the switch", 6, () -> rig.serving(EUROPE).isEmpty());
        assertThat(slices())
                .extracting(Replica::node)
                .isEqualTo(joiners.stream().map(Replica::node).toList());
    }

    @Test
    void newSlicesThatDoNotFitBesideTheOldReplicasAreGivenUpAndStopNothing() {
        beginSlowSplit();
        rig.outgrown = partition -> partition.slices() > 1;
        rig.await("the end of the split", 6, () -> slices().isEmpty());
        rig.run(10);
        assertThat(rig.serving(EUROPE)).hasSize(2);
        assertThat(rig.query("anomalies").isOpen()).isTrue();
    }

    @Test
    void aStageThatIsTooBigHoweverItIsSlicedStopsItsQueryUnlessThatIsProtected() {
        rig.outgrown = partition -> partition.query() == 1 && partition.zone().equals("europe");
        rig.run(30);
        assertThat(rig.query("anomalies").isOpen()).isTrue();
        rig.ok("PUT", "priorities/anomalies", "{\"priority\": \"normal\"}");
        rig.await("a stop", 30, () -> !rig.query("anomalies").isOpen());
        assertThat(rig.query("anomalies").stoppedBecause()).isEqualTo("too big");
    }

    private void beginSlowSplit() {
        rig.workNanos = (partition, _) -> partition.equals(EUROPE) ? 250_000_000 : 5_000_000;
        rig.catchUpMillis = _ -> 15_000;
        rig.await("a split to begin", 60, () -> !slices().isEmpty());
    }

    private List<Replica> slices() {
        return rig.catalog().replicas().stream()
                .filter(replica -> replica.partition().slices() > 1)
                .toList();
    }
}
