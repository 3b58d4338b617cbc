package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.Control;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is lost here stays lost: the catalog must take changes before anything heals. */
class MembersTest {
    private Rig rig;

    @ParameterizedTest
    @CsvSource({
        "1, node, kept",
        "1, node, old",
        "1, node, empty",
        "2, node, kept",
        "2, node, old",
        "2, node, empty",
        "3, site, kept",
        "3, site, old",
        "3, site, empty",
        "4, site, kept",
        "5, site, old"
    })
    void everyOtherMemberCanRestartAfterALoss(int sites, String lost, String disk) {
        rig = Rig.formed(sites, Maps.topology(sites, 3, 1));
        String dead = members().getFirst().name();
        String prefix = lost.equals("site") ? dead.split("-")[0] + "-" : dead;
        List<SortedMap<String, byte[]>> oldDisks = new ArrayList<>();
        List<Machine> machines = List.copyOf(rig.world.machines());
        for (Machine machine : machines) oldDisks.add(machine.disk().copy());
        machines.stream().filter(machine -> machine.name().startsWith(prefix)).forEach(Machine::kill);
        rig.run(25);

        var revoked = new ArrayList<String>();
        for (NodeId member : members()) {
            Machine machine = rig.machine(member);
            if (!machine.isUp()) continue;
            machine.kill();
            if (disk.equals("old")) machine.disk().restore(oldDisks.get(machines.indexOf(machine)));
            if (disk.equals("empty")) machine.disk().wipe();
            machine.start();
            rig.run(10);
            revoked.add(revoke(member, "after-" + member));
        }
        assertThat(rig.catalog().revokedTokens()).isNotEmpty().containsExactlyInAnyOrderElementsOf(revoked);
    }

    @ParameterizedTest
    @CsvSource({"1, 4", "2, 3", "3, 3", "4, 2"})
    void oneMemberCanRestartAsAnotherDies(int sites, int nodesPerSite) {
        rig = Rig.formed(1, Maps.topology(sites, nodesPerSite, 1));
        NodeId restarted = members().getLast();
        rig.machine(members().getFirst()).kill();
        rig.machine(restarted).kill();
        rig.machine(restarted).start();
        rig.run(10);
        revoke(restarted, "leaked");
    }

    @Test
    void theSeatsSpreadAgainOnceASiteIsBack() {
        rig = Rig.formed(1, Maps.topology(3, 3, 1));
        Runnable heal = rig.isolate("asia1");
        rig.await("no seat in the cut", 25, () -> seatsBySite().size() == 2);
        heal.run();
        rig.await("no site with a majority", 12, () -> seatsBySite().equals(List.of(1L, 2L, 2L)));
    }

    @Test
    void aSeatThatOnlyCrowdsItsRegionMovesAfterAMinute() {
        rig = Rig.formed(1, Maps.topology(5, 3, 1));
        Runnable heal = rig.isolate("oceania1");
        rig.await("no seat in the cut", 25, () -> seatsBySite().size() == 4);
        heal.run();
        rig.run(40);
        assertThat(seatsBySite()).hasSize(4);
        rig.await("seats at every site", 60, () -> seatsBySite().size() == 5);
    }

    @Test
    void alsoIfThatSiteWasFrozen() {
        rig = Rig.formed(1, Maps.topology(5, 3, 1));
        rig.run(70);
        List<Machine> site = rig.world.machines().stream()
                .filter(machine -> machine.name().startsWith("oceania1"))
                .toList();
        site.forEach(Machine::pause);
        rig.await("no seat there", 25, () -> seatsBySite().size() == 4);
        site.forEach(Machine::resume);
        rig.run(40);
        assertThat(seatsBySite()).hasSize(4);
        rig.await("seats at every site", 60, () -> seatsBySite().size() == 5);
    }

    @Test
    void aNodeCanBeDrainedAndRemovedThoughEveryNodeHasASeat() {
        rig = Rig.formed(1, Maps.topology(1, 4, 1));
        var asked = new NodeId("europe1-1");
        assertThat(members()).hasSize(4);
        assertThat(rig.requestAt(asked, "POST", "nodes/europe1-4/drain", "").status())
                .isEqualTo(200);
        rig.run(60);
        assertThat(rig.requestAt(asked, "DELETE", "nodes/europe1-4", "").status())
                .isEqualTo(200);
        assertThat(rig.requestAt(asked, "POST", "nodes/europe1-3/drain", "").status())
                .isEqualTo(409);
    }

