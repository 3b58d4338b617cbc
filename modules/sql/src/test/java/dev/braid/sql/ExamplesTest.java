package dev.braid.sql;

import static dev.braid.operators.plan.Stage.Scope.FINAL;
import static dev.braid.operators.plan.Stage.Scope.GLOBAL;
import static dev.braid.operators.plan.Stage.Scope.REGION;
import static dev.braid.operators.plan.Stage.Scope.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.operators.Engine;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.sql.algebra.Lists;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How the shipped queries are distributed, and what those that no outside oracle checks give. */
class ExamplesTest {
    private static final long FIRST = 1_800_000_000L;
    private static final Map<String, QueryPlan> PLANS =
            Examples.plans(Stream.of("incidents", "lasting-incidents", "loss-by-origin", "paths", "silent-probes")
                    .map(Examples::script)
                    .collect(Collectors.joining()));
    private static final BatchParser MEASUREMENTS =
            new BatchParser(Schema.parse("ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT"));
    private static final BatchParser ROUTES = new BatchParser(
            Schema.parse(
                    "ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR, peer VARCHAR"));

    @Test
    void anomaliesSendsMeasurementsOnceAndDoesNotWaitForRoutes() {
        List<Stage> stages = PLANS.get("anomalies").stages();
        assertThat(stages).extracting(Stage::scope).containsExactly(SITE, SITE, REGION, FINAL);
        assertThat(stages.get(2).inputs())
                .containsExactly(new Stage.Edge(0, true, true, 0), new Stage.Edge(1, false, false, 1));
        assertThat(stages).extracting(Stage::historyWindows).containsExactly(0, 0, 59, 0);
        assertThat(Program.decode(stages.get(2).program()).operators().getLast())
                .isInstanceOf(Operator.TopN.class);
    }

    @Test
    void aggregatesFinishWhereTheirKeysMeet() {
        assertThat(PLANS.get("region_health").stages()).extracting(Stage::scope).containsExactly(SITE, REGION, FINAL);
        List<Stage> worst = PLANS.get("worst_prefixes").stages();
        assertThat(worst).extracting(Stage::scope).containsExactly(SITE, SITE, REGION, GLOBAL, REGION, GLOBAL, FINAL);
        assertThat(worst).extracting(Stage::splittable).containsExactly(false, false, true, true, true, false, false);
    }

    @Test
    void onlyARankingsWinnersAreOptional() {
        var optional = new ArrayList<String>();
        PLANS.forEach((name, plan) -> {
            for (int stage = 0; stage < plan.stages().size(); stage++)
                if (plan.stages().get(stage).scope() != SITE)
                    for (int edge : Engine.compile(plan).stageRunner(stage, 0).optionalInputs())
                        optional.add(name + " from "
                                + plan.stages().get(stage).inputs().get(edge).from());
        });
        assertThat(optional).containsExactly("worst_prefixes from 3");
    }

    @Test
    void aRegionsQueryNeedsNoOtherRegion() {
        String sql =
                "CREATE QUERY europe AS SELECT * FROM degraded WHERE region = 'europe' ORDER BY severity DESC, prefix LIMIT 20;";
        List<Stage> stages = Examples.plans(sql).get("europe").stages();
        assertThat(stages).extracting(Stage::scope).containsExactly(SITE, REGION, FINAL);
        assertThat(stages.subList(0, 2))
                .extracting(Stage::reach)
                .containsOnly(new Stage.Reach(List.of("europe"), null));
    }

    @Test
    void incidentsOutlastAnomaliesAndIgnoreASpike() {
        var incidents = run("incidents");
        var anomalies = run("anomalies");
        var shown = new TreeMap<String, List<Integer>>();
        for (int second = 0; second < 400; second++) {
            String rtt = second == 150 ? "900000" : second >= 200 ? "null" : "20000";
            var inputs = Lists.map(List.of("a", "b", "c"), probe -> pings(incidents, probe, "192.0.2.1", rtt));
            if (incidents.next(inputs).size() > 0)
                shown.computeIfAbsent("incidents", _ -> new ArrayList<>()).add(second);
            if (anomalies.next(inputs).size() > 0)
                shown.computeIfAbsent("anomalies", _ -> new ArrayList<>()).add(second);
        }
        assertThat(shown.get("incidents")).isEqualTo(Lists.upTo(400).subList(201, 400));
        assertThat(shown.get("anomalies")).startsWith(150, 200).endsWith(226);
    }

    @Test
    void lossGoesToTheLongestAnnouncedRoute() {
        var run = run("loss_by_origin");
        run.next(List.of(route(run, "10.0.0.0/8", "announce", 1), route(run, "10.1.0.0/16", "announce", 2)));
        var lost = pings(run, "a", "10.1.2.3", "null");
        assertThat(json(run.next(
                        List.of(lost, pings(run, "b", "10.1.0.1", "5"), route(run, "10.1.0.0/16", "withdraw", 2)))))
                .isEqualTo("[{'origin_as':2,'sent':2,'lost':1,'loss_percent':50.00}]");
        assertThat(json(run.next(List.of(pings(run, "a", "10.1.2.3", "null")))))
                .isEqualTo("[{'origin_as':1,'sent':1,'lost':1,'loss_percent':100.00}]");
    }

