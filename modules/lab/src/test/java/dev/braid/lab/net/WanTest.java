package dev.braid.lab.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.lab.plan.Condition;
import dev.braid.lab.plan.Hosts;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.PlanBuilder;
import dev.braid.lab.plan.ScenarioFile;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WanTest {
    private static final long MILLI = 1_000_000;

    private Plan plan;

    @Test
    void delayGrowsWithDistance() throws IOException {
        Wan wan = wan("");
        assertThat(send(wan, "ams-1", "ams-2", 0)).isZero();
        assertThat(send(wan, "ams-1", "lon-1", 0) / MILLI).isBetween(10L, 15L);
        assertThat(send(wan, "ams-1", "syd-1", 0) / MILLI).isBetween(130L, 150L);
    }

    @Test
    void aOneWayCutSparesTheWayBackAndDetours() throws IOException {
        Wan wan = wan("{between: [europe, north_america], cut: true, one_way: true}");
        assertThat(send(wan, "lon-2", "nyc-1", 0)).isEqualTo(Wan.DROPPED);
        assertThat(send(wan, "nyc-1", "lon-2", 0)).isPositive();
        assertThat(send(wan, "lon-2", "sao-1", 0)).isPositive();
    }

    @Test
    void anIsolatedSiteStillHearsItselfAndHeals() throws IOException {
        Wan wan = wan("");
        wan.faults(List.of(Condition.cutBetween(List.of("ams", "*"))));
        assertThat(send(wan, "ams-1", "ams-2", 0)).isZero();
        assertThat(send(wan, "lon-1", "ams-2", 0)).isEqualTo(Wan.DROPPED);
        wan.faults(List.of());
        assertThat(send(wan, "lon-1", "ams-2", 0)).isPositive();
    }

    @Test
    void pathsShareACapAndItsQueue() throws IOException {
        Wan wan = wan("{between: [europe, north_america], mbit: 8, queue_ms: 100}");
        long passed = IntStream.range(0, 300)
                .filter(i -> send(wan, i % 2 == 0 ? "ams-1" : "lon-1", "nyc-1", 0) != Wan.DROPPED)
                .count();
        assertThat(passed)
                .as("1,000-byte packets in 100 ms at 8 Mbit/s, and the one being sent")
                .isEqualTo(101);
        assertThat(send(wan, "nyc-1", "ams-1", 0) / MILLI).isLessThan(60);
        assertThat(wan.takeTraffic()).containsEntry("europe>north_america", 300_000L);
    }

    @Test
    void aCapCanFollowEachPairsUsualTraffic() throws IOException {
        Wan wan = wan("");
        for (int second = 0; second < 12; second++) {
            for (int i = second < 2 ? 0 : 4500; i < 5000; i++) send(wan, "ams-1", "nyc-1", 0);
            wan.takeTraffic();
        }
        String cap = "{\"between\": [\"*\", \"*\"], \"times_usual\": 2, \"mbit\": 0.8, \"queue_ms\": 100}";
        wan.faults(List.of(LabFiles.MAPPER.readValue(cap, Condition.class)));
        assertThat(passOf300(wan, "ams-1", "nyc-1")).as("twice 4 Mbit/s").isEqualTo(101);
        assertThat(passOf300(wan, "nyc-1", "ams-1")).as("the least cap").isEqualTo(11);
    }

    private long passOf300(Wan wan, String from, String to) {
        return IntStream.range(0, 300)
                .filter(_ -> send(wan, from, to, 0) != Wan.DROPPED)
                .count();
    }

    @Test
    void largePacketsVanish() throws IOException {
        Wan wan = wan("{between: ['*', '*'], largest_packet: 900}");
        assertThat(send(wan, "ams-1", "nyc-1", 0)).isEqualTo(Wan.DROPPED);
        assertThat(wan.arrivalNanos(0, 3, 100, 0)).isPositive();
    }

    @Test
    void lossComesInBurstsAtTheGivenRate() throws IOException {
        Wan wan = wan("{between: ['*', '*'], loss_pct: 5, burst_ms: 20}");
        int lost = 0;
        int bursts = 0;
        boolean losing = false;
        for (int millis = 0; millis < 1_000_000; millis++) {
            boolean dropped = wan.arrivalNanos(0, 3, 100, millis * MILLI) == Wan.DROPPED;
            if (dropped) lost++;
            if (dropped && !losing) bursts++;
            losing = dropped;
        }
        assertThat(lost).isBetween(45_000, 55_000);
        assertThat(lost / bursts).isBetween(17, 24);
    }

    private Wan wan(String condition) throws IOException {
        String yaml = "{seed: 1, cluster: {sites: 6}, network: {jitter_ms: 0, conditions: [" + condition + "]}}";
        plan = PlanBuilder.of(ScenarioFile.parse(yaml, List.of()), Hosts.thisMachine(), 7000, true);
        return new Wan(plan);
    }

    private long send(Wan wan, String from, String to, long nanos) {
        List<String> names = plan.nodes().stream().map(Plan.Node::name).toList();
        return wan.arrivalNanos(names.indexOf(from), names.indexOf(to), 972, nanos);
    }
}
