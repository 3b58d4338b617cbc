package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Each thread reads into the same memory every time, so its sockets' handlers must copy what they keep. That is safe where each read
 * is delivered before the next, which is everywhere but for NIO's datagrams.
 */
public final class ReusedReceiveBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
    private final FastThreadLocal<ByteBuf> buffers;
    private final int slotBytes;

    /**
     * @param slotBytes the most that one message takes, or 1 for a stream
     * @param messagesPerPass after so many, the other sockets and the timers get their turn
     */
    public ReusedReceiveBuffer(int bytes, int slotBytes, int messagesPerPass) {
        super(messagesPerPass);
        buffers = new FastThreadLocal<>() {
            @Override
            protected ByteBuf initialValue() {
                return Unpooled.directBuffer(bytes, bytes);
            }
        };
        this.slotBytes = slotBytes;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public ByteBuf allocate(ByteBufAllocator unused) {
                return buffers.get().clear().retain();
            }

            @Override
            public int guess() {
                return buffers.get().capacity();
            }

            /** A read that left a slot free has emptied the socket, which saves asking again. */
            @Override
            public boolean continueReading(UncheckedBooleanSupplier moreData) {
                return buffers.get().writableBytes() < slotBytes && super.continueReading(moreData);
            }
        };
    }
}
