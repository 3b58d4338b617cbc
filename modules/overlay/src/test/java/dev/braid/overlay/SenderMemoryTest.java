package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a sender holds is measured by the collector, so that no way of keeping a frame is overlooked. */
class SenderMemoryTest {
    private static final int MEGABYTE = 1 << 20;

    private final Globe globe = new Globe(1, 2, 2);
    private final List<WeakReference<byte[]>> offered = new ArrayList<>();
    private long received;

    @Test
    void itDoesNotGrowWithWhatSubscribersAllow() {
        serve(MEGABYTE);
        globe.cap("nyc", "ams", 100, 50);
        for (String stream : List.of("one", "two")) subscribe(stream, "ams-1", 40);
        globe.run(1);
        assertThat(heldBytes()).isBetween(8L * MEGABYTE, 40L * MEGABYTE);
        globe.run(20);
        assertThat(received).isEqualTo(80);
    }

    @Test
    void aSubscriberThatHasStalledDoesNotStopAnother() {
        serve(MEGABYTE);
        globe.cap("nyc", "ams", 0.2, 50);
        subscribe("one", "ams-1", 100);
        globe.run(1);
        subscribe("two", "nyc-2", 20);
        globe.run(3);
        assertThat(received).isEqualTo(20);
    }

    /** The cancelled symbols wait behind those of an older window, which the link is too narrow for. */
    @Test
    void framesThatWereSkippedAreLetGo() {
        serve(MEGABYTE);
        globe.cap("nyc", "ams", 0.2, 50);
        subscribe("old", "ams-1", 1);
        FrameStreams.Subscription skipping = subscribe("new", "ams-1", 0);
        for (long window = 100; window < 140; window++) {
            long next = window;
            globe.on("ams-1", _ -> {
                skipping.skipTo(next);
                skipping.allowBefore(next + 1);
            });
            globe.run(0.3);
        }
        assertThat(offered).hasSizeGreaterThan(15);
        assertThat(heldBytes()).isLessThanOrEqualTo(3L * MEGABYTE);
    }

    private long heldBytes() {
        System.gc();
        return offered.stream()
                .mapToLong(frame -> frame.get() instanceof byte[] bytes ? bytes.length : 0)
                .sum();
    }

    private void serve(int frameBytes) {
        globe.on(
                "nyc-1",
                overlay -> overlay.serve((_, outlet) -> new FrameStreams.Source() {
                    @Override
                    public void want(long window) {
                        byte[] frame = new byte[frameBytes];
                        offered.add(new WeakReference<>(frame));
                        outlet.offer(window, frame);
                    }

                    @Override
                    public void unwant(long window) {}

                    @Override
                    public void close() {}
                }));
    }

    private FrameStreams.Subscription subscribe(String stream, String node, int windows) {
        var sink = new FrameStreams.Sink() {
            @Override
            public void frame(long window, byte[] frame) {
                received++;
            }

            @Override
            public void mismatch(long window, NodeId one, NodeId other) {
                throw new AssertionError("a mismatch in " + window);
            }

            @Override
            public void gone(long window) {
                throw new AssertionError(window + " is gone");
            }
        };
        var made = new ArrayList<FrameStreams.Subscription>();
        globe.on(node, overlay -> {
            made.add(overlay.subscribe(new StreamKey(stream), 0, Globe.ids("nyc-1"), sink));
            made.getFirst().allowBefore(windows);
        });
        globe.run(0.001);
        return made.getFirst();
    }
}
