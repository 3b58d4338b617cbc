package dev.braid.replica.protocol;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/** What keeps a window from coming, and at which sites. */
public record HoldUps(Kind kind, List<String> sites) {
    /** A replica that lacks nothing is at work on its window. */
    public static final HoldUps NONE = new HoldUps(Kind.STAGE, List.of());

    public static final HoldUps UNKNOWN = new HoldUps(Kind.UNKNOWN, List.of());

    /** Of several, the last counts, since the others' waits pass beside it. Sent and stored by ordinal. */
    public enum Kind {
        STAGE,
        /** Some producer has yet to answer. */
        UNKNOWN,
        /** The frame has been made and hasn't come, or its producers don't answer. */
        NETWORK,
        /** A site's own frame. Trios aren't asked, so this includes their stage and their uplink. */
        SEAL,
        /** The waiting node's own site, which hears no other and so can't tell what happens there. */
        ISOLATION
    }

    public void write(WireWriter out) {
        out.u8(kind.ordinal()).list(sites, WireWriter::text);
    }

    public static HoldUps read(WireReader in) {
        return new HoldUps(in.oneOf(Kind.values()), in.list(WireReader::text));
    }

    public HoldUps and(HoldUps other) {
        return new HoldUps(
                kind.compareTo(other.kind) > 0 ? kind : other.kind,
                Stream.concat(sites.stream(), other.sites.stream())
                        .distinct()
                        .sorted()
                        .toList());
    }
}
