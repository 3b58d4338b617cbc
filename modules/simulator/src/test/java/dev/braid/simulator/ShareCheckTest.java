package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.simulator.check.ShareCheck;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShareCheckTest extends TableScenario {
    @Test
    void aTornCheckpointIsNoCopy() {
        start(TABLE);
        expire();
        var check = new ShareCheck(cluster);
        assertThat(check.sharesOnOneDisk()).isEmpty();
        for (Machine machine : world.machines()) {
            Map<String, byte[]> files = machine.disk().copy();
            files.replaceAll((name, bytes) -> name.startsWith("tables/") ? Arrays.copyOf(bytes, 16) : bytes);
            machine.disk().restore(files);
        }
        assertThat(check.sharesOnOneDisk()).isNotEmpty();
    }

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
