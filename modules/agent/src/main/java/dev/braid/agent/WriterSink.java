package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.client.StreamWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives an input's rows to a writer. */
record WriterSink(StreamWriter writer, RowLayout layout, boolean keepsTimes, SendProgress progress)
        implements Format.Sink {
    @Override
    public void row(List<@Nullable Object> values) throws IOException {
        if (keepsTimes && values.getFirst() instanceof Long own) {
            boolean isLate = writer.addRowAt(own, layout.sent(values), layout.source(values), layout.key(values));
            progress.rowSent(own, isLate, true);
        } else {
            writer.addRow(layout.sent(values), layout.source(values), layout.key(values));
            progress.rowSent();
        }
    }

    @Override
    public void retraction(List<@Nullable Object> values, long undoneMillis) throws IOException {
        writer.addRowAfter(undoneMillis, layout.sent(values), layout.source(values), layout.key(values));
        progress.rowSent();
    }
}
