package dev.braid.agent.formats;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A kind of input. It throws {@link MalformedException}, naming the line and the cause, for what it can't read rightly. */
public interface Format {
    /** Takes one row: a value for each column. A row whose input gives no time has a null there. */
    interface Sink {
        void row(List<@Nullable Object> values) throws IOException;
    }

    void read(BufferedReader text, Sink sink) throws IOException;
}
