package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.api.Api;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.tables.Caller;
import dev.braid.testing.ExpectedToFail;
import dev.braid.world.CappedLink;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What one tenant does to its own rows, within its quotas, leaves the table and the links to the others. */
class TenantNeighboursTest extends TableScenario {
    private static final String RULES =
            "CREATE TABLE rules (c VARCHAR, name VARCHAR, PRIMARY KEY (c, name)) WITH (tenant_column = 'c');"
                    + query("n", "rules");

    private int quota = 2000;
    private int names;
    private boolean isTokenGood = true;

    @Test
    void aLargePartCrossesANarrowLinkOnceAndComesFromAnyMember() {
        startScript(RULES, PLANNER, DrawnGeography.draw(4, world.forkRandom()));
        List<NodeId> members = cluster.catalog().topology().tableTrio().members();
        assertThat(send("POST sql", insert("big", 1990))).isEqualTo(200);
        Machine door = askFromBehindALinkOf(5);

        long before = world.network().bytes(path -> path.to.equals(door));
        for (int turn = 0; turn < 5; turn++)
            assertThat(ask("big", insert("big", 1))).isEqualTo(200);
        world.runFor(Duration.ofSeconds(5));
        assertThat(world.network().bytes(path -> path.to.equals(door)) - before).isLessThan(5 * 800_000);

        for (NodeId member : members) {
            world.after(Duration.ofMillis(700), cluster.machine(member)::kill);
            long killedMillis = world.millis() + 700;
            for (int turn = 0; turn < 2 || world.millis() <= killedMillis; turn++)
                assertThat(ask("big", "DELETE FROM rules WHERE name = ''")).isEqualTo(200);
            cluster.machine(member).start();
            world.runFor(Duration.ofSeconds(15));
        }
    }

    @Test
    void aReadLastsAsLongAsItsPartsComeAndHoldsUpNoInsertion() {
        Machine door = startWithRulesBehindANarrowLink(10);

        List<Api.Response> read = Requests.begin(cluster, operatorsNode, "GET tables/rules/rows", "");
        world.runFor(Duration.ofSeconds(7));
        assertThat(send("POST sql", insert("b", 1))).isEqualTo(200);
        assertThat(read).isEmpty();
        world.runUntil(() -> !read.isEmpty(), Duration.ofSeconds(120));
        assertThat(Requests.json(read.getFirst()).path("rows")).hasSize(2000);

        assertThat(send("POST sql", "CREATE TABLE small (k BIGINT PRIMARY KEY); INSERT INTO small VALUES (1)"))
                .isEqualTo(200);
        List<Api.Response> inTheWay = Requests.begin(cluster, operatorsNode, "GET tables/rules/rows", "");
        world.runFor(Duration.ofSeconds(1));
        assertThat(send("GET tables/small/rows", "")).isEqualTo(200);
        assertThat(inTheWay.getFirst().status()).isEqualTo(503);

        List<Api.Response> cutShort = Requests.begin(cluster, operatorsNode, "GET tables/rules/rows", "");
        world.runFor(Duration.ofSeconds(7));
        world.network().cut(door::equals, machine -> !machine.equals(door));
        world.runFor(Duration.ofSeconds(7));
        assertThat(cutShort.getFirst().status()).isEqualTo(503);
    }

    @Test
    @ExpectedToFail(
            because = "The fetch overloads so narrow a link, which then drops small messages too",
            with = "the insertion before the script|the script of turn")
    void norAScriptThatAsksThePlacer() {
        startWithRulesBehindANarrowLink(30);

        // Several scripts in a row may be lucky.
        for (int turn = 0; turn < 32; turn++) {
            List<Api.Response> read = Requests.begin(cluster, operatorsNode, "GET tables/rules/rows", "");
            world.runFor(Duration.ofSeconds(7));
            assertThat(send("POST sql", insert("b", 1)))
                    .as("the insertion before the script")
                    .isEqualTo(200);
            String script = "CREATE TABLE t%d (k BIGINT PRIMARY KEY); INSERT INTO t%d VALUES (1)".formatted(turn, turn);
            assertThat(send("POST sql", script))
                    .as("the script of turn %d", turn)
                    .isEqualTo(200);
            assertThat(read).as("the read beside the script").isEmpty();
            world.runUntil(() -> !read.isEmpty(), Duration.ofSeconds(180));
        }
    }

