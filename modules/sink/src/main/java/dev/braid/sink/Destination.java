package dev.braid.sink;

import dev.braid.client.WindowReader;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * A connection to where windows go. The destination itself records how far they have come, in the same transaction as
 * the window, so the sink keeps no state. An {@link IOException} means that trying again may help, on a new connection.
 * A {@link dev.braid.wire.MalformedException} means that it won't.
 */
interface Destination extends AutoCloseable {
    interface Opener {
        Destination open() throws IOException;
    }

    /** Comes before {@link #resume}, if the user has said that no earlier window is wanted. */
    default void skipBefore(long window) {}

    /** Prepares the destination, and returns the query's last window there, if it has any. */
    OptionalLong resume() throws IOException;

    /** Whether windows must come with their {@link WindowReader.Window#columns}. */
    default boolean needsColumns() {
        return false;
    }

    void write(WindowReader.Window window) throws IOException;

    @Override
    void close();
}
