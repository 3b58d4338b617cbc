package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger.Channel;
import dev.braid.overlay.Messenger.Priority;
import dev.braid.world.VirtualPath;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What recurs every second takes one packet each way, and a cut is still found. */
class FewPacketsTest {
    private final Globe globe = new Globe(BadNetworkTest.SEED, 15, 3);
    private final List<Long> heardMillis = new ArrayList<>();

    @Test
    void aWindowTakesOnePacketThereAndOneBack() {
        new Traffic(globe).stream(300, "ams-2", "ams-1");
        globe.run(10.5);

        assertThat(packetsInTwentySeconds("ams-1", "ams-2")).containsExactly(20L, 20L);
    }

    @Test
    void beatsAcknowledgeEachOther() {
        beatBothWays();
        globe.run(10.5);

        assertThat(packetsInTwentySeconds("ams-1", "ams-2")).containsExactly(20L, 20L);
    }

    /** A mate is missed after 2.5 s. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void beatsGoRoundACutBeforeTheyAreMissed(boolean oneWay) {
        beatBothWays();
        globe.run(10.5);
        if (oneWay) globe.cutOneWay("ams-1", "ams-2");
        else globe.cut("ams-1", "ams-2");
        globe.run(10);

        assertThat(heardMillis).hasSize(20);
        for (int i = 1; i < heardMillis.size(); i++)
            assertThat(heardMillis.get(i) - heardMillis.get(i - 1)).isLessThan(1400);
    }

    @Test
    void aLateAnswerLeavesNoDetourInUse() {
        new Traffic(globe).stream(300, "ams-1", "lon-1");
        globe.run(10.9);
        globe.machine("ams-1").pause();
        globe.run(0.45);
        globe.machine("ams-1").resume();
        globe.run(1.2);
        long relayed = globe.count("relayed_bytes");
        globe.run(5);

        assertThat(relayed).isPositive();
        assertThat(globe.count("relayed_bytes")).isEqualTo(relayed);
    }

    private void beatBothWays() {
        globe.on("ams-2", overlay -> overlay.listen(Channel.CONTROL, (_, _) -> heardMillis.add(globe.millis())));
        globe.after(1, () -> beat("ams-1", "ams-2"));
        globe.after(1, () -> beat("ams-2", "ams-1"));
    }

    private void beat(String from, String to) {
        globe.after(1, () -> beat(from, to));
        globe.on(from, overlay -> overlay.send(new NodeId(to), Channel.CONTROL, Priority.ROUTINE, new byte[20]));
    }

    private List<Long> packetsInTwentySeconds(String one, String other) {
        VirtualPath there = globe.network.path(globe.machine(one), globe.machine(other));
        VirtualPath back = globe.network.path(globe.machine(other), globe.machine(one));
        there.packets = back.packets = 0;
        globe.run(20);
        return List.of(there.packets, back.packets);
    }
}
