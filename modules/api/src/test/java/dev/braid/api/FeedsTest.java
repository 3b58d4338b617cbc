package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.catalog.Query;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedsTest {
    private final Rig rig = Rig.formed(1, Maps.topology(10, 3, 4));

    @Test
    void theCatalogKnowsThatATrioHasSealedAndStaysAheadOfAMemberThatIsAway() {
        assertThat(rig.catalog().inputs()).allMatch(feed -> feed.sealedBefore() > feed.firstWindow());
        List<TrioInput> before = rig.catalog().inputs();
        rig.run(60);
        assertThat(rig.catalog().inputs()).isEqualTo(before);

        long diedIn = Windows.of(rig.world.millis());
        rig.machine(new NodeId("asia1-2")).kill();
        rig.run(20);
        assertThat(sealedBefore("asia1")).isGreaterThan(diedIn + 1);
        var marks = new HashSet<Long>();
        for (int second = 0; second < 300; second++, rig.run(1)) marks.add(sealedBefore("asia1"));
        assertThat(marks).hasSizeLessThan(8);
    }

    @Test
    void anAddedSiteOpensThoughVersionsAreSlowToReachSomeConsoles() {
        rig.catalogDelayMillis = node -> node.name().startsWith("new-") ? 5000 : 0;
        addSite();
        rig.await("the site to count", 150, this::countsTheSite);
    }

    @Test
    void thoughASmallerChangeGetsThroughBetweenTheTries() {
        rig.ok("POST", "queries", "impatient:small");
        addSite();
        rig.catalogDelayMillis = node -> node.name().startsWith("new-")
                        && rig.query("small").leftOutSites().isEmpty()
                ? 5000
                : 0;
        for (int tries = 0; tries < 3 && !countsTheSite(); tries++) {
            rig.await("a try", 60, this::isAdmitting);
            rig.await("its end", 30, () -> !isAdmitting());
            rig.sealLagWindows = trio -> trio.equals("asia1") ? 10 : 0;
            rig.run(20);
            rig.sealLagWindows = _ -> 0;
        }
        assertThat(countsTheSite()).isTrue();
    }

    @Test
    void aQueryThatIsCreatedJustThenDoesNotKeepAnAddedSiteShut() {
        rig.catalogDelayMillis = node -> node.name().startsWith("new-") ? 1500 : 0;
        addSite();
        rig.await("a try", 30, this::isAdmitting);
        rig.ok("POST", "queries", "light:another");
        rig.await("the site to count", 15, this::countsTheSite);
        assertThat(rig.query("another").trios()).contains("new");
    }

    @Test
    void anAddedSiteIsNotSilentBeforeItsFirstWindow() {
        rig.ok("POST", "queries", "impatient:small");
        rig.run(10);
        rig.merging.add("new");
        addSite();
        rig.await("the site to count", 30, () -> rig.query("small").trios().contains("new"));
        long counting = rig.query("small").id();
        rig.run(10);
        assertThat(rig.query("small").id()).isEqualTo(counting);
        rig.await(
                "its silence to count",
                40,
                () -> rig.query("small").leftOutSites().contains("new"));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 3})
    void aMomentsSilenceAtAConsoleSiteDoesNotFailASuspension(double secondsBefore) {
        NodeId placer = rig.placer();
        Site silent = rig.catalog().topology().sites().stream()
                .filter(site -> site.consoles() && !placer.name().startsWith(site.name()))
                .findFirst()
                .orElseThrow();
        Runnable heal = rig.world
                .network()
                .cut(
                        machine -> machine.name().startsWith(silent.name()),
                        machine -> machine.name().equals(placer.name()));
        rig.world.after(Duration.ofMillis(3400), heal);
        rig.run(secondsBefore);
        Rig.Answer answer = rig.requestAt(placer, "POST", "sites/asia2/suspend", "");
        assertThat(answer.status()).as("%s", answer.json()).isEqualTo(200);
        assertThat(answer.json().findValues("waits_because")).allMatch(JsonNode::isNull);
    }

    private boolean isAdmitting() {
        return rig.catalog().queries().stream()
                .anyMatch(query -> query.name().equals("anomalies") && query.holdWindow() != Query.OPEN);
    }

    private boolean countsTheSite() {
        return rig.query("anomalies").trios().contains("new");
    }

    private void addSite() {
        var nodes = List.of(Maps.node("new", 1), Maps.node("new", 2), Maps.node("new", 3));
        var site = new Site("new", "arctic", null, List.of("pings"), true, nodes, List.of());
        rig.file = ClusterFile.of(rig.catalog().topology().with(site), new byte[32], "");
        nodes.forEach(rig::add);
        rig.ok(
                "POST",
                "sites",
                nodes.stream()
                        .map(node -> "{\"name\": \"%s\", \"peer\": \"%s\", \"http\": \"%s\"}"
                                .formatted(node.id(), node.peer(), node.http()))
                        .collect(Collectors.joining(
                                ",",
                                "{\"name\": \"new\", \"region\": \"arctic\", \"streams\": [\"pings\"], \"consoles\": true, \"nodes\": [",
                                "]}")));
        nodes.forEach(node -> rig.machine(node.id()).start());
    }

    private long sealedBefore(String trio) {
        return rig.catalog().inputs().stream()
                .filter(feed -> feed.trio().equals(trio))
                .findFirst()
                .orElseThrow()
                .sealedBefore();
    }
}
