package dev.braid.agent.formats;

import dev.braid.client.Parcel;
import dev.braid.client.StreamWriter;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An input of separate messages, each of whose rows is saved once, a {@link Parcel} at a time. */
public interface ParcelInput {
    /** How messages become rows. */
    interface Feed {
        void parse(byte[] message, Format.Sink rows) throws IOException;

        /** @param recordMillis when the row became known */
        void add(List<@Nullable Object> values, long recordMillis, Parcel parcel);

        void skipped(MalformedException cause);

        void log(String message);
    }

    /** Returns only after {@link #stop}. */
    void follow(StreamWriter writer) throws IOException, InterruptedException;

    /** Waits a while for the last parcel. */
    void stop() throws InterruptedException;
}
