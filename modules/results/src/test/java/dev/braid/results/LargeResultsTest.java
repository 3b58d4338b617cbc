package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Messenger;
import dev.braid.overlay.Overlay;
import dev.braid.overlay.StreamKey;
import dev.braid.world.CappedLink;
import dev.braid.world.Machine;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

/** Each sender keeps in memory every frame that a console node has allowed and not yet got. */
class LargeResultsTest {
    private static final int FRAME_BYTES = 500_000;

    private long mostAllowed;

    @Test
    void aConsoleNodeThatCatchesUpAllowsOnlySoManyBytes() {
        var rig = new Rig(1);
        rig.resultStreams = streams -> new FrameStreams() {
            @Override
            public void serve(Publisher publisher) {
                streams.serve(publisher);
            }

            @Override
            public Subscription subscribe(StreamKey key, long from, List<NodeId> senders, Sink sink) {
                long[] next = {from};
                var subscription = streams.subscribe(
                        key,
                        from,
                        senders,
                        watch(Sink.class, sink, "frame", window -> next[0] = Math.max(next[0], window + 1)));
                subscription = watch(
                        Subscription.class, subscription, "skipTo", window -> next[0] = Math.max(next[0], window));
                return watch(
                        Subscription.class,
                        subscription,
                        "allowBefore",
                        end -> mostAllowed = Math.max(mostAllowed, end - next[0]));
            }
        };
        rig.start(0).run(5);
        rig.knobs.values().forEach(knobs -> knobs.extraFinalBytes = FRAME_BYTES);
        rig.run(2);
        rig.world.machine("a1-3").pause();
        rig.run(6);
        mostAllowed = 0;
        rig.world.machine("a1-3").resume();
        rig.run(6);
        rig.assertCurrent();
        assertThat(mostAllowed * FRAME_BYTES).isBetween(3_000_000L, 8L << 20);
    }

    @Test
    void aPeerThatKeepsAskingOverANarrowLinkIsAnsweredOnlyAsFastAsThatTakes() {
        var rig = new Rig(1);
        rig.create("q", ToyQuery.plan(0, 0), Rig.FIRST);
        rig.consoles.clear();
        rig.world.machines().forEach(Machine::start);
        rig.run(5);
        rig.knobs.get("a1-3").extraResultRows = 9000;
        long large = rig.now() + 1;
        rig.run(3);

        var cable = new CappedLink(20, Duration.ofMillis(20));
        rig.world.network().change(_ -> true, Rig.in("a2-3"), path -> path.bottleneck = cable);

        var answers = new ArrayList<byte[]>();
        Overlay asker = rig.on("a2-3").overlay();
        asker.listen(Messenger.Channel.RESULTS, (_, answer) -> answers.add(answer));
        byte[] fetch = new PeerMessage.Fetch(1, large, 1, true).encode();
        Runnable ask =
                () -> asker.send(new NodeId("a1-3"), Messenger.Channel.RESULTS, Messenger.Priority.CONTROL, fetch);
        for (int i = 0; i < 60; i++) rig.world.machine("a2-3").run(ask);
        rig.run(10);
        assertThat(answers).allMatch(answer -> answer.length > 250_000);
        assertThat(answers.size()).isBetween(1, 9);

        answers.clear();
        rig.world.machine("a2-3").run(ask);
        rig.run(2);
        assertThat(answers).hasSize(1);
    }

    @Test
    void aNodeWithAnEmptyDiskCopiesLargeWindowsWithNoPauseBetweenThem() {
        var rig = new Rig(1);
        rig.create("q", ToyQuery.plan(0, 0), Rig.FIRST);
        rig.consoles.clear();
        rig.world.machines().forEach(Machine::start);
        // It renders its first few windows itself, before it learns how far behind it is.
        rig.run(100);
        for (String node : List.of("a1-1", "a1-2", "a1-3")) rig.knobs.get(node).extraResultRows = 80_000;
        rig.run(20);
        for (String node : List.of("a1-1", "a1-2", "a1-3")) rig.knobs.get(node).extraResultRows = 0;
        rig.run(250);

        long before = rig.now();
        rig.wipe("a1-3");
        rig.world.machine("a1-3").start();
        rig.run(35);
        assertThat(rig.on("a1-3").results().safeBeforeWindow()).isGreaterThan(before);
        assertThat(rig.world.machine("a1-3").disk().copy().values().stream()
                        .mapToLong(file -> file.length)
                        .sum())
                .isGreaterThan(40_000_000);
    }

    @Test
    void theNewestWindowsOfManyQueriesShareOneRoomAndTheRestComeFromDisk() {
        var rig = new Rig(1);
        for (int i = 0; i < 24; i++) rig.create("q" + i, ToyQuery.plan(0, 0), Rig.FIRST);
        rig.consoles.clear();
        rig.world.machines().forEach(Machine::start);
        rig.run(4.9);
        rig.knobs.get("a1-3").extraResultRows = 80_000;
        rig.run(1);
        rig.knobs.get("a1-3").extraResultRows = 0;

        var sizes = new ArrayList<Integer>();
        long[] inMemory = {0};
        rig.world.machine("a1-3").run(() -> {
            for (int i = 0; i < 24; i++) {
                ResultSeries feed = rig.on("a1-3").results().feed("q" + i);
                feed.read(
                        feed.nextWindow() - 1, read -> sizes.add(read.getFirst().rowsJson().length), () -> {});
            }
            inMemory[0] = sizes.stream().mapToLong(size -> size).sum();
        });
        rig.run(0.1);
        assertThat(sizes).hasSize(24).allMatch(size -> size > 2_000_000);
        assertThat(inMemory[0]).isBetween(1L, 32L << 20);
    }

    /** Its peers are silent, so it can't skip the windows that it fails to render. */
    @Test
    void aConsoleNodeThatCannotRenderForNowTakesBackWhatItAllowedWhileFramesWereSmall() {
        var rig = new Rig(1);
        long[] frames = {0};
        rig.start(0).run(5);
        rig.resultStreams = streams -> new FrameStreams() {
            @Override
            public void serve(Publisher publisher) {
                streams.serve(publisher);
            }

            @Override
            public Subscription subscribe(StreamKey key, long from, List<NodeId> senders, Sink sink) {
                return streams.subscribe(key, from, senders, watch(Sink.class, sink, "frame", _ -> frames[0]++));
            }
        };
        rig.world.machine("a1-3").kill();
        rig.world.machine("a1-3").start();
        rig.run(5);
        rig.on("a1-3").overlay().listen(Messenger.Channel.RESULTS, (_, _) -> {});
        rig.knobs.get("a1-3").noRoomToRender = true;
        rig.run(4);
        for (String node : List.of("a1-2", "a2-2", "b1-2", "b2-2", "c1-2", "c2-2"))
            rig.knobs.get(node).extraFinalBytes = 2 << 20;
        frames[0] = 0;
        rig.run(14);
        assertThat(frames[0]).isBetween(5L, 10L);

        rig.knobs.get("a1-3").noRoomToRender = false;
        rig.run(4);
        rig.assertCurrent();
    }

    /** Shows the listener the first argument of each call of one method. */
    private static <T> T watch(Class<T> type, T target, String method, LongConsumer listener) {
        InvocationHandler handler = (_, called, arguments) -> {
            if (called.getName().equals(method)) listener.accept((Long) arguments[0]);
            return called.invoke(target, arguments);
        };
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
