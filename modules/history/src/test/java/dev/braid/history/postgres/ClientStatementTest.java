package dev.braid.history.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Respelling comes before any quota, so its steps must not grow faster than the statement. */
class ClientStatementTest {
    private long steps;

    @Test
    void manySettingsTakeFewStepsEach() {
        ClientStatement statement = counting("SELECT " + "current_setting(1 + 1), ".repeat(2000) + "1");
        statement.sql(List.of(), name -> name);
        assertThat(steps).isLessThan(50L * statement.tokens().size());
    }

    @Test
    void nestedPatternsAreRefusedAfterFewSteps() {
        ClientStatement statement =
                counting("SELECT " + ("a LIKE (".repeat(150) + "b" + ")".repeat(150) + ", ").repeat(30) + "1");
        assertThatThrownBy(() -> statement.withEscapes(List.of())).hasMessageContaining("too long");
        assertThat(steps).isLessThan(50L * statement.tokens().size());
    }

    private ClientStatement counting(String sql) {
        List<String> tokens = ClientStatement.only(sql).tokens();
        return new ClientStatement(new AbstractList<>() {
            @Override
            public String get(int index) {
                steps++;
                return tokens.get(index);
            }

            @Override
            public int size() {
                return tokens.size();
            }
        });
    }
}
