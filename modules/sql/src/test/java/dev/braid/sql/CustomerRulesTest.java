package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** When each kind of rule in {@code examples/customers.sql} opens and closes its alert. */
class CustomerRulesTest {
    private static final long FIRST = 1_800_000_000L;
    private static final String HOLDINGS = "INSERT INTO holdings VALUES ('c1', '10.1.0.0/16'), ('c2', '10.2.0.0/16');";
    private static final String INSERT =
            "INSERT INTO rules (customer, name, kind, prefix, threshold, origin_as, places, seconds) VALUES ";

    private final Map<String, BatchParser> parsers = new HashMap<>();
    private final List<ReferenceRun.Input> inputs = new ArrayList<>();
    private final Map<String, TableEdit> tables = new HashMap<>();
    private final Set<String> unmuted = new TreeSet<>();
    private ReferenceRun run;
    private long window;
    private JsonNode lastRow;

    @Test
    void lossThatFlickersIsOneAlertOnceEnoughPlacesAndSecondsSeeIt() throws IOException {
        String rules = """
                ('c1', 'two', 'loss', '10.1.1.0/24', 40, NULL, 2, 3), ('c1', 'one', 'loss', '10.1.1.0/24', 40, NULL, NULL, NULL),
                ('c1', 'steady', 'loss', '10.1.1.0/24', 40, NULL, 1, 5), ('c1', 'lax', 'loss', '10.1.1.0/24', 50, NULL, 1, 1),
                ('c2', 'prying', 'loss', '10.1.1.0/24', 0, NULL, 1, 1), ('c2', 'wide', 'loss', '10.0.0.0/8', 0, NULL, 1, 1)""";
        assertThat(changes(rules, second -> {
                    for (String region : List.of("europe", "asia")) ping(region, "10.1.1.1", "9000");
                    if (second % 3 == 0 && second <= 60) ping("europe", "10.1.1.2", "null");
                    if (second % 3 == 0 && second >= 30 && second <= 60) ping("asia", "10.1.1.2", "null");
                }))
                .containsExactly("0 one opened 50", "36 two opened 50", "93 two closed", "99 one closed");
    }

    @Test
    void aThresholdMayBeAFraction() throws IOException {
        String rules =
                "('c1', 'half', 'loss', '10.1.1.0/24', 0.5, NULL, 1, 1), ('c1', 'lax', 'loss', '10.1.1.0/24', 0.7, NULL, 1, 1)";
        assertThat(changes(rules, second -> {
                    if (second == 3) for (int i = 0; i < 150; i++) ping("europe", "10.1.1.1", i == 0 ? "null" : "9000");
                }))
                .containsExactly("3 half opened 1", "42 half closed");
    }

    @Test
    void latencyIsComparedWithALimitOrWithTheSamePathsPast() throws IOException {
        String rules =
                "('c1', 'limit', 'latency', '10.1.0.0/16', 100, NULL, 2, 1), ('c1', 'usual', 'slower', '10.1.1.0/24', 50, NULL, 1, 1)";
        assertThat(changes(rules, second -> {
                    ping("asia", "10.1.1.1", "200000");
                    ping("europe", "10.1.1.1", second == 41 ? "40000" : second == 50 ? "120000" : "20000");
                }))
                .containsExactly("41 usual opened 100", "50 limit opened 200", "89 limit closed", "89 usual closed");
    }

    @Test
    void aPathThatIsMeasuredEveryFiveSecondsHasAUsualTime() throws IOException {
        assertThat(changes("('c1', 'usual', 'slower', '10.1.1.0/24', 50, NULL, 1, 1)", second -> {
                    if (second % 5 == 2) ping("europe", "10.1.1.1", second == 62 ? "40000" : "20000");
                }))
                .containsExactly("62 usual opened 100", "101 usual closed");
    }

    @Test
    void aRouteThatEndsInAnAsSetIsFromNobodysOrigin() throws IOException {
        String route = "'peer':'a','prefix':'10.1.3.0/24','kind':'announce','as_path':'%s'";
        assertThat(changes("('c1', 'stolen', 'origin', '10.1.0.0/20', NULL, 64500, 1, 1)", second -> {
                    if (second == 5) send("europe", "route_changes", route.formatted("64496 64500"));
                    if (second == 20) send("europe", "route_changes", route.formatted("64496 {64667,64668}"));
                }))
                .containsExactly("21 stolen opened 0");
    }

