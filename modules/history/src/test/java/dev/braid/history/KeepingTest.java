package dev.braid.history;

import static dev.braid.history.TestCluster.COLUMNS;
import static dev.braid.history.TestCluster.MONTH;
import static dev.braid.history.TestCluster.START;
import static dev.braid.history.TestCluster.await;
import static dev.braid.history.TestCluster.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.catalog.Query;
import dev.braid.catalog.TextColumnKind;
import dev.braid.history.ask.Asker;
import dev.braid.history.ask.Question;
import dev.braid.history.ask.Questions;
import dev.braid.history.job.Caps;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import java.io.File;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** History has each window that consoles got exactly once, whatever happens to a node's files. */
class KeepingTest {
    private static final long HOUR = 3600;
    private static final Query FIRST = version(1, COLUMNS, START, MONTH);

    @TempDir
    Path directory;

    @Test
    void aDayBecomesOneFileThatAnotherEngineReadsAndACrashInBetweenRepeatsNothing() throws Exception {
        try (var cluster = new TestCluster(directory, FIRST)) {
            cluster.next = START + 605;
            cluster.start("a");
            awaitFiles("a", span(0, 600));
            Path replaced = files("a").getFirst();
            byte[] bytes = Files.readAllBytes(replaced);

            cluster.next = START + 3 * HOUR + 5;
            awaitFiles("a", span(0, 2 * HOUR), span(2 * HOUR, 3 * HOUR));
            await(() -> files("a").stream().allMatch(file -> file.toString().endsWith(".parquet")));
            try (var other = DriverManager.getConnection("jdbc:duckdb:");
                    var rows = other.createStatement()
                            .executeQuery("SELECT count(*), max(window_row) FROM '" + directory
                                    + "/a/results/pings/*/*.parquet' WHERE window_date = '2027-01-01'")) {
                rows.next();
                assertThat(List.of(rows.getLong(1), rows.getLong(2))).containsExactly(4 * HOUR, 2L);
            }

            cluster.stop("a");
            Files.createDirectories(replaced.getParent());
            Files.write(replaced, bytes);
            cluster.readableFrom = cluster.next - 60;
            cluster.start("a");
            assertHasEachWindowOnce(cluster, "a", START);
        }
    }

    @Test
    void aNodeSaysWhatItLacksAndFetchesItOnceAPeerIsBack() throws Exception {
        try (var cluster = new TestCluster(directory, FIRST)) {
            cluster.next = START + 600;
            cluster.start("b");
            awaitFiles("b", span(0, 600));
            cluster.stop("b");
            cluster.next = START + 3 * HOUR;
            cluster.start("a");
            awaitFiles("a", span(0, 2 * HOUR), span(2 * HOUR, 3 * HOUR));
            cluster.stop("a");

            cluster.readableFrom = cluster.next;
            cluster.start("b");
            String gap = "window_time NOT BETWEEN '2027-01-01T22:10:00Z' AND '2027-01-02T00:59:59Z'";
            for (String reaching : List.of(
                    "SELECT count(*) FROM pings",
                    "SELECT 1 FROM pings WHERE window_time <= '2027-01-01 22:10:00' AND n = 5",
                    "SELECT 1 FROM pings WHERE window_time < '2027-01-01 22:10:00' OR n = 5",
                    "SELECT (SELECT max(n) FROM pings) FROM pings WHERE " + gap,
                    "SELECT 1 FROM pings p, pings q WHERE p." + gap,
                    "SELECT 1 FROM range(3) LEFT JOIN pings p ON n = range WHERE p.window_time IS NULL"))
                assertThatThrownBy(() -> cluster.ask("b", reaching))
                        .as(reaching)
                        .hasMessageContaining(gap);
            assertThat(cluster.ask("b", "SELECT count(*) FROM pings WHERE n > 0 AND " + gap))
                    .containsExactly("600");
            assertThat(
                            cluster.ask(
                                    "b",
                                    "SELECT count(*) FROM pings p WHERE date_trunc('hour', p.window_time) > now() + INTERVAL '99 years'"))
                    .containsExactly("0");

            cluster.start("a");
            awaitFiles("b", span(0, 2 * HOUR), span(2 * HOUR, 3 * HOUR));
            assertHasEachWindowOnce(cluster, "b", START);

            cluster.stop("a");
            Scratch.deleteTree(directory.resolve("a"));
            cluster.start("a");
            awaitFiles("a", span(0, 2 * HOUR), span(2 * HOUR, 3 * HOUR));
            cluster.stop("a");
            Path damaged = files("a").getFirst();
            byte[] bytes = Files.readAllBytes(damaged);
            bytes[100] ^= 1;
            Files.write(damaged, bytes);
            cluster.start("a");
            await(() -> Files.exists(directory.resolve("a/spool/pings/damaged")));
            awaitFiles("a", span(0, 2 * HOUR), span(2 * HOUR, 3 * HOUR));
            assertHasEachWindowOnce(cluster, "a", START);
        }
    }

