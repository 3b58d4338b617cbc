package dev.braid.world;

import dev.braid.platform.Connections;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection. A record that is lost holds up all behind it until it is sent again, at growing intervals.
 * A process that has ended sends a reset only in answer to a record, as after a loss of power.
 */
final class VirtualConnection implements Connections.Connection {
    private static final long FIRST_RETRY_NANOS = 200_000_000, LAST_RETRY_NANOS = 30_000_000_000L;

    private record Segment(byte @Nullable [] record, long arrivalNanos) {}

    private final World world;
    private final VirtualConnections owner;
    private final VirtualProcess process;
    private final @Nullable VirtualPath path;
    private final ArrayDeque<Segment> inFlight = new ArrayDeque<>();
    private Connections.@Nullable Listener listener;
    private @Nullable VirtualConnection other;
    private long retryNanos = FIRST_RETRY_NANOS;
    private long writtenBytes;
    private long readBytes;

    /** The path is null if no machine has the address. */
    VirtualConnection(
            World world,
            VirtualConnections owner,
            @Nullable VirtualPath path,
            Connections.@Nullable Listener listener) {
        this.world = world;
        this.owner = owner;
        process = owner.process;
        this.path = path;
        this.listener = listener;
    }

    @Override
    public void send(byte[] buffer, int offset, int length) {
        if (length > Connections.MAX_RECORD_BYTES)
            throw new IllegalArgumentException("a record of " + length + " bytes");
        process.charge(process.costs().recordNanos(length));
        writtenBytes += length;
        transmit(Arrays.copyOfRange(buffer, offset, offset + length));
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
        if (other != null) transmit(null);
        else inFlight.clear();
    }

    private void transmit(byte @Nullable [] record) {
        if (path == null || process.hasEnded()) return;
        path.packets++;
        path.bytes += record == null ? 0 : record.length;
        inFlight.add(new Segment(record, world.nanos() + path.delayNanos));
        if (inFlight.size() == 1) world.afterNanos(path.delayNanos, () -> arrive(path));
    }

    private void arrive(VirtualPath way) {
        Segment first = inFlight.peek();
        if (first == null) return;
        if (!world.network().carriesSegment(way, first.record == null ? 0 : first.record.length)) {
            if (retryNanos < LAST_RETRY_NANOS && !process.hasEnded()) world.afterNanos(retryNanos, () -> arrive(way));
            retryNanos *= 2;
            return;
        }
        retryNanos = FIRST_RETRY_NANOS;
        inFlight.remove();
        if (!inFlight.isEmpty()) world.afterNanos(inFlight.element().arrivalNanos - world.nanos(), () -> arrive(way));
        if (other == null) other = acceptAt(way.to);
        if (other != null && !other.process.hasEnded()) other.receive(first.record);
        else receive(null);
    }

    private @Nullable VirtualConnection acceptAt(Machine machine) {
        VirtualConnections acceptor = machine.process() instanceof VirtualProcess running
                ? running.connectionsByLoop.get(owner.number)
                : null;
        if (acceptor == null || acceptor.acceptor == null || path == null) return null;
        var end = new VirtualConnection(world, acceptor, world.network().path(machine, path.from), null);
        end.other = this;
        var accept = acceptor.acceptor;
        acceptor.loop.schedule(0, () -> end.listener = accept.apply(end));
        return end;
    }

    private void receive(byte @Nullable [] record) {
        owner.loop.schedule(0, () -> {
            Connections.Listener current = listener;
            if (current == null) {
                if (record != null) transmit(null);
            } else if (record == null) {
                listener = null;
                current.closed();
            } else {
                process.charge(process.costs().recordNanos(record.length));
                readBytes += record.length;
                current.received(record, 0, record.length);
            }
        });
    }
}
