package dev.braid.operators.codec;

import dev.braid.wire.Formats;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/** What a stage has made of the late rows of one earlier window. */
public record LateFrame(long window, byte[] rows) {
    /** Stands where another frame has its version. */
    private static final int FORMAT = 0x40 | Formats.ENCODING;

    public static boolean isOne(byte[] frame) {
        return frame.length > 0 && frame[0] == FORMAT;
    }

    public static LateFrame decode(byte[] frame) {
        var in = new WireReader(frame);
        if (in.u8() != FORMAT) throw new MalformedException("late rows don't say their window");
        return new LateFrame(in.signedVarint(), in.raw(in.remaining()));
    }

    public byte[] encode() {
        return new WireWriter(rows.length + 16)
                .u8(FORMAT)
                .signedVarint(window)
                .raw(rows)
                .toBytes();
    }
}
