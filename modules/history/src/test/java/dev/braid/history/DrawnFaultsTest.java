package dev.braid.history;

import static dev.braid.history.TestCluster.MONTH;
import static dev.braid.history.TestCluster.START;
import static dev.braid.history.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.StreamDefinition;
import dev.braid.history.job.Unanswered;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Input expires while nodes fail in turn. Every answer is right or refused, and all is on two disks again afterwards. Add {@code -Dhistory.seed=N} for another run. */
class DrawnFaultsTest {
    private static final long FIRST = START + 600;

    /** With this retention a file of raw rows has one step, and nothing expires within the run. */
    private static final long STEP = 600, RETENTION = 20 * STEP;

    private static final List<String> NODES = List.of("a", "b", "c");

    /** The paths of each copy's files. */
    private static final List<String> COPIES = List.of(
            "a/(results|spool)/", "b/(results|spool)/", "a/rows/s/a/", "b/rows/s/a/", "b/rows/s/b/", "c/rows/s/b/");

    private enum Fault {
        RESTART,
        EMPTY_DISK,
        FLIPPED_BIT,
        MISSING_FILE,
        FAST_CLOCK
    }

    @TempDir
    Path directory;

    private final Random random = new Random(Long.getLong("history.seed", 1));

    @Test
    void everyAnswerIsRightOrRefusedAndRefusalsEnd() throws Exception {
        try (var cluster = new TestCluster(directory, TestCluster.version(1, TestCluster.COLUMNS, FIRST, MONTH))) {
            cluster.stream(
                    StreamDefinition.withDefaultGraces("s", TestLog.SCHEMA).withRetention(RETENTION, FIRST));
            cluster.readableFrom = FIRST;
            cluster.next = FIRST + STEP;
            NODES.forEach(cluster::start);
            var faults = new ArrayList<>(List.of(Fault.values()));
            faults.addAll(List.of(Fault.EMPTY_DISK, Fault.EMPTY_DISK));
            Collections.shuffle(faults, random);
            expireOnceOnTwoDisks(cluster);
            for (Fault fault : faults) {
                String node = pick(NODES);
                cluster.stop(node);
                inflict(fault, node, cluster);
                cluster.next += STEP;
                cluster.refills = new CompletableFuture<>();
                cluster.start(node);
                String asked = node.equals("c") ? "a" : node;
                answers(cluster, asked, FIRST);
                cluster.refills.complete(null);
                await(() -> answers(cluster, asked, FIRST));
                long from = random.nextLong(FIRST, cluster.next);
                await(() -> answers(cluster, asked, from));
                cluster.ownClocksAhead = 0;
                expireOnceOnTwoDisks(cluster);
            }
        }
    }

    private void inflict(Fault fault, String node, TestCluster cluster) throws IOException {
        Path file = pick(filesOf(
                pick(COPIES.stream().filter(copy -> copy.startsWith(node)).toList())));
        switch (fault) {
            case RESTART -> {}
            case EMPTY_DISK -> Scratch.deleteTree(directory.resolve(node));
            case MISSING_FILE -> Files.delete(file);
            case FAST_CLOCK -> cluster.ownClocksAhead = 2 * MONTH;
            case FLIPPED_BIT -> {
                byte[] bytes = Files.readAllBytes(file);
                bytes[random.nextInt(bytes.length)] ^= 1;
                Files.write(file, bytes);
            }
        }
    }

    /** False if the node refuses. A wrong answer fails the test. */
    private static boolean answers(TestCluster cluster, String node, long from) {
        long raw = LongStream.rangeClosed(from, cluster.next)
                .boxed()
                .flatMap(window -> Stream.of("a", "b").flatMap(trio -> TestLog.expected(trio, window).stream()))
                .filter(line -> line.endsWith("false"))
                .count();
        boolean hasResults = answers(
                cluster,
                node,
                "SELECT sum(n) FROM pings WHERE window_time >= to_timestamp(" + from + ")",
                LongStream.range(from, cluster.next).sum());
        return answers(cluster, node, "SELECT count(*) FROM s WHERE NOT late AND ts >= to_timestamp(" + from + ")", raw)
                && hasResults;
    }

    private static boolean answers(TestCluster cluster, String node, String sql, long right) {
        try {
            assertThat(cluster.ask(node, sql)).as(sql).containsExactly("" + right);
            return true;
        } catch (Unanswered refusal) {
            assertThat(refusal.why().status).as(refusal.reason()).isEqualTo(503);
            return false;
        }
    }

    private void expireOnceOnTwoDisks(TestCluster cluster) throws Exception {
        for (String copy : COPIES) await(() -> isWhole(copy, new Span(FIRST, cluster.next)));
        cluster.readableFrom = cluster.next;
    }

    private boolean isWhole(String copy, Span span) throws IOException {
        var sound = new ArrayList<Span>();
        try {
            for (Path file : filesOf(copy))
                if (Archive.checksumOf(file) == pieceOf(file).checksum())
                    sound.add(pieceOf(file).span());
        } catch (NoSuchFileException | UncheckedIOException _) {
            return false; // Its files are being replaced.
        }
        return span.without(sound).isEmpty();
    }

    private List<Path> filesOf(String copy) throws IOException {
        try (Stream<Path> files = Files.walk(directory.resolve(copy.substring(0, 1)))) {
            return files.filter(
                            file -> directory.relativize(file).toString().matches(copy + ".*") && pieceOf(file) != null)
                    .sorted(Comparator.comparing(Path::getFileName))
                    .toList();
        }
    }

    private static Piece pieceOf(Path file) {
        return Piece.named(file.getFileName().toString());
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
