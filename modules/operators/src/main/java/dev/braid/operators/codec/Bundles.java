package dev.braid.operators.codec;

import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;

/** The frame of a stage that several queries share: a list of ordinary frames. */
public final class Bundles {
    /** In the place of an ordinary frame's version. */
    private static final int FORMAT = 0x81;

    private Bundles() {}

    public static byte[] join(List<byte[]> sections) {
        int bytes = sections.stream().mapToInt(section -> section.length + 4).sum();
        return new WireWriter(bytes + 4)
                .u8(FORMAT)
                .list(sections, WireWriter::bytes)
                .toBytes();
    }

    public static List<byte[]> split(byte[] frame) {
        var in = new WireReader(frame);
        int format = in.u8();
        if (format != FORMAT) throw new MalformedException("unknown format " + format + " of a shared frame");
        return in.list(WireReader::bytes);
    }
}
