package dev.braid.overlay.message;

import dev.braid.overlay.Messenger;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;

/** The unacknowledged messages of one priority for one peer, oldest first. */
final class Outgoing {
    static final int MAX_MESSAGES = 1 << 16;

    /** So that what waits for a paused peer leaves room for the others' small messages. */
    private static final int ASSURED_BYTES = 1 << 20;

    /** A larger message counts as this much, or it would never get room, and then leave none for small ones. */
    private static final int MOST_COUNTED_BYTES = 32 << 20;

    private final ArrayDeque<OutgoingMessage> messages = new ArrayDeque<>();
    private long nextId;
    private final Heap.Room room;

    Outgoing(Heap heap) {
        room = heap.room(HeapUse.MESSAGES);
    }

    boolean hasRoom(int length) {
        return messages.size() < MAX_MESSAGES
                && (room.heldBytes() < ASSURED_BYTES || room.heldBytes() + counted(length) <= room.limitBytes());
    }

    OutgoingMessage add(Messenger.Channel channel, Messenger.Priority priority, byte[] message, long now) {
        var outgoing = new OutgoingMessage(this, nextId++, channel, priority, message, now);
        messages.add(outgoing);
        room.add(counted(message.length));
        return outgoing;
    }

    private static int counted(int length) {
        return Math.min(length, MOST_COUNTED_BYTES);
    }

    boolean isEmpty() {
        return messages.isEmpty();
    }

    /** The receiver may forget every message before this one. */
    long oldestId() {
        return messages.element().id;
    }

    void finished(OutgoingMessage outgoing) {
        room.add(-counted(outgoing.length));
        while (!messages.isEmpty() && messages.element().finished()) messages.remove();
    }

    /** Gives up on some messages, and returns how many. */
    int drop(Predicate<OutgoingMessage> doomed) {
        List<OutgoingMessage> dropped = messages.stream()
                .filter(outgoing -> !outgoing.finished() && doomed.test(outgoing))
                .toList();
        dropped.forEach(OutgoingMessage::finish);
        return dropped.size();
    }
}