    @Test
    void nestedRulesEachSeeAllThePathsWithinThem() throws IOException {
        String rules = """
                ('c1', 'all', 'loss', '10.1.0.0/16', 0, NULL, 1, 1), ('c1', 'half', 'loss', '10.1.0.0/17', 0, NULL, 1, 1),
                ('c1', 'most', 'loss', '10.1.0.0/18', 0, NULL, 1, 1), ('c1', 'one', 'loss', '10.1.1.0/24', 0, NULL, 1, 1)""";
        assertThat(changes(rules, _ -> {
                    ping("europe", "10.1.1.1", "null");
                    for (String target : List.of("10.1.2.1", "10.1.200.1", "10.1.201.1"))
                        ping("europe", target, "9000");
                }))
                .containsExactly("0 all opened 25", "0 half opened 50", "0 most opened 50", "0 one opened 100");
    }

    @Test
    void aRouteStaysAnAlertForAsLongAsItIsWithdrawnOrHijacked() throws IOException {
        String rules = """
                ('c1', 'gone', 'withdrawn', '10.1.0.0/20', NULL, NULL, 2, 1), ('c1', 'stolen', 'origin', '10.1.0.0/20', NULL, 64500, 1, 1),
                ('c2', 'prying', 'origin', '10.1.0.0/20', NULL, 1, 1, 1)""";
        assertThat(changes(rules, second -> {
                    if (second == 0) route("a", "10.1.0.0/20", "announce", 64500);
                    if (second == 1) route("a", "10.1.16.0/24", "announce", 666);
                    if (second == 5) route("a", "10.1.0.0/20", "withdraw", 64500);
                    if (second == 10) route("b", "10.1.0.0/20", "withdraw", 64500);
                    if (second == 20) route("a", "10.1.3.0/24", "announce", 666);
                    if (second == 70) route("b", "10.1.0.0/20", "announce", 64500);
                    if (second == 75) route("a", "10.1.3.0/24", "withdraw", 666);
                }))
                .containsExactly("11 gone opened null", "21 stolen opened 666", "109 gone closed", "114 stolen closed");
    }

    @Test
    void anOriginRuleOnAWidePrefixSeesTheRoutesWithinIt() throws IOException {
        String rules = """
                ('c3', 'part', 'origin', '10.5.0.0/16', NULL, 64500, 1, 1), ('c3', 'whole', 'origin', '10.4.0.0/15', NULL, 64500, 1, 1),
                ('c3', 'itself', 'origin', '10.8.0.0/14', NULL, 64500, 1, 1), ('c3', 'quiet', 'origin', '10.6.0.0/15', NULL, 64500, 1, 1),
                ('c3', 'six', 'origin', '2001:db8::/29', NULL, 64500, 2, 1), ('c3', 'gone', 'withdrawn', '10.6.0.0/15', NULL, NULL, 1, 1);
                INSERT INTO holdings VALUES ('c3', '10.0.0.0/8'), ('c3', '2001:db8::/29')""";
        assertThat(changes(rules, second -> {
                    if (second == 0) route("a", "10.7.1.0/24", "announce", 64500);
                    if (second == 5) route("a", "10.5.0.0/16", "announce", 666);
                    if (second == 10) route("a", "10.8.0.0/14", "announce", 667);
                    if (second == 15) route("a", "2001:dbf:1::/48", "announce", 668);
                    if (second == 17) route("a", "2001:db9::/32", "announce", 668);
                    if (second == 20) route("b", "2001:db9::/32", "announce", 668);
                    if (second == 25) route("a", "10.6.0.0/15", "withdraw", 64500);
                }))
                .containsExactly(
                        "6 part opened 666",
                        "6 whole opened 666",
                        "11 itself opened 667",
                        "21 six opened 668",
                        "26 gone opened null");
    }

