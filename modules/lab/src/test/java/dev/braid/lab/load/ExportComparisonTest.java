package dev.braid.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.braid.lab.data.BatchEncoder;
import dev.braid.lab.data.RowMaker;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Hosts;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.PlanBuilder;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.plan.ScenarioFile;
import dev.braid.lab.record.Findings;
import dev.braid.lab.record.LoadRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExportComparisonTest {
    private static final long START = 1_800_000_000L;

    private final Plan plan;
    private final Clock clock;
    private final RowMaker maker;
    private final Findings findings = new Findings();

    ExportComparisonTest() throws IOException {
        Scenario scenario = ScenarioFile.parse(
                "{seed: 1, cluster: {sites: 1}, probes: {count: 1, rows_per_second: 400}}", List.of());
        plan = PlanBuilder.of(scenario, Hosts.thisMachine(), 7000, false);
        clock = Clock.of(scenario, START);
        maker = new RowMaker(scenario, clock);
    }

    @Test
    void acceptsWhatWasSent() throws IOException {
        for (int source = 0; source < 2; source++)
            assertThat(compare(source, firstWindow(source))).isEqualTo(4);
        assertThat(findings.list()).isEmpty();
    }

    @Test
    void catchesALostBatch() throws IOException {
        compare(0, firstWindow(0).subList(1, 4));
        assertFound("has lost batch 1");
    }

    @Test
    void catchesARepeatedBatch() throws IOException {
        List<String> lines = firstWindow(0);
        lines.add(lines.getFirst());
        compare(0, lines);
        assertFound("twice");
    }

    @Test
    void catchesAChangedRow() throws IOException {
        List<String> lines = firstWindow(0);
        lines.set(2, lines.get(2).replaceFirst("\"rtt_us\":([1-9])", "\"rtt_us\":1$1"));
        compare(0, lines);
        assertFound("with other rows");
    }

    @Test
    void catchesLatenessThatTheReceiptDenied() throws IOException {
        List<String> lines = firstWindow(0);
        lines.set(0, lines.getFirst().replace("\"rows\"", "\"late_windows\":[" + START + "],\"rows\""));
        compare(0, lines);
        assertFound("as late in");
    }

    @Test
    void takesAnExportThatBrokeOffForNoAnswer() {
        List<String> lines = firstWindow(0);
        lines.add("{\"error\":\"a file is damaged\"}");
        assertThatIOException().isThrownBy(() -> compare(0, lines)).withMessageContaining("damaged");
    }

    private void assertFound(String flaw) {
        assertThat(findings.list())
                .singleElement()
                .satisfies(finding -> assertThat(finding.examples())
                        .singleElement()
                        .asString()
                        .contains(flaw));
    }

    private List<String> firstWindow(int source) {
        var encoder = new BatchEncoder(plan.scenario(), clock, maker);
        var lines = new ArrayList<String>();
        for (int batch = 1; batch <= 4; batch++)
            lines.add(new String(
                    encoder.encode(PlannedSource.allOf(plan).get(source), batch, false), StandardCharsets.UTF_8));
        return lines;
    }

    private long compare(int source, List<String> lines) throws IOException {
        var sent = new LoadRecord.Sent(source, 9, true, 0, Map.of(), Map.of(), List.of());
        return new ExportComparison(PlannedSource.allOf(plan), List.of(sent), clock, maker, findings)
                .compare(
                        "ams-1",
                        START,
                        START,
                        new ByteArrayInputStream(String.join("\n", lines).getBytes(StandardCharsets.UTF_8)));
    }
}
