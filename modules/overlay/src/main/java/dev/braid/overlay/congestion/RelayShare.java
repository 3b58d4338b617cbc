package dev.braid.overlay.congestion;

import dev.braid.overlay.datagram.Keyring;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Network;

/** The rate to which a full relay holds this node's bulk. A second's worth may go at once. */
public final class RelayShare {
    private static final long LASTS_NANOS = 30 * Nanos.SECOND;
    /** A relay repeats the share for as long as it is full, so silence means that there is more room. */
    private static final double GROWTH_PER_SECOND = 0.05;

    private static final double BURST_SECONDS = 0.85;
    private static final long WAKE_NANOS = 8 * Nanos.MILLI;

    private double bytesPerSecond;
    private double creditBytes;
    private long grantedAt;
    private long refilledAt;

    RelayShare(long now) {
        grantedAt = now - Nanos.AGES;
    }

    /** @param exhausted whether the relay is dropping packets already */
    public void grant(long share, boolean exhausted, long now) {
        refill(now);
        if (exhausted) creditBytes = 0;
        else if (!applies(now)) creditBytes = share * BURST_SECONDS / 2;
        bytesPerSecond = Math.max(PacketChunk.MAX_BYTES, share);
        grantedAt = refilledAt = now;
    }

    boolean applies(long now) {
        return now - grantedAt < LASTS_NANOS;
    }

    long readyAt(long now) {
        refill(now);
        if (!applies(now) || creditBytes >= 0) return now;
        return now + WAKE_NANOS + (long) (-creditBytes * (Nanos.SECOND / bytesPerSecond));
    }

    void spend(int bytes, long now) {
        if (applies(now)) creditBytes -= bytes + Network.MAX_DATAGRAM_BYTES - Keyring.MAX_BODY_BYTES;
    }

    private void refill(long now) {
        if (!applies(now)) return;
        double seconds = (double) (now - refilledAt) / Nanos.SECOND;
        bytesPerSecond *= 1 + GROWTH_PER_SECOND * seconds;
        creditBytes = Math.min(bytesPerSecond * BURST_SECONDS, creditBytes + bytesPerSecond * seconds);
        refilledAt = now;
    }
}
