package dev.braid.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Type;
import dev.braid.operators.PlanBuilder.Rel;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.AggregateCall.Kind;
import dev.braid.wire.Digest;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Frames like these are stored. If this fails, the change needs a conversion of the data that earlier releases wrote. */
class EncodingTest {
    @Test
    void framesAndSlicesKeepTheirBytes() {
        var plan = new PlanBuilder();
        Rel scan = plan.scan(TestRows.SCHEMA);
        List<AggregateCall> calls = List.of(
                AggregateCall.of(Kind.AVG, Type.DOUBLE, scan.ref(2)),
                AggregateCall.of(Kind.VAR_POP, Type.DOUBLE, scan.ref(3)),
                AggregateCall.of(Kind.MAX, TestRows.MONEY, scan.ref(4)).where(scan.ref(8)),
                AggregateCall.of(Kind.ARG_MIN, Type.INET, scan.ref(6), scan.ref(1)),
                new AggregateCall(Kind.COUNT, List.of(scan.ref(9)), true, null, null, Type.BIGINT));
        plan.endStage(plan.aggregate(scan, List.of(scan.ref(7), scan.ref(5)), calls), 0, List.of(0, 1));
        CompiledQuery query = Engine.compile(plan.endPlan(plan.finish(plan.input(0, false, 0)), 0, List.of()));

        var digests = new WireWriter();
        List<Map<String, List<Batch>>> input = TestRows.input(new SplittableRandom(1), 3, 4000);
        for (int window = 0; window < input.size(); window++) {
            byte[] frame = query.siteRunner(0, "europe", "ams")
                    .run(window, input.get(window).get("ams"));
            StageRunner last = query.stageRunner(1, window);
            last.accept(0, frame);
            digests.bytes(frame).bytes(last.finish()).list(query.slice(0, frame, 3), WireWriter::bytes);
        }
        assertThat(Digest.of(digests.toBytes())).hasToString("f7943243b10c33e0b620df4930fe5760");
    }
}
