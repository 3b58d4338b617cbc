package dev.braid.history.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Schema;
import dev.braid.history.job.Damaged;
import dev.braid.history.job.Job;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Span;
import dev.braid.history.store.SpoolWriter;
import dev.braid.history.sums.BlockSums;
import dev.braid.results.ResultWindow;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file is wrong only while DuckDB reads it, and sound before and after. A job gets the right answer, or learns of the damage. */
class MisreadTest {
    private static final String DAMAGE = "damage";
    private static final Span SPAN = new Span(0, 300);

    private final Random random = new Random(60);
    private Path directory;
    private Database database;

    private interface Fault {
        AutoCloseable begin() throws IOException;
    }

    @BeforeEach
    void open(@TempDir Path root) throws Exception {
        Path real = Files.createDirectory(root.resolve("rëal"));
        directory = Files.createSymbolicLink(root.resolve("it's \"ödd\""), real);
        database = new Database(256 << 20, 2);
        database.execute("SET parquet_metadata_cache = false");
        FileCalls.install();
    }

    @AfterEach
    void close() throws SQLException {
        database.close();
    }

    @Test
    void noBitOfParquetIsBelievedAndUnreadOnesCostNothing() throws Exception {
        Path file = directory.resolve(new Piece(SPAN, 1, 0, 0, Piece.Format.PARQUET).name());
        try (JobFiles files = JobFiles.begin(true)) {
            writeParquet(file);
            BlockSums.addTo(file, files.written(file.toRealPath()));
        }
        String question = "SELECT sum(v) FROM (%s) WHERE k = 'k6'";
        String right = database.value(question.formatted("FROM read_parquet(" + text(file) + ")"));
        assertThat(outcome(question, file, () -> () -> {})).isEqualTo(right);

        byte[] bytes = Files.readAllBytes(file);
        var outcomes = new ArrayList<String>();
        // The end has the filters, the checksums and the footer.
        for (int at = bytes.length - 1; at >= 0; at -= at > bytes.length - 2500 ? 7 : 997)
            outcomes.add(outcome(question, file, flip(file, at)));
        assertThat(outcomes).containsOnly(right, DAMAGE);
        assertThat(Collections.frequency(outcomes, right)).isGreaterThan(bytes.length / 997 / 2);
        assertNoticesWhenCutShort(question, file);
    }

    @Test
    void norIsOneOfASpool() throws Exception {
        Path draft = directory.resolve("spool"), file;
        try (var out = new SpoolWriter(draft, Schema.parse("v BIGINT"))) {
            for (long window = SPAN.from(); window < SPAN.to(); window++) {
                String rows = Collections.nCopies(100, "{\"v\":1234567}").toString();
                out.write(new ResultWindow(window, 0, List.of(), rows.getBytes(UTF_8)));
            }
            file = Files.move(draft, directory.resolve(new Piece(SPAN, 1, 0, out.finish(), Piece.Format.JSONL).name()));
        }
        String question = "SELECT sum(v) FROM (%s)";
        assertThat(outcome(question, file, () -> () -> {})).isEqualTo(Long.toString(300 * 100 * 1234567L));
        for (int i = 0; i < 40; i++)
            assertThat(outcome(question, file, flip(file, random.nextLong(Files.size(file)))))
                    .isEqualTo(DAMAGE);
        assertNoticesWhenCutShort(question, file);
    }

    @Test
    void packingVouchesOnlyForWhatItWrote() throws Exception {
        Path file = directory.resolve("packed");
        try (JobFiles files = JobFiles.begin(true)) {
            writeParquet(file);
            for (int i = 0; i < 40; i++)
                try (var _ = flip(file, random.nextLong(Files.size(file))).begin()) {
                    assertThatThrownBy(() -> BlockSums.addTo(file, files.written(file.toRealPath())))
                            .isInstanceOf(IOException.class);
                }
        }
    }

    @Test
    void norDoesItBelieveWhatItHasSpilled() throws Exception {
        Path spill = directory.resolve("spill");
        String question = "SELECT sum(v::HUGEINT) FROM spilled";
        try (JobFiles files = JobFiles.begin(true)) {
            database.execute("SET memory_limit = '20MB'; SET temp_directory = " + text(spill));
            database.execute("CREATE TABLE spilled AS SELECT hash(i) AS v FROM range(5000000) t(i)");
            assertThat(database.value(question))
                    .isEqualTo(database.value("SELECT sum(hash(i)::HUGEINT) FROM range(5000000) t(i)"));
            files.requireSound();
            for (var file : spill.toFile().listFiles())
                for (long at = 1000; at < file.length(); at += 1 << 20)
                    flip(file.toPath(), at).begin();
            assertThatThrownBy(() -> database.value(question)).isInstanceOf(SQLException.class);
            assertThatThrownBy(files::requireSound).isInstanceOf(Damaged.class);
        }
    }

    private void writeParquet(Path file) throws SQLException {
        database.execute("COPY (SELECT 'k' || i / 500 AS k, hash(i) % 999983 AS v, md5(i::TEXT) AS unread"
                + " FROM range(8192) t(i)) TO " + text(file)
                + " (FORMAT parquet, ROW_GROUP_SIZE 2048, PARQUET_VERSION V2)");
    }

    private void assertNoticesWhenCutShort(String question, Path file) throws Exception {
        byte[] bytes = Files.readAllBytes(file);
        for (int length : new int[] {0, 11, 12, bytes.length - 1}) {
            Files.write(file, Arrays.copyOf(bytes, length));
            assertThat(outcome(question, file, () -> () -> {})).isEqualTo(DAMAGE);
        }
    }

    private String outcome(String question, Path file, Fault fault) throws Exception {
        try (JobFiles files = JobFiles.begin(false)) {
            String rows = Scans.of(Job.Kind.RESULTS, List.of(file.toString()), SPAN)
                    .getFirst()
                    .sql();
            String answer;
            try (var _ = fault.begin()) {
                answer = database.value(question.formatted(rows));
            } catch (SQLException e) {
                answer = e.getMessage();
            }
            files.requireSound();
            return answer;
        } catch (Damaged e) {
            assertThat(e.pieceNames()).containsExactly(file.getFileName().toString());
            return DAMAGE;
        }
    }

    private Fault flip(Path path, long at) {
        int bit = 1 << random.nextInt(8);
        return () -> {
            toggle(path, at, bit);
            return () -> toggle(path, at, bit);
        };
    }

    private static void toggle(Path path, long at, int bit) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(at);
            int value = file.read();
            file.seek(at);
            file.write(value ^ bit);
        }
    }

    private static String text(Path file) {
        return Database.text(file.toString());
    }
}
