package dev.braid.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.World;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostRepliesTest {
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, true"})
    void aNodeIsAtFaultOnceSeveralClientsGetNoReplies(int unreached, boolean expected) {
        var world = new World(1);
        List<Channel> clients = List.of(new EmbeddedChannel(), new EmbeddedChannel(), new EmbeddedChannel());
        var reported = new AtomicBoolean();
        world.add("a", "a:1", platform -> {
                    var watch = new LostReplies(
                            platform.loop(), clients.subList(0, unreached)::contains, () -> reported.set(true));
                    for (int reply = 0; reply < 20; reply++) {
                        Channel client = clients.get(reply % 3);
                        platform.loop().schedule(reply * 50_000_000L, () -> watch.replied(client));
                    }
                })
                .start();
        world.runFor(Duration.ofSeconds(2));
        assertThat(reported.get()).isEqualTo(expected);
    }
}
