package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.plan.SqlException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Random queries over random data at six trios in three regions, against DuckDB. */
class GeneratedQueriesTest {
    /** For a longer search: {@code -Dbraid.queries=5000 -Dbraid.seed=1000}. */
    private static final int QUERIES = Integer.getInteger("braid.queries", 120);

    private static final long FIRST_SEED = Long.getLong("braid.seed", 0);

    @Test
    void everyWindowEqualsDuckDb() throws SQLException {
        int withRows = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + QUERIES; seed++) if (rowsCompared(seed) > 0) withRows++;
        assertThat(withRows).isGreaterThan(QUERIES / 2);
    }

    @Test
    void commasAndNamesMeanWhatTheyDoInDuckDb() throws SQLException {
        int withRows = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + QUERIES / 4; seed++)
            if (rowsCompared(seed, new RandomQueries(seed).namesAndCommas()) > 0) withRows++;
        assertThat(withRows).isGreaterThan(QUERIES / 12);
    }

    static int rowsCompared(long seed) throws SQLException {
        return rowsCompared(seed, new RandomQueries(seed).script());
    }

    private static int rowsCompared(long seed, RandomQueries.Table query) throws SQLException {
        try (var data = new TestData(seed)) {
            return Agreement.check(data, query.braid(), query.duck());
        } catch (SqlException e) {
            if (!String.valueOf(e.getMessage()).matches(".*(with every other|end every second|stages;|steps).*"))
                throw new AssertionError("seed " + seed + ": " + e.getMessage() + "\n" + query.braid(), e);
            return 0;
        } catch (AssertionError | RuntimeException | SQLException e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage() + "\n" + query.braid(), e);
        }
    }
}
