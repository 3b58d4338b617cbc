package dev.braid.agent.kafka;

import dev.braid.agent.kafka.TopicPosition.Place;
import dev.braid.client.SavedRows;
import dev.braid.client.SavedRows.Tail;
import dev.braid.client.StreamWriter;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lasts until the records that a lost agent saved beyond its group's offsets have been read again. The offsets stay as they are meanwhile, so
 * a run that follows a crash takes over in the same way. See journal/kafka-take-over.md.
 */
final class TakeOver {
    /** Those of the lost agents, and of this one. */
    final List<Tail> tails;

    private final StreamWriter writer;
    private final SavedRows rows;
    private long doneByMillis = Long.MAX_VALUE;
    private boolean hasFailed;

    /** @param named by each of the offsets */
    TakeOver(Set<List<Tail>> named, String group, StreamWriter writer, SavedRows rows)
            throws IOException, InterruptedException {
        this.writer = writer;
        this.rows = rows;
        tails = new ArrayList<>(named.iterator().next());
        if (named.size() > 1 || tails.isEmpty()) throw refusal("its offsets don't name its batches", group);
        while (writer.unsentBytes() > 0) Thread.sleep(10);
        Tail own = writer.tail();
        if (tails.stream().noneMatch(tail -> tail.source().equals(own.source()))) tails.add(own);
        try {
            rows.collect(tails, Math.max(own.fromMillis(), System.currentTimeMillis() - 1));
        } catch (IOException e) {
            throw refusal(
                    e.getMessage()
                            + ". That agent must have ended, and this one needs its stream, its site and a --read-token-file",
                    group);
        }
    }

    /** Returns how many of the saved rows have now turned out not to be in the topic before those ends. */
    long check(TopicPosition position, Map<Integer, Place> ends) {
        synchronized (writer) {
            boolean hasReadAll = ends.entrySet().stream()
                    .noneMatch(end -> position.partitions()
                            .getOrDefault(end.getKey(), end.getValue())
                            .isBefore(end.getValue()));
            if (!rows.isEmpty() && !hasReadAll) return 0;
            doneByMillis = Math.min(doneByMillis, writer.tail().fromMillis() + 1);
            return rows.clear();
        }
    }

    boolean isDoneAt(StreamWriter.Progress saved) {
        synchronized (writer) {
            return !hasFailed && saved.untilMillis() >= doneByMillis;
        }
    }

    /** Returns false if it is done already. Otherwise the offsets stay before all that it has passed over. */
    boolean fail() {
        synchronized (writer) {
            hasFailed = !isDoneAt(writer.progress());
            return hasFailed;
        }
    }

    static MalformedException refusal(String cause, String group) {
        return new MalformedException("can't tell which records the last agent saved: " + cause
                + ". To go on all the same, run kafka-consumer-groups --reset-offsets --to-current for the group "
                + group
                + "; its last records may then count twice");
    }
}
