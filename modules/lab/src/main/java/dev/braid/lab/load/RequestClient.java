package dev.braid.lab.load;

import dev.braid.client.RetryAfter;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One event loop's connections to one node. Each carries one request at a time, and sources share them. */
final class RequestClient implements NodeClient {
    private static final int MOST_CONNECTIONS = 512;
    private static final int MOST_WAITING = 20_000;
    private static final int MOST_REPLY_BYTES = 1 << 20;

    private record Request(byte[] head, byte[] body, Reply reply, long madeMillis) {}

    private final EventLoop loop;
    private final URI node;
    private final Semaphore descriptors;
    private final InetSocketAddress address;
    private final Set<Connection> all = new HashSet<>();
    private final ArrayDeque<Connection> idle = new ArrayDeque<>();
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private @Nullable RequestClient forHeadsUps;
    private long refusedMillis;

    /** Each connection but the first takes one of the descriptors, which all clients share. */
    RequestClient(EventLoop loop, URI node, Semaphore descriptors) {
        this.descriptors = descriptors;
        this.loop = loop;
        this.node = node;
        address = new InetSocketAddress(node.getHost(), node.getPort());
        loop.scheduleWithFixedDelay(this::giveUpOnSlow, 250, 250, TimeUnit.MILLISECONDS);
    }

    @Override
    public void post(Head head, byte[] body, Reply reply) {
        var request = new Request(head.bytes(), body, reply, System.currentTimeMillis());
        Connection connection = idle.pollLast();
        if (connection != null) connection.send(request);
        else if (request.madeMillis() - refusedMillis < REST_MILLIS || waiting.size() >= MOST_WAITING) fail(request);
        else if (all.isEmpty() || (all.size() < MOST_CONNECTIONS && descriptors.tryAcquire()))
            new Connection().open(request);
        else waiting.add(request);
    }

    /** On connections of their own, since it is the batches' that are all busy when a heads-up is due. */
    @Override
    public void tell(Head head, String body) {
        if (forHeadsUps == null) forHeadsUps = new RequestClient(loop, node, descriptors);
        forHeadsUps.post(head, body.getBytes(StandardCharsets.UTF_8), (_, _, _) -> {});
    }

    private void fail(Request request) {
        loop.execute(() -> request.reply().accept(NO_REPLY, new byte[0], 0));
    }

    private void giveUpOnSlow() {
        long oldest = System.currentTimeMillis() - PATIENCE_MILLIS;
        while (!waiting.isEmpty() && waiting.element().madeMillis() < oldest) fail(waiting.remove());
        for (Connection connection : List.copyOf(all))
            if (connection.request != null && connection.request.madeMillis() < oldest) connection.end();
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        private @Nullable Channel channel;
        private @Nullable Request request;

        void open(Request first) {
            all.add(this);
            request = first;
            ChannelFuture opening = new Bootstrap()
                    .group(loop)
                    .channel(NioSocketChannel.class)
                    .option(ChannelOption.TCP_NODELAY, true)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel opened) {
                            opened.pipeline()
                                    .addLast(new HttpResponseDecoder(), new HttpObjectAggregator(MOST_REPLY_BYTES))
                                    .addLast(Connection.this);
                        }
                    })
                    .connect(address);
            channel = opening.channel();
            opening.addListener(_ -> {
                if (opening.isSuccess()) send(first);
                else {
                    refusedMillis = System.currentTimeMillis();
                    end();
                }
            });
        }

        void send(Request next) {
            request = next;
            next.reply().written();
            Channel open = Objects.requireNonNull(channel);
            ByteBuf bytes = open.alloc().directBuffer(next.head().length + next.body().length + 16);
            bytes.writeBytes(next.head());
            ByteBufUtil.writeAscii(bytes, next.body().length + "\r\n\r\n");
            open.writeAndFlush(bytes.writeBytes(next.body()), open.voidPromise());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            Request answered = request;
            if (answered == null || response.decoderResult().isFailure()) {
                end();
                return;
            }
            request = null;
            if (!HttpUtil.isKeepAlive(response)) end();
            else if (waiting.isEmpty()) idle.add(this);
            else send(waiting.remove());
            answered.reply()
                    .accept(
                            response.status().code(),
                            ByteBufUtil.getBytes(response.content()),
                            RetryAfter.millis(response.headers().get(HttpHeaderNames.RETRY_AFTER)));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            end();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            end();
        }

        void end() {
            if (!all.remove(this)) return;
            if (!all.isEmpty()) descriptors.release();
            idle.remove(this);
            if (request != null && !loop.isShuttingDown()) fail(request);
            request = null;
            if (channel != null) channel.close();
        }
    }
}
