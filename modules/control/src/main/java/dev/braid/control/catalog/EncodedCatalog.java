package dev.braid.control.catalog;

import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A state with its encoded sections, each marked with the version that last changed it. From any older version, the
 * sections changed since then lead to this one. Immutable.
 */
public final class EncodedCatalog {
    /** Names every section, and holds those that changed after some version. */
    private static final int FORMAT = 1;
    /** Holds only what differs from one exact version. */
    private static final int STEP_FORMAT = 2;

    private static final class Section {
        final long changedAt;
        final byte[] bytes;

        @Nullable
        Object decoded;

        /** The last value that was found to have these bytes. Not all sections decode to what they were made of. */
        @Nullable
        Object source;

        Section(long changedAt, byte[] bytes) {
            this.changedAt = changedAt;
            this.bytes = bytes;
        }
    }

    private final long clusterId;
    private final SortedMap<String, Section> sections;
    private final ClusterState state;

    private EncodedCatalog(
            long clusterId, long version, SortedMap<String, Section> sections, @Nullable EncodedCatalog base) {
        this.clusterId = clusterId;
        this.sections = sections;
        var stored = new Sections() {
            @Override
            public <T> T read(String name, Function<byte[], T> decoder) {
                return decode(name, decoder);
            }

            @Override
            public boolean has(String name) {
                return sections.containsKey(name);
            }
        };
        state = StateSections.join(version, stored, base == null ? null : base.state.topology());
    }

    /** Encodes the first state of a cluster, whose random id tells it from any other. */
    public static EncodedCatalog first(long clusterId, ClusterState state) {
        return encode(clusterId, state, null);
    }

    /** Encodes a later state. */
    public EncodedCatalog next(ClusterState later) {
        return encode(clusterId, later, this);
    }

    /** Null if the changes build on sections that the base doesn't have. */
    public static @Nullable EncodedCatalog apply(@Nullable EncodedCatalog base, byte[] changes) {
        var in = new WireReader(changes);
        int format = in.u8();
        if (format != FORMAT && format != STEP_FORMAT)
            throw new MalformedException("the catalog has format " + format + ", and was written by a later release");
        long clusterId = in.i64();
        long version = in.varint();
        if (format == STEP_FORMAT)
            return base != null && base.clusterId == clusterId && base.version() == in.varint()
                    ? base.step(version, in)
                    : null;
        var sections = new TreeMap<String, Section>();
        for (int left = in.bounded(in.remaining()); left > 0; left--) {
            String name = in.text();
            long changedAt = in.varint();
            byte[] bytes = in.bool() ? in.bytes() : null;
            Section known = base == null || base.clusterId != clusterId ? null : base.sections.get(name);
            if (known != null && known.changedAt == changedAt) sections.put(name, known);
            else if (bytes != null) sections.put(name, new Section(changedAt, bytes));
            else return null;
        }
        return new EncodedCatalog(clusterId, version, sections, base);
    }

    private EncodedCatalog step(long version, WireReader in) {
        var next = new TreeMap<>(sections);
        Fields.readTexts(in).forEach(next::remove);
        for (int left = in.bounded(in.remaining()); left > 0; left--)
            next.put(in.text(), new Section(in.varint(), in.bytes()));
        return new EncodedCatalog(clusterId, version, next, this);
    }

    /** What leads here from exactly this version, or from nothing. Its size doesn't depend on the rest of the catalog. */
    public byte[] stepFrom(@Nullable EncodedCatalog base) {
        if (base == null) return changesSince(0);
        var out = new WireWriter()
                .u8(STEP_FORMAT)
                .i64(clusterId)
                .varint(version())
                .varint(base.version());
        Fields.writeTexts(
                out,
                base.sections.keySet().stream()
                        .filter(name -> !sections.containsKey(name))
                        .toList());
        return out.list(
                        sections.entrySet().stream()
                                .filter(section -> section.getValue().changedAt > base.version())
                                .toList(),
                        (_, section) -> out.text(section.getKey())
                                .varint(section.getValue().changedAt)
                                .bytes(section.getValue().bytes))
                .toBytes();
    }

    /** What a node at an older version needs. Since version 0, that is everything. */
    public byte[] changesSince(long version) {
        var out = new WireWriter().u8(FORMAT).i64(clusterId).varint(version()).varint(sections.size());
        sections.forEach((name, section) -> {
            out.text(name).varint(section.changedAt).bool(section.changedAt > version);
            if (section.changedAt > version) out.bytes(section.bytes);
        });
        return out.toBytes();
    }

    /** No less than the length of all its changes since version 0. */
    long mostBytes() {
        int mostOfNumbers = 24;
        return sections.entrySet().stream()
                .mapToLong(section -> 3L * section.getKey().length() + section.getValue().bytes.length + mostOfNumbers)
                .sum();
    }

    public long clusterId() {
        return clusterId;
    }

    public long version() {
        return state.catalog().version();
    }

    /** The version that chose the present members. */
    public long membersSince() {
        return section(StateSections.MEMBERS).changedAt;
    }

    public ClusterState state() {
        return state;
    }

    private static EncodedCatalog encode(long clusterId, ClusterState state, @Nullable EncodedCatalog base) {
        Map<String, Section> earlier = base == null ? Map.of() : base.sections;
        long version = state.catalog().version();
        var sections = new TreeMap<String, Section>();
        StateSections.cut(state)
                .forEach((name, value) -> sections.put(name, sectionOf(value, version, earlier.get(name))));
        return new EncodedCatalog(clusterId, version, sections, base);
    }

    private static Section sectionOf(Object value, long version, @Nullable Section old) {
        if (old != null && (value.equals(old.decoded) || value.equals(old.source))) return old;
        byte[] bytes = Smile.write(value);
        if (old == null || !Arrays.equals(old.bytes, bytes)) return new Section(version, bytes);
        old.source = value;
        return old;
    }

    @SuppressWarnings("unchecked") // A section's name fixes its decoder.
    private <T> T decode(String name, Function<byte[], T> decoder) {
        Section section = section(name);
        if (section.decoded == null) section.decoded = decoder.apply(section.bytes);
        return (T) section.decoded;
    }

    private Section section(String name) {
        Section section = sections.get(name);
        if (section == null) throw new MalformedException("the catalog lacks its section " + name);
        return section;
    }
}
