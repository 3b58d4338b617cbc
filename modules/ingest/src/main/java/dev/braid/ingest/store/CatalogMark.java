package dev.braid.ingest.store;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/** The oldest version of a cluster's catalog under which a log's seals may be read. */
public record CatalogMark(long cluster, long version) {
    public static final CatalogMark NONE = new CatalogMark(0, 0);

    public static CatalogMark read(WireReader in) {
        return new CatalogMark(in.i64(), in.varint());
    }

    public void write(WireWriter out) {
        out.i64(cluster).varint(version);
    }
}
