package dev.braid.lab.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Hosts;
import dev.braid.lab.plan.PlanBuilder;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.plan.ScenarioFile;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchEncoderTest {
    private static final Schema SCHEMA = Schema.of(
            new Field("ts", Type.TIMESTAMP, false),
            new Field("target", Type.INET, false),
            new Field("rtt_us", Type.BIGINT, true));
    private static final long START = 1_800_000_000L;

    @Test
    void jsonAndBinaryHoldTheSameRows() throws IOException {
        byte[] json = encode("probes.binary=false");
        Batch parsed =
                new BatchParser(SCHEMA).json(json, 0, json.length, 1000 * START).batch();

        assertThat(parsed.rowCount()).isEqualTo(5000);
        assertThat(parsed.bytes()).isEqualTo(encode("probes.binary=true"));
    }

    @Test
    void theSeedAloneDecidesTheRows() throws IOException {
        assertThat(encode("seed=1")).isEqualTo(encode("seed=1")).isNotEqualTo(encode("seed=2"));
    }

    private static byte[] encode(String setting) throws IOException {
        Scenario scenario = ScenarioFile.parse("{seed: 3, probes: {count: 1}}", List.of(setting));
        Clock clock = Clock.of(scenario, START);
        PlannedSource probe = PlannedSource.allOf(PlanBuilder.of(scenario, Hosts.thisMachine(), 7000, false)).stream()
                .filter(source -> !source.feed())
                .findFirst()
                .orElseThrow();
        return new BatchEncoder(scenario, clock, new RowMaker(scenario, clock)).encode(probe, 1, false);
    }
}
