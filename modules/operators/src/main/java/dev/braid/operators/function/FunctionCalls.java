package dev.braid.operators.function;

import dev.braid.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers calls of one function, and has another process make them. */
public final class FunctionCalls {
    /** A longer text becomes null. */
    public static final int MOST_CHARS = 1 << 16;

    private static final ThreadLocal<long[]> CPU_NANOS = ThreadLocal.withInitial(() -> new long[1]);

    final Signature function;

    private final WireWriter request = new WireWriter();
    private int count;

    public FunctionCalls(Signature function) {
        this.function = function;
        Messages.begin(request)
                .i32(0)
                .text(function.className())
                .text(function.method())
                .text(function.descriptor());
    }

    /** The CPU time that other processes have spent on this thread's calls. */
    public static long threadCpuNanos() {
        return CPU_NANOS.get()[0];
    }

    public boolean isFull() {
        return request.size() >= Messages.FULL_BYTES;
    }

    /** The arguments are a {@code Boolean}, {@code Long}, {@code Double}, {@code String} or {@code Net} each. */
    public void add(Object[] args) {
        count++;
        request.bool(true);
        for (Object arg : args) Messages.write(request, arg);
    }

    /** The results of the first calls, of which there is at least one. The others were not made. */
    public List<@Nullable Object> make() {
        FunctionProcess.Reply reply = FunctionCaller.call(this);
        CPU_NANOS.get()[0] += reply.cpuNanos();
        return reply.results();
    }

    int count() {
        return count;
    }

    /** Asks for the calls from this one on. */
    WireWriter from(int first) {
        ByteBuffer.wrap(request.array()).order(ByteOrder.LITTLE_ENDIAN).putInt(Integer.BYTES, first);
        return request;
    }
}
