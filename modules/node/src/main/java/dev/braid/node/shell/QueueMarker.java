package dev.braid.node.shell;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Finds the end of an epoll set's queue. The kernel reports descriptors in the order in which they became ready. */
final class QueueMarker implements EpollIoHandle {
    private final FileDescriptor event = Native.newEventFd();
    private List<Runnable> queued = List.of();
    private List<Runnable> next = new ArrayList<>();

    QueueMarker(IoHandler set) throws Exception {
        // A level-triggered descriptor goes back into the queue as it is reported, and would keep that place.
        set.register(this).submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
    }

    void send(Runnable passed) {
        next.add(passed);
        if (queued.isEmpty()) enqueue();
    }

    @Override
    public FileDescriptor fd() {
        return event;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent ready) {
        queued.forEach(Runnable::run);
        queued = List.of();
        if (!next.isEmpty()) enqueue();
    }

    @Override
    public void close() throws IOException {
        event.close();
    }

    private void enqueue() {
        queued = next;
        next = new ArrayList<>();
        Native.eventFdWrite(event.intValue(), 1);
    }
}
