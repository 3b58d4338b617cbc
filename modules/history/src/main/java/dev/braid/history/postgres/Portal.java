package dev.braid.history.postgres;

import dev.braid.history.job.Answer;
import dev.braid.wire.WireReader;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;

/** An answer on its way to the client, which may take it a few rows at a time. */
final class Portal {
    private static final int BINARY = 1;

    /** A cursor shares it with its fetches. */
    private static final class Position {
        final WireReader values;
        int sent;

        Position(Answer answer) {
            values = new WireReader(answer.values());
        }
    }

    private final Answer answer;
    private final List<Integer> formats;
    private final Position position;
    private final IntFunction<String> tag;
    private int allowance = Integer.MAX_VALUE;
    private boolean isDescribed;

    Portal(Answer answer, List<Integer> formats) {
        this(answer, formats, count -> "SELECT " + count);
    }

    /** @param tag that of its last reply, by the rows in it */
    Portal(Answer answer, List<Integer> formats, IntFunction<String> tag) {
        this(answer, formats, tag, new Position(answer));
    }

    private Portal(Answer answer, List<Integer> formats, IntFunction<String> tag, Position position) {
        this.tag = tag;
        this.answer = answer;
        this.formats = formats;
        this.position = position;
    }

    /** Takes up to so many of this one's next rows, as it is executed. */
    Portal fetch(int rows, List<Integer> inFormats) {
        var fetch = new Portal(answer, inFormats, count -> "FETCH " + count, position);
        fetch.allowance = rows;
        return fetch;
    }

    int bytes() {
        return answer.values().length;
    }

    /** No format means text, and one is for all. */
    static boolean isBinary(List<Integer> formats, int index) {
        return !formats.isEmpty() && formats.get(formats.size() == 1 ? 0 : index) == BINARY;
    }

    List<Answer.Column> columns() {
        return answer.columns();
    }

    boolean isDescribed() {
        return isDescribed;
    }

    void describe(Wire wire) throws IOException {
        isDescribed = true;
        if (answer.columns().isEmpty()) {
            wire.send('n');
            return;
        }
        wire.send('T', out -> {
            out.writeShort(answer.columns().size());
            for (int i = 0; i < answer.columns().size(); i++) {
                Wire.writeText(out, answer.columns().get(i).name());
                out.writeInt(0); // of no table
                out.writeShort(0);
                out.writeInt(answer.columns().get(i).type().oid);
                out.writeShort(-1); // of no fixed size
                out.writeInt(-1);
                out.writeShort(isBinary(formats, i) ? BINARY : 0);
            }
        });
    }

    /** @param most or 0 for all */
    void sendRows(Wire wire, int most) throws IOException {
        if (position.sent == 0) {
            warn(wire, "some of the windows left out %s", answer.remarks().leftOutSites());
            warn(
                    wire,
                    "some of the windows of %s were cut, and lack their further rows",
                    answer.remarks().cut());
            warn(
                    wire,
                    "some of the windows of %s were partial",
                    answer.remarks().partial());
            for (var end : answer.remarks().stale().entrySet())
                wire.warn(
                        "01000",
                        end.getKey() + " is stale, and its results end at " + Instant.ofEpochSecond(end.getValue()));
        }
        int left = Math.min(allowance, answer.rowCount() - position.sent);
        int count = most > 0 ? Math.min(most, left) : left;
        allowance -= count;
        for (int row = 0; row < count; row++, position.sent++)
            wire.send('D', out -> {
                out.writeShort(answer.columns().size());
                for (int i = 0; i < answer.columns().size(); i++) {
                    if (Answer.readValue(position.values) instanceof String text) {
                        byte[] bytes = Values.encode(answer.columns().get(i).type(), text, isBinary(formats, i));
                        out.writeInt(bytes.length);
                        out.write(bytes);
                    } else out.writeInt(-1);
                }
            });
        if (count < left) wire.send('s');
        else wire.complete(tag.apply(count));
    }

    private static void warn(Wire wire, String remark, List<String> names) throws IOException {
        if (!names.isEmpty()) wire.warn("01000", remark.replace("%s", String.join(", ", names)));
    }
}
