package dev.braid.agent.formats;

import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A kind of input. It throws {@link MalformedException}, naming the line and the cause, for what it can't read rightly. */
public interface Format {
    interface Sink {
        /**
         * Takes one row: a value for each column, then perhaps its own source, and after that perhaps the series whose order it must
         * keep. A row whose input gives no time has a null there.
         */
        void row(List<@Nullable Object> values) throws IOException;

        /** Takes the row of a metric's sample, which may come again. */
        default void sample(List<@Nullable Object> values, SampleId id) throws IOException {
            row(values);
        }

        /** Takes a row that the agent made up, to undo one with the given time of its own and no later one. */
        default void retraction(List<@Nullable Object> values, long undoneMillis) throws IOException {
            row(values);
        }

        /** Takes a change whose rows depend on the changes before it, so that it must be made in its turn. */
        default void change(long millis, Change change) throws IOException {
            change.make(this);
        }

        /** A file can be mended and read again, and a live input can't, so there a bad record is skipped. */
        default boolean isLive() {
            return false;
        }

        /** Takes what is wrong with one record. */
        default void bad(MalformedException cause) {
            throw cause;
        }

        /** A header of the message that is being read. */
        default byte @Nullable [] header(String name) {
            return null;
        }

        /** Whether the message has a time, for rows that bring none. */
        default boolean hasTime() {
            return false;
        }

        /** Takes a message from the tool that wrote the input. */
        default void remark(String message) {}

        /** The feed has taken what it was asked for so far. */
        default void feedAnswers() throws IOException {}

        /** The feed has refused a subscription or dropped messages, so its silence says nothing. */
        default void feedFails(String message) throws IOException {
            remark(message);
        }
    }

    interface Change {
        void make(Sink sink) throws IOException;
    }

    void read(BufferedReader text, Sink sink) throws IOException;

    /** Reads one message of an input that has separate ones. */
    default void read(byte[] message, Sink sink) throws IOException {
        TextInput.read(message, this, sink);
    }

    /** Whether the input has had values for this column, which the format wasn't told of. Any thread may ask. */
    default boolean hasPassedOver(String column) {
        return false;
    }
}
