package dev.braid.frame;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;

/**
 * A line of an export, with its line feed: the batch as it was sent, and its late windows. It comes in pieces, since it
 * spells out every null and can be a hundred times as long as the batch.
 */
public final class ExportLine {
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();
    private final Batch batch;
    private final List<Long> lateWindows;
    private final OptionalLong arrived;
    private final Rows rows;
    private final ExtraFields extras;
    private final JsonGenerator json = JsonRows.generator(out);
    private final int orders;
    private int nextRow;
    private int nextOrder;

    public ExportLine(Batch batch, Schema schema, List<Long> lateWindows, OptionalLong arrived) {
        this.arrived = arrived;
        this.batch = batch;
        this.lateWindows = lateWindows;
        rows = new Rows(schema);
        batch.appendTo(rows);
        orders = rows.order().isEmpty() ? 0 : rows.size();
        extras = batch.isRelay() ? new ExtraFields() : batch.extras();
    }

    public boolean isDone() {
        return json.isClosed();
    }

    /** The next piece, which ends with the row that takes it past so many bytes. */
    public byte[] next(int bytes) {
        try {
            if (nextRow == 0) writeStart();
            while (nextRow < rows.size()) {
                JsonRows.writeObject(rows, nextRow, extras.beyond(rows.schema(), nextRow), json);
                nextRow++;
                if (out.size() >= bytes) break;
            }
            while (nextRow == rows.size() && nextOrder < orders) {
                writeOrder(nextOrder++);
                if (out.size() >= bytes) break;
            }
            if (nextRow == rows.size() && nextOrder == orders) writeEnd();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        byte[] piece = out.toByteArray();
        out.reset();
        return piece;
    }

    private void writeStart() throws IOException {
        json.writeStartObject();
        json.writeStringField("source", batch.source());
        json.writeNumberField("from", batch.from());
        json.writeNumberField("until", batch.until());
        if (batch.last()) json.writeBooleanField("last", true);
        if (batch.oneOff() instanceof OneOff oneOff)
            json.writeStringField("one_off", oneOff.id().toString());
        // Any other line overlaps its batch if it is posted back, and is known by that.
        if (batch.oneOff() != null || batch.whole().isRelay())
            json.writeStringField("saved_as", batch.whole().digest().toString());
        json.writeArrayFieldStart("rows");
    }

    private void writeOrder(int row) throws IOException {
        if (row == 0) {
            json.writeEndArray();
            json.writeArrayFieldStart(InputOrder.FIELD);
        }
        InputOrder order = rows.order();
        if (order.place(row) == InputOrder.NONE) json.writeNull();
        else json.writeArray(new long[] {order.ownMillis(row), order.place(row)}, 0, 2);
    }

    private void writeEnd() throws IOException {
        json.writeEndArray();
        json.writeArrayFieldStart("late_windows");
        for (long window : lateWindows) json.writeNumber(window);
        json.writeEndArray();
        if (arrived.isPresent()) json.writeNumberField("arrived", arrived.getAsLong());
        json.writeEndObject();
        json.writeRaw('\n');
        json.close();
    }
}