    @Test
    void lossCountsOnceForEachTransitNetwork() {
        var run = run("loss_by_transit");
        String row = "'prefix':'%s','kind':'announce','as_path':'%s'";
        run.next(List.of(
                input(run, "route_changes", ROUTES, "collector", row.formatted("10.0.0.0/8", "1 2 2 2 3 3")),
                input(run, "route_changes", ROUTES, "collector", row.formatted("11.0.0.0/8", "1 4"))));
        assertThat(json(run.next(List.of(pings(run, "a", "10.1.2.3", "null"), pings(run, "b", "11.1.2.3", "5")))))
                .isEqualTo("[{'asn':'1','sent':2,'lost':1},{'asn':'2','sent':1,'lost':1}]");
    }

    @Test
    void aProbeIsSilentAfterTenSeconds() {
        var run = run("silent_probes");
        run.next(List.of(pings(run, "gone", "10.0.0.1", "5")));
        for (int second = 1; second < 9; second++)
            assertThat(run.next(List.of(pings(run, "here", "10.0.0.1", "5"))).size())
                    .isZero();
        assertThat(json(run.next(List.of())))
                .isEqualTo(
                        "[{'region':'europe','site':'ams','source':'gone','last_heard':1800000000000,'silent_seconds':10}]");
    }

    @Test
    void everyExampleInTheManualPlans() throws IOException {
        String manual = Files.readString(Examples.ROOT.resolve("docs/sql.md"));
        List<String> blocks = Pattern.compile("```sql\n(.*?)```", Pattern.DOTALL)
                .matcher(manual)
                .results()
                .map(block -> block.group(1).replace("com.example.Grades", HandwrittenQueriesTest.class.getName()))
                .toList();
        String script = String.join("\n", blocks);
        assertThat(Examples.plans(script))
                .hasSize(3 + script.split("CREATE QUERY").length - 1)
                .hasSizeGreaterThan(10);
    }

    @Test
    void theRecipeForABaselineGivesTheSameTimeOfYesterday() throws IOException {
        var run = recipe("against_yesterday");
        for (int second = 0; second < 86_400 + 900; second++)
            run.next(
                    second % 900 == 0
                            ? List.of(pings(run, "a", "10.0.0.1", Integer.toString(1000 + second)))
                            : List.of());
        assertThat(json(run.next(List.of(pings(run, "a", "10.0.0.1", "5")))))
                .isEqualTo("[{'region':'europe','rtt_us':5,'yesterday_us':1900}]");
    }

    @Test
    void theRecipeForIncidentsGivesOneRowForTroubleThatFlickers() throws IOException {
        var run = recipe("past_incidents");
        var results = new TreeSet<String>();
        for (int second = 0; second < 200; second++) {
            String rtt = second <= 100 && second % 20 == 0 ? "null" : "5";
            results.add(json(run.next(Lists.map(List.of("a", "b", "c"), probe -> pings(run, probe, "10.0.0.1", rtt)))));
        }
        assertThat(results)
                .containsExactly(
                        "[]",
                        "[{'prefix':'10.0.0.0/24','began':1800000000000,'ended':1800000100000,'regions':1,'lost':18}]");
    }

    private static ReferenceRun recipe(String query) throws IOException {
        String recipes = Files.readString(Examples.ROOT.resolve("docs/recipes.md"));
        String sql = recipes.replaceFirst("(?s).*(CREATE QUERY " + query + ".*?)```.*", "$1");
        return new ReferenceRun(Examples.plans(sql).get(query), List.of("europe"), FIRST);
    }

    private static ReferenceRun run(String query) {
        return new ReferenceRun(PLANS.get(query), List.of("europe"), FIRST);
    }

    private static ReferenceRun.Input pings(ReferenceRun run, String probe, String target, String rtt) {
        return input(run, "measurements", MEASUREMENTS, probe, "'target':'%s','rtt_us':%s".formatted(target, rtt));
    }

    private static ReferenceRun.Input route(ReferenceRun run, String prefix, String kind, int origin) {
        String row = "'prefix':'%s','kind':'%s','origin_as':%d".formatted(prefix, kind, origin);
        return input(run, "route_changes", ROUTES, "collector", row);
    }

    private static ReferenceRun.Input input(
            ReferenceRun run, String stream, BatchParser parser, String source, String row) {
        byte[] body = "{'source':'%s','rows':[{%s}]}"
                .formatted(source, row)
                .replace('\'', '"')
                .getBytes(StandardCharsets.UTF_8);
        Batch batch = parser.json(body, 0, body.length, 1000 * run.window()).batch();
        return new ReferenceRun.Input("ams", "europe", stream, List.of(batch));
    }

    private static String json(Rows rows) {
        return new String(JsonRows.array(rows), StandardCharsets.UTF_8).replace('"', '\'');
    }
}
