package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockCheckTest {
    private final Rig rig = Rig.formed(1, Maps.topology(3, 3, 2));
    private final List<Node> site = rig.catalog().topology().sites().getFirst().nodes();

    @Test
    void oneWrongClockMovesNobodysTimeThoughItsSiteIsCutOff() {
        for (long step : List.of(4_000L, -44_000L, 200_000_000L, -199_960_000L, -4_000L)) {
            rig.machine(site.getFirst().id()).stepClock(step);
            for (Node node : site) assertThat(errorAt(node)).isBetween(-5L, 250L);
            if (step == 200_000_000L) rig.isolate(site.getFirst().site() + "-");
        }
    }

    @Test
    void aNodeThatHearsNobodyGoesByItsOwn() {
        rig.isolate(site.getFirst().id().name());
        assertThat(errorAt(site.getFirst())).isZero();
    }

    private long errorAt(Node node) {
        var errors = new ArrayList<Long>();
        rig.machine(node.id())
                .run(() -> rig.peers
                        .get(node.id().name())
                        .control
                        .readClock(millis -> errors.add(millis - rig.world.millis())));
        rig.run(3);
        assertThat(errors).hasSize(1);
        return errors.getFirst();
    }
}
