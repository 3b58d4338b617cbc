package dev.braid.ingest;

import dev.braid.cluster.NodeId;
import java.util.List;

/**
 * How one member of a trio stands. It is safe to stop a member when the other two are whole and in touch.
 *
 * @param ready it has merged the live windows since it started
 * @param whole it has merged all the kept windows too
 * @param peersInTouch the peers that can hold its second copies
 * @param fenced the peer that a standing fence shuts out, if any
 * @param fitsFromWindow the log is about to outgrow its size unless earlier windows go, or 0
 */
public record TrioState(
        String trio,
        boolean ready,
        boolean whole,
        List<NodeId> peersInTouch,
        List<NodeId> fenced,
        long sealedBefore,
        long fitsFromWindow) {}
