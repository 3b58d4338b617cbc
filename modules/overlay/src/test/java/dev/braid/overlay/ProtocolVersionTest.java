package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.datagram.Header;
import dev.braid.overlay.datagram.Keyring;
import dev.braid.overlay.datagram.Route;
import dev.braid.overlay.packet.PathHeader;
import dev.braid.platform.Warning;
import dev.braid.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProtocolVersionTest {
    private final Globe globe = new Globe(1, 2, 1);

    private void greet(int version, byte[] secret) {
        send(version, 0, secret);
    }

    private void send(int version, int echo, byte[] secret) {
        int from = new NodeId("nyc-1").code(), to = new NodeId("ams-1").code();
        var header = new Header(version, Header.Kind.URGENT, from, to, Route.DIRECT, 7, echo, 0);
        Keyring.Bytes sealed = new Keyring(List.of(secret)).seal(header, new WireWriter().u8(PathHeader.ABSENT));
        globe.network.inject(globe.machine("ams-1"), Arrays.copyOf(sealed.array(), sealed.length()));
    }

    @Test
    void aNodeOfAnOlderReleaseIsNamedUntilItIsUpgraded() {
        globe.machine("nyc-1").kill();
        greet(1, Globe.SECRET);
        globe.run(10);
        assertThat(globe.overlay("ams-1").warnings()).singleElement().satisfies(warning -> {
            assertThat(warning.code()).isEqualTo("incompatible-version");
            assertThat(warning.problem()).contains("nyc-1 runs an older release", "protocol version 1");
        });
        assertThat(globe.count("wrong_version")).isOne();

        globe.machine("nyc-1").start();
        globe.run(10);
        assertThat(globe.overlay("ams-1").warnings()).isEmpty();
    }

    @Test
    void aVersionIsBelievedOnlyUnderTheClustersSeal() {
        greet(1, new byte[32]);
        globe.run(1);
        assertThat(globe.count("wrong_secret")).isOne();
        assertThat(globe.overlay("ams-1").warnings()).extracting(Warning::code).isEmpty();
    }
}