    @Test
    void rowsExpireToTheSecondAndFilesSoonAfterButNotByAWrongClock() throws Exception {
        try (var cluster = new TestCluster(directory, version(1, COLUMNS, START, 120))) {
            cluster.next = START + 120;
            cluster.start("a");
            awaitFiles("a", span(0, 60), span(60, 120));
            cluster.readableFrom = START + 120;
            cluster.clockAhead = MONTH;
            assertThat(cluster.ask("a", "SELECT count(*) FROM pings WHERE window_time < '2027-01-01T22:02:00Z'"))
                    .containsExactly("240");
            cluster.clockAhead = 0;
            assertHasEachWindowOnce(cluster, "a", START);
            cluster.next = START + 215;
            assertHasEachWindowOnce(cluster, "a", START + 95);
            awaitFiles("a", span(60, 120), span(120, 180));
        }
    }

    @Test
    void aReplacementKeepsThePastButNotWhatThisNodeGaveBeyondTheCutAndADropKeepsNothing() throws Exception {
        try (var cluster = new TestCluster(directory, FIRST)) {
            cluster.next = START + 120;
            cluster.start("a");
            awaitFiles("a", span(0, 120));
            cluster.stop("a");

            Query second =
                    version(2, "n BIGINT, note VARCHAR", START + 100, MONTH).succeeding(FIRST, 0);
            cluster.versions(FIRST.endingAt(START + 100, null), second);
            cluster.readableFrom = START + 100;
            cluster.rows = window -> "[{\"n\":" + window + ",\"note\":\"new\"}]";
            cluster.start("a");
            awaitFiles("a", span(0, 100), span(100, 120));
            cluster.versions(second);
            assertThat(cluster.ask("a", "SELECT count(prefix), count(note), count(*) FROM pings"))
                    .containsExactly("100|20|220");

            cluster.versions(version(3, "n BIGINT", START + 110, MONTH));
            assertThat(cluster.ask("a", "SELECT count(*) FROM pings")).containsExactly("10");
            awaitFiles("a", span(110, 120));
            cluster.versions();
            await(() -> files("a").isEmpty());
        }
    }

    @Test
    void aColumnThatChangesItsTypeIsAnotherColumn() throws Exception {
        try (var cluster = new TestCluster(directory, FIRST)) {
            cluster.next = START + 60;
            cluster.start("a");
            awaitFiles("a", span(0, 60));
            String columns = "n TIMESTAMP, window_time BIGINT, window_time_ BIGINT";
            cluster.versions(version(2, columns, START + 60, MONTH).succeeding(FIRST, 0));
            cluster.rows = _ -> "[{\"n\":0,\"window_time\":1,\"window_time_\":2}]";
            cluster.next = START + 61;
            assertThat(cluster.ask(
                            "a", "SELECT max(n), max(n_bigint), max(window_time_), max(window_time__) FROM pings"))
                    .containsExactly("1970-01-01 00:00:00+00|" + (START + 59) + "|1|2");
        }
    }

