package dev.braid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.gateway.access.Tokens;
import dev.braid.gateway.inlet.Inlet;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.Stub;
import dev.braid.platform.Loop;
import dev.braid.world.World;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a mark that the cluster has given reaches a trio. */
class MarkEchoesTest {
    private final World world = new World(1);
    private final List<String> echoed = new ArrayList<>();
    private Loop loop;

    @Test
    void aMarkComesBackAsItWasGivenAndNoOtherDoes() {
        world.add("node", "node:1", platform -> loop = platform.loop()).start();
        MarkEchoes marks = signedWith((byte) 1);
        String ams = marks.markOf("ams", () -> null), second = marks.markOf("ams+2", () -> null);

        for (String other : List.of(
                "",
                ":::",
                "ams:x:y",
                ams.replace(":77", ":78"),
                "fra" + ams.substring(3),
                signedWith((byte) 2).markOf("ams", () -> null))) marks.hear(other);
        assertThat(echoed).isEmpty();

        marks.hear(ams + ", " + second);
        marks.hear(ams + ", " + second);
        assertThat(echoed).containsExactly("ams 77", "ams+2 77");
        world.runFor(Duration.ofSeconds(2));
        marks.hear(ams + ", " + second);
        assertThat(echoed).hasSize(4);
    }

    @Test
    void itHasTheNewestStubThoughABusyLoopSignsFew() {
        world.add("node", "node:1", platform -> loop = platform.loop()).start();
        MarkEchoes marks = signedWith((byte) 1);
        var given = new LinkedHashSet<String>();
        for (long millis = 0; millis < 1000; millis++) {
            var stub = new Stub(1, "m", 2, millis, millis);
            given.add(marks.markOf("ams", () -> stub));
            world.runFor(Duration.ofMillis(1));
        }
        assertThat(given).hasSizeBetween(200, 222);

        world.runFor(Duration.ofMillis(100));
        var last = new Stub(1, "m", 3, 4, 5);
        marks.markOf("ams", () -> new Stub(1, "m", 2, 4, 5));
        marks.markOf("ams", () -> last);
        marks.hear(marks.markOf("ams", () -> null));
        assertThat(echoed).containsExactly("ams 77", "ams " + last);
    }

    private MarkEchoes signedWith(byte secret) {
        var ingest = (Ingest) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Ingest.class}, (_, method, arguments) -> {
                    if (method.getName().equals("markOf")) return 77L;
                    echoed.add(arguments[0] + " " + arguments[1]);
                    return null;
                });
        var tokens = new Tokens(List.of(new byte[] {secret}));
        return new MarkEchoes(loop, Inlet.direct(ingest), () -> tokens);
    }
}
