package dev.braid.control;

import com.fasterxml.jackson.databind.deser.std.NullifyingDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.braid.control.witness.Testimony;
import com.fasterxml.jackson.annotation.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.introspect.*;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import dev.braid.catalog.*;
import dev.braid.cluster.*;
import dev.braid.control.catalog.*;
import dev.braid.control.consensus.*;
import dev.braid.control.health.NodeReport;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.Callable;
import java.util.stream.*;

/** With "write FILE", times a large catalog and a report, and stores the catalog. With "open FILE", times its first reading. */
public class CodecCost {
    @JsonDeserialize(using = NullifyingDeserializer.class)
    interface Skipped {}

    public static void main(String[] words) throws Exception {
        var json = new ObjectMapper().addMixIn(Testimony.class, Skipped.class);
        json.readTree("{}");
        if (words[0].equals("open")) {
            byte[] stored = Files.readAllBytes(Path.of(words[1]));
            System.out.printf("first open %.0f ms%n", micros(1, 0, () -> EncodedCatalog.apply(null, stored)) / 1000);
            return;
        }
        Topology topology = Maps.topology(250, 4, 50);
        List<NodeId> members = Members.founding(topology);
        String sql = IntStream.range(0, 50).mapToObj(i -> "regional:q" + i).collect(Collectors.joining(" ", "stream:pings ", ""));
        var first = EncodedCatalog.first(7, InitialCatalog.plan(ClusterFile.of(topology, new byte[32], sql), new Plans(), members.getFirst(), 0)
                .build(members, members.getFirst(), 1_800_000_000L));
        Files.write(Path.of(words[1]), first.changesSince(0));
        var draft = new Draft(first.state());
        Replica old = draft.replicas.getFirst();
        draft.begin(new Move(List.of(new ReplicaId(old.partition(), members.getLast())), List.of(ReplicaId.of(old)), Move.Cause.REPAIR, "it is down", 1));
        ClusterState moved = draft.toState();
        byte[] step = first.next(moved).stepFrom(first);
        System.out.printf("whole %d bytes; a move %d bytes, %.0f us to make, %.0f us to apply%n", first.changesSince(0).length, step.length,
                warm(() -> first.next(moved)), warm(() -> EncodedCatalog.apply(first, step)));

        String replica = "{'partition':{'query':3,'stage':1,'zone':'asia','slices':1},'nextWindow':1800000000,'digests':{},'workNanosPerWindow':900000,"
                + "'inputBytesPerWindow':40000,'outputBytesPerWindow':900,'stateBytes':2000000,'safeBeforeWindow':1800000000,'checkpoints':[]}";
        NodeReport report = json.readValue(("{'version':90,'wallMillis':1800000000000,'loadPercent':30,'fenced':[],'freeDiskBytes':90000000000,"
                + "'sealedBefore':{'asia1':1800000000},'replicas':[" + replica + "],'keptCheckpoints':[],'standings':[],'heapBytes':2000000000,'upMillis':9000000,"
                + "'testimonies':[],'notStoring':[],'keptFrom':{'asia1':1800000000},'settledTrios':[],'release':'0.5.0','buckets':{},'hardware':{'machine':1234567890123456789}}")
                .replace('\'', '"'), NodeReport.class);
        Class<?> codec = Class.forName("dev.braid.control.health.ReportCodec");
        var write = codec.getDeclaredMethod("write", NodeReport.class);
        var read = codec.getDeclaredMethod("read", byte[].class);
        write.setAccessible(true);
        read.setAccessible(true);
        compare("by hand", ((byte[]) write.invoke(null, report)).length, () -> read.invoke(null, write.invoke(null, report)));
        ObjectMapper named = new SmileMapper().addMixIn(Testimony.class, Skipped.class);
        ObjectMapper arrays = SmileMapper.builder().addMixIn(Testimony.class, Skipped.class).annotationIntrospector(new JacksonAnnotationIntrospector() {
            @Override
            public JsonFormat.Value findFormat(Annotated what) {
                return what instanceof AnnotatedClass && what.getRawType().isRecord() ? JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY) : null;
            }
        }).build();
        for (ObjectMapper smile : List.of(named, arrays))
            compare(smile == named ? "with names" : "as arrays", smile.writeValueAsBytes(report).length, () -> smile.readValue(smile.writeValueAsBytes(report), NodeReport.class));
    }

    static void compare(String how, int bytes, Callable<?> both) throws Exception {
        both.call();
        System.out.printf("a report %s: %d bytes, %.0f us at 20 a second, %.1f us in a loop%n", how, bytes, micros(100, 50, both), warm(both));
    }

    static double warm(Callable<?> work) throws Exception {
        for (long end = System.nanoTime() + 3_000_000_000L; System.nanoTime() < end; ) work.call();
        return micros(1000, 0, work);
    }

    static double micros(int times, int restMillis, Callable<?> work) throws Exception {
        var threads = ManagementFactory.getThreadMXBean();
        long nanos = 0;
        for (int i = 0; i < times; i++) {
            if (restMillis > 0) Thread.sleep(restMillis);
            nanos -= threads.getCurrentThreadCpuTime();
            work.call();
            nanos += threads.getCurrentThreadCpuTime();
        }
        return nanos / 1e3 / times;
    }
}
