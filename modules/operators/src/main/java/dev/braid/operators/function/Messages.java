package dev.braid.operators.function;

import dev.braid.frame.Net;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a node and a function's process send each other. A request has the number of rows to skip, a signature and, for each row, a mark and its arguments.
 * A reply has a mark and a result for each of the first few rows, and then an {@link Ending}.
 */
final class Messages {
    /** A message takes no further row once it has this many bytes. */
    static final int FULL_BYTES = 1 << 20;

    /** A method has at most 255 arguments, of 65,536 characters each. */
    private static final int MOST_BYTES = 64 << 20;

    /** The exit status of a process that a signal or another thread than the call's has ended, like those that the shell gives. */
    static final int ENDED_FROM_ASIDE = 128;

    /** The byte with which a process says that its JVM has started. */
    static final int STARTED = 1;

    /** How the calls went. */
    enum Ending {
        /** Followed by the CPU time. */
        DONE,
        /** The machine lacks something, such as memory or a class. Followed by a reason. */
        FAILED,
        /** Followed by a reason. */
        ENDLESS_RECURSION
    }

    private static final int NULL = 0, BOOLEAN = 1, LONG = 2, DOUBLE = 3, TEXT = 4, NET = 5;

    private Messages() {}

    static void write(WireWriter out, @Nullable Object value) {
        switch (value) {
            case null -> out.u8(NULL);
            case Long number -> out.u8(LONG).i64(number);
            case String text -> out.u8(TEXT).text(text);
            case Boolean truth -> out.u8(BOOLEAN).bool(truth);
            case Double number -> out.u8(DOUBLE).i64(Double.doubleToRawLongBits(number));
            case Net net -> out.u8(NET).i64(net.high()).i64(net.low()).i32(net.shape());
            default -> throw new IllegalArgumentException("no column holds a " + value.getClass());
        }
    }

    static @Nullable Object read(WireReader in) {
        return switch (in.u8()) {
            case NULL -> null;
            case LONG -> in.i64();
            case TEXT -> in.text();
            case BOOLEAN -> in.bool();
            case DOUBLE -> Double.longBitsToDouble(in.i64());
            case NET -> new Net(in.i64(), in.i64(), in.i32());
            default -> throw new MalformedException("no such kind of value");
        };
    }

    /** Leaves room for the length, so that one write sends it all. */
    static WireWriter begin(WireWriter message) {
        return message.clear().i32(0);
    }

    static void send(WireWriter message, OutputStream out) throws IOException {
        ByteBuffer.wrap(message.array()).putInt(message.size() - Integer.BYTES);
        out.write(message.array(), 0, message.size());
        out.flush();
    }

    static WireReader receive(DataInputStream in) throws IOException {
        int length = in.readInt();
        if (length < 0 || length > MOST_BYTES) throw new IOException("a message of " + length + " bytes");
        var bytes = new byte[length];
        in.readFully(bytes);
        return new WireReader(bytes);
    }
}
