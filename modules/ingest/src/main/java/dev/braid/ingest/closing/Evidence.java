package dev.braid.ingest.closing;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * What one member can testify about a source that hasn't covered a window.
 *
 * @param idleMillis the source's {@link IdleTime}, with the moments of {@link Availability#doubt} counted
 * @param silentMillis how long the source has kept this window waiting, beyond doubt
 * @param fault what the member may have done to the source's requests since that was last up to date
 * @param used whether the source has lately sent its batches there
 */
record Evidence(long idleMillis, long silentMillis, Fault fault, boolean used) {
    enum Fault {
        NONE,
        /** A request may have been refused, or answered after the source had stopped waiting. */
        DROPPED,
        /** The source was refused by name, or the member was down or cut off. */
        SHUT_OUT
    }

    private static final Fault[] FAULTS = Fault.values();

    static Evidence read(WireReader in) {
        return new Evidence(in.varint(), in.varint(), in.oneOf(FAULTS), in.bool());
    }

    void write(WireWriter out) {
        out.varint(idleMillis).varint(silentMillis).u8(fault.ordinal()).bool(used);
    }
}
