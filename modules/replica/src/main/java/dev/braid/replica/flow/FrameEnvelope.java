package dev.braid.replica.flow;

import dev.braid.replica.Coverage;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A frame as it travels: a stage's output, and what that leaves out. It is the same bytes at every replica.
 *
 * @param late from a stage that feeds a table, its output for the late rows that arrived in the window. Only tables read these.
 */
public record FrameEnvelope(Coverage coverage, byte[] payload, List<byte[]> late) {
    private static final int PLAIN = 1;
    private static final int WITH_LATE_ROWS = 2;

    public FrameEnvelope(Coverage coverage, byte[] payload) {
        this(coverage, payload, List.of());
    }

    public byte[] encode() {
        var out = new WireWriter(payload.length + 32);
        out.u8(late.isEmpty() ? PLAIN : WITH_LATE_ROWS)
                .varint(coverage.missingSources().size());
        for (Map.Entry<String, Integer> missing : coverage.missingSources().entrySet())
            out.text(missing.getKey()).varint(missing.getValue());
        if (!late.isEmpty()) out.list(late, WireWriter::bytes);
        return out.raw(payload).toBytes();
    }

    public static FrameEnvelope decode(byte[] frame) {
        var in = new WireReader(frame);
        int format = in.u8();
        if (format != PLAIN && format != WITH_LATE_ROWS) throw new MalformedException("unknown frame format " + format);
        var missing = new TreeMap<String, Integer>();
        for (int left = in.bounded(in.remaining()); left > 0; left--)
            missing.put(in.text(), in.bounded(Integer.MAX_VALUE));
        List<byte[]> late = format == PLAIN ? List.of() : in.list(WireReader::bytes);
        return new FrameEnvelope(new Coverage(missing), in.raw(in.remaining()), late);
    }

    /** One frame that stands for several trios' frames of a window. */
    public static byte[] combine(List<byte[]> frames, Function<List<byte[]>, byte[]> combiner) {
        List<FrameEnvelope> parts = frames.stream().map(FrameEnvelope::decode).toList();
        return new FrameEnvelope(
                        parts.stream().map(FrameEnvelope::coverage).reduce(Coverage.COMPLETE, Coverage::merge),
                        combiner.apply(
                                parts.stream().map(FrameEnvelope::payload).toList()),
                        parts.stream().flatMap(part -> part.late.stream()).toList())
                .encode();
    }

    /** One for each slice of its consumer. */
    public List<FrameEnvelope> divide(Function<byte[], List<byte[]>> slicer) {
        List<byte[]> payloads = slicer.apply(payload);
        List<List<byte[]>> lateParts = late.stream().map(slicer).toList();
        return IntStream.range(0, payloads.size())
                .mapToObj(slice -> ofPart(coverage, payloads.get(slice), lateParts, slice))
                .toList();
    }

    /** For one slice, of which each of the late frames has a part. */
    public static FrameEnvelope ofPart(Coverage coverage, byte[] payload, List<List<byte[]>> lateParts, int slice) {
        return new FrameEnvelope(
                coverage,
                payload,
                lateParts.stream().map(parts -> parts.get(slice)).toList());
    }
}
