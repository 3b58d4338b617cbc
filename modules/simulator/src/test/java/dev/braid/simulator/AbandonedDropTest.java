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
import org.junit.jupiter.api.Test;

class AbandonedDropTest extends ScriptScenario {
    @Test
    void oneThatIsDeliveredAsACutHealsSparesATableThatWasMadeSince() {
        startScript(OWNERS + counting("q", "measurements"), PLANNER);
        operatorsNode = cluster.placers().getFirst();
        var away = new NodeId(operatorsNode.name().startsWith("s2") ? "s1-3" : "s2-3");
        Machine machine = cluster.machine(away);
        var left = new AtomicBoolean();
        var drop = new Control.Request(
                "POST",
                List.of("sql"),
                Map.of(),
                "DROP TABLE owners".getBytes(StandardCharsets.UTF_8),
                Caller.NODE,
                () -> true,
                Control.Turn.ALONE,
                left::get);
        world.after(Duration.ofSeconds(2), world.network().cut(machine::equals, other -> !other.equals(machine)));
        machine.run(() -> cluster.running(away).member().control().handle(drop, _ -> {}));
        world.runFor(Duration.ofMillis(500));
        left.set(true);

        run("DROP TABLE owners;" + OWNERS);
        world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.catalog().findTable("owners")).isNotNull();
    }
}
