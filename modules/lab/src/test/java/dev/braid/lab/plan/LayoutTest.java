package dev.braid.lab.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.lab.data.RowMaker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LayoutTest {
    private static final Path SCENARIOS = Path.of(System.getProperty("braid.root"), "scenarios");

    @Test
    void everyShippedScenarioCanBeLaidOut() throws IOException {
        try (Stream<Path> files = Files.walk(SCENARIOS)) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".yaml")).toList()) {
                Plan plan = PlanBuilder.of(ScenarioFile.read(file, List.of("seed=1")), Hosts.thisMachine(), 7000, true);
                assertThat(CheckedQuery.standing(plan.scenario()))
                        .as(file.toString())
                        .isNotEmpty();
            }
        }
    }

    @Test
    void eachSourceAndConsoleHasOneHostInItsRegion() throws IOException {
        var hosts = new ArrayList<Hosts.Host>();
        for (String region : List.of("europe", "north_america", "asia", "south_america", "oceania"))
            for (int i = 0; i < 160; i++)
                hosts.add(new Hosts.Host(
                        region + i,
                        region,
                        Set.of(i < 150 ? Hosts.Job.NODE : i < 157 ? Hosts.Job.LOAD : Hosts.Job.WATCH)));
        Plan plan = PlanBuilder.of(
                ScenarioFile.read(SCENARIOS.resolve("target.yaml"), List.of("seed=1")), new Hosts(hosts), 7000, false);
        List<PlannedSource> sources = PlannedSource.allOf(plan);

        assertThat(plan.nodes().stream().map(Plan.Node::host).distinct()).hasSize(750);
        assertThat(plan.sites().getFirst().probes() / plan.sites().get(124).probes())
                .isBetween(19, 21);
        assertThat(sources.stream()
                        .filter(source -> source.site().name().equals("ams"))
                        .map(PlannedSource::ingestNodes)
                        .distinct())
                .hasSize(6);
        assertThat(sources.stream().filter(source -> !source.feed())).hasSize(40_000);
        assertThat(plan.loadShares().values().stream()
                        .flatMap(List::stream)
                        .sorted()
                        .toList())
                .isEqualTo(IntStream.range(0, sources.size()).boxed().toList());
        assertThat(plan.watchShares().values().stream().flatMap(List::stream).distinct())
                .hasSize(5000);
        plan.loadShares()
                .forEach((host, share) -> assertThat(share)
                        .allMatch(i -> host.startsWith(sources.get(i).site().region())));
    }

    @Test
    void aRampByRowsKeepsItsProbesAndRaisesTheirRows() throws IOException {
        String yaml = """
                {seed: 1, warm_up: 10, cluster: {sites: 1}, routes: {feeds: 0},
                 probes: {count: 4, rows_per_second: 6400, join_over: 8, ramp: {steps: 3, every: 5, factor: 2, by_rows: true}}}
                """;
        Scenario scenario = ScenarioFile.parse(yaml, List.of());
        List<PlannedSource> probes = PlannedSource.allOf(PlanBuilder.of(scenario, Hosts.thisMachine(), 7000, true));
        var maker = new RowMaker(scenario, Clock.of(scenario, 0));
        PlannedSource last = probes.getLast();

        assertThat(probes).extracting(PlannedSource::joinsAt).containsExactly(1000L, 3000L, 5000L, 7000L);
        assertThat(IntStream.of(7000, 14_999, 15_000, 20_000, 99_000)
                        .map(time -> maker.rowCount(last, last.batchAt(time))))
                .containsExactly(100, 100, 200, 400, 400);
    }

    @Test
    void aStepThatRepeatsTakesItsTurnsAmongTheOthers() throws IOException {
        String yaml = "seed: 1\nsteps: [{at: 1, every: 2, until: 7, do: measure_heap}, {at: 4, do: start, nodes: ams}]";
        assertThat(ScenarioFile.parse(yaml, List.of()).steps())
                .containsExactly(
                        new Step.MeasureHeap(1),
                        new Step.MeasureHeap(3),
                        new Step.Start(4, "ams"),
                        new Step.MeasureHeap(5));
    }

    @Test
    void refusesAMisspeltKey() {
        assertThatThrownBy(() -> ScenarioFile.parse("seed: 1\nprobes: {cuont: 5}", List.of()))
                .hasMessageContaining("cuont");
        assertThatThrownBy(() -> ScenarioFile.parse("seed: 1\nsteps: [{do: explode}]", List.of()))
                .hasMessageContaining("explode");
    }
}