    @Test
    void aThirdNodeGetsItsSeatBackAndMayDieAtOnce() {
        rig = Rig.formed(1, Maps.topology(1, 3, 1));
        NodeId third = members().getLast();
        rig.machine(third).kill();
        rig.await("two members", 25, () -> members().size() == 2);
        rig.run(5);
        revoke(members().getFirst(), "one");
        rig.machine(third).start();
        rig.world.runUntil(() -> members().size() == 3, Duration.ofSeconds(15));
        rig.machine(third).kill();
        assertThat(members()).hasSize(3);
        revoke(members().getFirst(), "two");
    }

    @Test
    void twoOfThreeThatReturnFromAPowerCutSayWhomTheyAwaitAndCanBeRecovered() {
        rig = Rig.formed(1, Maps.topology(1, 3, 1));
        var first = new NodeId("europe1-1");
        revoke(first, "before");
        rig.world.machines().forEach(Machine::losePower);
        rig.world.machine("europe1-1").start();
        rig.world.machine("europe1-2").start();
        rig.run(20);
        assertThat(rig.requestAt(first, "GET", "status", "")
                        .json()
                        .path("problems")
                        .toString())
                .contains("catalog-member-waiting", "heard from europe1-3");

        assertThat(recover(first, "europe1-1", "europe1-3").json().toString()).contains("europe1-3 did not answer");
        assertThat(recover(first, "europe1-1", "europe1-2").status()).isEqualTo(200);
        revoke(first, "after");
        assertThat(rig.catalog().revokedTokens()).containsExactly("after", "before");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryBuildsOnTheNewestThatAnyNodeHolds(boolean onlyAsAVote) {
        rig = Rig.formed(1, Maps.topology(7, 3, 1));
        List<NodeId> members = members();
        NodeId placer = rig.placer();
        NodeId behind = rig.live().stream()
                .map(peer -> peer.id)
                .filter(node ->
                        members.stream().noneMatch(member -> site(member).equals(site(node))))
                .findFirst()
                .orElseThrow();
        Runnable heal = rig.isolate(site(behind));
        if (onlyAsAVote) rig.live().forEach(peer -> rig.deafToCatalogs.add(peer.id));
        rig.deafToCatalogs.remove(placer);
        revoke(placer, "leaked");
        if (!onlyAsAVote) rig.run(1);
        rig.machine(placer).kill();
        members.stream()
                .filter(member -> !member.equals(placer))
                .limit(2)
                .map(rig::machine)
                .forEach(Machine::kill);
        rig.run(1);
        rig.deafToCatalogs.clear();
        heal.run();

        Rig.Answer answer = recover(behind, "europe1-1", "asia1-1", "america1-1");
        assertThat(answer.json().path("result").asText()).contains(placer.name());
        rig.run(5);
        for (Peer peer : rig.live())
            assertThat(peer.control.catalog().revokedTokens()).containsExactly("leaked");
        revoke(behind, "later");
    }

    @Test
    void aFarSiteThatStartsSlowlyWaitsForTheOthersWord() {
        rig = Rig.formed(1, Maps.topology(7, 3, 1));
        rig.oneWayMillis = (one, other) -> one.equals(other) ? 0.2 : 300;
        List<Machine> far = rig.catalog().topology().sites().stream()
                .filter(site ->
                        members().stream().noneMatch(member -> site(member).equals(site.name())))
                .findFirst()
                .orElseThrow()
                .nodes()
                .stream()
                .map(node -> rig.machine(node.id()))
                .toList();
        far.forEach(Machine::kill);
        revoke(members().getFirst(), "leaked");
        far.forEach(Machine::start);
        rig.run(0.01);
        far.forEach(Machine::pause);
        rig.run(4);
        far.forEach(Machine::resume);
        Control control = rig.peers.get(far.getFirst().name()).control;
        assertThat(rig.world.runUntil(control::isCurrent, Duration.ofSeconds(10)))
                .isTrue();
        assertThat(control.catalog().revokedTokens()).containsExactly("leaked");
    }

    @Test
    void aRetiredSiteIsNoProblemUntilItIsResumed() {
        Topology topology = Maps.topology(3, 3, 3);
        rig = Rig.formed(1, topology);
        Site retired = topology.sites().getLast();
        String path = "sites/" + retired.name();
        rig.ok("POST", path + "/suspend", "");
        rig.run(20);
        retired.nodes().forEach(node -> rig.world.machine(node.id().name()).kill());
        rig.run(40);
        assertThat(rig.get("status").findValuesAsText("code")).contains("site-suspended");
        rig.ok("DELETE", path + "?force=true", "");
        assertThat(rig.get("status").findValuesAsText("code")).isEmpty();
        rig.ok("POST", path + "/resume", "");
        assertThat(rig.get("status").findValuesAsText("code")).contains("site-unreachable");
    }

    @Test
    void aSiteThatIsRemovedIsNoLongerSuspended() {
        var sites = new ArrayList<>(Maps.topology(3, 3, 1).sites());
        sites.add(new Site("lon", "europe", null, List.of(), false, List.of(Maps.node("lon", 1)), List.of()));
        rig = Rig.formed(1, new Topology(sites));
        rig.world.machine("lon-1").kill();
        rig.run(20);
        rig.ok("POST", "sites/lon/suspend", "");
        rig.run(20);
        assertThat(rig.get("status").findValuesAsText("code")).contains("site-suspended");
        rig.ok("DELETE", "nodes/lon-1", "");
        assertThat(rig.get("status").findValuesAsText("code")).doesNotContain("site-suspended");
    }

    @Test
    void twoDeadMembersOfFiveLoseTheirSeatsThoughOnlyOneNodeIsFree() {
        rig = Rig.formed(1, Maps.topology(6, 1, 1));
        List<NodeId> dead = List.copyOf(members().subList(0, 2));
        assertThat(members()).hasSize(5);
        dead.forEach(node -> rig.machine(node).kill());
        rig.await("new members", 40, () -> members().stream().noneMatch(dead::contains));
        assertThat(members()).hasSize(4);
        rig.run(5);
        rig.machine(members().getFirst()).kill();
        rig.run(10);
        revoke(members().getLast(), "leaked");
    }

    @Test
    void twoRecoveriesAtOnceEndInOneCatalog() {
        List<Peer> live = loseAllMembers();
        assertThat(recoverAtBothEndsOf(live)).containsExactlyInAnyOrder(200, 409);
        rig.run(2);
        assertThat(live.stream().map(peer -> peer.control.catalog().members()).distinct())
                .hasSize(1);
        revoke(live.getFirst().id, "one");
        revoke(live.getLast().id, "two");
        rig.run(5);
        for (Peer peer : live)
            assertThat(peer.control.catalog().revokedTokens()).containsExactly("one", "two");
    }

    @Test
    void neitherLosesWhatItAgreedBeforeTheyMet() {
        List<Peer> live = loseAllMembers();
        var apart =
                live.subList(0, 2).stream().map(peer -> rig.machine(peer.id)).toList();
        Runnable heal = rig.world.network().cut(apart::contains, machine -> !apart.contains(machine));
        assertThat(recoverAtBothEndsOf(live)).containsOnly(200);
        revoke(live.getFirst().id, "one");
        revoke(live.getLast().id, "two");
        heal.run();
        rig.run(20);
        assertThat(live.getFirst().control.catalog().revokedTokens()).contains("one");
        assertThat(live.getLast().control.catalog().revokedTokens()).contains("two");
    }

    private List<Peer> loseAllMembers() {
        rig = Rig.formed(1, Maps.topology(7, 3, 1));
        List<NodeId> lost = members();
        lost.forEach(member -> rig.machine(member).kill());
        rig.run(10);
        return rig.live();
    }

    private List<Integer> recoverAtBothEndsOf(List<Peer> live) {
        List<Integer> statuses = new ArrayList<>();
        for (List<Peer> pair : List.of(live.subList(0, 2), live.reversed().subList(0, 2))) {
            String body = "{\"members\": [\"" + pair.getFirst().id + "\", \"" + pair.getLast().id + "\"]}";
            var request = new Api.Request(
                    "POST",
                    List.of("catalog", "recover"),
                    Map.of("force", "true"),
                    body.getBytes(StandardCharsets.UTF_8));
            rig.machine(pair.getFirst().id)
                    .run(() -> pair.getFirst().api.handle(request, answer -> statuses.add(answer.status())));
        }
        rig.await("both answers", 40, () -> statuses.size() == 2);
        return statuses;
    }

    private Rig.Answer recover(NodeId at, String... names) {
        return rig.requestAt(
                at, "POST", "catalog/recover?force=true", "{\"members\": [\"" + String.join("\", \"", names) + "\"]}");
    }

    private String revoke(NodeId at, String token) {
        Rig.Answer answer = rig.requestAt(at, "POST", "revocations", "{\"token\": \"" + token + "\"}");
        assertThat(answer.status()).as("%s", answer.json()).isEqualTo(200);
        return token;
    }

    private List<NodeId> members() {
        return rig.catalog().members();
    }

    private List<Long> seatsBySite() {
        return members().stream()
                .collect(Collectors.groupingBy(MembersTest::site, Collectors.counting()))
                .values()
                .stream()
                .sorted()
                .toList();
    }

    private static String site(NodeId node) {
        return node.name().split("-")[0];
    }
}
