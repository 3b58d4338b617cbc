package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.Stage;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's repairs of sites and nodes cost no table and no window. */
class SiteRepairTest extends TableScenario {
    private static final NodeId ASKED = new NodeId("s1-1");

    @Test
    void theOnlyMemberWithATableKeepsItsSeatUntilTheOthersHaveCopiedIt() {
        start(TABLE);
        long keys = fillAndExpire();
        NodeId heir = add("s0", 11);
        run(10);
        List<NodeId> members = site("s0").trios().getFirst().members();
        NodeId last = members.getLast();
        // As for a large table, it takes seconds to give it.
        cluster.machine(last).workNanos = 4_000_000_000L;
        for (NodeId member : members.subList(0, 2)) {
            Machine machine = cluster.machine(member);
            machine.kill();
            Map<String, byte[]> files = machine.disk().copy();
            files.keySet().removeIf(name -> name.startsWith("tables/"));
            machine.disk().restore(files);
            machine.start();
        }
        insist("POST nodes/" + last + "/replace", "{\"with\": \"" + heir + "\"}");
        cluster.machine(last).workNanos = 1_000_000;
        run(30);
        assertThat(newest().stoppedBecause()).isNull();
        request("POST queries", query("m", TABLE));
        follow();
        assertThat(keysAfter(10)).isEqualTo(keys);
    }

    @Test
    void aSiteThatLostItsDisksCountsAgainOnlyWhenItHasTheQuerysHistory() {
        start("HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '200' SECOND)");
        feed("s0");
        keysAfter(10);
        loseAndReopen("s2");
        keysAfter(150);
        assertThat(deliveries.of("q").lastEntry().getValue().leftOutSites()).containsExactly("s2");
        keysAfter(70);
        assertThat(deliveries.of("q").lastEntry().getValue().leftOutSites()).isEmpty();
        assertThat(deliveries.of("q"))
                .hasSize((int) (console.nextWindow() - deliveries.of("q").firstKey()));
    }

