package dev.braid.operators.node;

import dev.braid.frame.Type;
import dev.braid.operators.aggregate.Aggregation;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A relation's columns.
 *
 * @param types all of them, or for a partial relation its keys
 * @param aggregation whose state columns follow the keys, or null if it isn't partial
 * @param sections those of a bundle, which has no columns of its own
 */
public record Shape(List<Type> types, @Nullable Aggregation aggregation, List<Shape> sections) {
    public Shape(List<Type> types, @Nullable Aggregation aggregation) {
        this(types, aggregation, List.of());
    }

    public static Shape plain(List<Type> types) {
        return new Shape(types, null);
    }

    public Aggregation partial() {
        if (aggregation == null) throw new IllegalArgumentException("an operator needs a partial relation");
        return aggregation;
    }

    public Vector[] blankColumns() {
        var plain = new Chunk(Chunk.blankColumns(types), 0);
        return (aggregation == null ? plain : plain.with(aggregation.blankStateColumns())).columns();
    }

    public FrameReader newReader() {
        return new FrameReader(blankColumns(), aggregation);
    }

    public FrameWriter newWriter(Coding coding) {
        return new FrameWriter(coding, aggregation);
    }

    public static int[] array(List<Integer> numbers) {
        var array = new int[numbers.size()];
        for (int i = 0; i < array.length; i++) array[i] = numbers.get(i);
        return array;
    }

    public static List<Type> pick(List<Type> types, List<Integer> columns) {
        var picked = new ArrayList<Type>();
        for (int column : columns) picked.add(types.get(column));
        return picked;
    }
}
