package dev.braid.agent.formats;

import dev.braid.client.Parcel;
import dev.braid.client.ParcelWriter;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An input of separate messages, each of whose rows is saved once, a {@link Parcel} at a time. */
public interface ParcelInput {
    /** How messages become rows. */
    interface Feed {
        void parse(byte[] message, Format.Sink rows) throws IOException;

        /** The row's own time, if it brings one that counts. */
        long timeOf(List<@Nullable Object> values, long otherwise);

        /** @param arrivedMillis when the row reached the input */
        void add(List<@Nullable Object> values, long ownMillis, long arrivedMillis, Parcel parcel);

        /** Throws if the rows so far lack values that the stream has a column for. */
        void checkColumns();

        void skipped(MalformedException cause);

        void log(String message);
    }

    /** Returns only after {@link #stop}. */
    void follow(ParcelWriter writer, Feed feed) throws IOException, InterruptedException;

    /** Waits a while for the last parcel. Returns whether it is saved. */
    boolean stop() throws InterruptedException;
}
