package dev.braid.node.shell;

import dev.braid.gateway.http.ReusedReceiveBuffer;
import dev.braid.platform.Metrics;
import dev.braid.platform.Network;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.unix.Errors;
import io.netty.channel.unix.SegmentedDatagramPacket;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real UDP socket. With epoll, a pass's datagrams leave in one system call, and runs cross the kernel as one. */
public final class UdpNetwork implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(UdpNetwork.class);

    /** Every site's frames arrive at a window's end, perhaps during a collector pause. The kernel may grant less. */
    private static final int SOCKET_BUFFER_BYTES = 8 << 20;

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(1 << 20, 2 << 20);
    /** The kernel may put a whole run of datagrams into one slot of a read. */
    private static final int SLOT_BYTES = 65_536;

    private static final int SLOTS_PER_READ = 8, DATAGRAMS_PER_PASS = 1024;
    private static final int MOST_RUN_DATAGRAMS = 44;
    private static final long RESOLVE_AGAIN_NANOS = 10_000_000_000L;

    /** EIO, EINVAL and EMSGSIZE: the device can't split a run, or the path's packets are smaller than ours. */
    private static final Set<Integer> SEGMENTATION_ERRORS = Set.of(-5, -22, -90);

    private final NettyLoop loop;
    private final DatagramChannel channel;
    private final Map<String, Destination> destinations = new HashMap<>();
    private final List<Destination> unflushed = new ArrayList<>();

    /** A cut may take a site's name servers, and each lookup there then blocks for many seconds. */
    private final WorkerPool resolver = new WorkerPool("dns", 16);

    private final Function<String, InetSocketAddress> lookUp;
    private final TcpConnections connections;
    private final Metrics.Counter dropped;
    private Receiver receiver = (_, _, _) -> {};
    private boolean segmenting;

    /** One peer's address, and its datagrams of this pass. All of a run but the last have one size. */
    private static final class Destination {
        InetSocketAddress address;
        final boolean named;
        long resolveAtNanos = System.nanoTime();
        boolean resolving;

        @Nullable
        ByteBuf run;

        int segmentBytes;

        Destination(InetSocketAddress address) {
            this.address = address;
            named = address.isUnresolved();
        }
    }

    public UdpNetwork(NettyLoop loop, Metrics metrics) {
        this(loop, metrics, HostPort::resolve);
    }

    UdpNetwork(NettyLoop loop, Metrics metrics, Function<String, InetSocketAddress> lookUp) {
        this.lookUp = lookUp;
        this.loop = loop;
        connections = new TcpConnections(loop, resolver);
        dropped = metrics.counter("braid_udp_unsent_total", "Sends that the socket refused or had no room for");
        channel = loop.sockets().newDatagramChannel();
        boolean epoll = channel instanceof EpollDatagramChannel;
        segmenting = epoll && EpollDatagramChannel.isSegmentedDatagramPacketSupported();
        var config = channel.config();
        config.setOption(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES);
        config.setOption(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES);
        config.setWriteBufferWaterMark(UNSENT_BYTES);
        if (epoll)
            config.setRecvByteBufAllocator(
                    new ReusedReceiveBuffer(SLOTS_PER_READ * SLOT_BYTES, SLOT_BYTES, DATAGRAMS_PER_PASS));
        if (epoll) config.setOption(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, SLOT_BYTES);
        if (segmenting) receiveRunsWhole();
        channel.pipeline().addLast(new Inbound());
        loop.atEndOfPass(this::flush);
    }

    /** Call on the loop. */
    public Future<Void> bind(InetSocketAddress address) {
        loop.eventLoop().register(channel);
        return channel.bind(address);
    }

    @Override
    public TcpConnections connections() {
        return connections;
    }

    @Override
    public void listen(Receiver receiver) {
        this.receiver = receiver;
    }

    @Override
    public void send(String address, byte[] buffer, int offset, int length) {
        Destination to = destinations.get(address);
        if (to == null) {
            to = new Destination(HostPort.parse(address));
            destinations.put(address, to);
        }
        if (to.named) resolveIfDue(address, to);
        if (to.address.isUnresolved()) {
            dropped.add(1);
            return;
        }
        ByteBuf run = to.run;
        if (run == null) unflushed.add(to);
        if (run == null || !continuesRun(run.readableBytes(), to.segmentBytes, length)) {
            writeRun(to);
            run = channel.alloc().directBuffer(length);
            to.run = run;
            to.segmentBytes = length;
        }
        run.writeBytes(buffer, offset, length);
    }

    private boolean continuesRun(int runBytes, int segmentBytes, int length) {
        return segmenting
                && length > 0
                && length <= segmentBytes
                && runBytes % segmentBytes == 0
                && runBytes / segmentBytes < MOST_RUN_DATAGRAMS;
    }

    private void writeRun(Destination to) {
        ByteBuf run = to.run;
        if (run == null) return;
        to.run = null;
        if (!channel.isWritable()) channel.flush();
        if (!channel.isWritable()) {
            run.release();
            dropped.add(1);
        } else if (run.readableBytes() > to.segmentBytes) {
            channel.write(new SegmentedDatagramPacket(run, to.segmentBytes, to.address), channel.voidPromise());
        } else {
            channel.write(new DatagramPacket(run, to.address), channel.voidPromise());
        }
    }

    private void flush() {
        if (unflushed.isEmpty()) return;
        for (int i = 0; i < unflushed.size(); i++) writeRun(unflushed.get(i));
        unflushed.clear();
        channel.flush();
    }

    private void resolveIfDue(String address, Destination to) {
        if (to.resolving || loop.nanos() - to.resolveAtNanos < 0) return;
        to.resolving = true;
        loop.offload(resolver, () -> lookUp.apply(address), found -> {
            to.resolving = false;
            to.resolveAtNanos = loop.nanos() + RESOLVE_AGAIN_NANOS;
            if (!found.isUnresolved()) to.address = found;
            else if (to.address.isUnresolved()) LOG.warn("The peer {} can't be reached: its name is unknown", address);
        });
    }

    private void receiveRunsWhole() {
        try {
            channel.config().setOption(EpollChannelOption.UDP_GRO, true);
        } catch (ChannelException unsupported) {
            LOG.debug("This kernel splits runs of datagrams before we read them", unsupported);
        }
    }

    private final class Inbound extends ChannelInboundHandlerAdapter {
        private final byte[] datagram = new byte[MAX_DATAGRAM_BYTES];

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf content = ((DatagramPacket) message).content();
            int length = content.readableBytes();
            boolean fits = length <= datagram.length;
            if (fits) content.getBytes(content.readerIndex(), datagram, 0, length);
            content.release();
            try {
                if (fits) receiver.receive(datagram, 0, length);
            } catch (Throwable cause) {
                loop.fail(cause);
            }
        }

        /** The socket's own errors, such as a missing route, are just loss. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            dropped.add(1);
            if (segmenting
                    && cause instanceof Errors.NativeIoException error
                    && SEGMENTATION_ERRORS.contains(error.expectedErr())) {
                segmenting = false;
                LOG.warn("Sending datagrams singly from now on, at some cost in CPU: {}", cause.getMessage());
            }
        }
    }
}