    @Test
    @ExpectedToFail(because = "It gives way, since it may be filling the link", with = "the slow read")
    void aSlowReadOutlastsASmallOne() {
        startWithRulesBehindANarrowLink(10);
        assertThat(send("POST sql", "CREATE TABLE small (k BIGINT PRIMARY KEY)"))
                .isEqualTo(200);

        List<Api.Response> read = Requests.begin(cluster, operatorsNode, "GET tables/rules/rows", "");
        world.runFor(Duration.ofSeconds(1));
        assertThat(send("GET tables/small/rows", "")).isEqualTo(200);
        world.runUntil(() -> !read.isEmpty(), Duration.ofSeconds(120));
        assertThat(read.getFirst().status()).as("the slow read").isEqualTo(200);
    }

    @Test
    void aReadLastsAsLongAsBusyMembersPrepareIt() {
        startScript(RULES, PLANNER);
        assertThat(send("POST sql", insert("a", 10))).isEqualTo(200);
        // Half a minute of the log then lies after the newest checkpoint.
        world.runFor(Duration.ofMillis(90_000 - world.millis() % 60_000));
        world.machines().forEach(machine -> machine.extraWorkNanos = 300_000_000);

        long beganMillis = world.millis();
        assertThat(send("GET tables/rules/rows", "")).isEqualTo(200);
        assertThat(world.millis() - beganMillis).isGreaterThan(6000);
        assertThat(ask("a", "GET", List.of("tables", "rules", "rows"), "")).isEqualTo(200);
    }

    @Test
    void deletedKeysLockNobodyOut() {
        startWithSmallHeaps();
        for (int load = 0; load < 16; load++)
            assertThat(send("POST sql", "DELETE FROM rules WHERE c = 'busy';" + insert("busy", 2000)))
                    .isEqualTo(200);
        world.runFor(Duration.ofSeconds(15));
        assertThat(ask("other", insert("other", 1))).isEqualTo(200);
        assertThat(send("GET catalog", "")).isEqualTo(200);
        assertThat(Requests.ok(cluster, operatorsNode, "GET tables/rules/rows", "")
                        .path("rows")
                        .size())
                .isEqualTo(2001);
    }

    @Test
    void manyFullTenantsAreServedAndCanBeDeleted() {
        startWithSmallHeaps();
        for (int tenant = 0; tenant < 14; tenant++)
            assertThat(send("POST sql", insert("t" + tenant, 1999))).isEqualTo(200);
        world.runFor(Duration.ofSeconds(15));
        assertThat(send("GET tables/rules/rows", ""))
                .as("the whole doesn't fit")
                .isEqualTo(422);
        assertThat(ask("t3", insert("t3", 1))).isEqualTo(200);
        assertThat(ask("t3", insert("t3", 1))).as("its quota").isEqualTo(422);
        assertThat(Requests.ok(cluster, operatorsNode, "POST sql", "DELETE FROM rules WHERE c = 't3'")
                        .at("/changes/0/deleted")
                        .asInt())
                .isEqualTo(2000);
    }

    @Test
    void aTenantPaysForItsDeletedKeysUntilTheyAreForgotten() {
        quota = 500;
        startScript(RULES, PLANNER);
        int loads = 0;
        for (; loads < 30 && ask("busy", "DELETE FROM rules;" + insert("busy", quota)) == 200; loads++)
            world.runFor(Duration.ofSeconds(6));
        assertThat(loads).isBetween(20, 23);
        assertThat(ask("other", insert("other", 1))).isEqualTo(200);
        names = loads * quota - 1;
        assertThat(ask("busy", insert("busy", 1))).as("a key that it has").isEqualTo(200);
        assertThat(ask("busy", "DELETE FROM rules")).isEqualTo(200);
        world.runFor(Duration.ofSeconds(15));
        assertThat(ask("busy", insert("busy", 1))).isEqualTo(429);
        world.runFor(Duration.ofSeconds(500));
        assertThat(ask("busy", insert("busy", 1))).isEqualTo(200);
    }

    @Test
    void aChangeThatWaitsWhileItsTokenIsRevokedIsRefused() {
        startScript(RULES, PLANNER, DrawnGeography.draw(4, world.forkRandom()));
        List<NodeId> members = cluster.catalog().topology().tableTrio().members();
        operatorsNode = cluster.topology.nodes().stream()
                .map(Node::id)
                .filter(node -> !members.contains(node))
                .findFirst()
                .orElseThrow();
        members.forEach(member -> cluster.machine(member).pause());
        world.after(Duration.ofSeconds(3), () -> {
            isTokenGood = false;
            members.forEach(member -> cluster.machine(member).resume());
        });
        assertThat(ask("c7", insert("c7", 1))).isEqualTo(401);
        assertThat(Requests.ok(cluster, operatorsNode, "GET tables/rules/rows", "")
                        .path("rows"))
                .isEmpty();
    }

