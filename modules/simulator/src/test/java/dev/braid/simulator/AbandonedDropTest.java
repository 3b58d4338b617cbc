package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.control.Caller;
import dev.braid.control.Control;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbandonedDropTest extends ScriptScenario {
    @ParameterizedTest
    @CsvSource({
        "TABLE, (k BIGINT PRIMARY KEY), 500",
        "STREAM, (ts TIMESTAMP), 500",
        "VIEW, AS SELECT ts FROM measurements, 500",
        "QUERY, AS SELECT COUNT(*) AS n FROM measurements, 3200"
    })
    void oneThatIsDeliveredAsACutHealsSparesWhatWasMadeSince(String kind, String body, int patienceMillis) {
        String create = "CREATE " + kind + " thing " + body + ";", dropIt = "DROP " + kind + " thing;";
        boolean isQuery = kind.equals("QUERY");
        startScript(counting("q", "measurements"), PLANNER);
        run(create);
        world.runFor(Duration.ofSeconds(6));
        operatorsNode = cluster.placers().getFirst();
        var away = new NodeId(operatorsNode.name().startsWith("s2") ? "s1-3" : "s2-3");
        Machine machine = cluster.machine(away);
        var left = new AtomicBoolean();
        var drop = new Control.Request(
                isQuery ? "DELETE" : "POST",
                isQuery ? List.of("queries", "thing") : List.of("sql"),
                Map.of(),
                dropIt.getBytes(StandardCharsets.UTF_8),
                Caller.NODE,
                () -> true,
                Control.Turn.ALONE,
                left::get);
        Runnable heal = world.network().cut(machine::equals, other -> !other.equals(machine));
        machine.run(() -> cluster.running(away).member().control().handle(drop, _ -> {}));
        world.runFor(Duration.ofMillis(patienceMillis));
        left.set(true);

        ok(drop.method() + " " + String.join("/", drop.path()), dropIt);
        run(create);
        heal.run();
        world.runFor(Duration.ofSeconds(10));

        assertThat(Requests.ok(cluster, operatorsNode, "GET catalog rows=false", "")
                        .toString())
                .contains("thing");
    }
}
