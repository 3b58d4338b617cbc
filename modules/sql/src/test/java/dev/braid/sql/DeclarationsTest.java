package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.operators.plan.Planner;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeclarationsTest {
    private final Planner planner = new SqlPlanner();

    @Test
    void aStreamHasItsColumnsAndGraces() {
        String sql = "create stream s (Name STRING NOT NULL, ts TIMESTAMP(3), \"a b\" DECIMAL(9, 2))\n"
                + "WITH (grace = '2 s', 'outage_grace' = '1min')";
        var schema = Schema.of(
                new Field("ts", Type.TIMESTAMP, false),
                new Field("Name", Type.VARCHAR, false),
                new Field("a b", Type.decimal(2), true));
        assertThat(planner.plan(List.of(), "/* ; */ " + sql + " -- the end\n;;"))
                .containsExactly(new Planner.DeclaredStream(
                        "s", sql, new StreamDefinition("s", schema, 2000, 10_000, 60_000, 0)));
    }

    @Test
    void aStreamsOptionsCanBeSetLater() {
        var earlier = List.of("CREATE STREAM s (ts TIMESTAMP) WITH (grace = '2 s', failover = '500 ms')");
        var schema = Schema.of(new Field("ts", Type.TIMESTAMP, false));
        assertThat(planner.plan(
                        earlier, "ALTER STREAM s SET (outage_grace = '1 min'); ALTER STREAM s SET (failover = 'none')"))
                .extracting(declared -> ((Planner.DeclaredStream) declared).stream())
                .containsExactly(
                        new StreamDefinition("s", schema, 2000, 10_000, 60_000, 500),
                        new StreamDefinition("s", schema, 2000, 10_000, 60_000, 0));
        assertThatThrownBy(() -> planner.plan(earlier, "ALTER STREAM s SET (failover = '6 s')"))
                .hasMessageContaining("at most 5 s");
    }

    @Test
    void theSameScriptMayBeAppliedAgain() {
        String script = Examples.script("lanternet");
        List<Planner.Declaration> first = planner.plan(List.of(), script);
        List<String> earlier = first.stream()
                .filter(declared -> !(declared instanceof Planner.DeclaredQuery))
                .map(Planner.Declaration::sql)
                .toList();
        List<Planner.Declaration> again = planner.plan(earlier, script);
        // Declaring route_changes again must not take away the column that the script adds to it.
        var expected = new ArrayList<>(first);
        StreamDefinition widened = ((Planner.DeclaredStream) first.get(2)).stream();
        expected.set(1, new Planner.DeclaredStream("route_changes", first.get(1).sql(), widened));
        assertThat(again).usingRecursiveComparison().isEqualTo(expected);
    }

    @Test
    void aReplacedViewChangesOnlyWhatComesAfter() {
        List<String> earlier = List.of(
                TestData.STREAMS,
                "CREATE VIEW a AS SELECT n FROM m",
                "CREATE VIEW b AS SELECT * FROM a",
                "CREATE FUNCTION f AS 'on.another.Node.only'",
                "CREATE OR REPLACE VIEW a AS SELECT tag FROM m");
        var query = (Planner.DeclaredQuery)
                planner.plan(earlier, "CREATE OR REPLACE QUERY q AS SELECT * FROM a JOIN b ON tag = CAST(n AS VARCHAR)")
                        .getFirst();
        assertThat(query.replace()).isTrue();
        assertThat(query.plan().output().fields()).extracting(Field::name).containsExactly("tag", "n");
    }
}