    @Test
    void anOriginRuleCountsEachPeerWithAWrongRouteOnce() throws IOException {
        var random = new Random(1);
        var rules = new StringJoiner(",");
        var routes = new ArrayList<Runnable>();
        var expected = new TreeSet<String>();
        for (int net = 0; net < 60; net++) {
            var origins = new ArrayList<Set<Integer>>();
            for (String peer : List.of("a", "b", "c", "d")) {
                origins.add(new TreeSet<>());
                for (int part = 0; part < 3; part++) {
                    String prefix = "10.1." + (4 * net + part) + ".0/24";
                    int origin = 1 + random.nextInt(3);
                    boolean stays = random.nextInt(3) == 0;
                    if (stays) origins.getLast().add(origin);
                    routes.add(() -> route(peer, prefix, stays ? "announce" : "withdraw", origin));
                }
            }
            for (int own : net % 2 == 0 ? List.of(1) : List.of(1, 2, 9))
                for (int places = 1; places <= 5; places++) {
                    String name = net + "-" + own + "-" + places;
                    rules.add("('c1', '%s', 'origin', '10.1.%d.0/22', NULL, %d, %d, 1)"
                            .formatted(name, 4 * net, own, places));
                    if (origins.stream()
                                    .filter(seen -> !Set.of(own).containsAll(seen))
                                    .count()
                            >= places) expected.add(name);
                }
        }
        changes(rules.toString(), second -> {
            if (second == 0) routes.forEach(Runnable::run);
        });
        assertThat(unmuted).isNotEmpty().isEqualTo(expected);
    }

    @Test
    void anEditedRuleIsNotMetByTheBadSecondsOfItsOldText() throws IOException {
        String rules = """
                ('c1', 'raised', 'latency', '10.1.1.0/24', 100, NULL, 1, 8), ('c1', 'moved', 'latency', '10.1.1.0/24', 100, NULL, 1, 8),
                ('c1', 'wider', 'latency', '10.1.1.0/24', 100, NULL, 1, 8), ('c1', 'sooner', 'latency', '10.1.1.0/24', 100, NULL, 1, 8),
                ('c2', 'sold', 'latency', '10.2.1.0/24', 100, NULL, 1, 8)""";
        assertThat(changes(rules, second -> {
                    if (second % 2 == 0)
                        for (String target : List.of("10.1.1.1", "10.2.1.1")) ping("europe", target, "150000");
                    if (second == 20) change("DELETE FROM holdings WHERE customer = 'c2';" + INSERT + """
                            ('c1', 'raised', 'latency', '10.1.1.0/24', 5000, NULL, 1, 1), ('c1', 'moved', 'latency', '10.1.2.0/24', 100, NULL, 1, 1),
                            ('c1', 'wider', 'latency', '10.1.1.0/24', 100, NULL, 2, 1), ('c1', 'sooner', 'latency', '10.1.1.0/24', 100, NULL, 1, 1),
                            ('c2', 'sold', 'latency', '10.2.1.0/24', 100, NULL, 1, 1)""");
                }))
                .containsExactly("20 sooner opened 150");
    }

    @Test
    void aMutedAlertIsSentOnlyIfItsVeryRuleIsUnmuted() throws IOException {
        changes("('c1', 'loud', 'loss', '10.1.1.0/24', 5, NULL, 1, 1)", second -> {
            ping("europe", "10.1.1.1", "null");
            if (second == 0)
                for (String name : List.of("deleted", "moved", "retuned", "unmuted"))
                    change("INSERT INTO rules VALUES ('c1', '" + name
                            + "', 'loss', '10.1.1.0/24', 5, NULL, 1, 1, TIMESTAMP '2100-01-01 00:00:00')");
            if (second == 20) change("DELETE FROM rules WHERE name = 'deleted';" + INSERT + """
                    ('c1', 'moved', 'loss', '10.1.2.0/24', 5, NULL, 1, 1), ('c1', 'retuned', 'loss', '10.1.1.0/24', 5, NULL, 2, 1),
                    ('c1', 'unmuted', 'loss', '10.1.1.0/24', 5, NULL, 1, 1)""");
        });
        assertThat(unmuted).containsExactly("loud", "unmuted");
    }

