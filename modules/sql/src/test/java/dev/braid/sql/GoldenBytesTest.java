package dev.braid.sql;

import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.braid.frame.Batch;
import dev.braid.frame.NetText;
import dev.braid.frame.Rows;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.CompiledQuery;
import dev.braid.operators.Engine;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.StageRunner;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.testing.Golden;
import dev.braid.wire.Digest;
import dev.braid.wire.Formats;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Replicas of two releases with the same numbers race each other, so they must give the same bytes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GoldenBytesTest {
    private static final String STREAMS = """
            CREATE STREAM m (ts TIMESTAMP, target INET, n BIGINT, d DECIMAL(18, 2), x DOUBLE, tag VARCHAR, ok BOOLEAN);
            CREATE STREAM r (ts TIMESTAMP, prefix CIDR, tag VARCHAR, n BIGINT);
            """;
    private static final List<String> REGIONS = List.of("asia", "europe", "oceania");
    private static final long FIRST = 1_800_000_000L;

    /** Few rows and many take different codings. */
    private static final int[] ROWS_OF_WINDOW = {3, 0, 120, 8, 1};

    private static final ObjectMapper JSON =
            JsonMapper.builder().disable(MapperFeature.AUTO_DETECT_IS_GETTERS).build();

    @Test
    @Order(1) // A new recording of the frames may need the plans.
    void aStoredTextGetsTheSamePlan() throws IOException {
        var plans = new ArrayList<String>();
        for (String script : Files.readAllLines(Golden.FOLDER.resolve("queries.sql")))
            plans.add(JSON.writeValueAsString(Agreement.plan(STREAMS, script)));
        Golden.check("plans", "STORAGE", Formats.STORAGE, plans);
    }

    @Test
    void aPlanGivesTheSameFramesSnapshotsAndResults() throws IOException {
        List<List<ReferenceRun.Input>> windows = inputs();
        var passing = new ArrayList<String>();
        var kept = new ArrayList<String>();
        for (QueryPlan plan : firstPlansOfThisEncoding()) {
            var passingBytes = new WireWriter();
            var keptBytes = new WireWriter();
            var run = new ReferenceRun(plan, recording(plan, passingBytes, keptBytes), REGIONS, FIRST, 2);
            for (List<ReferenceRun.Input> window : windows)
                passingBytes.bytes(run.nextDelivered(window).rowsJson());
            String name = "query " + (kept.size() + 1) + ": ";
            passing.add(name + Digest.of(passingBytes.toBytes()));
            kept.add(name + Digest.of(keptBytes.toBytes()));
        }
        Golden.check("kept-frames", "ENCODING", Formats.ENCODING, kept);
        Golden.check("passing-frames", "PROTOCOL", Formats.PROTOCOL, passing);
    }

    @Test
    void rowsMakeTheSameBatches() throws IOException {
        var lines = new ArrayList<String>();
        for (List<ReferenceRun.Input> window : inputs())
            for (ReferenceRun.Input input : window)
                lines.add(Digest.of(input.batches().getFirst().bytes()).toString());
        Golden.check("batches", "STORAGE", Formats.STORAGE, lines);
    }

    /** A later planner must not hide a change of the engine, or look like one. */
    private static List<QueryPlan> firstPlansOfThisEncoding() throws IOException {
        for (int storage = 4; ; storage++) {
            var plans = new ArrayList<QueryPlan>();
            for (String line : Files.readAllLines(Golden.FOLDER.resolve("plans-" + storage + ".txt")))
                plans.add(JSON.readValue(line, QueryPlan.class));
            if (plans.getFirst().encodingVersion() == Formats.ENCODING) return plans;
        }
    }

    /** Frames that only pass between stages go to one writer, and what a disk may keep to the other. */
    private static CompiledQuery recording(QueryPlan plan, WireWriter passing, WireWriter kept) {
        CompiledQuery query = Engine.compile(plan);
        return Replaying.proxy(CompiledQuery.class, (_, maker, given) -> {
            Object made = maker.invoke(query, given);
            if (!(made instanceof SiteRunner || made instanceof StageRunner)) return made;
            WireWriter frames = plan.hasPassingFrames((int) given[0]) ? passing : kept;
            return Replaying.proxy(maker.getReturnType(), (_, method, arguments) -> {
                Object result = method.invoke(made, arguments);
                if (result instanceof byte[] frame) frames.bytes(frame);
                if (made instanceof StageRunner runner && method.getName().equals("advance"))
                    kept.bytes(runner.freeze().encode(0, 1));
                return result;
            });
        });
    }

    private static List<List<ReferenceRun.Input>> inputs() {
        var random = new Random(1);
        var windows = new ArrayList<List<ReferenceRun.Input>>();
        List<Planner.Declaration> streams = new SqlPlanner().plan(List.of(), STREAMS);
        for (int count : ROWS_OF_WINDOW) {
            long from = 1000 * (FIRST + windows.size());
            var inputs = new ArrayList<ReferenceRun.Input>();
            for (String place : List.of("asia/sin", "europe/ams", "europe/lon", "oceania/syd"))
                for (Planner.Declaration declared : streams) {
                    StreamDefinition stream = ((Planner.DeclaredStream) declared).stream();
                    Rows rows = rows(random, stream, from, stream.name().equals("m") ? count : (count + 19) / 20);
                    var batch = Batch.of("p" + random.nextInt(3), from, from + 1000, false, rows);
                    inputs.add(new ReferenceRun.Input(
                            place.split("/")[1], place.split("/")[0], stream.name(), List.of(batch)));
                }
            windows.add(inputs);
        }
        return windows;
    }

    private static Rows rows(Random random, StreamDefinition stream, long from, int count) {
        var rows = new Rows(stream.schema());
        for (int row = 0; row < count; row++) {
            rows.longs(0).add(from + random.nextInt(1000));
            for (int c = 1; c < stream.schema().size(); c++) {
                long n = random.nextInt(4) == 0 ? random.nextInt(100_000) : random.nextInt(12) - 3;
                var address = NetText.address((random.nextInt(4) == 0 ? "2001:%d:%d::%d" : "10.%d.%d.%d")
                        .formatted(random.nextInt(2), random.nextInt(40), random.nextInt(9)));
                if (random.nextInt(8) == 0) rows.column(c).addNull();
                else
                    switch (stream.schema().field(c).type().kind()) {
                        case BOOLEAN -> rows.longs(c).add(n & 1);
                        case BIGINT, TIMESTAMP, DECIMAL -> rows.longs(c).add(n);
                        case DOUBLE -> rows.longs(c).add(Double.doubleToLongBits(n / 7.0));
                        case VARCHAR ->
                            rows.texts(c)
                                    .add(
                                            n > 8
                                                    ? "t" + n
                                                    : List.of("", "a", "ab", "é", "\"")
                                                            .get((int) (n + 3) % 5));
                        case INET -> rows.nets(c).add(address);
                        case CIDR -> rows.nets(c).add(address.truncate(8 * random.nextInt(5)));
                    }
            }
        }
        return rows;
    }
}
