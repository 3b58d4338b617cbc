package dev.braid.overlay.routing;

import dev.braid.overlay.datagram.Header;
import dev.braid.overlay.datagram.ReplayWindow;
import dev.braid.overlay.link.Geography;
import dev.braid.overlay.link.Links;
import dev.braid.overlay.link.Nanos;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.Consumer;

/**
 * Decides which of other nodes' datagrams to pass on. The budget protects this node's own work. As it runs low, new
 * bulk flows are refused first, then those that were admitted or granted room ahead, and urgent packets last.
 */
public final class Relay implements Links.Gate {
    /** About 3,000 full datagrams, or a twentieth of a core. */
    static final long BYTES_PER_SECOND = 4_000_000;

    private static final int MAX_FLOWS = 1024;
    private static final long ADMITTED_NANOS = 3 * Nanos.SECOND;
    private static final long REFUSAL_GAP_NANOS = 200 * Nanos.MILLI;

    private static final class Flow {
        final ReplayWindow window = new ReplayWindow();
        long admittedAt;
        long refusedAt;

        Flow(long now) {
            admittedAt = refusedAt = now - Nanos.AGES;
        }
    }

    private final Loop loop;
    private final Consumer<Header> refuse;
    private final Long2ObjectLinkedOpenHashMap<Flow> flows = new Long2ObjectLinkedOpenHashMap<>();
    private final Grants grants;
    private final Metrics.Counter refusedClaims;
    private final Metrics.Counter relayed;
    private final Metrics.Counter refused;
    private double budgetBytes = BYTES_PER_SECOND;
    private double refillPerSecond = BYTES_PER_SECOND;
    private long refilledAt;
    private long bytesSinceTick;
    private double usedPerSecond;

    Relay(Platform platform, Geography geography, Consumer<Header> refuse) {
        loop = platform.loop();
        this.refuse = refuse;
        grants = new Grants(geography);
        refusedClaims = platform.metrics()
                .counter("braid_overlay_refused_claims_total", "Flows for which this node had no room to stand by");
        refilledAt = loop.nanos();
        relayed = platform.metrics().counter("braid_overlay_relayed_bytes_total", "Bytes passed on for other nodes");
        refused =
                platform.metrics().counter("braid_overlay_refused_bytes_total", "Bytes that a full relay turned away");
    }

    @Override
    public boolean admits(Header header, int bytes, long claimedBytesPerSecond) {
        long now = loop.nanos();
        Flow flow = flows.getAndMoveToLast(header.session());
        if (flow == null) {
            flow = new Flow(now);
            flows.put(header.session(), flow);
            if (flows.size() > MAX_FLOWS) flows.removeFirst();
        }
        if (!flow.window.admit(header.number())) return false;
        budgetBytes = Math.min(BYTES_PER_SECOND, budgetBytes + refillPerSecond * (now - refilledAt) / Nanos.SECOND);
        refilledAt = now;
        boolean bulk = header.kind() == Header.Kind.BULK;
        if (claimedBytesPerSecond > 0 && !grants.grant(header, claimedBytesPerSecond, grantable(), now)) {
            refusedClaims.add(1);
            refuse(flow, header, now);
        }
        double reserve = !bulk ? 0 : now - flow.admittedAt < ADMITTED_NANOS || grants.covers(header) ? 0.1 : 0.5;
        if (budgetBytes - bytes < reserve * BYTES_PER_SECOND) {
            refused.add(bytes);
            flow.admittedAt = now - Nanos.AGES;
            refuse(flow, header, now);
            return false;
        }
        if (bulk) flow.admittedAt = now;
        budgetBytes -= bytes;
        bytesSinceTick += bytes;
        relayed.add(bytes);
        return true;
    }

    private void refuse(Flow flow, Header header, long now) {
        if (now - flow.refusedAt <= REFUSAL_GAP_NANOS) return;
        flow.refusedAt = now;
        refuse.accept(header);
    }

    /** The rest is for flows that come with no grant, and for what the first window sends twice. */
    private long grantable() {
        return (long) (refillPerSecond / 2);
    }

    void tick() {
        grants.expire(loop.nanos());
        usedPerSecond += (bytesSinceTick * ((double) Nanos.SECOND / Links.TICK_NANOS) - usedPerSecond) / 4;
        bytesSinceTick = 0;
        refillPerSecond = BYTES_PER_SECOND * Math.clamp(2 * (1 - loop.load()), 0.1, 1);
    }

    long spareBytesPerSecond() {
        return (long) Math.max(0, Math.min(budgetBytes, refillPerSecond - usedPerSecond - grants.mostBytesPerSecond()));
    }
}
