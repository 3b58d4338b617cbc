package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A reply of unknown length. Written arrays are shared, and copied out a slice at a time as the client reads, so a
 * stalled client holds one slice of its own. Writers must stop while it isn't {@link #ready()}.
 */
public final class ReplyStream {
    private static final int SLICE_BYTES = 16 << 10;
    private static final int CHUNK_FRAME_BYTES = 8;
    private static final int CRLF = '\r' << 8 | '\n';
    private static final byte[] LAST_CHUNK = "0\r\n\r\n".getBytes(StandardCharsets.ISO_8859_1);

    /** Left alone, the kernel would take megabytes for a stalled console, and call them delivered on time. */
    private static final long MOST_UNSENT_IN_KERNEL_BYTES = 32 << 10;

    /** Hears about the client. */
    public interface Listener {
        /** The client has taken enough for the stream to be ready again. */
        default void drained() {}

        /** The exchange is over, for whatever reason. Called once. */
        void closed();
    }

    private final Exchange exchange;
    private final HttpConnection connection;
    private final Channel channel;
    private final boolean chunked;
    private final String contentType;
    private final Listener listener;
    private final Queue<ByteBuffer> unsent = new ArrayDeque<>(4);
    private int unsentBytes;
    private boolean begun;
    private boolean flushing;
    private boolean ending;
    private boolean closed;

    ReplyStream(Exchange exchange, HttpConnection connection, String contentType, Listener listener) {
        this.exchange = exchange;
        this.connection = connection;
        channel = connection.channel;
        chunked = exchange.request().takesChunks;
        this.contentType = contentType;
        this.listener = listener;
    }

    public boolean ready() {
        return !closed && !ending && unsentBytes < SLICE_BYTES && channel.isWritable();
    }

    public int unsentBytes() {
        return unsentBytes;
    }

    /** The bytes must not change afterwards. They leave at the next {@link #flush()}. */
    public void write(byte[] bytes) {
        if (closed || bytes.length == 0) return;
        unsent.add(ByteBuffer.wrap(bytes));
        unsentBytes += bytes.length;
    }

    public void flush() {
        if (closed || flushing) return;
        flushing = true;
        if (!begun) begin();
        do {
            if (unsentBytes > 0 && channel.isWritable()) writeSlice();
            connection.flush();
        } while (unsentBytes > 0 && channel.isWritable());
        flushing = false;
        if (ending && unsentBytes == 0 && !closed) {
            ByteBuf end = chunked ? Unpooled.wrappedBuffer(LAST_CHUNK) : Unpooled.EMPTY_BUFFER;
            channel.writeAndFlush(end).addListener(written -> {
                if (written.isSuccess() && !chunked) HttpConnection.trySet(channel, ChannelOption.SO_LINGER, -1);
            });
            exchange.finishAnswer();
        }
    }

    /** Ends the reply once all has been sent. */
    public void end() {
        ending = true;
        flush();
    }

    /** Whether the client has been told 200. */
    public boolean begun() {
        return begun;
    }

    /** Refuses the request if it still can, or else resets the connection, so that no client takes a part for all. */
    public void fail(HttpError refusal) {
        if (closed) return;
        if (begun) HttpConnection.reset(channel);
        else exchange.refuse(refusal);
    }

    void resume() {
        if (flushing || !begun) return;
        flush();
        if (ready()) listener.drained();
    }

    void close() {
        closed = true;
        unsent.clear();
        unsentBytes = 0;
        listener.closed();
    }

    private void begin() {
        begun = true;
        if (channel instanceof EpollSocketChannel)
            HttpConnection.trySet(channel, EpollChannelOption.TCP_NOTSENT_LOWAT, MOST_UNSENT_IN_KERNEL_BYTES);
        else HttpConnection.trySet(channel, ChannelOption.SO_SNDBUF, 16 * SLICE_BYTES);
        // With no chunks the close marks the end. Until the kernel has it all, any close must reset, as this process's
        // death too.
        if (!chunked) HttpConnection.trySet(channel, ChannelOption.SO_LINGER, 0);
        exchange.beginStream(contentType);
    }

    private void writeSlice() {
        int length = Math.min(unsentBytes, SLICE_BYTES);
        ByteBuf slice = connection.output(length + CHUNK_FRAME_BYTES);
        if (chunked)
            slice.writeBytes(Integer.toHexString(length).getBytes(StandardCharsets.ISO_8859_1))
                    .writeShort(CRLF);
        for (int left = length, count; left > 0; left -= count) {
            ByteBuffer next = unsent.element();
            count = Math.min(next.remaining(), left);
            slice.writeBytes(next.array(), next.arrayOffset() + next.position(), count);
            if (!next.position(next.position() + count).hasRemaining()) unsent.remove();
        }
        unsentBytes -= length;
        if (chunked) slice.writeShort(CRLF);
    }
}
