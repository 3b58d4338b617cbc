package dev.braid.agent.formats;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives a parser one line at a time, and keeps the lines of the record that it is in. A garbled record may swallow the
 * good lines after it, and those can then be read again.
 */
final class Lines extends Reader {
    private record Line(long number, String text) {}

    private final BufferedReader input;
    private final Deque<Line> again = new ArrayDeque<>();
    private final List<Line> ofRecord = new ArrayList<>();
    private long count;
    private @Nullable Line current;
    private int position;

    Lines(BufferedReader input, long linesBefore) {
        this.input = input;
        count = linesBefore;
    }

    /** A record begins: on the present line, or else on the next one that isn't blank. */
    void startRecord(boolean onThisLine) {
        ofRecord.clear();
        if (onThisLine && current != null) ofRecord.add(current);
    }

    long firstLineOfRecord() {
        return ofRecord.isEmpty() ? count : ofRecord.getFirst().number();
    }

    /** Drops the record's first line, and offers again those of its other lines that could begin a record. */
    void skipRecord(Predicate<String> couldBegin) {
        for (int i = ofRecord.size() - 1; i > 0; i--)
            if (couldBegin.test(ofRecord.get(i).text())) again.addFirst(ofRecord.get(i));
        ofRecord.clear();
        current = null;
    }

    /** The next whole line, with its line feed, or null at the end. */
    @Nullable
    String next() throws IOException {
        Line line = again.poll();
        if (line == null && input.readLine() instanceof String text) line = new Line(++count, text + "\n");
        if (line == null) return null;
        if (!ofRecord.isEmpty() || !line.text().isBlank()) ofRecord.add(line);
        current = line;
        position = 0;
        return line.text();
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        String text = current != null && position < current.text().length() ? current.text() : next();
        if (text == null) return -1;
        int taken = Math.min(text.length() - position, length);
        text.getChars(position, position + taken, buffer, offset);
        position += taken;
        return taken;
    }

    /** The input outlives each parser. */
    @Override
    public void close() {}
}
