package dev.braid.history.store;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Names an archive: a query's results, or the rows that one trio has of a stream. */
public record Shelf(String name, @Nullable String trio) {
    public static Shelf read(WireReader in) {
        return new Shelf(in.text(), in.bool() ? in.text() : null);
    }

    public WireWriter writeTo(WireWriter out) {
        out.text(name).bool(trio != null);
        return trio == null ? out : out.text(trio);
    }

    @Override
    public String toString() {
        return trio == null ? name : name + " of the trio " + trio;
    }
}
