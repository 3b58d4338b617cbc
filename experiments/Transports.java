// The server's CPU for one request and its reply on each of Netty's transports, with no HTTP and no other work.
// java -cp "NETTY_JARS/*" Transports.java epoll|nio|io_uring|io_uring_ring CONNECTIONS PORT
// Every connection sends 700 bytes ten times a second, all together. Replies leave on a tick of 16 ms.
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.*;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.uring.*;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;

public class Transports {
    static long served;

    public static void main(String[] args) throws Exception {
        int port = Integer.parseInt(args[2]);
        var ring = IoUringBufferRingConfig.builder().bufferGroupId((short) 0).bufferRingSize((short) 1024).batchSize(512)
                .allocator(new IoUringFixedBufferRingAllocator(2048));
        IoHandlerFactory handler = switch (args[0]) {
            case "epoll" -> EpollIoHandler.newFactory();
            case "nio" -> NioIoHandler.newFactory();
            case "io_uring" -> IoUringIoHandler.newFactory();
            default -> IoUringIoHandler.newFactory(new IoUringIoHandlerConfig().setBufferRingConfig(ring.build()));
        };
        EventLoop loop = new MultiThreadIoEventLoopGroup(1, handler).next();
        var waiting = new ArrayList<Channel>();
        ByteBuf reply = Unpooled.directBuffer().writeZero(150);
        var server = new ServerBootstrap().group(loop).option(ChannelOption.SO_BACKLOG, 4096)
                .channel(switch (args[0]) {
                    case "epoll" -> EpollServerSocketChannel.class;
                    case "nio" -> NioServerSocketChannel.class;
                    default -> IoUringServerSocketChannel.class;
                });
        if (args[0].equals("io_uring_ring")) server.childOption(IoUringChannelOption.IO_URING_BUFFER_GROUP_ID, (short) 0);
        server.childHandler(new ChannelInitializer<>() {
            protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                    public void channelRead(ChannelHandlerContext context, Object bytes) {
                        ((ByteBuf) bytes).release();
                        if (waiting.isEmpty()) loop.schedule(() -> {
                            for (Channel each : waiting) each.writeAndFlush(reply.retainedDuplicate(), each.voidPromise());
                            served += waiting.size();
                            waiting.clear();
                        }, 16, TimeUnit.MILLISECONDS);
                        waiting.add(channel);
                    }
                });
            }
        }).bind("127.0.0.1", port).sync();
        var sockets = new ArrayList<Socket>();
        for (int i = 0; i < Integer.parseInt(args[1]); i++) sockets.add(new Socket("127.0.0.1", port));
        long nanos = 0, count = 0;
        for (int round = 0; round < 300; round++) {
            if (round == 200) {
                nanos = loop.submit(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime).get();
                count = served;
            }
            long next = System.currentTimeMillis() + (round < 200 ? 0 : 100);
            for (Socket socket : sockets) socket.getOutputStream().write(new byte[700]);
            for (Socket socket : sockets) socket.getInputStream().readNBytes(150);
            Thread.sleep(Math.max(0, next - System.currentTimeMillis()));
        }
        nanos = loop.submit(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime).get() - nanos;
        System.out.printf("%s, %s connections: %.1f us a request%n", args[0], args[1], nanos / 1e3 / (served - count));
        System.exit(0);
    }
}
