package dev.braid.frame;

import dev.braid.wire.WireReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Well-formed Unicode text. A null's value is the empty string. */
public final class TextColumn extends Column {
    private String[] values = new String[0];
    private @Nullable RecentTexts recent;
    private long textsRead;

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

    void read(WireReader in, int first, int count) {
        textsRead += count;
        if (recent == null && textsRead >= RecentTexts.SLOTS) recent = new RecentTexts();
        for (int row = first; row < first + count; row++) values[row] = recent == null ? in.text() : recent.read(in);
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
