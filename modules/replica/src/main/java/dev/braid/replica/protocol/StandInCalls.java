package dev.braid.replica.protocol;

import dev.braid.cluster.NodeId;
import dev.braid.replica.flow.Producer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** One consumer's calls for nodes to stand in for a producer, while the replicas that it would read are silent. */
public final class StandInCalls {
    private final Runnable changed;
    private List<NodeId> called = List.of();

    /** {@code changed} runs when there are other {@link #senders}. */
    public StandInCalls(Runnable changed) {
        this.changed = changed;
    }

    public boolean isCalling() {
        return !called.isEmpty();
    }

    /**
     * Stand-ins stay until a replica is back at the window that is needed, whatever the catalog does meanwhile. Returns how soon the
     * replicas may turn out to be silent.
     */
    public long review(StatusPoller poller, Producer producer, long needed, boolean late) {
        if (!isCalling() && (!late || producer.standIns().isEmpty())) return Long.MAX_VALUE;
        List<NodeId> before = called;
        if (!isCalling()) {
            long nanos = poller.nanosUntilSilent(producer, needed);
            if (nanos > 0) return nanos;
            called = Producer.racing(producer.standIns());
        } else if (poller.anyHasReached(producer, needed)) called = List.of();
        else if (late
                && Collections.disjoint(called, producer.standIns())
                && poller.nanosUntilSilent(producer, needed) == 0)
            // The first ones may be at a site that has since been left out.
            called = Stream.concat(called.stream(), Producer.racing(producer.standIns()).stream())
                    .toList();
        for (NodeId node : called) poller.callStandIn(node, producer, needed);
        if (!called.equals(before)) changed.run();
        return Long.MAX_VALUE;
    }

    /** Only one stand-in goes first. With two racing, a restarted replica would get no want to tell it where to start. */
    public List<NodeId> senders(Producer producer) {
        var senders = new ArrayList<>(called);
        senders.addAll(Math.min(1, senders.size()), producer.senders());
        return senders;
    }
}
