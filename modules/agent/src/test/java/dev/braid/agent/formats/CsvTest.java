package dev.braid.agent.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.time.ZoneOffset;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table's file loads exactly, or is refused. A slash stands for a line's end. */
class CsvTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a BIGINT, b BIGINT | a,b/1,2/B,A/4,3 | [1, 2][3, 4]
            since TIMESTAMP | since/2027-01-05/5 Jan 2027 | [1799107200000][1799107200000]
            k VARCHAR, note VARCHAR | k;/a; | [a, null]
            k VARCHAR, note VARCHAR | ;k/0;a | [a, null]
            k VARCHAR | k/a;b | [a;b]
            p99 BIGINT, p9_9 BIGINT | p9_9,P99/1,2 | [2, 1]
            n BIGINT, d DOUBLE | n,d/1e+05,8.93102E+14 | [1E+5, 8.93102E+14]
            """)
    void aFileLoadsExactly(String columns, String file, String rows) throws IOException {
        assertThat(read(columns, file)).isEqualTo(rows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id BIGINT, site VARCHAR | id,stie/1,ams | site not found
            id BIGINT | id/8.93102E+14 | line 2: id: 8.93102E+14 has lost
            id BIGINT, n BIGINT | id;n/8,93102E+14;1 | has lost
            host VARCHAR | host/a/host | line 3: it could be a row
            host VARCHAR | host/HOST/host. | line 2: it could be a row
            a VARCHAR, b VARCHAR | a,b/1,2/B,A/4,3 | line 3: it could be a row
            k VARCHAR, note VARCHAR | K;/k;note/a;b | line 2: it could be a row
            rtt_us BIGINT, rttus BIGINT | rtt_us/1 | rttus not found
            """)
    void aFileThatCouldBeMisreadIsRefused(String columns, String file, String reason) {
        assertThatThrownBy(() -> read(columns, file)).hasMessageContaining(reason);
    }

    @Test
    void aPatternMayLackTheTimeButNotHalfOfIt() {
        assertThat(new TextValues("dd/MM/yyyy", ZoneOffset.UTC, true).millis("05/01/2027"))
                .isEqualTo(1799107200000L);
        assertThatThrownBy(() -> new TextValues("dd/MM/yyyy hh:mm", ZoneOffset.UTC, true).millis("05/01/2027 03:00"))
                .hasMessageContaining("only one way");
    }

    @ParameterizedTest
    @CsvSource({",CET", "yyyy-MM-dd HH:mm z,CET", "yyyy-MM-dd HH:mm z,EST"})
    void standardTimeIsNotReadAsSummerTime(String pattern, String zone) {
        var values = new TextValues(pattern, ZoneOffset.UTC, true);
        assertThatThrownBy(() -> values.millis("2027-07-05 10:40 " + zone)).hasMessageContaining("offset");
        assertThat(values.millis("2027-01-05 10:40 " + zone)).isIn(1799142000000L, 1799163600000L);
        assertThat(values.millis("2027-07-05 10:40 Europe/Paris")).isEqualTo(values.millis("2027-07-05 08:40 UTC"));
    }

    private static String read(String columns, String file) throws IOException {
        var schema = new Schema(Arrays.stream(columns.split(", "))
                .map(column -> column.split(" "))
                .map(words -> new Field(words[0], Type.parse(words[1]), true))
                .toList());
        var rows = new StringBuilder();
        Csv.ofTable(schema, new TextValues(null, ZoneOffset.UTC, true))
                .read(new BufferedReader(new StringReader(file.replace('/', '\n'))), rows::append);
        return rows.toString();
    }
}
