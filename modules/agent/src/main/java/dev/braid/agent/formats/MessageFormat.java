package dev.braid.agent.formats;

import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;

/** A binary format, which comes only as separate messages. */
abstract class MessageFormat implements Format {
    @Override
    public abstract void read(byte[] message, Sink sink) throws IOException;

    @Override
    public final void read(BufferedReader text, Sink sink) {
        throw new MalformedException("this format can't be read from a file or a pipe");
    }
}
