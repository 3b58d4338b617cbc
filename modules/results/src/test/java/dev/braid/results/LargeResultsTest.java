package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.StreamKey;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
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

    /** Shows the listener the first argument of each call of one method. */
    private static <T> T watch(Class<T> type, T target, String method, LongConsumer listener) {
        InvocationHandler handler = (_, called, arguments) -> {
            if (called.getName().equals(method)) listener.accept((Long) arguments[0]);
            return called.invoke(target, arguments);
        };
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
