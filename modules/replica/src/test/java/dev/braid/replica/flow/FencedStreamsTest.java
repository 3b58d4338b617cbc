package dev.braid.replica.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.frame.Schema;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.StreamKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two nodes, of which one sends a shared job's site frames to the other. */
class FencedStreamsTest {
    private static final long JOB = 3;
    private static final NodeId NODE = new NodeId("a-1");

    private final Wire wire = new Wire();
    private final FencedStreams sender = new FencedStreams(wire);
    private final FencedStreams receiver = new FencedStreams(wire);
    private final List<Long> received = new ArrayList<>();
    private long sealedBefore = 10;

    @BeforeEach
    void subscribe() {
        sender.follow(catalog(Query.OPEN));
        receiver.follow(catalog(Query.OPEN));
        sender.serve((_, outlet) -> new FrameStreams.Source() {
            @Override
            public void want(long window) {
                outlet.offer(window, new byte[1]);
            }

            @Override
            public void unwant(long window) {}

            @Override
            public void close() {}
        });
        StreamKey key = StreamName.whole(new Partition(JOB, 0, "a", 0, 1)).key();
        receiver.subscribe(key, 8, List.of(NODE), new FrameStreams.Sink() {
                    @Override
                    public void frame(long window, byte[] frame) {
                        received.add(window);
                    }

                    @Override
                    public void mismatch(long window, NodeId one, NodeId other) {}

                    @Override
                    public void gone(long window) {}
                })
                .allowBefore(100);
        wire.want();
    }

    @Test
    void aNodeThatMissedAMembersLimitGetsNothingPastItUntilItHears() {
        sender.follow(catalog(11));
        sealedBefore = 13;
        wire.want();
        assertThat(received).containsExactly(8L, 9L, 10L);
        receiver.follow(catalog(11));
        wire.want();
        assertThat(received).containsExactly(8L, 9L, 10L, 11L, 12L);
    }

    @Test
    void knowingOfALaterLimitIsNotEnoughAndALiftedHoldStopsNothing() {
        receiver.follow(catalog(12));
        sender.follow(catalog(10));
        sealedBefore = 12;
        wire.want();
        assertThat(received).containsExactly(8L, 9L);
        sender.follow(catalog(Query.OPEN));
        assertThat(received).containsExactly(8L, 9L, 10L, 11L);
    }

    /** A job of two members, the second of which is held at a window. */
    private static Dataflow catalog(long hold) {
        var site = new Stage(Stage.Scope.SITE, "s", Stage.Reach.EVERYWHERE, List.of(), 0, false, new byte[0]);
        var edges = List.of(new Stage.Edge(0, false, false, 0));
        var last = new Stage(Stage.Scope.FINAL, null, Stage.Reach.EVERYWHERE, edges, 0, false, new byte[0]);
        var plan = new QueryPlan(1, Schema.parse("n BIGINT"), List.of(site, last));
        var topology = new Topology(List.of());
        List<Query> members = List.of(
                Query.of(1, "one", "", plan, 0, topology),
                Query.of(2, "two", "", plan, 0, topology).holdingAt(hold));
        var job = new SharedJob(Query.of(JOB, "shared", "", plan, 0, topology), List.of(1L, 2L), List.of(1L, 2L));
        return new Dataflow(
                new Catalog(
                        1,
                        topology,
                        List.of(),
                        List.of(),
                        members,
                        List.of(),
                        List.of(),
                        60,
                        0,
                        List.of(),
                        List.of(job),
                        List.of(),
                        false,
                        0,
                        List.of()),
                NODE);
    }

    /** Carries one subscription at a time. */
    private final class Wire implements FrameStreams, FrameStreams.Subscription, FrameStreams.Outlet {
        private @Nullable Publisher publisher;
        private @Nullable Source source;
        private @Nullable Sink sink;
        private long wantedBefore;
        private long allowedBefore;

        void want() {
            while (wantedBefore < Math.min(sealedBefore, allowedBefore))
                Objects.requireNonNull(source).want(wantedBefore++);
        }

        @Override
        public void serve(Publisher given) {
            publisher = given;
        }

        @Override
        public Subscription subscribe(StreamKey key, long from, List<NodeId> senders, Sink to) {
            source = Objects.requireNonNull(publisher).open(key, this);
            sink = to;
            wantedBefore = allowedBefore = from;
            return this;
        }

        @Override
        public void offer(long window, byte[] frame) {
            Objects.requireNonNull(sink).frame(window, frame);
        }

        @Override
        public void allowBefore(long window) {
            allowedBefore = window;
        }

        @Override
        public void close() {
            Objects.requireNonNull(source).close();
        }

        @Override
        public boolean needed(long window) {
            return true;
        }

        @Override
        public void gone(long window) {}

        @Override
        public void skipTo(long window) {}

        @Override
        public void neededFrom(long window) {}

        @Override
        public void protect(boolean isProtected) {}

        @Override
        public void senders(List<NodeId> senders) {}
    }
}
