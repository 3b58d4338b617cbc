package dev.braid.gateway.http;

import dev.braid.platform.Heap;

/** The memory of large replies that their clients have not yet read. One of any size is allowed while there is no other. */
final class ReplyBudget {
    /** Smaller ones are bounded by the number of connections and of pipelined requests. */
    static final int LARGE_BYTES = 4 << 10;

    private final Heap.Room room;

    ReplyBudget(Heap.Room room) {
        this.room = room;
    }

    synchronized boolean tryTake(int bytes) {
        return room.tryTakeOrAlone(bytes);
    }

    /** Takes only what leaves the room far from short. */
    synchronized boolean tryTakeSpare(int bytes) {
        return room.heldBytes() + bytes <= room.limitBytes() / 2 && tryTake(bytes);
    }

    /** For a reply that has had room on another loop. */
    void takeAgain(int bytes) {
        room.add(bytes);
    }

    void release(int bytes) {
        room.add(-bytes);
    }

    boolean isShort() {
        return room.heldBytes() > room.limitBytes() / 2;
    }
}
