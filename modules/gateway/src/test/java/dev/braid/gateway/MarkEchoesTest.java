package dev.braid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.gateway.access.Tokens;
import dev.braid.gateway.inlet.Inlet;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.Mark;
import dev.braid.ingest.Stub;
import dev.braid.ingest.store.Serials;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.WireWriter;
import dev.braid.world.World;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a mark that the cluster has given reaches a trio, and none is dropped before a member has accounted for it. */
class MarkEchoesTest {
    private final World world = new World(1);
    private final List<Stub> echoed = new ArrayList<>();
    private final Set<Stub> lost = new HashSet<>();
    private Loop loop;

    @BeforeEach
    void startALoop() {
        world.add("node", "node:1", platform -> loop = platform.loop()).start();
    }

    @Test
    void aMarkComesBackAsItWasGivenAndNoOtherDoes() {
        MarkEchoes giver = signedWith(1), marks = signedWith(1);
        String ams = giver.give(stub("ams", 1), List.of()), second = giver.give(stub("ams+2/3", 2), List.of());
        assertThat(second).startsWith("ams+2:");

        String altered = ams.substring(0, 20) + (ams.charAt(20) == 'A' ? 'B' : 'A') + ams.substring(21);
        for (String other :
                List.of("", ",", ":::", "ams:x:y", altered, signedWith(2).give(stub("ams", 1), List.of())))
            assertThat(marks.hear(other)).isEmpty();
        assertThat(echoed).isEmpty();

        marks.hear(ams + ", " + second);
        marks.hear(ams + ", " + second);
        assertThat(echoed).containsExactly(stub("ams", 1), stub("ams+2/3", 2));
        world.runFor(Duration.ofSeconds(3));
        marks.hear(ams + ", " + second);
        assertThat(echoed).hasSize(4);
    }

    @Test
    void eachReceiptOfABusyLoopHasTheMarkOfItsOwnBatch() {
        MarkEchoes giver = signedWith(1), marks = signedWith(1);
        for (int batch = 0; batch < 1000; batch++) {
            marks.hear(giver.give(stub("ams", batch), List.of()));
            assertThat(echoed.getLast()).isEqualTo(stub("ams", batch));
        }
    }

    @Test
    void aMemberAsksNothingAboutAMarkThatItHasJustGivenThoughAForwarderDoes() {
        MarkEchoes marks = signedWith(1);
        marks.hear(marks.give(stub("ams", 1), List.of()));
        marks.hear(marks.give(stub("forwarded", 2), List.of()));
        assertThat(echoed).containsExactly(stub("forwarded", 2));
    }

    @Test
    void receiptsCarryAMarkUntilItIsAccountedFor() {
        String mark = signedWith(1).give(stub("ams", 0), List.of());
        lost.add(stub("ams", 0));
        for (int batch = 1; batch < 30; batch++) {
            if (batch < 20) lost.add(stub("ams", batch));
            echoed.clear();
            MarkEchoes restarted = signedWith(1);
            mark = restarted.give(stub("ams", batch), restarted.hear(mark));
            assertThat(echoed).startsWith(stub("ams", 0)).hasSizeLessThan(10);
        }
        lost.clear();
        MarkEchoes marks = signedWith(1);
        assertThat(marks.give(stub("ams", 30), marks.hear(mark))).containsOnlyOnce(":");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 63})
    void fifteenMarksFitAHeaderWhileNoneIsAccountedForAndEachKeepsItsTriosOldest(int nameLength) {
        var kept = new TreeMap<String, String>();
        var synced = new Serials(Collections.nCopies(3, new Serials.Synced(-1, 1L << 48)));
        for (int batch = 0; batch < 150; batch++) {
            String trio = "a".repeat(nameLength) + "+" + (10 + batch % 15);
            var stub = new Stub(trio + "/16", 1L << 31, new Digest(batch, 0), synced);
            lost.add(stub);
            echoed.clear();
            MarkEchoes marks = signedWith(1);
            kept.put(trio, marks.give(stub, marks.hear(String.join(",", kept.values()))));
            assertThat(String.join(",", kept.values())).hasSizeLessThan(7300);
        }
        assertThat(echoed).doesNotHaveDuplicates();
        assertThat(echoed.stream().filter(stub -> stub.key().high() < 15)).hasSize(15);
    }

    @Test
    void aMarkOfRelease07IsStillHeard() {
        var claim = new WireWriter()
                .i64(9)
                .varint(5)
                .varint(4)
                .text("ams")
                .varint(5)
                .digest(new Digest(1, 0));
        byte[] signed = new Tokens(List.of(new byte[] {1})).prove(claim);
        signedWith(1).hear("ams:" + Base64.getUrlEncoder().withoutPadding().encodeToString(signed));
        assertThat(echoed).containsExactly(stub("ams", 1));
    }

    private static Stub stub(String shard, int batch) {
        return new Stub(shard, 5, new Digest(batch, 0));
    }

    @SuppressWarnings("unchecked")
    private MarkEchoes signedWith(int secret) {
        var ingest = (Ingest) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Ingest.class}, (_, method, arguments) -> {
                    if (method.getName().equals("cluster")) return 9L;
                    if (method.getName().equals("markOf")) return arguments[0].equals("forwarded") ? 0L : 77L;
                    Stub stub = ((Mark) arguments[0]).stub();
                    echoed.add(stub);
                    ((Consumer<Boolean>) arguments[1]).accept(!lost.contains(stub));
                    return null;
                });
        var tokens = new Tokens(List.of(new byte[] {(byte) secret}));
        return new MarkEchoes(loop, Inlet.direct(ingest), () -> tokens);
    }
}
