package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger.Channel;
import dev.braid.overlay.Messenger.Priority;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoutesTest {
    @Test
    void aSitesNodesTogetherMeasureEveryOtherSite() {
        var globe = new Globe(1, 15, 3);
        globe.cut("ams", "syd");
        globe.machine("tyo-1").kill();
        globe.run(25);
        List<Routes.Link> links = Stream.of("ams-1", "ams-2", "ams-3")
                .flatMap(node -> globe.overlay(node).links().stream())
                .toList();
        assertThat(links)
                .extracting(Routes.Link::toSite)
                .hasSize(13)
                .doesNotHaveDuplicates()
                .doesNotContain("syd");
        for (Routes.Link link : links) {
            long oneWayMicros =
                    globe.network.path(globe.machine("ams-1"), globe.machine(link.toSite() + "-2")).delayNanos / 1000;
            assertThat(link.up()).isTrue();
            assertThat(link.roundTripMicros()).isBetween(2 * oneWayMicros, 2 * oneWayMicros + 3000);
        }
    }

    @Test
    void aVisitThatAwaitsItsFirstAnswerIsNoCutLink() {
        var globe = new Globe(1, 20, 1);
        for (int step = 0; step < 1000; step++) {
            globe.run(0.07);
            assertThat(globe.overlay("ams-1").warnings()).isEmpty();
        }
    }

    @Test
    void aPathThatGetsSlowerIsReportedSo() {
        var globe = new Globe(1, 3, 1);
        globe.run(10);
        globe.change("ams", "nyc", path -> path.delayNanos = 200_000_000);
        globe.run(15);
        assertThat(globe.overlay("nyc-1").links().getFirst().roundTripMicros()).isBetween(400_000L, 403_000L);
    }

    @Test
    void theReasonFitsThePathsShown() {
        var globe = new Globe(1, 5, 3);
        var traffic = new Traffic(globe);
        traffic.stream(500, "ams-1", "nyc-1");
        traffic.stream(500, "nyc-1", "ams-1");
        globe.run(10);
        var reasons = new TreeSet<String>();
        for (int round = 0; round < 8; round++) {
            Runnable heal = round % 2 == 0 ? globe.cutOneWay("ams", "nyc") : globe.cut("ams", "nyc");
            globe.after(2 + 2 * round, heal);
            for (int look = 0; look < 600; look++) {
                globe.run(0.1);
                for (Routes.Flow flow : List.of(globe.flow("nyc-1", "ams-1"), globe.flow("ams-1", "nyc-1"))) {
                    reasons.add(flow.reason());
                    if (flow.paths().isEmpty()) continue;
                    assertThat(flow.reason().startsWith("direct"))
                            .as(flow.toString())
                            .isEqualTo(flow.paths().equals(List.of(List.of())));
                }
            }
        }
        assertThat(reasons).contains("direct, with answers on a detour", "the usual path has missed an answer");
    }

    @Test
    void lossIsReportedWhereOnlyVisitsCrossAPath() {
        var globe = new Globe(1, 3, 1);
        globe.change("ams", "nyc", path -> path.loss = 0.1);
        globe.run(300);
        assertThat(globe.overlay("nyc-1").links())
                .filteredOn(link -> link.toSite().equals("ams"))
                .singleElement()
                .satisfies(link -> assertThat(link.loss()).isBetween(0.04, 0.2));
    }

    @Test
    void aCutOfTheAnswersLeavesNoStandbyOnTheDirectCable() {
        for (int calmSeconds = 0; calmSeconds < 24; calmSeconds += 3) {
            var globe = new Globe(1, 5, 3);
            var traffic = new Traffic(globe);
            var reader = traffic.stream(500, "ams-1", "nyc-1");
            globe.run(10.3);
            globe.after(20, globe.cutOneWay("ams", "nyc"));
            globe.run(20 + calmSeconds);
            long from = traffic.window();
            globe.cutOneWay("nyc", "ams");
            globe.run(5);
            assertThat(reader.worst(from)).as("after %d s", calmSeconds).isLessThan(250);
        }
    }

    @Test
    void anIdleNodesTrafficDoesNotGrowWithTheCluster() {
        long small = idleBytesPerNodeAndSecond(30);
        long large = idleBytesPerNodeAndSecond(Integer.getInteger("sites", 100));
        System.out.printf("idle bytes a second: %d in the small cluster, %d in the large%n", small, large);
        assertThat(large).isLessThan(1000).isLessThan(2 * small);
    }

    private static long idleBytesPerNodeAndSecond(int sites) {
        var globe = new Globe(1, sites, 4);
        globe.run(65);
        long before = globe.network.bytes(_ -> true);
        globe.run(10);

        return (globe.network.bytes(_ -> true) - before) / 10 / (4L * sites);
    }

    @Test
    void aCutBetweenTwoMachinesOfASiteIsBridgedByTheThird() {
        var globe = new Globe(1, 5, 3);
        var delays = new ArrayList<Long>();
        globe.install(
                "ams-2",
                overlay -> overlay.listen(
                        Channel.INGEST, (_, message) -> delays.add(globe.millis() - new WireReader(message).i64())));
        globe.after(1, () -> globe.cut("ams-1", "ams-2"));
        for (int i = 0; i < 300; i++) {
            byte[] message = new WireWriter().i64(globe.millis()).toBytes();
            globe.on("ams-1", overlay -> overlay.send(new NodeId("ams-2"), Channel.INGEST, Priority.LIVE, message));
            globe.run(0.01);
        }
        assertThat(delays).hasSize(300).allMatch(delay -> delay < 80);
        assertThat(delays.subList(120, 300)).allMatch(delay -> delay < 2);
        assertThat(globe.flow("ams-1", "ams-2").paths()).containsExactly(Globe.ids("ams-3"));
    }

    @Test
    void theWayThereAndTheWayBackMayNeedDifferentRelays() {
        var globe = new Globe(1, 4, 1);
        var traffic = new Traffic(globe);
        globe.cut("nyc", "ams");
        for (String cut : List.of("nyc tyo", "tyo ams", "ams sao", "sao nyc"))
            globe.cutOneWay(cut.split(" ")[0], cut.split(" ")[1]);
        globe.cut("tyo", "sao");
        var reader = traffic.stream(20_000, "ams-1", "nyc-1");
        globe.run(120);

        assertThat(reader.worst(110)).isLessThan(600);
    }
}
