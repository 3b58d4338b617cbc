package dev.braid.node.shell;

import io.netty.channel.Channel;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lets a loop sleep through its clients' requests, and still wake for other nodes. The clients' sockets are in an epoll set of
 * their own, which is itself a member of the loop's. So one system call shuts all of them out. See journal/ticks.md.
 *
 * <p>It also keeps a flood of them from lengthening a pass. Those that don't fit in a slice wait in the kernel, in turn.
 */
final class ClientGate implements IoHandler {
    private static final int SOCKETS_AT_ONCE = 128;
    private static final long SLICE_NANOS = 20_000_000;

    private static final IoHandlerContext WITHOUT_WAITING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return -1;
        }
    };

    private final IoHandler all;
    private final IoHandler clients;
    private @Nullable IoRegistration gate;
    private volatile int clientsPort;
    private boolean open = true;
    private boolean openInKernel = true;
    private boolean behind;
    private @Nullable QueueMarker marker;

    ClientGate(ThreadAwareExecutor loop) {
        all = EpollIoHandler.newFactory().newHandler(loop);
        clients = EpollIoHandler.newFactory(SOCKETS_AT_ONCE, DefaultSelectStrategyFactory.INSTANCE)
                .newHandler(loop);
    }

    /** Connections to this port count as clients from now on. */
    void guard(int port) {
        clientsPort = port;
    }

    /** The kernel hears of it before the next wait, since one hold mostly ends in the pass in which the next begins. */
    void setOpen(boolean now) {
        open = now;
    }

    /** Serves the clients that are ready, whether or not it is open. */
    void serveClients() {
        long startNanos = System.nanoTime();
        do behind = clients.run(WITHOUT_WAITING) >= SOCKETS_AT_ONCE;
        while (behind && System.nanoTime() - startNanos < SLICE_NANOS);
    }

    /** Whether the last slice left ready clients unserved. */
    boolean isBehind() {
        return behind;
    }

    /** Runs a task once the clients that the last slice left have been served. */
    void afterReadyClients(Runnable task) {
        if (marker != null && behind) marker.send(task);
        else task.run();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        if (!isClient(handle)) return all.register(handle);
        if (gate == null) {
            gate = all.register(new ClientSet(descriptorOf(clients), this));
            gate.submit(EpollIoOps.EPOLLIN);
            marker = new QueueMarker(clients);
        }
        return clients.register(handle);
    }

    @Override
    public int run(IoHandlerContext context) {
        if (gate != null && open != openInKernel) {
            gate.submit(open ? EpollIoOps.EPOLLIN : EpollIoOps.EPOLLERR);
            openInKernel = open;
        }
        return all.run(context);
    }

    @Override
    public void wakeup() {
        all.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return all.isCompatible(type);
    }

    @Override
    public void prepareToDestroy() {
        clients.prepareToDestroy();
        all.prepareToDestroy();
    }

    @Override
    public void destroy() {
        clients.destroy();
        all.destroy();
    }

    private boolean isClient(IoHandle handle) {
        return handle instanceof Channel.Unsafe socket
                && socket.remoteAddress() != null
                && socket.localAddress() instanceof InetSocketAddress local
                && local.getPort() == clientsPort;
    }

    /** Netty has no getter for it. */
    private static FileDescriptor descriptorOf(IoHandler set) throws ReflectiveOperationException {
        Field field = EpollIoHandler.class.getDeclaredField("epollFd");
        field.setAccessible(true);
        return (FileDescriptor) Objects.requireNonNull(field.get(set));
    }

    private record ClientSet(FileDescriptor fd, ClientGate owner) implements EpollIoHandle {
        @Override
        public void handle(IoRegistration registration, IoEvent event) {
            owner.serveClients();
        }

        @Override
        public void close() {}
    }
}
