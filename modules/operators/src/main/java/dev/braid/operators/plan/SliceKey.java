package dev.braid.operators.plan;

import java.util.List;

/** Says which slice of a stage a row belongs to. */
public record SliceKey(List<Integer> columns, SliceBy by) {
    public static final SliceKey NONE = values(List.of());

    public static SliceKey values(List<Integer> columns) {
        return new SliceKey(columns, SliceBy.VALUES);
    }

    /** The same key where its columns have other positions. */
    public SliceKey at(List<Integer> moved) {
        return new SliceKey(moved, by);
    }
}
