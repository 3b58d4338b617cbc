package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A region of 17 trios, in three groups. The rig's consoles check every window that they are shown. */
class FanInTest {
    private static final int HEALTHY_MILLIS = 300;

    private final Rig rig = new Rig(1, 15);
    private long settled;

    @BeforeEach
    void settle() {
        rig.start(5).run(20.5);
        settled = rig.now();
    }

    @Test
    void aReplicaHearsFromTheHostsAlone() {
        rig.place(new Partition(1, ToyQuery.REGION_STAGE, "a", 0, 1), "b2-3", true);
        rig.publish();
        rig.run(2);
        assertThat(sitesSendingTo("b2-3")).hasSize(17);
        rig.run(30);
        assertThat(sitesSendingTo("b2-3")).hasSizeLessThan(8);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(HEALTHY_MILLIS);
    }

    @Test
    void theSlicesOfAStageHaveDifferentHosts() {
        rig.replicas.removeIf(replica -> replica.partition().zone().equals("a"));
        for (int slice = 0; slice < 3; slice++)
            rig.place(new Partition(1, ToyQuery.REGION_STAGE, "a", slice, 3), "a2-" + (slice + 1), true);
        rig.publish();
        rig.run(30);
        assertThat(combiners().stream().map(FanInTest::siteOf).distinct()).hasSizeGreaterThanOrEqualTo(9);
        rig.assertCurrent();
    }

    @Test
    void aCombinerThatDiesOrFreezesDelaysNothing() {
        List<String> combiners = combiners();
        rig.world.machine(combiners.getFirst()).pause();
        rig.world.machine(combiners.getLast()).kill();
        rig.consoles.removeIf(console -> combiners.contains(console.node));
        rig.run(10);
        assertThat(combiners()).hasSizeGreaterThanOrEqualTo(6);
        rig.world.machine(combiners.getFirst()).resume();
        rig.world.machine(combiners.getLast()).start();
        rig.run(10);
        assertThat(rig.worstDelayFrom(settled)).isLessThan(HEALTHY_MILLIS);
    }

    @Test
    void framesThatGrowGoStraightToTheReplicasUntilTheyAreSmallAgain() {
        for (int bytes : List.of(20_000, 300_000)) {
            rig.knobs.values().forEach(knobs -> knobs.frameBytes = bytes);
            rig.run(2);
            assertThat(combiners()).isEmpty();
            rig.knobs.values().forEach(knobs -> knobs.frameBytes = 300);
            rig.run(12);
            assertThat(combiners()).isNotEmpty();
        }
        assertThat(rig.worstDelayFrom(settled)).isLessThan(Windows.DEADLINE_MILLIS);
    }

    @Test
    void aSiteThatIsCutOffIsNamedAloneWhetherOrNotItIsAHost() {
        List<String> hosts = combiners().stream().map(FanInTest::siteOf).toList();
        String other = List.of("aB", "aC", "aD", "aE").stream()
                .filter(site -> !hosts.contains(site))
                .findFirst()
                .orElseThrow();
        for (String site : List.of(other, hosts.getLast())) {
            Runnable heal = rig.isolate(site);
            rig.run(2.5);
            for (Console console : rig.consoles)
                assertThat(console.feed().waitingFor()).containsExactly(site);
            heal.run();
            rig.run(20.5);
            rig.assertCurrent();
        }
    }

    /** The nodes that combine frames in the next second. */
    private List<String> combiners() {
        rig.knobs.values().forEach(knobs -> knobs.combined = 0);
        rig.run(1);
        return rig.knobs.entrySet().stream()
                .filter(node -> node.getValue().combined > 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Those of region a that send it something the size of a frame every second. */
    private Set<String> sitesSendingTo(String node) {
        var frames = new TreeMap<String, Integer>();
        rig.world.network().tap((path, datagram) -> {
            if (path.to.name().equals(node) && path.from.name().startsWith("a") && datagram.length > 300)
                frames.merge(siteOf(path.from.name()), 1, Integer::sum);
        });
        rig.run(4);
        frames.values().removeIf(count -> count < 4);
        return Set.copyOf(frames.keySet());
    }

    private static String siteOf(String node) {
        return node.substring(0, 2);
    }
}