    @Test
    void aTableOfOverAnEighthOfTheHeapServesEveryTenantAndIsBackedUpAsOfOneMoment() {
        startWithSmallHeaps();
        for (int tenant = 0; tenant < 26; tenant++)
            assertThat(send("POST sql", insert("t" + tenant, 1999))).isEqualTo(200);
        world.runFor(Duration.ofSeconds(15));
        for (int tenant = 0; tenant < 26; tenant++) {
            assertThat(ask("t" + tenant, insert("t" + tenant, 2)))
                    .as("its quota")
                    .isEqualTo(422);
            assertThat(ask("t" + tenant, insert("t" + tenant, 1))).isEqualTo(200);
        }

        var pages = new ArrayList<JsonNode>();
        for (String next = "first";
                next != null;
                next = pages.getLast().path("next_page").textValue()) {
            pages.add(Requests.ok(cluster, operatorsNode, "GET tables/rules/rows?page=" + next, ""));
            if (pages.size() == 2)
                assertThat(send("POST sql", insert("later", 100))).isEqualTo(200);
            world.runFor(Duration.ofSeconds(pages.size() == 2 ? 12 : 0));
        }
        List<String> rows = pages.stream()
                .flatMap(page -> page.path("rows").valueStream())
                .map(JsonNode::toString)
                .toList();
        assertThat(List.of(rows.size(), Set.copyOf(rows).size())).containsOnly(26 * 2000);

        String restore = "POST catalog/restore/" + cluster.catalog().findTable("rules").stream() + "?continues=true";
        assertThat(Requests.ok(
                                cluster,
                                operatorsNode,
                                restore,
                                rows.subList(0, 100).toString())
                        .path("left_out")
                        .asInt())
                .isZero();
        assertThat(Requests.ok(cluster, operatorsNode, restore, "[{\"c\": \"new\", \"name\": \"a\"}]")
                        .path("inserted")
                        .asInt())
                .isOne();
    }

    private Machine startWithRulesBehindANarrowLink(int randomWordsInARow) {
        startScript(RULES, PLANNER, DrawnGeography.draw(4, world.forkRandom()));
        var random = new SplittableRandom(1);
        String rows = IntStream.range(0, 2000)
                .mapToObj(_ -> random.longs(randomWordsInARow)
                        .mapToObj(Long::toHexString)
                        .collect(Collectors.joining("", "('a', '", "')")))
                .collect(Collectors.joining(","));
        assertThat(send("POST sql", "INSERT INTO rules VALUES " + rows)).isEqualTo(200);
        world.runFor(Duration.ofSeconds(15));
        return askFromBehindALinkOf(0.2);
    }

    private Machine askFromBehindALinkOf(double megabits) {
        List<NodeId> members = cluster.catalog().topology().tableTrio().members();
        operatorsNode = cluster.topology.nodes().stream()
                .map(Node::id)
                .filter(node ->
                        members.stream().map(cluster.topology::siteOf).noneMatch(cluster.topology.siteOf(node)::equals))
                .findFirst()
                .orElseThrow();
        Machine door = cluster.machine(operatorsNode);
        var link = new CappedLink(megabits, Duration.ofMillis(100));
        world.network().change(_ -> true, door::equals, path -> path.bottleneck = link);
        world.runFor(Duration.ofSeconds(15));
        return door;
    }

    private void startWithSmallHeaps() {
        startScript(RULES.replace("FROM rules", "FROM measurements"), PLANNER);
        cluster.heapBytes = 64 << 20;
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(20));
    }

    private String insert(String tenant, int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> "('" + tenant + "', '" + names++ + "x".repeat(180) + "')")
                .collect(Collectors.joining(",", "INSERT INTO rules VALUES ", ""));
    }

    private int ask(String tenant, String sql) {
        return ask(tenant, "POST", List.of("sql"), sql);
    }

    private int ask(String tenant, String method, List<String> path, String body) {
        var caller = new Caller(tenant, false, new Caller.Tenant(tenant, quota, _ -> {}));
        var request = new Api.Request(
                method, path, Map.of(), body.getBytes(StandardCharsets.UTF_8), caller, () -> isTokenGood);
        var statuses = new ArrayList<Integer>();
        SimulatedCluster.Running node = cluster.running(operatorsNode);
        node.loop().schedule(0, () -> node.member().api().handle(request, response -> statuses.add(response.status())));
        world.runUntil(() -> !statuses.isEmpty(), Duration.ofSeconds(30));
        return statuses.getFirst();
    }
}
