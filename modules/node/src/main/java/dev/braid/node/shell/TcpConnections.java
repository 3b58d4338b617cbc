package dev.braid.node.shell;

import dev.braid.gateway.http.ReusedReceiveBuffer;
import dev.braid.platform.Connections;
import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One loop's real connections to other nodes. A connection's first byte is the number of the loop that it is for. A record is its length in
 * four bytes, and then its content.
 */
public final class TcpConnections implements Connections {
    private static final int LENGTH_BYTES = 4;
    private static final int MOST_READ_BYTES = 256 << 10;
    private static final int READS_PER_PASS = 16;
    private static final long FIRST_BYTE_NANOS = 2_000_000_000L;

    /** A larger record gets a buffer of its own. */
    private static final int MOST_REUSED_BYTES = 512 << 10;

    private final NettyLoop loop;
    private final WorkerPool resolver;
    private final ReusedReceiveBuffer received = new ReusedReceiveBuffer(MOST_READ_BYTES, 1, READS_PER_PASS);
    private final ByteBuf output = Unpooled.directBuffer();
    private final int number;
    /** Those of all the node's loops. It belongs to the first, which listens for them. */
    private final Map<Integer, TcpConnections> byNumber = new HashMap<>();

    private @Nullable Function<Connection, Listener> acceptor;

    TcpConnections(NettyLoop loop, WorkerPool resolver) {
        this(loop, resolver, 1);
        byNumber.put(number, this);
    }

    private TcpConnections(NettyLoop loop, WorkerPool resolver, int number) {
        this.loop = loop;
        this.resolver = resolver;
        this.number = number;
    }

    Connections forLoop(NettyLoop other, int itsNumber) {
        var connections = new TcpConnections(other, resolver, itsNumber);
        byNumber.put(itsNumber, connections);
        return connections;
    }

    public Future<Void> bind(InetSocketAddress address) {
        return new ServerBootstrap()
                .group(loop.eventLoop())
                .channelFactory(loop.sockets().serverChannels())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new Usher(channel));
                    }
                })
                .bind(address);
    }

    @Override
    public void accept(Function<Connection, Listener> newAcceptor) {
        acceptor = newAcceptor;
    }

    @Override
    public Connection connect(String address, Listener listener) {
        Channel channel = loop.sockets().newSocketChannel();
        var end = new End(channel);
        loop.eventLoop().register(channel);
        end.begin(listener);
        channel.write(Unpooled.wrappedBuffer(new byte[] {(byte) number}), channel.voidPromise());
        loop.offload(resolver, () -> HostPort.resolve(address), found -> {
            if (found.isUnresolved()) channel.close();
            else channel.connect(found).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        });
        return end;
    }

    /** The kernel nearly always takes a record at once, so all connections share one buffer, which stays in the cache. */
    private ByteBuf outputFor(int bytes) {
        if (bytes > MOST_REUSED_BYTES || output.refCnt() > 1) return ByteBufAllocator.DEFAULT.directBuffer(bytes);
        return output.clear().ensureWritable(bytes).retain();
    }

    /** Gives a new connection to the loop that its first byte names. */
    private final class Usher extends ChannelInboundHandlerAdapter {
        private final Channel channel;
        private final Loop.Timer patience;
        private boolean hasRead;

        Usher(Channel channel) {
            this.channel = channel;
            channel.config().setRecvByteBufAllocator(received);
            patience = loop.schedule(FIRST_BYTE_NANOS, channel::close);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf first = (ByteBuf) message;
            TcpConnections target = byNumber.get((int) first.readByte());
            byte[] rest = ByteBufUtil.getBytes(first);
            first.release();
            patience.cancel();
            channel.config().setAutoRead(false);
            // It reads again only if the other end has closed.
            if (target == null || hasRead) channel.close();
            else channel.deregister().addListener(_ -> target.loop.execute(() -> target.adopt(channel, rest)));
            hasRead = true;
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            channel.close();
        }
    }

    private void adopt(Channel channel, byte[] alreadyRead) {
        if (!channel.isActive()) return;
        loop.eventLoop()
                .register(channel)
                .addListener(_ -> loop.defer(() -> {
                    if (!channel.isActive()) return;
                    channel.pipeline().remove(Usher.class);
                    new End(channel).accepted(alreadyRead);
                }));
    }

    private final class End extends ChannelInboundHandlerAdapter implements Connection {
        private final Channel channel;
        private @Nullable Listener listener;
        private byte[] input = {};
        private int inputBytes;
        private long sentBytes;
        private long writtenBytes;
        private long readBytes;

        End(Channel channel) {
            this.channel = channel;
            channel.config().setOption(ChannelOption.TCP_NODELAY, true);
            // A stalled connection's data has gone another way, and must not linger.
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            channel.config().setRecvByteBufAllocator(received);
            channel.config().setAutoRead(false);
            channel.pipeline().addLast(this);
            channel.closeFuture()
                    .addListener(_ -> loop.defer(() -> {
                        if (listener != null) listener.closed();
                    }));
        }

        void accepted(byte[] alreadyRead) {
            input = alreadyRead;
            readBytes = inputBytes = alreadyRead.length;
            if (acceptor == null) close();
            else begin(acceptor.apply(this));
            deliverRecords();
        }

        void begin(Listener first) {
            listener = first;
            channel.config().setAutoRead(true);
        }

        @Override
        public void send(byte[] buffer, int offset, int length) {
            ByteBuf out = outputFor(LENGTH_BYTES + length);
            channel.write(
                    out.writeIntLE(length).writeBytes(buffer, offset, length),
                    channel.newProgressivePromise().addListener(new Progress(sentBytes)));
            sentBytes += LENGTH_BYTES + length;
            if (channel.isActive()) channel.flush();
        }

        @Override
        public long writtenBytes() {
            return writtenBytes;
        }

        @Override
        public long readBytes() {
            return readBytes;
        }

        @Override
        public void close() {
            listener = null;
            channel.close();
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            channel.flush();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            int count = bytes.readableBytes();
            if (inputBytes + count > input.length) input = Arrays.copyOf(input, 2 * (inputBytes + count));
            bytes.readBytes(input, inputBytes, count).release();
            inputBytes += count;
            readBytes += count;
            try {
                deliverRecords();
            } catch (Throwable cause) {
                loop.fail(cause);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            channel.close();
        }

        /** Follows one record into the kernel. */
        private final class Progress implements ChannelProgressiveFutureListener {
            private final long earlierBytes;

            Progress(long earlierBytes) {
                this.earlierBytes = earlierBytes;
            }

            @Override
            public void operationProgressed(ChannelProgressiveFuture write, long bytes, long total) {
                writtenBytes = earlierBytes + bytes;
            }

            @Override
            public void operationComplete(ChannelProgressiveFuture write) {
                if (!write.isSuccess()) channel.close();
            }
        }

        private void deliverRecords() {
            int at = 0;
            while (listener != null && inputBytes - at >= LENGTH_BYTES) {
                int length = new WireReader(input, at, LENGTH_BYTES).i32();
                if (length < 0 || length > MAX_RECORD_BYTES) channel.close();
                if (length < 0 || length > inputBytes - at - LENGTH_BYTES) break;
                listener.received(input, at + LENGTH_BYTES, length);
                at += LENGTH_BYTES + length;
            }
            inputBytes -= at;
            if (at > 0) System.arraycopy(input, at, input, 0, inputBytes);
        }
    }
}
