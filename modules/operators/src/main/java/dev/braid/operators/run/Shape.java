package dev.braid.operators.run;

import dev.braid.frame.Type;
import dev.braid.operators.aggregate.Aggregation;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A relation's columns.
 *
 * @param types all of them, or for a partial relation its keys
 * @param aggregation whose state columns follow the keys, or null if it isn't partial
 * @param sections those of a bundle, which has no columns of its own
 */
record Shape(List<Type> types, @Nullable Aggregation aggregation, List<Shape> sections) {
    Shape(List<Type> types, @Nullable Aggregation aggregation) {
        this(types, aggregation, List.of());
    }

    static Shape plain(List<Type> types) {
        return new Shape(types, null);
    }

    Aggregation partial() {
        if (aggregation == null) throw new IllegalArgumentException("an operator needs a partial relation");
        return aggregation;
    }

    Vector[] blankColumns() {
        var plain = new Chunk(Chunk.blankColumns(types), 0);
        return (aggregation == null ? plain : plain.with(aggregation.blankStateColumns())).columns();
    }

    FrameReader newReader() {
        return new FrameReader(blankColumns());
    }
}
