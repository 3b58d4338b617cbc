package dev.braid.frame;

import java.util.Arrays;

/** Well-formed Unicode text. A null's value is the empty string. */
public final class TextColumn extends Column {
    private String[] values = new String[0];

    public String[] values() {
        return values;
    }

    public String get(int row) {
        return values[row];
    }

    public void addNulls(int count) {
        if (count == 0) return;
        int first = extend(count);
        setNull(first);
        Arrays.fill(values, first, first + count, values[first]);
        Arrays.fill(nulls(), first, first + count, true);
    }

    public void add(String value) {
        int row = extend(1);
        values[row] = value;
    }

    @Override
    void resize(int capacity) {
        values = Arrays.copyOf(values, capacity);
    }

    @Override
    void zero(int row) {
        values[row] = "";
    }

    @Override
    void copy(Column source, int from, int to) {
        values[to] = ((TextColumn) source).values[from];
    }
}
