package dev.braid.history.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Schema;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeleteConditionTest {
    private static final Schema COLUMNS =
            Schema.parse("n BIGINT, d DOUBLE, round BIGINT, note VARCHAR, since TIMESTAMP, net CIDR");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n IN (SELECT n FROM t ORDER BY n DESC LIMIT 1)",
                "round(d) = 2",
                "concat(note, 'x') = 'x'",
                "note || 'x' = 'x'",
                "extract(second FROM since) = 1",
                "n / 0 IS NULL",
                "n % 0 IS NULL",
                "d % 2 = 0",
                "n <= 1.799607153e18",
                "d = 1e-1 + 2e-1",
                "note NOT LIKE (t.note)",
                "n + 1 IS NULL",
                "(n) + 1 IS NULL",
                "1 - (t.n) IS NULL",
                "CAST(note AS BIGINT) IS NULL",
                "note::bigint IS NULL"
            })
    void whatMayFindOtherRowsThanASelectIsRefused(String condition) {
        assertThatThrownBy(() -> delete(condition)).hasMessageContaining("delete them by their keys");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t.n = $1::bigint AND (\"note\" <> 'a / b' OR NOT round >= -1.5 OR d < -1.5e-3)",
                "n NOT IN (1, 2) AND d BETWEEN 0-($1) AND 7 AND note NOT LIKE 'a%'",
                "(n, note) IN ((1, 'a'), (2, E'b')) OR n IS DISTINCT FROM NULL::bigint",
                "n = ANY('{1,2}') AND n <> ALL('{}'::bigint[]) AND n % 1000 != 7",
                "since < TIMESTAMP WITH TIME ZONE '2027-01-05 10:00:00+02' AND net = cidr '10.0.0.0/8'",
                "true"
            })
    void columnsAreComparedWithConstants(String condition) {
        assertThat(delete(condition).body()).startsWith("DELETE FROM t WHERE");
    }

    private static Change delete(String condition) {
        return new ChangeStatement(ClientStatement.only("DELETE FROM t WHERE " + condition), _ -> COLUMNS)
                .with(List.of(new Argument(ClientType.INT8.oid, "5")));
    }
}
