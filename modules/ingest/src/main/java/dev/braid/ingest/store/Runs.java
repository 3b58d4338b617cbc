package dev.braid.ingest.store;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * Names the last run of a member, and the last that it has met of each peer. A run lasts from a start until the process ends.
 *
 * @param wasStopped the member's own has been told to end
 */
public record Runs(int own, boolean wasStopped, int ofOnePeer, int ofTheOther) {
    public static final Runs UNKNOWN = new Runs(0, false, 0, 0);

    public static Runs read(WireReader in) {
        return new Runs(in.i32(), in.bool(), in.i32(), in.i32());
    }

    public void write(WireWriter out) {
        out.i32(own).bool(wasStopped).i32(ofOnePeer).i32(ofTheOther);
    }

    public Runs withOwn(int run, boolean stopped) {
        return new Runs(run, stopped, ofOnePeer, ofTheOther);
    }

    public boolean lastMet(Runs peers) {
        return ofOnePeer == peers.own || ofTheOther == peers.own;
    }
}