    @Test
    void aFeedThatLostItsTableBeginsAgainAndHoldsNoInput() {
        String text = query("n", TABLE).replace(" q AS", " q WITH (regional_feeds = 'always') AS");
        Topology topology = DrawnGeography.draw(2, world.forkRandom());
        startScript(text, PLANNER, topology.with(withoutConsoles(topology.site("s1"))));
        feed("s1");
        keysAfter(10);
        request("PUT retention", "{\"retention_s\": 60}");
        sources.forEach(source -> source.die());
        loseAndReopen("s1");
        String feed = newest().feedName(site("s1").region());
        for (String name : List.of("q", feed))
            await(
                    () -> newest(name).isOpen()
                            && newest(name)
                                    .sitesLackingInTables(cluster.topology)
                                    .contains("s1"),
                    40);
        long mended = Windows.of(world.millis());
        await(() -> oldestKept() > mended, 150);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750})
    void aSiteCanBeSuspendedAgainBeforeItsFirstWindow(int millis) {
        start(
                DERIVED_TABLE
                        + " t LEFT JOIN (SELECT DISTINCT target FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '10' SECOND)) l ON t.target = l.target");
        long keys = fillAndExpire();
        request("POST queries", "CREATE QUERY plain AS SELECT COUNT(*) AS n FROM measurements");
        run(5);
        request("POST sites/s2/suspend?force=true", "");
        world.runFor(Duration.ofMillis(20_000 - world.millis() % 1000 + millis));
        request("POST sites/s2/resume", "");
        await(() -> newest().leftOutSites().isEmpty(), 20);
        assertThat(newest().firstWindow()).isGreaterThan(Windows.of(world.millis()));
        request("POST sites/s2/suspend", "");
        assertThat(keysAfter(30)).isEqualTo(keys);
        assertThat(newest().leftOutSites()).containsExactly("s2");
    }

    @Test
    void aForcedSuspensionThatMustWaitStaysForced() {
        forceASuspensionThatMustWait(() -> {});
    }

    @Test
    void aForcedSuspensionThatMustWaitOutlivesThePlacer() {
        forceASuspensionThatMustWait(() -> {
            Machine placer = cluster.machine(cluster.placers().getFirst());
            placer.kill();
            placer.start();
        });
    }

    private void forceASuspensionThatMustWait(Runnable meanwhile) {
        start(DERIVED_TABLE);
        long keys = fillAndExpire();
        request("POST queries", "CREATE QUERY plain AS SELECT COUNT(*) AS n FROM measurements");
        run(5);
        List<Machine> hosts = tableHosts().stream().map(cluster::machine).toList();
        hosts.forEach(Machine::kill);
        run(20);
        Requests.ok(cluster, cluster.placers().getFirst(), "POST sites/s2/suspend?force=true", "");
        meanwhile.run();
        run(40);
        assertThat(newest().leftOutSites()).isEmpty();
        hosts.forEach(Machine::start);
        assertThat(keysAfter(40)).isEqualTo(keys);
        assertThat(newest().leftOutSites()).containsExactly("s2");
    }

    @Test
    void aResumeWaitsForTheSilentHoldersOfItsRegionsRows() {
        resumeBesideSilentHolders(() -> {});
    }

    private void resumeBesideSilentHolders(Runnable meanwhile) {
        start(REGIONAL_TABLE);
        feed("s1");
        long keys = fillAndExpire();
        request("POST sites/s1/suspend", "");
        keysAfter(10);
        expire();
        List<Machine> holders = baseline().checkpoints().stream()
                .filter(checkpoint -> checkpoint.partition().zone().equals("r1"))
                .flatMap(checkpoint -> checkpoint.holders().stream())
                .map(cluster::machine)
                .toList();
        holders.forEach(Machine::kill);
        run(20);
        Requests.ok(cluster, cluster.placers().getFirst(), "POST sites/s1/resume", "");
        meanwhile.run();
        run(70);
        String status = status();
        holders.forEach(Machine::start);
        assertThat(keysAfter(80)).isEqualTo(keys);
        assertThat(status).contains("resume-waits", holders.getFirst().name());
    }

    @Test
    void aReplacementMeanwhileGivesUpNoneOfThem() {
        resumeBesideSilentHolders(() ->
                Requests.ok(cluster, cluster.placers().getFirst(), "POST queries", query("keys", REGIONAL_TABLE)));
    }

    @Test
    void aSuspendedSiteThatGainsAStreamTakesIt() {
        start("route_changes");
        request("POST sites/s0/suspend", "");
        run(10);
        gainRouteChanges();
        await(() -> cluster.catalog().topology().site("s0").streams().contains("route_changes"), 30);
        run(2);
        assertThat(newest().leftOutSites()).containsExactly("s0");
    }

    @Test
    void aStoppedQuerysWindowsAreOnDiskBeforeItsReplicasGo() {
        Topology topology = DrawnGeography.draw(3, world.forkRandom());
        for (Site site : topology.sites()) topology = topology.with(withoutConsoles(site));
        var office = new Site(
                "s3",
                "r0",
                topology.site("s0").location(),
                List.of(),
                true,
                List.of(DrawnGeography.node("s3", 1)),
                List.of());
        startScript(query("n", "measurements"), PLANNER, topology.with(office));
        for (int round = 0; round < 6; round++) {
            keysAfter(13 + round);
            stopQuery();
            long given = deliveries.of("q").lastKey();
            world.machines().forEach(Machine::losePower);
            world.machines().forEach(Machine::start);
            run(15);
            var again = new Console(cluster, office, 0, "q", given - 3, deliveries);
            run(10);
            assertThat(again.nextWindow()).as("%s", again).isGreaterThan(given);
            request("POST queries", query("n", "measurements"));
            follow();
        }
    }

    @Test
    void theLastNodeWithAStoppedQuerysTableIsNotRemoved() {
        start(DERIVED_TABLE);
        long keys = fillAndExpire();
        remove(stopWithTheTableOnSpares());
        run(10);
        request("POST queries", query("m", DERIVED_TABLE));
        follow();
        assertThat(keysAfter(30)).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastNodeWithTheTableThatAVersionStartsFromIsNotRemoved(boolean inAStall) {
        start(DERIVED_TABLE);
        long keys = fillAndExpire();
        request("PUT retention", "{\"retention_s\": 86400}");
        List<NodeId> spares = stopWithTheTableOnSpares();
        request("POST queries", query("m", DERIVED_TABLE));
        follow();
        if (inAStall)
            site("s2").nodes().forEach(node -> cluster.machine(node.id()).kill());
        remove(spares);
        world.machines().stream().filter(Machine::isUp).forEach(Machine::losePower);
        cluster.topology.nodes().stream()
                .map(Node::id)
                .filter(node -> !spares.contains(node))
                .forEach(node -> cluster.machine(node).start());
        assertThat(keysAfter(40)).isEqualTo(keys);
    }

    private List<NodeId> stopWithTheTableOnSpares() {
        List<NodeId> spares = List.of(add("s0", 11), add("s1", 11));
        run(10);
        List<NodeId> others = cluster.catalog().topology().nodes().stream()
                .map(Node::id)
                .filter(node -> !spares.contains(node))
                .toList();
        // Only a node without a seat can be removed, so the table must come to lie on the two spares.
        List<NodeId> drained = new ArrayList<>();
        while (!spares.containsAll(tableHosts())) {
            NodeId host =
                    tableHosts().stream().filter(others::contains).findFirst().orElseThrow();
            request("POST nodes/" + host + "/drain", "");
            await(() -> !tableHosts().contains(host), 200);
            drained.add(host);
        }
        for (NodeId node : drained) request("POST nodes/" + node + "/undrain", "");
        stopQuery();
        for (NodeId spare : spares) request("POST nodes/" + spare + "/drain", "");
        await(() -> Collections.disjoint(cluster.catalog().members(), spares), 60);
        return spares;
    }

    private void remove(List<NodeId> nodes) {
        for (NodeId node : nodes) {
            insist("DELETE nodes/" + node, "");
            cluster.machine(node).kill();
        }
    }

    @Test
    void aResumedSiteRejoinsThoughAnotherIsStillAway() {
        start("measurements");
        request("POST sites/s0/suspend", "");
        run(8);
        loseAndSuspend("s2");
        request("POST sites/s0,s2/resume", "");
        keysAfter(15);
        assertThat(newest().leftOutSites()).containsExactly("s2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteThatIsResumedEarlyStaysOutThroughOtherChanges(boolean replaces) {
        start("measurements");
        loseAndSuspend("s2");
        request("POST sites/s2/resume", "");
        keysAfter(8);
        if (replaces) request("POST queries", query("m", "measurements"));
        else request("POST sites/s0/suspend", "");
        keysAfter(15);
        assertThat(newest().leftOutSites()).contains("s2");
        world.machines().stream().filter(machine -> !machine.isUp()).forEach(Machine::start);
        keysAfter(30);
        assertThat(newest().leftOutSites()).doesNotContain("s2");
    }

    @Test
    void aReplacementDoesNotWaitBehindAPlannedChangeOfSites() {
        String rows = "HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND)";
        start(rows);
        loseAndSuspend("s2");
        world.machines().stream().filter(machine -> !machine.isUp()).forEach(Machine::start);
        request("POST sites/s2/resume", "");
        await(() -> newest().leftOutSites().isEmpty(), 30);
        long asked = Windows.of(world.millis());
        request("POST queries", query("m", rows));
        long replayWindows = (newest().firstWindow() - newest().inputFromWindow()) / 10;
        assertThat(newest().firstWindow()).isLessThan(asked + 6 + replayWindows);
        keysAfter(70);
        assertThat(newest().leftOutSites()).isEmpty();
    }

    @Test
    void aStandbyFeedDoesNotWaitBehindAPlannedChangeOfSites() {
        String rows = "HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND)";
        startScript(query("n", rows).replace(" q AS", " q WITH (regional_feeds = 'standby') AS"), PLANNER);
        request("POST sites/s0/suspend", "");
        await(() -> !newest().leftOutSites().isEmpty(), 30);
        run(70);
        request("POST sites/s0/resume", "");
        await(() -> newest().leftOutSites().isEmpty(), 30);
        site("s2").nodes().forEach(node -> cluster.machine(node.id()).kill());
        run(20);
        String name = newest().feedName(site("s1").region());
        var feed = cluster.running(ASKED).member().results().feed(name);
        assertThat(feed.nextWindow()).isGreaterThan(feed.oldestKept()).isGreaterThan(Windows.of(world.millis()) - 2);
    }

    @Test
    void aQueryThatIsStillToStartHoldsBackNoNewSiteAndNoGainedStream() {
        start("measurements");
        long starts = Windows.of(world.millis()) + 80;
        request(
                "POST queries?from=" + starts,
                "CREATE QUERY later AS SELECT COUNT(*) + (SELECT COUNT(*) FROM route_changes) AS n FROM measurements");
        Site added = DrawnGeography.newSite(cluster.topology, world.forkRandom());
        cluster.startMachines(added);
        request("POST sites", json(added, "\"measurements\""));
        gainRouteChanges();
        run(30);
        assertThat(cluster.catalog().inputs()).allMatch(feed -> feed.firstWindow() < Windows.of(world.millis()));
        assertThat(cluster.catalog().topology().site("s0").streams()).contains("route_changes");
        feed(added.name());
        var later = new Console(cluster, site("s0"), 0, "later", starts, deliveries);
        await(() -> later.nextWindow() > starts + 3, 60);
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @Test
    void aYoungTableHasASitesEarlierRowsAfterASuspensionThatSpansTheirExpiry() {
        start(DERIVED_TABLE);
        request("PUT retention", "{\"retention_s\": 180}");
        feed("s2");
        run(8);
        sources.forEach(source -> source.stop());
        long keys = keysAfter(60);
        request("POST sites/s2/suspend", "");
        assertThat(keysAfter(75)).isEqualTo(keys);
        request("POST sites/s2/resume", "");
        assertThat(keysAfter(30)).isPositive().isEqualTo(keys);
    }

    @Test
    void aCheckpointedTableOutlivesTheLossOfOneSitesDisks() {
        start(DERIVED_TABLE);
        feed("s0");
        run(8);
        sources.forEach(source -> source.stop());
        long keys = keysAfter(3);
        loseAndReopen("s2");
        assertThat(keysAfter(150)).isPositive().isEqualTo(keys);
        var window = deliveries.of("q").lastEntry().getValue();
        assertThat(newest().leftOutSites()).isEmpty();
        assertThat(window.leftOutSites()).containsExactly("s2");
        request("POST queries", query("m", DERIVED_TABLE));
        assertThat(keysAfter(30)).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "route_changes WHERE site <> 's1'",
                "LATEST((SELECT * FROM route_changes WHERE site <> 's1'), DESCRIPTOR(ts), DESCRIPTOR(site))",
                "LATEST((SELECT MAX(ts) AS ts, kind FROM route_changes WHERE site <> 's1' GROUP BY kind), DESCRIPTOR(ts), DESCRIPTOR(kind))"
            })
    void aQueryThatHasWaitedPastTheRetentionTimeSkipsNoWindowWhenAnotherSiteGainsItsStream(String rows) {
        start(rows);
        loseAndSuspend("s2");
        expire();
        gainRouteChanges();
        keysAfter(30);
        assertThat(deliveries.of("q"))
                .hasSize((int) (console.nextWindow() - deliveries.of("q").firstKey()));
    }

    private void loseAndSuspend(String name) {
        site(name).nodes().forEach(node -> cluster.machine(node.id()).kill());
        run(15);
        request("POST sites/" + name + "/suspend", "");
    }

    private List<NodeId> tableHosts() {
        Query query = newest();
        return cluster.catalog().placement().ofQuery(query.id()).stream()
                .filter(replica ->
                        query.plan().stages().get(replica.partition().stage()).historyWindows() == Stage.UNBOUNDED)
                .map(Replica::node)
                .toList();
    }

    private void gainRouteChanges() {
        request("POST sites", json(site("s0"), "\"measurements\", \"route_changes\""));
    }

    static String json(Site site, String streams) {
        return "{\"name\": \"%s\", \"region\": \"%s\", \"consoles\": %s, \"location\": [%s, %s], \"streams\": [%s], \"nodes\": %s}"
                .formatted(
                        site.name(),
                        site.region(),
                        site.consoles(),
                        site.location().latitude(),
                        site.location().longitude(),
                        streams,
                        site.nodes().stream().map(SiteRepairTest::json).toList());
    }

    private void loseAndReopen(String name) {
        List<Machine> lost = site(name).trios().getFirst().members().stream()
                .map(cluster::machine)
                .toList();
        for (Machine machine : lost) {
            machine.losePower();
            machine.disk().wipe();
        }
        lost.forEach(Machine::start);
        run(15);
        request("POST sites/" + name + "/suspend", "");
        request("POST nodes/" + lost.getFirst().name() + "/accept-loss?force=true", "");
        request("POST sites/" + name + "/resume", "");
    }

    private NodeId add(String site, int number) {
        Node node = DrawnGeography.node(site, number);
        cluster.startMachines(site(site)
                .withNodes(Stream.concat(site(site).nodes().stream(), Stream.of(node))
                        .toList()));
        request("POST nodes", json(node));
        return node.id();
    }

    private static Site withoutConsoles(Site site) {
        return new Site(site.name(), site.region(), site.location(), site.streams(), false, site.nodes(), site.trios());
    }

    static String json(Node node) {
        return "{\"name\": \"%s\", \"site\": \"%s\", \"peer\": \"%s\", \"http\": \"%s\"}"
                .formatted(node.id(), node.site(), node.peer(), node.http());
    }

    private void insist(String line, String body) {
        for (int tries = 0; tries < 90; tries++) {
            if (send(line, body) == 200) return;
            run(1);
        }
        request(line, body);
    }

    private void request(String line, String body) {
        Requests.ok(cluster, ASKED, line, body);
    }

    private String status() {
        return Requests.ok(cluster, cluster.placers().getFirst(), "GET status", "")
                .toString();
    }

    private void run(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    private void await(BooleanSupplier condition, int seconds) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(seconds)))
                .as(cluster::complaints)
                .isTrue();
    }
}
