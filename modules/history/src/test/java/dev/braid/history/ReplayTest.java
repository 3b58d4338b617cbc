package dev.braid.history;

import static dev.braid.history.TestCluster.MONTH;
import static dev.braid.history.TestCluster.START;
import static dev.braid.history.TestLog.LATENESS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.frame.Rows;
import dev.braid.frame.StreamDefinition;
import dev.braid.history.link.OnLoop;
import dev.braid.ingest.ExpiredWindows;
import dev.braid.ingest.SealedLog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.util.ExceptionUtils;

/** Raw history gives each window as the log did, or says that it can't. */
class ReplayTest {
    private static final long HOUR = 3600;

    @TempDir
    Path directory;

    @Test
    void aWindowHasTheRowsThatHadArrivedWithinItsLatenessUnlessAFileIsDamaged() throws Exception {
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(
                    StreamDefinition.withDefaultGraces("s", TestLog.SCHEMA).withRetention(MONTH, 0));
            cluster.next = START + HOUR + 200;
            ExpiredWindows history = cluster.start("a").expiredWindows();
            TestCluster.await(() -> cluster.logOf("a", "a").neededFrom.applyAsLong(Long.MAX_VALUE) == START + HOUR);

            // Around a batch of several row groups, and where the late rows are in no file yet.
            for (long from : List.of(START + 490, START + HOUR - 20))
                for (long lateness : List.of(0L, LATENESS - 1, LATENESS, LATENESS + 10))
                    for (long window = from; window < from + 20; window++) check(history, window, lateness);
            // Nothing can have arrived before the trio began.
            assertThat(read(history, START - 1, 0).orElseThrow().batches()).isEmpty();

            cluster.stop("a");
            cluster.readableFrom = START + HOUR;
            try (Stream<Path> files = Files.walk(directory.resolve("a"))) {
                for (Path file : files.filter(it -> it.getFileName().toString().startsWith(START + "-"))
                        .toList()) {
                    byte[] bytes = Files.readAllBytes(file);
                    bytes[100] ^= 1;
                    Files.write(file, bytes);
                }
            }
            assertThat(read(cluster.start("a").expiredWindows(), START, 0)).isEmpty();
        }
    }

    @Test
    void aFileThatWasCutOnItsWayFromAPeerIsReplayedLikeTheWhole() throws Exception {
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(
                    StreamDefinition.withDefaultGraces("s", TestLog.SCHEMA).withRetention(MONTH, 0));
            cluster.next = START + HOUR;
            cluster.start("b");
            TestCluster.await(() -> cluster.logOf("b", "a").neededFrom.applyAsLong(Long.MAX_VALUE) == START + HOUR);
            cluster.readableFrom = START + 505;
            History refilled = cluster.start("a");
            TestCluster.await(() -> cluster.logOf("a", "a").neededFrom.applyAsLong(Long.MAX_VALUE) == START + HOUR
                    && refilled.gaps() != null
                    && refilled.gaps().ofRows("a", "s").edges().isEmpty());
            for (long window = START + 498; window < START + 512; window++) {
                check(refilled.expiredWindows(), window, 0);
                check(refilled.expiredWindows(), window - LATENESS, LATENESS);
            }
        }
    }

    @Test
    void aBusyNodeDeniesNoWindow() throws Exception {
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(
                    StreamDefinition.withDefaultGraces("s", TestLog.SCHEMA).withRetention(MONTH, START + HOUR - 30));
            cluster.next = START + HOUR + 200;
            ExpiredWindows history = cluster.start("a").expiredWindows();
            TestCluster.await(() -> cluster.logOf("a", "a").neededFrom.applyAsLong(Long.MAX_VALUE) == START + HOUR);
            var timeouts = new AtomicInteger(5);
            cluster.beforeCallToLogs = () -> {
                if (Thread.currentThread().getName().equals("rows-replay") && timeouts.getAndDecrement() > 0)
                    throw ExceptionUtils.throwAsUncheckedException(new OnLoop.BusyException());
            };

            check(history, START + HOUR - 10, LATENESS);
            assertThat(timeouts).hasNegativeValue();
        }
    }

    private static void check(ExpiredWindows history, long window, long lateness) throws Exception {
        SealedLog.SealedWindow read = read(history, window, lateness).orElseThrow();
        boolean waits = lateness >= LATENESS;
        Stream<String> awaited = waits ? expected(window + LATENESS, true) : Stream.empty();

        assertThat(linesOf(read.batches().stream()))
                .isEqualTo(
                        Stream.concat(expected(window, false), awaited).sorted().toList());
        assertThat(linesOf(read.arrivals().stream().map(LateRows::batch)))
                .isEqualTo(
                        waits
                                ? List.of()
                                : expected(window + lateness, true).sorted().toList());
        assertThat(read.missingSources()).isEqualTo(window % 10 == 0 && !waits ? 1 : 0);
    }

    private static Stream<String> expected(long arrival, boolean late) {
        String end = ",a,region-a," + late;
        return TestLog.expected("a", arrival).stream()
                .filter(line -> line.endsWith(end))
                .map(line -> line.replace(end, ""));
    }

    private static List<String> linesOf(Stream<Batch> batches) {
        return batches.flatMap(batch -> {
                    var rows = new Rows(TestLog.SCHEMA);
                    batch.appendTo(rows);
                    return IntStream.range(0, rows.size()).mapToObj(row -> TestLog.csvOf(rows, row) + batch.source());
                })
                .sorted()
                .toList();
    }

    private static Optional<SealedLog.SealedWindow> read(ExpiredWindows history, long window, long lateness)
            throws Exception {
        var reply = new CompletableFuture<Optional<SealedLog.SealedWindow>>();
        history.read(
                new ExpiredWindows.Read("a", "s", window, lateness),
                read -> reply.complete(Optional.of(read)),
                () -> reply.complete(Optional.empty()));
        return reply.get(1, TimeUnit.MINUTES);
    }
}