    @Test
    void oneThatHasBeenBothTextAndAddressIsTextWhileEitherIsKept() throws Exception {
        Query texts = version(1, "at VARCHAR", START, MONTH);
        try (var cluster = new TestCluster(directory, texts)) {
            cluster.rows = window -> window < START + 60 ? "[{\"at\":\"lisbon\"}]" : "[{\"at\":\"10.0.0.1\"}]";
            cluster.next = START + 60;
            cluster.start("a");
            awaitFiles("a", span(0, 60));
            Query addresses = version(2, "at INET", START + 60, MONTH).succeeding(texts, 0);
            cluster.versions(TextColumnKind.bequeath(texts.endingAt(START + 60, null), addresses, START));
            cluster.next = START + 61;
            assertThat(cluster.ask("a", "SELECT at, count(*) FROM pings GROUP BY 1 ORDER BY 1"))
                    .containsExactly("10.0.0.1|1", "lisbon|60");
        }
    }

    @Test
    void addressesStayAddressesWhenAReplacementLacksTheirColumn() throws Exception {
        Query first = version(1, "target INET", START, MONTH);
        try (var cluster = new TestCluster(directory, first)) {
            cluster.rows = window -> window < START + 60 ? "[{\"target\":\"10.0.0.30\"}]" : "[{\"other\":1}]";
            cluster.next = START + 60;
            cluster.start("a");
            awaitFiles("a", span(0, 60));
            Query ended = first.endingAt(START + 60, null);
            Query second = version(2, "other BIGINT", START + 60, MONTH).succeeding(first, 0);
            cluster.next = START + 60;
            String question = "SELECT count(*) FROM pings WHERE target BETWEEN '10.0.0.5' AND '10.0.0.200'";
            cluster.versions(ended, second);
            assertThat(cluster.ask("a", question)).containsExactly("60");
            cluster.versions(TextColumnKind.bequeath(ended, second, START));
            assertThat(cluster.ask("a", question)).containsExactly("60");
        }
    }

    @Test
    void aCutOffNodeAnswersOnlyFromAQueryThatStillGivesItWindowsOrSaysWhereThoseEnd() {
        try (var cluster = new TestCluster(directory, FIRST)) {
            cluster.next = START + 30;
            cluster.start("a");
            String past = "SELECT count(*) FROM pings WHERE window_time < '2027-01-01T22:00:30Z'";
            cluster.oldCatalogs.put("a", cluster.catalog);
            assertThat(cluster.ask("a", past)).containsExactly("60");
            cluster.clockAhead = 10;
            assertThatThrownBy(() -> cluster.ask("a", past)).hasMessageContaining("may have been dropped");
            assertThat(cluster.answer("a", "SELECT count(*) FROM pings", Asker.STAFF)
                            .remarks()
                            .stale())
                    .containsOnlyKeys("pings");
            cluster.oldCatalogs.clear();
            assertThat(cluster.ask("a", past)).containsExactly("60");
        }
    }

    @Test
    void aNodeThatHasFallenBehindSaysFromWhenItHasNothing() {
        try (var cluster = new TestCluster(directory, FIRST)) {
            cluster.next = START + 30;
            cluster.clockAhead = 5;
            cluster.caps = new Caps(256 << 20, 2, Duration.ofSeconds(60), Duration.ofSeconds(1));
            cluster.start("a");
            String before = "window_time < '2027-01-01T22:00:30Z'";
            String count = "SELECT count(*) FROM pings WHERE ";
            for (String past : List.of(
                    "window_time < date_trunc('second', now())",
                    "window_time < now() - INTERVAL '1 s'",
                    "extract(second FROM window_time) = 31",
                    "window_time <= '2027-01-01T22:00:30Z'"))
                assertThatThrownBy(() -> cluster.ask("a", count + past)).hasMessageContaining(before);
            assertThat(cluster.ask("a", count + before)).containsExactly("60");
            assertThat(cluster.answer("a", count + before, Asker.STAFF)
                            .remarks()
                            .stale())
                    .isEmpty();
        }
    }

