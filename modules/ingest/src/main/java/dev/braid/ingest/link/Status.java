package dev.braid.ingest.link;

import dev.braid.ingest.store.CatalogMark;
import dev.braid.ingest.store.Serials;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * What a member says about itself in every message.
 *
 * @param ready it has merged with its peers since it started
 * @param storing it is ready and has room for batches
 * @param syncedSealsBefore the end of the seals that are on its disk, apart from settled ones that it skipped
 * @param expiredBefore earlier windows are past their time, by its catalog and its clock
 * @param siteMillis the site's clock, or 0 if it is unsure of that
 * @param newestPlan the last move of buckets that it has heard of
 * @param catalogMark a member with an older catalog may have missed the end of a query
 * @param machine see {@link dev.braid.platform.Hardware#machine}
 */
public record Status(
        boolean ready,
        boolean storing,
        long syncedSealsBefore,
        long settledBefore,
        long oldestKept,
        long expiredBefore,
        long siteMillis,
        long newestPlan,
        CatalogMark catalogMark,
        long machine,
        Serials serials) {
    static final Status UNKNOWN = new Status(false, false, 0, 0, 0, 0, 0, 0, CatalogMark.NONE, 0, Serials.NONE);

    static Status read(WireReader in) {
        return new Status(
                in.bool(),
                in.bool(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint(),
                CatalogMark.read(in),
                in.i64(),
                Serials.read(in));
    }

    void write(WireWriter out) {
        out.bool(ready).bool(storing);
        out.varint(syncedSealsBefore)
                .varint(settledBefore)
                .varint(oldestKept)
                .varint(expiredBefore)
                .varint(siteMillis)
                .varint(newestPlan);
        catalogMark.write(out);
        serials.write(out.i64(machine));
    }
}
