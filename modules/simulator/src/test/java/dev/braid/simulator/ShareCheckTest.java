package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.simulator.check.ShareCheck;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShareCheckTest extends TableScenario {
    @Test
    void itNoticesAShareThatIsLostWhileItsMembersAreDown() {
        start(TABLE);
        new ShareCheck(cluster).start();
        List<Machine> members = site("s2").trios().getFirst().members().stream()
                .map(cluster::machine)
                .toList();
        members.forEach(Machine::kill);
        members.subList(0, 2).forEach(member -> member.disk().wipe());
        world.runFor(Duration.ofSeconds(3));
        members.getLast().disk().wipe();
        assertThatThrownBy(() -> world.runFor(Duration.ofSeconds(3))).hasMessageContaining("no member could give");
    }
}