    @Test
    void aQuestionUpToThePresentSaysWhereAStaleQueryEnds() {
        try (var cluster = new TestCluster(directory, FIRST)) {
            cluster.next = START + 30;
            cluster.clockAhead = 5;
            cluster.caps = new Caps(256 << 20, 2, Duration.ofSeconds(60), Duration.ofDays(1));
            cluster.start("a");
            for (String present : List.of("true", "window_time <= now()", "window_time <= now() - INTERVAL '0.2 s'")) {
                String sql = "SELECT count(*) FROM pings WHERE " + present;
                assertThat(cluster.ask("a", sql)).containsExactly("60");
                assertThat(cluster.answer("a", sql, Asker.STAFF).remarks().stale())
                        .containsExactly(Map.entry("pings", START + 30));
            }
        }
    }

    @Test
    void aQuestionWaitsForTheWindowsThatHadEndedWhenItCame() throws Exception {
        try (var cluster = new TestCluster(directory, FIRST)) {
            cluster.next = START + 30;
            History history = cluster.start("a");
            assertHasEachWindowOnce(cluster, "a", START);
            cluster.clockAhead = 4;
            Question question = history.questions()
                    .ask(
                            "SELECT DISTINCT window_time FROM pings WHERE window_time < now() - INTERVAL '1 s'",
                            Questions.Wanted.ROWS,
                            Asker.STAFF);
            assertThat(cluster.ask("a", "SELECT count(*) FROM pings WHERE window_time < now() - INTERVAL '4 s'"))
                    .containsExactly("60");
            assertThat(question.answer).isNotDone();
            cluster.next += 4;
            assertThat(question.answer.get().rowCount()).isEqualTo(33);
        }
    }

    @Test
    void aNewClusterLeavesAnEarlierOnesFilesWhole() throws Exception {
        try (var cluster = new TestCluster(directory, FIRST)) {
            cluster.next = START + 120;
            cluster.start("a");
            awaitFiles("a", span(0, 120));
            cluster.stop("a");
            Path old = files("a").getFirst().getFileName();

            cluster.clusterId++;
            cluster.versions(version(1, COLUMNS, START + 600, MONTH));
            cluster.readableFrom = START + 600;
            cluster.next = START + 660;
            cluster.start("a");
            awaitFiles("a", span(600, 660));
            assertHasEachWindowOnce(cluster, "a", START + 600);
            assertThat(walk(directory.resolve("a").toFile()))
                    .anyMatch(file -> file.toString().contains("/former-") && file.endsWith(old));
        }
    }

    @Test
    void aQueryWithoutARetentionCostsNothingUntilItIsAskedAbout() {
        try (var cluster = new TestCluster(directory, version(1, COLUMNS, START, 0))) {
            cluster.next = START + 500;
            cluster.readableFrom = START + 17;
            cluster.amend(List.of(), START + 17);
            cluster.start("a");
            assertThat(directory).isEmptyDirectory();
            assertHasEachWindowOnce(cluster, "a", START + 17);
        }
    }

    @Test
    void resultsAreHeldFromTheFirstWindowThatIsInNoFile() throws Exception {
        try (var cluster = new TestCluster(directory, FIRST)) {
            cluster.next = START + 67;
            cluster.start("a");
            await(() -> cluster.savedBefore.applyAsLong(FIRST.id()) == START + 60);
            assertThat(cluster.savedBefore.applyAsLong(FIRST.id() + 1)).isZero();
        }
    }

    @Test
    void aGapIsReportedUntilItsFileHasCome() throws Exception {
        try (var cluster = new TestCluster(directory, FIRST)) {
            cluster.next = START + 60;
            cluster.start("a");
            awaitFiles("a", span(0, 60));
            cluster.stop("a");
            cluster.readableFrom = cluster.next;
            History empty = cluster.start("b");
            await(() -> empty.gaps() != null && !empty.warnings().isEmpty());
            assertThat(empty.gaps().ofQuery("pings").edges()).containsExactly(0L, START + 60);
            cluster.start("a");
            await(() -> empty.gaps().ofQuery("pings").edges().isEmpty()
                    && empty.warnings().isEmpty());
        }
    }

