package dev.braid.replica.flow;

import dev.braid.replica.Coverage;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;

/** A frame as it travels: a stage's output, and what that leaves out. It is the same bytes at every replica. */
public record FrameEnvelope(Coverage coverage, byte[] payload) {
    private static final int VERSION = 1;

    public byte[] encode() {
        var out = new WireWriter(payload.length + 32);
        out.u8(VERSION).varint(coverage.missingSources().size());
        for (Map.Entry<String, Integer> missing : coverage.missingSources().entrySet())
            out.text(missing.getKey()).varint(missing.getValue());
        return out.raw(payload).toBytes();
    }

    public static FrameEnvelope decode(byte[] frame) {
        var in = new WireReader(frame);
        int version = in.u8();
        if (version != VERSION) throw new MalformedException("unknown frame format " + version);
        var missing = new TreeMap<String, Integer>();
        for (int left = in.bounded(in.remaining()); left > 0; left--)
            missing.put(in.text(), in.bounded(Integer.MAX_VALUE));
        return new FrameEnvelope(new Coverage(missing), in.raw(in.remaining()));
    }
}
