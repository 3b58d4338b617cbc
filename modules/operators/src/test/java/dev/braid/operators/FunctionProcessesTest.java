package dev.braid.operators;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Net;
import dev.braid.frame.Type;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.function.FunctionCaller;
import dev.braid.operators.function.FunctionCalls;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.UserFunction;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
public class FunctionProcessesTest {
    private static final String RAN_HERE = "braid.test.ranHere";

    public enum Mood {
        CALM;

        static {
            System.setProperty(RAN_HERE, "an annotation's enum");
        }
    }

    @Retention(RetentionPolicy.RUNTIME)
    public @interface Marked {
        Mood value();
    }

    public static class Base {
        @UserFunction
        @Marked(Mood.CALM)
        public static long pid(long unused) {
            return ProcessHandle.current().pid();
        }
    }

    public static final class Functions extends Base {
        static {
            System.setProperty(RAN_HERE, "an initialiser");
        }

        @UserFunction
        public static String describe(long number, double ratio, boolean truth, String text, Net net) {
            if (number % 97 == 0) LockSupport.parkNanos(25_000_000);
            return number % 5 == 0 ? null : number + " " + ratio + truth + net.length() + text;
        }

        @UserFunction
        public static long misbehave(String way) throws IOException, InterruptedException {
            switch (way) {
                case "exit" -> System.exit(3);
                case "halt" -> Runtime.getRuntime().halt(0);
                case "exit aside" ->
                    Thread.ofPlatform().start(() -> System.exit(0)).join();
                case "signal" ->
                    new ProcessBuilder("sh", "-c", "kill $PPID; sleep 60")
                            .start()
                            .waitFor();
                case "recurse" -> deep(1);
                case "hoard" -> {
                    var kept = new ArrayList<long[]>();
                    while (kept.size() < 1000) kept.add(new long[1 << 17]);
                }
                case "hang" -> Thread.sleep(Long.MAX_VALUE);
                default -> {
                    if (Files.deleteIfExists(Path.of(way))) Runtime.getRuntime().halt(1);
                }
            }
            return 7;
        }

        @UserFunction
        public static long slowlyToAnExit(long row) throws IOException {
            LockSupport.parkNanos(row < 190 ? 1_000_000 : 0);
            if (row < 200) return row;
            Files.writeString(diary(ProcessHandle.current().parent().orElseThrow()), "x", CREATE, APPEND);
            System.exit(3);
            return row;
        }

        private static long deep(long depth) {
            return depth == 0 ? 0 : deep(depth + 1) + 1;
        }
    }

    public static final class ExitsAtOnce {
        static {
            System.exit(3);
        }

        @UserFunction
        public static long same(long value) {
            return value;
        }
    }

    @Test
    void noneOfAUsersCodeRunsHere() {
        assertThat(call("Functions", "pid", Expr.of(1)))
                .isNotNull()
                .isNotEqualTo(ProcessHandle.current().pid());
        assertThat(System.getProperty(RAN_HERE)).isNull();
    }

    @Test
    void everyRowGetsItsOwnResultThoughAChunkTakesSeveralRequests() {
        var random = new SplittableRandom(1);
        List<Type> types = List.of(Type.BIGINT, Type.DOUBLE, Type.BOOLEAN, Type.VARCHAR, Type.CIDR);
        Vector[] columns =
                types.stream().map(type -> Vector.of(type).reset(Chunk.ROWS)).toArray(Vector[]::new);
        var wanted = new ArrayList<String>();
        for (int row = 0; row < Chunk.ROWS; row++) {
            long number = random.nextLong();
            double ratio = random.nextDouble();
            boolean truth = random.nextBoolean();
            String text = "é😀\0".repeat(random.nextInt(10) == 0 ? 1 << random.nextInt(15) : 1);
            var net = new Net(0, 0, random.nextInt(33));
            Object[] values = {number, ratio, truth, text, net};
            if (random.nextInt(10) == 0) values[random.nextInt(values.length)] = null;
            for (int i = 0; i < values.length; i++) Boxes.set(columns[i], row, values[i]);
            String result = number + " " + ratio + truth + net.length() + text;
            boolean isNull = Arrays.asList(values).contains(null)
                    || number % 5 == 0
                    || result.length() > FunctionCalls.MOST_CHARS;
            wanted.add(isNull ? null : result);
        }
        List<Expr> args = IntStream.range(0, types.size())
                .<Expr>mapToObj(i -> new Expr.Ref(i, types.get(i)))
                .toList();
        long cpuNanos = FunctionCalls.threadCpuNanos();

        Vector out = new Evaluator(
                        List.of(new Expr.UserCall(named("Functions"), "describe", args, Type.VARCHAR)), () -> 0)
                .evaluate(new Chunk(columns, Chunk.ROWS))
                .column(0);

        assertThat(IntStream.range(0, Chunk.ROWS).mapToObj(row -> Boxes.get(out, row)))
                .containsExactlyElementsOf(wanted);
        assertThat(FunctionCalls.threadCpuNanos()).isGreaterThan(cpuNanos);
    }

