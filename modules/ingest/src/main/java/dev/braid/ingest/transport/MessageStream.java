package dev.braid.ingest.transport;

import dev.braid.ingest.link.Envelope;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.function.Consumer;

/**
 * The messages on one connection. A pass's messages leave as one record, which also says how many have been received. Each
 * is kept until then, so that it can go another way if the connection stalls. A session's message is acknowledged only along
 * with something else, or once it is {@linkplain #awaitAll suspected}, since timers and records for that woke a quiet node
 * twenty times a second.
 */
final class MessageStream {
    static final int MOST_MESSAGE_BYTES = 1 << 20;
    private static final int RECORD_BYTES = 256 << 10;

    /** So that what waits for a paused peer can't end the session with a sound one. */
    private static final int ASSURED_BYTES = 2 << 20;

    final SecureConnection connection;
    private final ArrayDeque<byte[]> unacknowledged = new ArrayDeque<>();
    private final ArrayDeque<byte[]> unsent = new ArrayDeque<>();
    private final Heap.Room room;
    private long acknowledged;
    private long received;

    /** How many messages have been added, up to the last whose acknowledgement is awaited. */
    private long awaited;

    private boolean acknowledgementOwed;
    private int ticksWithoutProgress;

    MessageStream(SecureConnection connection, Heap heap) {
        room = heap.room(HeapUse.MESSAGES);
        this.connection = connection;
    }

    /** False if too much is waiting. */
    boolean add(byte[] message) {
        if (room.heldBytes() < ASSURED_BYTES) room.add(message.length);
        else if (!room.tryTake(message.length)) return false;
        unsent.add(message);
        if (!Envelope.isOfASession(message)) awaitAll();
        return true;
    }

    void awaitAll() {
        awaited = acknowledged + unacknowledged.size() + unsent.size();
    }

    /** The other end awaits an acknowledgement. */
    void acknowledgeSoon() {
        acknowledgementOwed = true;
    }

    void flush(WireWriter record) {
        while (!unsent.isEmpty()) sendRecord(record);
    }

    void receive(WireReader record, Consumer<byte[]> deliver) {
        long upTo = record.varint();
        if (upTo > acknowledged + unacknowledged.size()) throw new MalformedException("it acknowledges the unsent");
        for (; acknowledged < upTo; acknowledged++) {
            room.add(-unacknowledged.remove().length);
            ticksWithoutProgress = 0;
        }
        while (record.remaining() > 0) {
            received++;
            byte[] message = record.bytes();
            acknowledgementOwed |= !Envelope.isOfASession(message);
            deliver.accept(message);
        }
    }

    /**
     * Acknowledges what no message has, and returns for how many ticks the other end has owed an acknowledgement. Ticks are
     * counted, not time, so that a pause of this node isn't blamed on the connection.
     */
    int tick(WireWriter record) {
        if (acknowledgementOwed) sendRecord(record);
        return acknowledged >= awaited ? 0 : ++ticksWithoutProgress;
    }

    boolean isIdle() {
        return !acknowledgementOwed && acknowledged >= awaited;
    }

    long received() {
        return received;
    }

    long acknowledged() {
        return acknowledged;
    }

    /** Ends the stream, and returns the messages from number {@link #acknowledged} on. */
    Collection<byte[]> end() {
        unacknowledged.addAll(unsent);
        unsent.clear();
        room.set(0);
        return unacknowledged;
    }

    private void sendRecord(WireWriter record) {
        record.clear().varint(received);
        acknowledgementOwed = false;
        while (!unsent.isEmpty() && record.size() < RECORD_BYTES) {
            byte[] message = unsent.remove();
            record.bytes(message);
            unacknowledged.add(message);
        }
        connection.send(record);
    }
}