    @Test
    void aClockThatJumpsAheadTakesNothingFromAQueryThatHasEnded() throws Exception {
        try (var cluster = new TestCluster(directory, FIRST)) {
            cluster.next = START + 60;
            cluster.start("a");
            awaitFiles("a", span(0, 60));
            cluster.stop("a");
            // The pass that takes this file of an earlier query has judged the other too.
            Path kept = files("a").getFirst();
            Files.copy(kept, kept.resolveSibling(new Piece(span(-60, 0), 0, 0, 0, Piece.Format.JSONL).name()));
            cluster.endedBecause = "it failed";
            cluster.clockAhead = 2 * MONTH;
            cluster.start("a");
            await(() -> files("a").size() < 2);
            cluster.stop("a");
            assertThat(files("a")).containsExactly(kept);
        }
    }

    @Test
    void aLogOnAnotherVolumeTakesNoRoomFromHistory() throws Exception {
        Path memory = Path.of("/dev/shm");
        assumeTrue(Files.isWritable(memory) && !Files.getFileStore(memory).equals(Files.getFileStore(directory)));
        Path volume = Files.createTempDirectory(memory, "log");
        try (var sparse = new RandomAccessFile(volume.resolve("segment").toFile(), "rw")) {
            sparse.setLength(1L << 50);
            Files.createSymbolicLink(directory.resolve("ingest"), volume);
            assertThat(new Archives(directory.resolve("history")).hasRoom()).isTrue();
        } finally {
            Scratch.deleteTree(volume);
        }
    }

    @Test
    void aFileThatCannotBeReadCountsAsLackingUntilItCan() throws Exception {
        var archives = new Archives(directory.resolve("a"));
        archives.belongTo(1);
        Archive archive = archives.of("pings");
        Path file = Files.writeString(directory.resolve("file"), "rows");
        var piece = new Piece(span(0, 60), 1, 0, Archive.checksumOf(file), Piece.Format.JSONL);
        archive.install(file, piece, List.of());
        Files.move(archive.pathOf(piece), file);
        Files.createDirectory(archive.pathOf(piece));
        assertThat(archive.verify(piece)).isFalse();
        archive.scrub();
        assertThat(archive.pieces()).isEmpty();
        Files.move(file, archive.pathOf(piece), StandardCopyOption.REPLACE_EXISTING);
        archive.scrub();
        assertThat(archive.pieces()).containsExactly(piece);
    }

    private static void assertHasEachWindowOnce(TestCluster cluster, String node, long from) {
        long windows = cluster.next - from;
        assertThat(cluster.ask(node, """
                        SELECT count(*), count(DISTINCT window_time), min(nullif(n, 0)), max(n),
                            count(*) FILTER (n = epoch(window_time) AND prefix = ('10.0.' || n % 7 || '.0/24')::cidr)
                        FROM pings"""))
                .containsExactly(2 * windows + "|" + windows + "|" + from + "|" + (cluster.next - 1) + "|" + windows);
    }

    private static Span span(long from, long to) {
        return new Span(START + from, START + to);
    }

    private void awaitFiles(String node, Span... spans) throws Exception {
        await(() ->
                files(node).stream().map(file -> pieceOf(file).span()).toList().equals(List.of(spans)));
    }

    private List<Path> files(String node) {
        return Stream.of("results", "spool")
                .flatMap(part -> walk(directory.resolve(node).resolve(part).toFile()))
                .filter(file -> pieceOf(file) != null)
                .sorted(Comparator.comparing(Path::getFileName))
                .toList();
    }

    /** Files come and go meanwhile, which {@link Files#walk} takes for an error. */
    private static Stream<Path> walk(File file) {
        return file.listFiles() instanceof File[] children
                ? Arrays.stream(children).flatMap(KeepingTest::walk)
                : Stream.of(file.toPath());
    }

    private static Piece pieceOf(Path file) {
        return Piece.named(file.getFileName().toString());
    }
}
