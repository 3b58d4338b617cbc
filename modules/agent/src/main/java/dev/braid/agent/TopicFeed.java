package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.TextInput;
import dev.braid.agent.kafka.TopicReader;
import dev.braid.client.SavedRows;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Treats a topic as a live feed that can stall, but loses nothing by that. */
record TopicFeed(Format format, Format.Sink sink, VouchedInput coverage, RowLayout layout, SavedRows savedRows)
        implements TopicReader.Feed {
    @Override
    public void parse(byte[] value, Format.Sink rows) throws IOException {
        TextInput.read(value, format, rows);
    }

    @Override
    public void row(List<@Nullable Object> values) throws IOException {
        if (!savedRows.strikeOff(layout.sent(values), layout.source(values))) sink.row(values);
    }

    @Override
    public void skipped(MalformedException cause) {
        sink.bad(cause);
    }

    @Override
    public void heard(boolean brokersAnswer) throws IOException {
        if (brokersAnswer) coverage.resume();
        else coverage.pause();
    }

    @Override
    public void log(String message) {
        sink.remark(message);
    }
}
