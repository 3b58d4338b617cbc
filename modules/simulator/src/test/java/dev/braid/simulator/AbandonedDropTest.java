package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.api.Api;
import dev.braid.cluster.NodeId;
import dev.braid.tables.Caller;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbandonedDropTest extends ScriptScenario {
    private final AtomicBoolean clientHasLeft = new AtomicBoolean();

    @Test
    void oneThatIsDeliveredAsACutHealsSparesATableThatWasMadeSince() {
        startScript(OWNERS + counting("q", "measurements"), PLANNER);
        world.after(Duration.ofSeconds(2), sendToACutOffNode("POST", "sql", "DROP TABLE owners"));
        world.runFor(Duration.ofMillis(500));
        clientHasLeft.set(true);

        run("DROP TABLE owners;" + OWNERS);
        world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.catalog().findTable("owners")).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({
        "TABLE, (k BIGINT PRIMARY KEY), 500",
        "STREAM, (ts TIMESTAMP), 500",
        "VIEW, AS SELECT ts FROM measurements, 500",
        "QUERY, AS SELECT COUNT(*) AS n FROM measurements, 3200"
    })
    void oneThatIsDeliveredAsACutHealsSparesWhatWasMadeSince(String kind, String body, int patienceMillis) {
        String create = "CREATE " + kind + " thing " + body + ";", dropIt = "DROP " + kind + " thing;";
        String method = kind.equals("QUERY") ? "DELETE" : "POST", path = kind.equals("QUERY") ? "queries/thing" : "sql";
        startScript(counting("q", "measurements"), PLANNER);
        run(create);
        world.runFor(Duration.ofSeconds(6));
        Runnable heal = sendToACutOffNode(method, path, dropIt);
        world.runFor(Duration.ofMillis(patienceMillis));
        clientHasLeft.set(true);

        ok(method + " " + path, dropIt);
        run(create);
        List<String> made = declarations();
        heal.run();
        world.runFor(Duration.ofSeconds(10));

        assertThat(declarations()).isEqualTo(made);
        switch (kind) {
            case "TABLE" -> assertThat(cluster.catalog().findTable("thing")).isNotNull();
            case "STREAM" -> assertThat(cluster.catalog().findStream("thing")).isNotNull();
            case "QUERY" -> assertThat(newest("thing").isOpen()).isTrue();
            default -> run(counting("reader", "thing"));
        }
    }

    /** Gives what heals the cut. The operator goes on at the placer. */
    private Runnable sendToACutOffNode(String method, String path, String body) {
        operatorsNode = cluster.placers().getFirst();
        var away = new NodeId(operatorsNode.name().startsWith("s2") ? "s1-3" : "s2-3");
        Machine machine = cluster.machine(away);
        var request = new Api.Request(
                method,
                List.of(path.split("/")),
                Map.of(),
                body.getBytes(StandardCharsets.UTF_8),
                Caller.NODE,
                () -> true,
                Api.Turn.ALONE,
                clientHasLeft::get);
        Runnable heal = world.network().cut(machine::equals, other -> !other.equals(machine));
        machine.run(() -> cluster.running(away).member().api().handle(request, _ -> {}));
        return heal;
    }

    private List<String> declarations() {
        JsonNode backup = ok("GET catalog?rows=false", "");
        return List.of(
                backup.get("definitions").toString(), backup.get("queries").toString());
    }
}
