package dev.braid.upgrade;

import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Fields;
import dev.braid.control.catalog.Sections;
import dev.braid.control.catalog.Smile;
import dev.braid.control.catalog.StateSections;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One version of the catalog, in the sections in which an earlier release stored it. */
record StoredCatalog(long clusterId, long version, Map<String, byte[]> sections) implements Sections {
    private static final int WHOLE = 1, STEP = 2;

    /** The snapshot with the steps since, as far as they are sound. Null if the node has none, and so will take its mates'. */
    static @Nullable StoredCatalog read(Path edition, Path steps) throws IOException {
        byte[] whole = StoredValue.read(edition);
        StoredCatalog catalog = whole == null ? null : apply(null, whole);
        if (catalog == null || !Files.exists(steps)) return catalog;
        var in = new WireReader(Files.readAllBytes(steps));
        while (in.remaining() > 2 * Integer.BYTES) {
            int length = in.i32(), expected = in.i32();
            if (length <= 0 || length > in.remaining()) break;
            byte[] step = in.raw(length);
            var checksum = new CRC32C();
            checksum.update(step);
            if ((int) checksum.getValue() != expected || !(apply(catalog, step) instanceof StoredCatalog next)) break;
            catalog = next;
        }
        return catalog;
    }

    /** Null if the changes build on another base. */
    static @Nullable StoredCatalog apply(@Nullable StoredCatalog base, byte[] changes) {
        var in = new WireReader(changes);
        int format = in.u8();
        if (format != WHOLE && format != STEP) throw new MalformedException("no release had the format " + format);
        long clusterId = in.i64(), version = in.varint();
        var sections = new TreeMap<String, byte[]>();
        if (format == STEP) {
            if (base == null || base.clusterId != clusterId || base.version != in.varint()) return null;
            sections.putAll(base.sections);
            Fields.readTexts(in).forEach(sections::remove);
        }
        for (int left = in.bounded(in.remaining()); left > 0; left--) {
            String name = in.text();
            long changedAt = in.varint();
            if (format == STEP || in.bool()) sections.put(name, in.bytes());
            else if (base != null && changedAt <= base.version && base.sections.get(name) instanceof byte[] known)
                sections.put(name, known);
            else return null;
        }
        return new StoredCatalog(clusterId, version, sections);
    }

    /** Whether a release up to 0.4 wrote it. */
    boolean isWire() {
        return has("head");
    }

    ClusterState decode() {
        if (isWire()) return WireCatalog.read(version, this);
        var all = new TreeMap<>(sections);
        // Release 0.5 stored a plan for each version, under its id.
        for (String name : sections.keySet())
            if (name.startsWith("query/")) {
                String id = name.substring("query/".length());
                all.putIfAbsent("plan-of/" + id, Smile.write(id));
            }
        all.replaceAll((name, bytes) ->
                name.startsWith("query/") || name.equals("handovers") ? StoredBaselines.convert(bytes) : bytes);
        for (String name : List.of("timelines", "handovers"))
            all.computeIfPresent(name, (_, bytes) -> StoredEpochs.convert(bytes));
        all.putIfAbsent("kept-from", Smile.write(0L));
        all.putIfAbsent("arrivals-from", Smile.write(0L));
        return StateSections.join(version, new StoredCatalog(clusterId, version, all), null);
    }

    @Override
    public <T> T read(String name, Function<byte[], T> decode) {
        if (sections.get(name) instanceof byte[] bytes) return decode.apply(bytes);
        throw new MalformedException("it lacks the section " + name);
    }

    @Override
    public boolean has(String name) {
        return sections.containsKey(name);
    }
}