    @Test
    void oneDeathCostsNothing(@TempDir Path folder) throws IOException {
        Path fuse = Files.createFile(folder.resolve("fuse"));
        assertThat(misbehave(fuse.toString())).isEqualTo(7L);
        assertThat(fuse).doesNotExist();
    }

    @Test
    void aProcessThatIsSlowToStartCostsTheCallNoneOfItsTime(@TempDir Path folder) throws IOException {
        String home = System.getProperty("java.home");
        Path java = Files.createDirectory(folder.resolve("bin")).resolve("java");
        Files.writeString(java, "#!/bin/sh\nsleep 6\nexec '" + home + "/bin/java' \"$@\"\n");
        assertThat(java.toFile().setExecutable(true)).isTrue();
        // The first try dies, so that the second needs a new process.
        Path fuse = Files.createFile(folder.resolve("fuse"));
        System.setProperty("java.home", folder.toString());
        try {
            assertThat(misbehave(fuse.toString())).isEqualTo(7L);
        } finally {
            System.setProperty("java.home", home);
        }
    }

    @Test
    void aRowIsTriedTwiceThoughThoseBeforeItTakeManyTurns() throws IOException {
        Vector rows = Vector.of(Type.BIGINT).reset(Chunk.ROWS);
        Arrays.setAll(rows.values(), row -> row);
        var call = new Expr.UserCall(
                named("Functions"), "slowlyToAnExit", List.of(new Expr.Ref(0, Type.BIGINT)), Type.BIGINT);
        Path diary = diary(ProcessHandle.current());
        try {
            assertThatThrownBy(() ->
                            new Evaluator(List.of(call), () -> 0).evaluate(new Chunk(new Vector[] {rows}, Chunk.ROWS)))
                    .isInstanceOf(FunctionExitException.class);
            assertThat(diary).hasContent("xx");
        } finally {
            Files.deleteIfExists(diary);
        }
    }

    private static Path diary(ProcessHandle tests) {
        return Path.of(System.getProperty("java.io.tmpdir"), "function-exits-" + tests.pid());
    }

    @Test
    void onlyACallsOwnActIsBlamedOnItsArguments() {
        for (String way : List.of("exit", "halt"))
            assertThatThrownBy(() -> misbehave(way), way).isInstanceOf(FunctionExitException.class);
        assertThatThrownBy(() -> misbehave("recurse")).isInstanceOf(EndlessRecursionException.class);
        for (String way : List.of("exit aside", "signal", "hoard"))
            assertThatThrownBy(() -> misbehave(way), way).isExactlyInstanceOf(QueryLimitException.class);
        assertThatThrownBy(() -> call("ExitsAtOnce", "same", Expr.of(1)))
                .isExactlyInstanceOf(QueryLimitException.class)
                .hasMessageContaining("as its class was loaded");
    }

    @Test
    void aQuerysCallsThatHangLeaveOthersRoomAndEndWithIt() {
        var query = new FunctionCaller();
        var stopped = new AtomicBoolean();
        int poolSize = Math.max(8, Runtime.getRuntime().availableProcessors());
        try (var threads = Executors.newCachedThreadPool()) {
            List<CompletableFuture<Object>> hung = IntStream.range(0, 2 * poolSize)
                    .mapToObj(_ -> CompletableFuture.supplyAsync(
                            () -> query.run(stopped::get, () -> misbehave("hang")), threads))
                    .toList();
            try {
                // A statement makes no long call, and by its end the query has begun one.
                assertThatThrownBy(() -> misbehave("hang")).hasMessageContaining("did not return within 5 s");
                assertThat(new FunctionCaller().run(() -> false, () -> misbehave("no such file")))
                        .isEqualTo(7L);
                assertThat(hung).noneMatch(CompletableFuture::isDone);
                assertThat(ProcessHandle.current()
                                .children()
                                .filter(ProcessHandle::isAlive)
                                .count())
                        .isLessThanOrEqualTo(poolSize);
            } finally {
                stopped.set(true);
            }
            for (var call : hung) assertThatThrownBy(call::join).hasCauseInstanceOf(QueryLimitException.class);
        }
    }

    private static Object misbehave(String way) {
        return call("Functions", "misbehave", new Expr.Literal(way, Type.VARCHAR));
    }

    private static Object call(String owner, String method, Expr argument) {
        var call = new Expr.UserCall(named(owner), method, List.of(argument), Type.BIGINT);
        return Boxes.get(
                new Evaluator(List.of(call), () -> 0)
                        .evaluate(new Chunk(new Vector[0], 1))
                        .column(0),
                0);
    }

    private static String named(String nested) {
        return FunctionProcessesTest.class.getName() + "$" + nested;
    }
}
