package dev.braid.operators.codec;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/** Writes and reads from 1 to a chunk's worth of longs. One thread at a time. */
interface LaneCoder {
    void write(long[] values, int count, WireWriter out);

    void read(WireReader in, int count, long[] values);
}
