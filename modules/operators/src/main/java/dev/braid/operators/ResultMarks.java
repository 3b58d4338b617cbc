package dev.braid.operators;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a window says of the input that it lacks, and so passes on to the windows that read it. The sites are sorted.
 *
 * @param partial it lacks some of its past, or for a reader, some of its rows were cut off
 */
public record ResultMarks(boolean partial, List<String> leftOutSites) {
    public static final ResultMarks NONE = new ResultMarks(false, List.of());

    public ResultMarks and(ResultMarks other) {
        if (other.equals(NONE)) return this;
        return new ResultMarks(
                partial || other.partial,
                Stream.concat(leftOutSites.stream(), other.leftOutSites.stream())
                        .distinct()
                        .sorted()
                        .toList());
    }

    public byte[] encode() {
        return new WireWriter()
                .bool(partial)
                .list(leftOutSites, WireWriter::text)
                .toBytes();
    }

    public static ResultMarks decode(byte[] bytes) {
        var in = new WireReader(bytes);
        return new ResultMarks(in.bool(), in.list(WireReader::text));
    }
}
