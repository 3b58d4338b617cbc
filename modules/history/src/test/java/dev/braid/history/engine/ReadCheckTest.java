package dev.braid.history.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.history.job.Damaged;
import dev.braid.history.parquet.BlockSums;
import dev.braid.history.parquet.PageSums;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whichever bit of a file flips, a question gets the right answer or learns of the damage. */
class ReadCheckTest {
    private static final String DAMAGE = "damage";

    @Test
    void noFlippedBitIsBelievedAndUnreadOnesCostNothing(@TempDir Path directory) throws Exception {
        Path file = Files.createDirectory(directory.resolve("it's \"ödd\"")).resolve("piece.parquet");
        String name = Database.text(file.toString());
        try (var database = new Database(256 << 20, 2)) {
            database.execute("COPY (SELECT 'k' || i / 500 AS k, hash(i) % 999983 AS v, md5(i::TEXT) AS unread"
                    + " FROM range(8192) t(i)) TO " + name + " (ROW_GROUP_SIZE 2048, PARQUET_VERSION V2)");
            database.execute("SET parquet_metadata_cache = false");
            String question = "SELECT sum(v) FROM read_parquet(" + name + ") WHERE k = 'k6'";
            String right = database.value(question);
            BlockSums.addTo(file);
            database.execute(ReadCheck.BEGIN);
            assertThat(outcome(database, question)).isEqualTo(right);

            byte[] bytes = Files.readAllBytes(file);
            var outcomes = new ArrayList<String>();
            // The end has the filters, the checksums and the footer.
            for (int at = bytes.length - 1; at >= 0; at -= at > bytes.length - 2500 ? 7 : 997) {
                bytes[at] ^= 4;
                Files.write(file, bytes);
                outcomes.add(outcome(database, question));
                bytes[at] ^= 4;
            }
            assertThat(outcomes).containsOnly(right, DAMAGE);
            assertThat(Collections.frequency(outcomes, right)).isGreaterThan(bytes.length / 997 / 2);

            for (int length : new int[] {0, 11, 12, bytes.length - 1}) {
                Files.write(file, Arrays.copyOf(bytes, length));
                assertThat(outcome(database, question)).isEqualTo(DAMAGE);
            }
        }
    }

    @Test
    void norIsOneThatTheDiskMisreadsOnlyOnce(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("piece.parquet");
        String name = Database.text(file.toString());
        try (var database = new Database(256 << 20, 2)) {
            Path draft = directory.resolve("draft");
            database.execute("COPY (SELECT 'sound' AS v) TO " + Database.text(draft.toString())
                    + " (FORMAT parquet, COMPRESSION zstd)");
            PageSums.copy(draft, file);
            database.execute(ReadCheck.BEGIN);
            String bytes = Files.readString(file, ISO_8859_1);
            Files.writeString(file, bytes.replace("sound", "round"), ISO_8859_1);
            assertThatThrownBy(() -> database.value("FROM read_parquet(" + name + ")"))
                    .hasMessageContaining("ZSTD");
            Files.writeString(file, bytes, ISO_8859_1);
            assertThat(outcome(database, "FROM read_parquet(" + name + ")")).isEqualTo("sound");
        }
    }

    private static String outcome(Database database, String question) throws SQLException {
        database.execute("CALL truncate_duckdb_logs()");
        String answer;
        try {
            answer = database.value(question);
        } catch (SQLException e) {
            answer = e.getMessage();
        }
        return verified(database, answer);
    }

    private static String verified(Database database, String answer) {
        try {
            ReadCheck.verify(database, 2);
            return answer;
        } catch (Damaged _) {
            return DAMAGE;
        }
    }
}
