package dev.braid.ingest;

import dev.braid.cluster.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/**
 * What the placer must know of a node's seats before it moves one.
 *
 * @param life drawn at its start
 * @param moves its part in each trio in which a seat is moving, if it has something to say
 * @param lostMates for each trio whose fence it can't lift although the third is back, the other fencer. It holds all that the two saved.
 * @param newDisks the trios in which it has yet to get back what an earlier disk held
 * @param fenced for each of its trios that has a standing fence, the member that is shut out
 * @param changesLostBefore an operator has had the table trio go on without what it may have saved before this kept window, or it is 0
 */
public record Seating(
        long life,
        SortedMap<String, Step> moves,
        SortedMap<String, NodeId> fenced,
        SortedMap<String, NodeId> lostMates,
        List<String> newDisks,
        long changesLostBefore) {
    public static final Seating NONE = new Seating(
            0, Collections.emptySortedMap(), Collections.emptySortedMap(), Collections.emptySortedMap(), List.of(), 0);

    public enum Step {
        /** It has given its seat up, and could go on in it with no merge. */
        STANDING_BY,
        /** It is the heir, and has merged. */
        PREPARED,
        /** It is the heir and can't get ready, or it stays and misses the other that does. */
        STALLED
    }
}
