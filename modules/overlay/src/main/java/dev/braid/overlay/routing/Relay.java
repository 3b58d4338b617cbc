package dev.braid.overlay.routing;

import dev.braid.overlay.datagram.Header;
import dev.braid.overlay.datagram.ReplayWindow;
import dev.braid.overlay.link.Links;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * Decides which of other nodes' datagrams to pass on. Its capacity is half of the CPU that this node has to spare. When
 * senders want more, each is told its fair share of that. Bulk beyond the capacity is dropped first, and urgent packets last.
 */
public final class Relay implements Links.Gate {
    /** A core passes on about 60,000 full datagrams a second. */
    private static final double CORE_BYTES_PER_SECOND = 80_000_000;

    private static final double LEAST_BYTES_PER_SECOND = 400_000;
    /** The rest of the capacity is kept for urgent packets. */
    private static final double BULK_SHARE = 0.97;

    private static final int MAX_SESSIONS = 1024;
    private static final long REFUSAL_GAP_NANOS = 200 * Nanos.MILLI;

    /** Tells a sender how many bytes a second it may send this way. */
    interface Refusals {
        /** @param exhausted whether some of its packets have been dropped already */
        void send(int sender, long share, boolean exhausted);
    }

    /** What one node has offered in this tick and the two before it. */
    private static final class Sender {
        long bytes, lastBytes, earlierBytes;
        long refusedAt;

        long bytesPerSecond() {
            return lastBytes + Math.max(bytes, earlierBytes);
        }
    }

    private final Loop loop;
    private final Refusals refusals;
    private final Long2ObjectLinkedOpenHashMap<ReplayWindow> sessions = new Long2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectLinkedOpenHashMap<Sender> senders = new Int2ObjectLinkedOpenHashMap<>();
    private final Metrics.Counter relayed;
    private final Metrics.Counter refused;
    private final Metrics.Counter shares;
    private final double limit;
    private double capacity;
    /** Holds up to a second of the capacity, since traffic comes in one burst a second. */
    private double budgetBytes;

    private long refilledAt;
    private long offeredPerSecond;

    Relay(Platform platform, long limitBytesPerSecond, Refusals refusals) {
        loop = platform.loop();
        this.refusals = refusals;
        limit = (double) limitBytesPerSecond;
        budgetBytes = capacity = Math.min(limit, CORE_BYTES_PER_SECOND / 2);
        refilledAt = loop.nanos();
        Metrics metrics = platform.metrics();
        relayed = metrics.counter("braid_overlay_relayed_bytes_total", "Bytes passed on for other nodes");
        refused = metrics.counter("braid_overlay_refused_bytes_total", "Bytes that a full relay turned away");
        shares = metrics.counter(
                "braid_overlay_refused_claims_total", "Times that a full relay held a sender to a share");
        metrics.gauge("braid_overlay_relay_capacity_bytes", "What this node can relay in a second", () -> capacity);
    }

    @Override
    public boolean admits(Header header, int bytes) {
        long now = loop.nanos();
        ReplayWindow window = sessions.getAndMoveToLast(header.session());
        if (window == null) {
            window = new ReplayWindow();
            sessions.put(header.session(), window);
            if (sessions.size() > MAX_SESSIONS) sessions.removeFirst();
        }
        if (!window.admit(header.number())) return false;
        Sender sender = senders.get(header.from());
        if (sender == null) {
            sender = new Sender();
            sender.refusedAt = now - Nanos.AGES;
            senders.put(header.from(), sender);
        }
        sender.bytes += bytes;
        budgetBytes = Math.min(capacity, budgetBytes + capacity * (now - refilledAt) / Nanos.SECOND);
        refilledAt = now;
        // Urgent packets may overdraw the budget, which holds bulk back until it is repaid.
        if (budgetBytes < (header.kind() == Header.Kind.BULK ? bytes : -capacity)) {
            refused.add(bytes);
            if (now - sender.refusedAt > REFUSAL_GAP_NANOS) refuse(header.from(), sender, fairShare(), true, now);
            return false;
        }
        budgetBytes -= bytes;
        relayed.add(bytes);
        return true;
    }

    void tick() {
        senders.values().removeIf(sender -> sender.bytes + sender.lastBytes == 0);
        offeredPerSecond = 0;
        for (Sender sender : senders.values()) {
            sender.earlierBytes = sender.lastBytes;
            sender.lastBytes = sender.bytes;
            sender.bytes = 0;
            offeredPerSecond += sender.bytesPerSecond();
        }
        // The load includes the relaying itself.
        double spare = CORE_BYTES_PER_SECOND * (1 - loop.load()) + Math.min((double) offeredPerSecond, capacity);
        capacity = Math.min(limit, Math.max(LEAST_BYTES_PER_SECOND, spare / 2));
        if (offeredPerSecond <= BULK_SHARE * capacity) return;
        long share = fairShare();
        for (var entry : senders.int2ObjectEntrySet())
            if (entry.getValue().bytesPerSecond() > share * 9 / 10)
                refuse(entry.getIntKey(), entry.getValue(), share, false, loop.nanos());
    }

    /** Max-min fairness: senders that want less than the share keep what they have, and the others divide the rest. */
    private long fairShare() {
        long[] demands = senders.values().stream()
                .mapToLong(Sender::bytesPerSecond)
                .sorted()
                .toArray();
        long left = (long) (BULK_SHARE * capacity);
        int sharing = demands.length;
        for (int i = 0; sharing > 1 && demands[i] < left / sharing; i++) {
            left -= demands[i];
            sharing--;
        }
        return left / sharing;
    }

    private void refuse(int code, Sender sender, long share, boolean exhausted, long now) {
        if (exhausted) sender.refusedAt = now;
        shares.add(1);
        refusals.send(code, share, exhausted);
    }

    long spareBytesPerSecond() {
        return (long) Math.max(0, Math.min(budgetBytes + capacity / 2, capacity - offeredPerSecond));
    }
}
