package dev.braid.overlay.routing;

import dev.braid.cluster.Node;
import dev.braid.overlay.datagram.Header;
import dev.braid.overlay.link.Geography;
import dev.braid.overlay.link.Nanos;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rates that a relay has promised to flows for which it stands by. The flows between two regions share a cable, and
 * will all come at once. Those of other cables will hardly come at the same time, so each cable may have the whole budget.
 */
final class Grants {
    private static final int MAX_GRANTS = 1024;

    /** A standby gets a packet every two seconds or so. */
    private static final long LEASE_NANOS = 6 * Nanos.SECOND;

    private record Grant(String cable, long bytesPerSecond, long at) {}

    private final Geography geography;
    private final Long2ObjectLinkedOpenHashMap<Grant> bySession = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<String, Long> byCable = new TreeMap<>();

    Grants(Geography geography) {
        this.geography = geography;
    }

    /** Grants or renews a claim if all of its cable's fit within the capacity. */
    boolean grant(Header header, long bytesPerSecond, long capacity, long now) {
        Grant old = revoke(header.session());
        String cable = old != null ? old.cable : cable(header);
        if (byCable.getOrDefault(cable, 0L) + bytesPerSecond > capacity || bySession.size() == MAX_GRANTS) return false;
        bySession.put(header.session(), new Grant(cable, bytesPerSecond, now));
        byCable.merge(cable, bytesPerSecond, Long::sum);
        return true;
    }

    boolean covers(Header header) {
        return bySession.containsKey(header.session());
    }

    /** What the worst single cut would bring. */
    long mostBytesPerSecond() {
        return byCable.isEmpty() ? 0 : Collections.max(byCable.values());
    }

    void expire(long now) {
        while (!bySession.isEmpty() && now - bySession.get(bySession.firstLongKey()).at > LEASE_NANOS)
            revoke(bySession.firstLongKey());
    }

    private @Nullable Grant revoke(long session) {
        Grant grant = bySession.remove(session);
        if (grant != null) byCable.merge(grant.cable, -grant.bytesPerSecond, Long::sum);
        return grant;
    }

    private String cable(Header header) {
        String one = region(header.from()), other = region(header.to());
        return one.compareTo(other) < 0 ? one + " " + other : other + " " + one;
    }

    private String region(int code) {
        Node node = geography.topology().findNode(code);
        return node == null ? "" : geography.region(node);
    }
}
