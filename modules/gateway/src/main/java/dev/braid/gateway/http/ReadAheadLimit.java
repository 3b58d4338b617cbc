package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Stops the socket thread while it is 4 MiB ahead of the node's loop, so that the rest waits in the kernel. */
@ChannelHandler.Sharable
final class ReadAheadLimit extends ChannelInboundHandlerAdapter {
    private static final int STEP_BYTES = 256 << 10;

    private final Semaphore steps = new Semaphore(16);
    private final Executor loop;
    private long bytes;

    ReadAheadLimit(Executor loop) {
        this.loop = loop;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        bytes += ((ByteBuf) message).capacity();
        context.fireChannelRead(message);
        for (; bytes >= STEP_BYTES; bytes -= STEP_BYTES) {
            steps.acquireUninterruptibly();
            loop.execute(steps::release);
        }
    }

    /** The loop has no use for this event, and would wake this thread to hand it back. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}
}