    @Test
    void anAlertStaysMutedIfItsRuleWasChangedThenMutedAndThenDeleted() throws IOException {
        changes("('c1', 'r', 'loss', '10.1.1.0/24', 5, NULL, 1, 1)", second -> {
            ping("europe", "10.1.1.1", "null");
            if (second == 20) change(INSERT + "('c1', 'r', 'loss', '10.1.1.0/24', 5, NULL, 2, 1)");
            if (second == 23)
                change(
                        "INSERT INTO rules VALUES ('c1', 'r', 'loss', '10.1.1.0/24', 5, NULL, 2, 1, TIMESTAMP '2100-01-01 00:00:00')");
            if (second == 26) change("DELETE FROM rules");
        });
        assertThat(lastRow.get("braid_muted").asBoolean()).isTrue();
    }

    @Test
    void anOpenAlertFollowsLaterBadSecondsAndMutes() throws IOException {
        String rule = "'c1', 'r', 'latency', '10.1.1.0/24', 100, NULL, 1, 2";
        changes("(" + rule + ")", second -> {
            ping("europe", "10.1.1.1", second < 2 ? "150000" : second == 12 ? "900000" : "20000");
            if (second == 25) change("INSERT INTO rules VALUES (" + rule + ", TIMESTAMP '2100-01-01 00:00:00')");
            if (second == 30) change("DELETE FROM rules");
        });
        assertThat(lastRow.get("seen").asInt()).isEqualTo(900);
        assertThat(lastRow.get("braid_muted").asBoolean()).isTrue();
    }

    /** The openings and closings of two minutes, each after its second. */
    private List<String> changes(String rules, IntConsumer eachSecond) throws IOException {
        start(rules);
        var changes = new ArrayList<String>();
        for (int second = 0; second < 120; second++) {
            window = run.window();
            inputs.clear();
            eachSecond.accept(second);
            for (JsonNode row :
                    new ObjectMapper().readTree(run.nextDelivered(inputs).rowsJson())) {
                lastRow = row;
                String alert = second + " " + row.get("name").asText();
                if (!row.get("braid_muted").asBoolean())
                    unmuted.add(row.get("name").asText());
                if (row.get("opened").asBoolean()) changes.add(alert + " opened " + row.get("seen"));
                if (row.get("closed").asBoolean()) changes.add(alert + " closed");
            }
        }
        return changes;
    }

    private void change(String statements) {
        for (Planner.Declaration declared : new SqlPlanner()
                .plan(List.of(), Examples.script("lanternet") + Examples.script("customers") + statements)) {
            if (!(declared instanceof Planner.DeclaredChange it)) continue;
            tables.get(it.name()).apply(it.change());
            run.fillTable(it.name(), tables.get(it.name()).frames());
        }
    }

    private void start(String rules) {
        var plans = new HashMap<String, QueryPlan>();
        String script = Examples.script("lanternet") + Examples.script("customers") + HOLDINGS + INSERT + rules;
        for (Planner.Declaration declared : new SqlPlanner().plan(List.of(), script))
            switch (declared) {
                case Planner.DeclaredStream it ->
                    parsers.put(it.name(), new BatchParser(it.stream().schema()));
                case Planner.DeclaredTable it ->
                    tables.put(it.name(), new TableEdit(it.table(), FIRST - 1, Long.MAX_VALUE));
                case Planner.DeclaredChange it -> tables.get(it.name()).apply(it.change());
                case Planner.DeclaredQuery it -> plans.put(it.name(), it.plan());
                default -> {}
            }
        run = ReferenceRun.asInCluster(plans.get("customer_alerts"), List.of("europe", "asia"), FIRST);
        tables.forEach((name, table) -> run.fillTable(name, table.frames()));
    }

    private void ping(String region, String target, String rtt) {
        send(region, "measurements", "'target':'%s','rtt_us':%s".formatted(target, rtt));
    }

    private void route(String peer, String prefix, String kind, int origin) {
        send(
                "europe",
                "route_changes",
                "'peer':'%s','prefix':'%s','kind':'%s','origin_as':%d".formatted(peer, prefix, kind, origin));
    }

    private void send(String region, String stream, String row) {
        byte[] body =
                "{'source':'p','rows':[{%s}]}".formatted(row).replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        Batch batch =
                parsers.get(stream).json(body, 0, body.length, 1000 * window).batch();
        inputs.add(new ReferenceRun.Input(region + "-site", region, stream, List.of(batch)));
    }
}
