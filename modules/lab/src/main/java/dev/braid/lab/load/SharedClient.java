package dev.braid.lab.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/** Sends batches as messages, on one WebSocket for each {@link Way}. */
final class SharedClient implements NodeClient {
    private static final int MOST_REPLY_BYTES = 1 << 20, MESSAGES_PER_FLUSH = 256, RETRY_AFTER_MILLIS = 1000;

    private record Message(Head head, byte[] body, Reply reply, long madeMillis) {}

    /** A connection can't take a declaration back, so sources that make none have their own. */
    private record Way(String stream, boolean declares) {}

    private final EventLoop loop;
    private final URI node;
    private final String token;
    private final int spanMillis;
    private final Map<Way, Connection> byWay = new HashMap<>();
    private long endedMillis;

    SharedClient(EventLoop loop, URI node, String token, int spanMillis) {
        this.spanMillis = spanMillis;
        this.loop = loop;
        this.node = node;
        this.token = token;
        loop.scheduleWithFixedDelay(this::giveUpOnSlow, 250, 250, TimeUnit.MILLISECONDS);
    }

    @Override
    public void post(Head head, byte[] body, Reply reply) {
        var message = new Message(head, body, reply, System.currentTimeMillis());
        var way = new Way(head.stream(), head.failoverMillis() != UNDECLARED);
        if (!byWay.containsKey(way) && message.madeMillis - endedMillis < REST_MILLIS) fail(message);
        else byWay.computeIfAbsent(way, Connection::new).add(message);
    }

    @Override
    public void tell(Head head, String body) {
        post(head, ("pending " + body).getBytes(StandardCharsets.UTF_8), (_, _, _) -> {});
    }

    private void fail(Message message) {
        if (!loop.isShuttingDown()) loop.execute(() -> message.reply.accept(NO_REPLY, new byte[0], 0));
    }

    private void giveUpOnSlow() {
        long oldest = System.currentTimeMillis() - PATIENCE_MILLIS;
        for (Connection connection : List.copyOf(byWay.values()))
            if (!connection.unanswered.isEmpty()
                    && connection.unanswered.firstEntry().getValue().madeMillis < oldest) connection.end();
    }

    private final class Connection extends SimpleChannelInboundHandler<TextWebSocketFrame> {
        private final Way way;
        private final Channel channel;
        private final SequencedMap<Long, Message> unanswered = new LinkedHashMap<>();
        private long nextNumber;
        private int declaredMillis = UNDECLARED;
        private boolean open;

        Connection(Way way) {
            this.way = way;
            var headers = new DefaultHttpHeaders().set("Authorization", "Bearer " + token);
            if (way.declares) headers.set("Braid-Span-Ms", spanMillis);
            var handshake = WebSocketClientProtocolConfig.newBuilder()
                    .webSocketUri("ws://" + node.getAuthority() + "/v1/streams/" + way.stream + "/batches")
                    .customHeaders(headers)
                    .generateOriginHeader(false)
                    .sendCloseFrame(null)
                    .maxFramePayloadLength(MOST_REPLY_BYTES)
                    .build();
            ChannelFuture opening = new Bootstrap()
                    .group(loop)
                    .channel(NioSocketChannel.class)
                    .option(ChannelOption.TCP_NODELAY, true)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel opened) {
                            opened.pipeline()
                                    .addLast(new FlushConsolidationHandler(MESSAGES_PER_FLUSH, true))
                                    .addLast(new HttpClientCodec(), new HttpObjectAggregator(MOST_REPLY_BYTES))
                                    .addLast(new WebSocketClientProtocolHandler(handshake), Connection.this);
                        }
                    })
                    .connect(node.getHost(), node.getPort());
            channel = opening.channel();
            channel.closeFuture().addListener(_ -> {
                if (!loop.isShuttingDown()) loop.execute(this::end);
            });
        }

        void add(Message message) {
            unanswered.put(nextNumber++, message);
            if (open) write(message);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event != WebSocketClientProtocolHandler.ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) return;
            open = true;
            unanswered.values().forEach(this::write);
        }

        /** Past its first two fields, a reply is the same bytes as most others of its second. */
        @Override
        protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
            String text = frame.text();
            int afterNumber = text.indexOf(',');
            int afterStatus = text.indexOf(',', afterNumber + 1);
            if (afterStatus < 0) afterStatus = text.length() - 1; // a heads-up's reply has no more
            long number = Long.parseLong(text, "{\"batch\":".length(), afterNumber, 10);
            int status = Integer.parseInt(text, afterNumber + ",\"status\":".length(), afterStatus, 10);
            byte[] body = ("{" + text.substring(afterStatus + 1)).getBytes(StandardCharsets.UTF_8);
            if (unanswered.remove(number) instanceof Message message)
                message.reply.accept(status, body, status == 429 || status == 503 ? RETRY_AFTER_MILLIS : 0);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            end();
        }

        private void write(Message message) {
            message.reply.written();
            if (message.head.failoverMillis() != declaredMillis) {
                declaredMillis = message.head.failoverMillis();
                channel.write(new TextWebSocketFrame("Braid-Failover-Ms: " + declaredMillis));
            }
            ByteBuf body = Unpooled.wrappedBuffer(message.body);
            channel.writeAndFlush(
                    message.head.binary() ? new BinaryWebSocketFrame(body) : new TextWebSocketFrame(body));
        }

        private void end() {
            if (!byWay.remove(way, this)) return;
            endedMillis = System.currentTimeMillis();
            unanswered.values().forEach(SharedClient.this::fail);
            unanswered.clear();
            channel.close();
        }
    }
}
