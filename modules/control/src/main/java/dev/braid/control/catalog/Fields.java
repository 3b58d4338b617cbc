package dev.braid.control.catalog;

import dev.braid.catalog.Partition;
import dev.braid.cluster.NodeId;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The encodings of small values that catalog sections and control messages share. */
public final class Fields {
    private Fields() {}

    public static void writeNode(WireWriter out, NodeId node) {
        out.text(node.name());
    }

    /** Names recur thousands of times in a large catalog, so they share one string. */
    public static String readName(WireReader in) {
        return in.text().intern();
    }

    public static NodeId readNode(WireReader in) {
        return new NodeId(readName(in));
    }

    public static <T> void writeOptional(WireWriter out, @Nullable T value, BiConsumer<WireWriter, T> write) {
        out.bool(value != null);
        if (value != null) write.accept(out, value);
    }

    public static <T> @Nullable T readOptional(WireReader in, Function<WireReader, T> read) {
        return in.bool() ? read.apply(in) : null;
    }

    public static void writeTexts(WireWriter out, Collection<String> texts) {
        out.list(texts, WireWriter::text);
    }

    public static List<String> readTexts(WireReader in) {
        return readList(in, WireReader::text);
    }

    /** An unmodifiable list. */
    public static <T> List<T> readList(WireReader in, Function<WireReader, T> read) {
        return List.copyOf(in.list(read));
    }

    public static int readInt(WireReader in) {
        return in.bounded(Integer.MAX_VALUE);
    }

    public static double readDouble(WireReader in) {
        return Double.longBitsToDouble(in.i64());
    }

    public static void writePartition(WireWriter out, Partition partition) {
        out.varint(partition.query()).varint(partition.stage()).text(partition.zone());
        out.varint(partition.slice()).varint(partition.slices()).varint(partition.variant());
    }

    /** A window for each partition. */
    public static WireWriter writeWindows(WireWriter out, Map<Partition, Long> windows) {
        return out.list(windows.entrySet(), (_, entry) -> {
            writePartition(out, entry.getKey());
            out.varint(entry.getValue());
        });
    }

    public static Map<Partition, Long> readWindows(WireReader in) {
        var windows = new LinkedHashMap<Partition, Long>();
        for (int left = in.bounded(in.remaining()); left > 0; left--) windows.put(readPartition(in), in.varint());
        return windows;
    }

    public static Partition readPartition(WireReader in) {
        return new Partition(in.varint(), readInt(in), readName(in), readInt(in), readInt(in), in.varint());
    }
}
