package dev.braid.gateway.http;

import dev.braid.platform.Heap;
import dev.braid.platform.Loop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** What one loop's connections hold of requests that have yet to begin. Past the room for that, those that have held theirs longest are closed. */
final class UnreadRequests {
    private final Heap.Room room;
    private final Loop loop;
    private final Runnable failedClients;
    private final SequencedMap<HttpConnection, Integer> holders = new LinkedHashMap<>();

    UnreadRequests(Heap.Room room, Loop loop, Runnable failedClients) {
        this.room = room;
        this.loop = loop;
        this.failedClients = failedClients;
    }

    void hold(HttpConnection connection, int bytes) {
        if (bytes == 0 && holders.isEmpty()) return;
        Integer before = bytes == 0 ? holders.remove(connection) : holders.put(connection, bytes);
        room.add(bytes - (before == null ? 0L : before));
        while (bytes > 0 && room.isOver() && holders.size() > 1) {
            HttpConnection oldest = holders.firstEntry().getKey();
            hold(oldest, 0);
            loop.defer(oldest::evict);
            failedClients.run();
        }
    }
}
