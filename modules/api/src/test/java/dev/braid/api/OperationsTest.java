package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.catalog.LeftOutSpan;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.SecretFile;
import dev.braid.cluster.Site;
import dev.braid.cluster.TokenNames;
import dev.braid.control.Control;
import dev.braid.platform.Warning;
import dev.braid.replica.flow.Producer;
import dev.braid.wire.Windows;
import dev.braid.wire.WireWriter;
import dev.braid.world.Machine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperationsTest {
    private final Rig rig = Rig.formed(1, Maps.topology(10, 3, 4));

    private long window() {
        return Windows.of(rig.world.millis());
    }

    private List<Replica> replicasOf(Query query) {
        return rig.catalog().replicas().stream()
                .filter(replica -> replica.partition().query() == query.id())
                .toList();
    }

    @Test
    void aDropIsFixedOnlyOnceACutOffConsoleSiteHasSaidHowFarItGot() {
        Runnable heal = rig.isolate("oceania1");
        rig.run(10);
        assertThat(rig.requestAt(new NodeId("europe2-1"), "DELETE", "queries/health", "")
                        .json()
                        .path("result")
                        .asText())
                .contains("once every gateway has confirmed");
        assertThat(rig.query("health").isOpen()).isTrue();
        assertThat(rig.query("health").holdWindow()).isNotEqualTo(Query.OPEN);
        heal.run();
        rig.await("the end", 10, () -> !rig.query("health").isOpen());
    }

    @ParameterizedTest
    @CsvSource({"DELETE,queries/extra,''", "POST,queries,global:extra!"})
    void aChangeThatANewPlacerFinishesIsNotReportedAsRefused(String method, String address, String body) {
        rig.ok("POST", "queries", "light:extra");
        rig.run(5);
        Query old = rig.query("extra");
        killOnceHeld(rig.machine(rig.placer()));
        rig.ok(method, address, body);
        rig.await(
                "the end",
                20,
                () -> rig.catalog().queries().stream().anyMatch(query -> query.id() == old.id() && !query.isOpen()));
    }

    @Test
    void theNodeThatConfirmsAChangeHasIt() {
        var asked = new NodeId("oceania1-1");
        rig.machine(asked).disk().syncNanos = 800_000_000;
        assertThat(rig.requestAt(asked, "POST", "revocations", "{\"token\": \"leaked\"}")
                        .status())
                .isEqualTo(200);
        assertThat(rig.peers.get(asked.name()).control.catalog().revokedTokens())
                .contains("leaked");
    }

    private void killOnceHeld(Machine placer) {
        if (rig.query("extra").holdWindow() != Query.OPEN) placer.kill();
        else rig.world.afterNanos(1_000_000, () -> killOnceHeld(placer));
    }

    @Test
    void createsReplacesAndDropsAQuery() {
        rig.ok("POST", "queries?from=-4", "view:v light:extra");
        Query first = rig.query("extra");
        assertThat(first.firstWindow()).isLessThanOrEqualTo(window() - 4);
        assertThat(replicasOf(first)).hasSize(5 * 2 + 4 * 2);
        assertThat(rig.request("POST", "queries", "global:extra").status()).isEqualTo(409);

        long asked = window();
        rig.ok("POST", "queries", "global:extra!");
        Query second = rig.query("extra");
        assertThat(second.firstWindow()).isBetween(asked, asked + 4).isGreaterThanOrEqualTo(window());
        assertThat(rig.catalog().queries())
                .anyMatch(query -> query.id() == first.id() && query.endWindow() == second.firstWindow());
        rig.await("the old replicas to go", 15, () -> replicasOf(first).isEmpty());

        rig.ok("DELETE", "queries/extra", "");
        rig.await("the last replicas to go", 15, () -> replicasOf(second).isEmpty());
        assertThat(rig.get("queries").path("queries").findValuesAsText("name"))
                .doesNotContain("extra")
                .contains("anomalies");
    }

    @Test
    void aStepOfThePlacersClockMovesNoQuery() {
        rig.machine(rig.placer()).stepClock(18_000_000);
        rig.ok("POST", "queries", "light:extra global:health!");
        assertThat(rig.query("extra").firstWindow()).isBetween(window() - 4, window());
        assertThat(rig.query("health").firstWindow()).isBetween(window(), window() + 4);
    }

    @Test
    void aWrongClockIsReportedButAReportThatWasHeldUpIsNot() {
        rig.run(10);
        rig.oneWayMillis =
                (from, to) -> from.name().equals("oceania1") && !from.equals(to) ? 2500 : Maps.oneWayMillis(from, to);
        rig.run(2);
        rig.oneWayMillis = Maps::oneWayMillis;
        for (int look = 0; look < 30; look++) {
            rig.run(0.2);
            assertThat(rig.requestAt(rig.placer(), "GET", "status", "").json().toString())
                    .doesNotContain("clock-wrong");
        }
        rig.machine(new NodeId("oceania1-2")).stepClock(-2500);
        rig.run(10);
        assertThat(rig.get("status").toString()).containsPattern("The clock of oceania1-2 is off by -2[45]");
    }

    @Test
    void aQueryThatStartsLaterDoesNotHoldUpADrain() {
        rig.ok("POST", "queries?from=" + (window() + 3000), "light:later");
        NodeId host = replicasOf(rig.query("later")).getFirst().node();
        rig.catchUpMillis = _ -> Long.MAX_VALUE;
        rig.ok("POST", "nodes/" + host + "/drain", "");
        rig.await(
                "its replicas to move",
                10,
                () -> replicasOf(rig.query("later")).stream()
                        .noneMatch(replica -> replica.node().equals(host)));
    }

    @Test
    void refusesWhatCannotWork() {
        long version = rig.catalog().version();
        JsonNode mistake = rig.request("POST", "explain", "light:a oops").json();
        assertThat(mistake.path("column").asInt()).isEqualTo(9);
        assertThat(rig.request("POST", "queries", "light:a nowhere:b")
                        .json()
                        .path("error")
                        .asText())
                .contains("from no site");
        assertThat(rig.request("POST", "sql", "stream:more unfed:b").json().toString())
                .contains("none ingests it");
        assertThat(rig.request("POST", "queries", "stream:more").status()).isEqualTo(403);
        assertThat(rig.request("POST", "queries?from=5", "light:a").status()).isEqualTo(422);
        assertThat(rig.request("POST", "nodes", "[").status()).isEqualTo(400);
        assertThat(rig.request("DELETE", "nodes/asia1-1", "").status()).isEqualTo(409);
        assertThat(rig.request("PUT", "status", "").status()).isEqualTo(405);
        assertThat(rig.catalog().version()).isEqualTo(version);
    }

    @Test
    void aFailureStopsOneQueryWhichGoesOnWhenMended() {
        rig.failures.put(rig.serving(new Partition(2, 2, "", 0, 1)).getFirst(), "too many keys");
        rig.await("a stop", 10, () -> !rig.query("worst").isOpen());
        rig.failures.clear();
        Query stopped = rig.query("worst");
        assertThat(rig.get("why-stale?query=worst")
                        .path("problems")
                        .path(0)
                        .path("problem")
                        .asText())
                .contains("too many keys");
        rig.run(20);
        rig.ok("POST", "queries", "light:worst!");
        assertThat(rig.query("worst").firstWindow()).isEqualTo(stopped.endWindow());
    }

    @Test
    void suspendsAndResumesAnIsolatedSite() {
        Runnable heal = rig.isolate("oceania1");
        long cut = window();
        rig.run(4);
        JsonNode why = rig.get("why-stale");
        assertThat(why.path("queries").findValuesAsText("state")).containsOnly("stale");
        assertThat(why.path("problems").path(0).path("advice").asText()).contains("braid site suspend oceania1");
        rig.run(15);
        assertThat(rig.request("POST", "queries", "light:health!").status()).isEqualTo(503);
        assertThat(rig.request("POST", "sites/asia1/suspend", "")
                        .json()
                        .path("error")
                        .asText())
                .contains("consoles at oceania1");
        rig.ok("POST", "sites/oceania1/suspend", "");
        Query without = newestEpoch();
        assertThat(without.leftOutSites()).containsExactly("oceania1");
        assertThat(without.firstWindow()).isBetween(cut - 2, cut);
        assertThat(without.inputFromWindow())
                .isEqualTo(rig.catalog().queries().getFirst().firstWindow());

        rig.ok("POST", "sites/oceania1/resume", "");
        rig.run(30);
        assertThat(newestEpoch().leftOutSites()).as("it is still away").containsExactly("oceania1");
        heal.run();
        rig.await("its return", 20, () -> rig.query("anomalies").leftOutSites().isEmpty());
        assertThat(newestEpoch().firstWindow()).isGreaterThan(window() + 25);

        // Cut again before the return has taken effect.
        rig.run(5);
        rig.isolate("oceania1");
        rig.run(10);
        rig.ok("POST", "sites/oceania1/suspend", "");
        assertThat(rig.query("anomalies").leftOutSites()).containsExactly("oceania1");
        assertThat(firstWindowWithout("oceania1")).isLessThanOrEqualTo(window() + 1);
    }

    @Test
    void aSoundSiteIsSuspendedAheadUnlessItFailsMeanwhile() {
        rig.ok("POST", "sites/oceania2/suspend", "");
        assertThat(newestEpoch().firstWindow()).isGreaterThan(window() + 25);
        rig.run(8);
        long cut = window();
        rig.isolate("oceania2");
        rig.await("an earlier end", 12, () -> firstWindowWithout("oceania2") <= cut);
        long version = rig.query("anomalies").timeline().version();
        rig.run(60);
        assertThat(rig.catalog().queries())
                .filteredOn(query -> query.name().equals("anomalies"))
                .singleElement()
                .matches(query -> query.timeline().version() == version);
        assertThat(rig.get("status").findValuesAsText("state")).containsOnly("live");
        assertThat(rig.get("streams/pings").path("left_out").toString())
                .contains("{\"query\":\"anomalies\",\"first_window\":%d,\"end_window\":null,\"sites\":[\"oceania2\"]}"
                        .formatted(firstWindowWithout("oceania2")));
    }

    private Query newestEpoch() {
        return rig.query("anomalies").epochs().getLast();
    }

    /** From there on, no window counts it. */
    private long firstWindowWithout(String site) {
        return LeftOutSpan.of(rig.query("anomalies")).stream()
                .filter(span -> span.site().equals(site) && span.endWindow() == Query.OPEN)
                .findFirst()
                .orElseThrow()
                .firstWindow();
    }

    @Test
    void aFencedMembersSeatIsLentToASpareUntilItIsBack() {
        Site site = rig.catalog().topology().siteOf(rig.placer());
        List<NodeId> members = site.trios().getFirst().members();
        NodeId dead = members.stream()
                .filter(member -> !member.equals(rig.placer()))
                .findFirst()
                .orElseThrow();
        Node spare = Maps.node(site.name(), 4);
        var nodes = Stream.concat(site.nodes().stream(), Stream.of(spare)).toList();
        rig.file = ClusterFile.of(rig.catalog().topology().with(site.withNodes(nodes)), new byte[32], "");
        rig.add(spare).start();
        rig.ok(
                "POST",
                "nodes",
                "{\"name\": \"%s\", \"site\": \"%s\", \"peer\": \"h:1\", \"http\": \"h:2\"}"
                        .formatted(spare.id(), site.name()));
        rig.run(5);
        rig.machine(dead).kill();
        rig.fenced.add(dead);
        assertThat(rig.await(
                        "the spare's seat",
                        700,
                        () -> rig.catalog()
                                .topology()
                                .trio(site.name())
                                .members()
                                .contains(spare.id())))
                .isBetween(28.0, 40.0);
        assertThat(rig.catalog().topology().trio(site.name()).members()).doesNotContain(dead);

        rig.fenced.remove(dead);
        rig.machine(dead).start();
        rig.await(
                "the seat's return",
                60,
                () -> rig.catalog().topology().trio(site.name()).members().equals(members));
    }

    @Test
    void takesCommandsWhileEveryDiskIsFull() {
        for (long seconds = 600; seconds < 620; seconds++) {
            rig.world
                    .machines()
                    .forEach(machine ->
                            machine.disk().capacityBytes = machine.disk().usedBytes());
            rig.ok("PUT", "retention", "{\"retention_s\": " + seconds + "}");
            assertThat(rig.catalog().keepWindows()).isEqualTo(seconds);
        }
    }

    @Test
    void queriesLetGoOfInputThatALogHasNoRoomFor() {
        rig.ok("PUT", "retention", "{\"retention_s\": 300000}");
        rig.run(200);
        assertThat(rig.catalog().keptFromWindow()).isPositive();
        long fitsFrom = rig.logsFitFromWindow = window() - 150;
        rig.await("the safe window", 20, () -> rig.catalog().safeBeforeWindow() >= fitsFrom);
        assertThat(rig.request("POST", "queries?from=-170", "light:extra").status())
                .isEqualTo(422);
        rig.ok("POST", "queries?from=-60", "light:extra");
        assertThat(rig.catalog().keptFromWindow())
                .as("questions still count it as owed")
                .isZero();
    }

    @Test
    void aLongerRetentionOwesOnlyWhatTheShorterOneKept() {
        rig.ok("PUT", "retention", "{\"retention_s\": 60}");
        rig.run(200);
        rig.ok("PUT", "retention", "{\"retention_s\": 600}");
        assertThat(rig.catalog().keptFromWindow()).isBetween(window() - 60, window() - 50);
    }

    @Test
    void addsReplacesAndRemovesThePlacersOwnNode() {
        NodeId old = rig.placer();
        Site site = rig.catalog().topology().siteOf(old);
        Node heir = Maps.node(site.name(), 4);
        rig.file = ClusterFile.of(
                rig.catalog()
                        .topology()
                        .with(site.withNodes(Stream.concat(site.nodes().stream(), Stream.of(heir))
                                .toList())),
                new byte[32],
                "");
        rig.add(heir).start();
        rig.ok(
                "POST",
                "nodes",
                "{\"name\": \"%s\", \"site\": \"%s\", \"peer\": \"h:1\", \"http\": \"h:2\"}"
                        .formatted(heir.id(), site.name()));
        rig.await("the new node", 10, () -> rig.everyoneHas(rig.catalog().version()));
        rig.run(3);
        rig.ok("POST", "nodes/" + old + "/replace", "{\"with\": \"" + heir.id() + "\"}");
        assertThat(rig.catalog().topology().trio(site.name()).members())
                .contains(heir.id())
                .doesNotContain(old);
        rig.await(
                "a drained node",
                30,
                () -> !rig.hosts(old) && !rig.catalog().members().contains(old));
        rig.ok("DELETE", "nodes/" + old, "");
        rig.machine(old).kill();
        rig.run(15);
        assertThat(rig.get("status").path("problems")).isEmpty();
    }

    @Test
    void addsASite() {
        var nodes = List.of(Maps.node("new", 1), Maps.node("new", 2), Maps.node("new", 3));
        rig.file = ClusterFile.of(
                rig.catalog()
                        .topology()
                        .with(new Site("new", "arctic", null, List.of("pings"), true, nodes, List.of())),
                new byte[32],
                "");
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
        rig.run(30);
        assertThat(rig.query("anomalies").trios()).as("before its nodes run").doesNotContain("new");
        nodes.forEach(node -> rig.machine(node.id()).start());
        rig.await("the site to count", 20, () -> rig.query("anomalies").trios().contains("new"));
        TrioInput feed = rig.catalog().inputs().getLast();
        assertThat(feed.trio()).isEqualTo("new");
        for (Query query : rig.catalog().queries())
            if (!query.trios().contains("new")) assertThat(query.endWindow()).isLessThanOrEqualTo(feed.firstWindow());
        assertThat(rig.serving(new Partition(rig.query("anomalies").id(), 1, "arctic", 0, 1)))
                .hasSize(2);
    }

    @Test
    void aFloodOfExplanationsIsRefusedAndLeavesNoBacklog() {
        NodeId placer = rig.placer();
        var request = new Api.Request("GET", List.of("queries", "anomalies", "explain"), Map.of(), new byte[0]);
        var statuses = new ArrayList<Integer>();
        rig.machine(placer).run(() -> {
            for (int i = 0; i < 100; i++)
                rig.peers.get(placer.name()).api.handle(request, response -> statuses.add(response.status()));
        });
        rig.await("every answer", 10, () -> statuses.size() == 100);
        assertThat(statuses).containsOnly(200, 429);
        rig.get("queries/anomalies/explain");
    }

    @Test
    void okToStopKnowsOfANodeThatHasJustGone() {
        assertThat(rig.get("ok-to-stop?nodes=asia1-1").path("ok").asBoolean()).isTrue();
        assertThat(rig.get("ok-to-stop?nodes=asia1-1,asia1-2").path("ok").asBoolean())
                .isFalse();
        rig.machine(new NodeId("asia1-2")).kill();
        assertThat(rig.get("ok-to-stop?nodes=asia1-1").path("reasons").toString())
                .contains("asia1-2 does not answer");
    }

    @Test
    void aDrainedNodeCanTakeItsSeatsBack() {
        Rig four = Rig.formed(1, Maps.topology(1, 4, 1));
        Site site = four.catalog().topology().sites().getFirst();
        NodeId old = site.nodes().getFirst().id(),
                spare = site.nodes().getLast().id();
        assertThat(four.requestAt(old, "POST", "nodes/" + old + "/replace", "{\"with\": \"" + spare + "\"}")
                        .status())
                .isEqualTo(200);
        four.run(30);
        assertThat(four.requestAt(old, "POST", "nodes/" + spare + "/replace", "{\"with\": \"" + old + "\"}")
                        .status())
                .isEqualTo(200);
        four.await(
                "the swap",
                60,
                () -> !four.hosts(spare) && four.catalog().members().contains(old));
    }

    @Test
    void aMemberThatCannotStoreIsNoSpare() {
        rig.notStoring.add(new NodeId("asia1-3"));
        assertThat(rig.get("ok-to-stop?nodes=asia1-1").path("reasons").toString())
                .contains("asia1-3 can't store batches");
        assertThat(rig.get("ok-to-stop?nodes=asia1-3").path("ok").asBoolean()).isTrue();
        var reply = rig.request("POST", "nodes/asia1-1/replace", "{\"with\": \"europe1-1\"}");
        assertThat(reply.status()).isEqualTo(409);
        assertThat(reply.json().toString()).contains("asia1-3 can't store batches");
    }

    /** Live twins are not enough, since a final replica may not read the one at its own site. */
    @Test
    void okToStopRefusesExactlyWhenNoFinalReplicaWouldKeepAllItsInput() {
        var small = Rig.formed(1, Maps.topology(3, 3, 2));
        List<NodeId> nodes =
                small.catalog().topology().nodes().stream().map(Node::id).toList();
        int refusedDespiteTwins = 0;
        for (NodeId one : nodes)
            for (NodeId other : nodes.subList(nodes.indexOf(one), nodes.size())) {
                List<NodeId> stopping = List.of(one, other);
                String reasons = small.get("ok-to-stop?nodes=" + one + "," + other)
                        .path("reasons")
                        .toString();
                for (Query query : small.catalog().queries()) {
                    boolean flows = small.serving(query.finalPartition()).stream()
                            .anyMatch(node -> !stopping.contains(node)
                                    && small.inputsOfFinal(query, node).stream()
                                            .map(Producer::senders)
                                            .noneMatch(stopping::containsAll));
                    assertThat(reasons.contains("no final replica of " + query.name()))
                            .as("%s without %s: %s", query.name(), stopping, reasons)
                            .isEqualTo(!flows);
                    if (!flows && !reasons.contains(query.name() + " stage")) refusedDespiteTwins++;
                }
            }
        assertThat(refusedDespiteTwins).isPositive();
    }

    @Test
    void aNodesWarningsNameItWhereverTheyAreRead() {
        rig.warnings =
                List.of(new Warning("odd", "This node is odd", 0, "This node is slow", "Check this node's disk"));
        rig.run(6);
        assertThat(rig.get("status").toString())
                .containsPattern("Check [a-z]+[0-9]-[0-9]'s disk")
                .doesNotContainIgnoringCase("this node");
    }

    @Test
    void aNewVersionIsBehindOnlyByTheWindowsThatItOwes() {
        rig.lagWindows = (partition, _) -> partition.query() == 4 ? 200 : 0;
        rig.ok("POST", "queries", "regional:young");
        rig.run(10);
        assertThat(rig.get("status").path("problems").toString())
                .containsPattern("young stage 1 in [a-z]+ is [0-9]{1,2} windows behind");
    }

    @Test
    void releasesASiteThroughAnyMemberThatAnswers() {
        rig.machine(new NodeId("oceania1-1")).kill();
        assertThat(rig.ok("POST", "sites/oceania1/release", "").path("result").asText())
                .contains("7 sources");
        assertThat(rig.request("POST", "nodes/oceania1-2/stop-waiting", "")
                        .json()
                        .path("error")
                        .asText())
                .contains("can be lost");
    }

    @Test
    void aBackupRestoresWhateverRetentionItsClusterFileGave() {
        rig.ok("POST", "catalog/restore", "{\"format\": 1, \"retention_s\": 3153600000}");
        assertThat(rig.catalog().keepWindows()).isEqualTo(3650L * 24 * 3600);
    }

    @Test
    void aReleaseGoesPastAMemberThatCannotTellItsPeers() {
        rig.notStoring.addAll(List.of(new NodeId("oceania1-1"), new NodeId("oceania1-2")));
        assertThat(rig.ok("POST", "sites/oceania1/release", "").path("result").asText())
                .contains("7 sources");
    }

    @Test
    void aBackupRestoresToANewCluster() {
        rig.ok("POST", "sql", "stream:more view:v light:extra");
        rig.ok("PUT", "priorities/extra", "{\"priority\": \"low\"}");
        rig.ok("PUT", "slices/extra", "{\"stage\": 1, \"slices\": 2}");
        rig.ok("POST", "revocations", "{\"token\": \"intern\"}");
        rig.run(2);
        var fresh = Rig.formed(2, Maps.topology(3, 3, 1));
        fresh.ok("POST", "catalog/restore", rig.get("catalog").toString());
        fresh.run(2);
        for (String part : List.of("definitions", "queries", "slices", "revoked"))
            assertThat(fresh.get("catalog").path(part))
                    .isEqualTo(rig.get("catalog").path(part));
    }

    @Test
    void withoutAMajorityItSaysSoAndCanBeRecovered() {
        String members = "{\"members\": [\"asia1-1\", \"europe1-1\", \"africa1-1\"]}";
        assertThat(rig.request("POST", "catalog/recover?force=true", members).status())
                .isEqualTo(409);
        rig.catalog().members().stream()
                .limit(3)
                .forEach(member -> rig.machine(member).kill());
        rig.run(10);
        assertThat(rig.get("status").findValuesAsText("code")).containsExactly("no-placer");
        assertThat(rig.request("POST", "queries", "light:a").status()).isEqualTo(503);
        rig.ok("POST", "catalog/recover?force=true", members);
        rig.ok("POST", "queries", "light:a");
    }

    @Test
    void aNodeOnAnOldDiskIsNotCurrentUntilItHasTheRevocation() {
        var node = new NodeId("oceania1-2");
        var oldDisk = rig.machine(node).disk().copy();
        rig.ok("POST", "revocations", "{\"token\": \"intern\"}");
        rig.run(2);
        rig.machine(node).losePower();
        rig.machine(node).disk().restore(oldDisk);
        rig.deafToCatalogs.add(node);
        rig.machine(node).start();
        rig.run(10);
        Control control = rig.peers.get(node.name()).control;
        assertThat(control.catalog().revokedTokens()).isEmpty();
        assertThat(control.isCurrent()).isFalse();

        rig.deafToCatalogs.clear();
        rig.await("the news", 3, control::isCurrent);
        assertThat(control.catalog().revokedTokens()).containsExactly("intern");
    }

    @Test
    void aSiteThatRestartsWhileCutOffGoesByItsOwnCatalog() {
        rig.isolate("oceania1");
        List<Node> nodes = rig.catalog().topology().site("oceania1").nodes();
        nodes.forEach(node -> rig.machine(node.id()).losePower());
        nodes.forEach(node -> rig.machine(node.id()).start());
        rig.run(0.1);
        rig.await(
                "its own word",
                3,
                () -> nodes.stream()
                        .allMatch(
                                node -> rig.peers.get(node.id().name()).control.isCurrent()));
    }

    @Test
    void aSlipIsNotRevokedAsIfItWereATenant() {
        for (String slip : List.of("0123456789abcdef)", "bob,carol", "Acme Networks"))
            assertThat(rig.request("POST", "revocations", "{\"token\": \"" + slip + "\"}")
                            .status())
                    .isEqualTo(400);
        assertThat(rig.catalog().revokedTokens()).isEmpty();
    }

    @Test
    void aTokensTextIsRevokedByItsIdAndKeptNowhere() {
        byte[] claims = new WireWriter()
                .text("0123456789abcdef")
                .text("intern")
                .raw(new byte[43])
                .toBytes();
        String token =
                TokenNames.PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(claims);
        assertThat(rig.ok("POST", "revocations", "{\"token\": \"" + token + "\"}")
                        .toString())
                .doesNotContain(token);
        assertThat(rig.catalog().revokedTokens()).containsExactly("0123456789abcdef");
        assertThat(rig.request("POST", "revocations", "{\"token\": \"" + SecretFile.newKey() + "\"}")
                        .status())
                .isEqualTo(400);

        rig.ok("DELETE", "revocations/" + token, "");
        assertThat(rig.catalog().revokedTokens()).isEmpty();
        rig.ok("POST", "catalog/restore", "{\"format\": 1, \"retention_s\": 60, \"revoked\": [\"" + token + "\"]}");
        assertThat(rig.catalog().revokedTokens()).containsExactly("0123456789abcdef");
    }

    @Test
    void aChangeIsAppendedToTheStoredCatalogAndOutlivesAPowerLoss() {
        var node = new NodeId("oceania1-2");
        Machine machine = rig.machine(node);
        var snapshots = new HashSet<Integer>();
        for (int i = 0; i < 60; i++) {
            rig.ok("POST", "revocations", "{\"token\": \"intern" + i + "\"}");
            rig.run(1);
            snapshots.add(Arrays.hashCode(machine.disk().copy().get("catalog/edition")));
            if (i % 7 != 0) continue;
            machine.losePower();
            rig.deafToCatalogs.add(node);
            machine.start();
            rig.run(0.5);
            assertThat(rig.peers.get(node.name()).control.catalog().revokedTokens())
                    .hasSize(i + 1);
            rig.deafToCatalogs.clear();
        }
        assertThat(snapshots).hasSizeBetween(2, 6);
    }

    @Test
    void aDryRunRefusesWhatTheRealThingWouldAndChangesNothing() {
        long version = rig.catalog().version();
        assertThat(rig.request("POST", "queries?dry_run=true", "light:health").status())
                .isEqualTo(200);
        assertThat(rig.request("POST", "queries?dry_run=true", "global:health").status())
                .isEqualTo(409);
        assertThat(rig.ok("POST", "queries?dry_run=true", "global:health! light:extra")
                        .findValuesAsText("network_delay_ms"))
                .hasSize(2);
        assertThat(rig.catalog().version()).isEqualTo(version);
    }
}
