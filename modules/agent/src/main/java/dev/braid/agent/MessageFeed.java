package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.ParcelInput;
import dev.braid.client.Parcel;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** @param isFeed whether a row's time is when it became known, whatever time it brings */
record MessageFeed(
        Format format,
        RowLayout layout,
        boolean isFeed,
        SendProgress progress,
        Runnable columnCheck,
        @Nullable SiteRules rules)
        implements ParcelInput.Feed {
    @Override
    public void parse(byte[] value, Format.Sink rows) throws IOException {
        format.read(value, rows);
    }

    @Override
    public long timeOf(List<@Nullable Object> values, long otherwise) {
        return !isFeed && values.getFirst() instanceof Long own ? own : otherwise;
    }

    @Override
    public void add(List<@Nullable Object> values, long ownMillis, long arrivedMillis, Parcel parcel) {
        if (rules != null) rules.check(layout.columns(values));
        if (parcel.add(ownMillis, arrivedMillis, layout.sent(values), layout.source(values), layout.key(values)))
            progress.rowSent(ownMillis, parcel.isLate(ownMillis), false);
    }

    @Override
    public void checkColumns() {
        columnCheck.run();
    }

    @Override
    public void skipped(MalformedException cause) {
        progress.skip(String.valueOf(cause.getMessage()));
    }

    @Override
    public void log(String message) {
        progress.notice(message);
    }
}
