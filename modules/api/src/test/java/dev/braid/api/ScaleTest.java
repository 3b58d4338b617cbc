package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.world.Machine;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScaleTest {
    private record Traffic(long median, long placer) {}

    private static Rig run(int sites, int queries) {
        String sql = IntStream.range(0, queries)
                .mapToObj(i -> List.of("regional", "global", "light").get(i % 3) + ":q" + i)
                .collect(Collectors.joining(" ", "stream:pings ", ""));
        var rig = new Rig(1, Maps.topology(sites, 4, sites / 5), sql);
        rig.world.machines().forEach(Machine::start);
        rig.await("formation", 5, () -> rig.everyoneHas(1));
        rig.run(10);
        return rig;
    }

    /** Bytes received in a second. */
    private static Traffic measure(Rig rig) {
        String placer = rig.placer().name();
        rig.bytesReceived.clear();
        rig.run(20);
        long[] sorted = rig.bytesReceived.values().stream()
                .mapToLong(bytes -> bytes / 20)
                .sorted()
                .toArray();
        return new Traffic(sorted[sorted.length / 2], rig.bytesReceived.get(placer) / 20);
    }

    @Test
    void aThousandNodesCostEachNoMoreThanAHundredAndAreRepairedInTime() {
        Traffic small = measure(run(25, 3));
        Rig rig = run(250, 50);
        Traffic large = measure(rig);
        assertThat(large.median()).isLessThanOrEqualTo(small.median());
        assertThat(large.placer()).isLessThan(200_000);

        NodeId victim = rig.serving(new Partition(1, 1, "asia", 0, 1)).getFirst();
        rig.machine(victim).kill();
        rig.await("a replacement", 15, () -> !rig.hosts(victim));
        rig.await("every node to hear", 2, () -> rig.everyoneHas(rig.catalog().version()));
        long most = rig.catalog().replicas().stream()
                .filter(replica -> replica.partition().stage() == 1)
                .collect(Collectors.groupingBy(Replica::node, Collectors.counting()))
                .values()
                .stream()
                .max(Long::compare)
                .orElseThrow();
        assertThat(most).isLessThanOrEqualTo(3);
    }
}
