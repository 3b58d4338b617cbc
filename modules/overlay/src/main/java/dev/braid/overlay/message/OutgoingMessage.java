package dev.braid.overlay.message;

import dev.braid.overlay.Messenger.Channel;
import dev.braid.overlay.Messenger.Priority;
import dev.braid.overlay.link.Link;
import dev.braid.overlay.packet.Lane;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.wire.WireWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A message on its way, in fragments. */
final class OutgoingMessage {
    static final int FRAGMENT_BYTES = PacketChunk.MAX_BYTES - 24;

    /** Results may wait for any change of the catalog. A larger message is a transfer, which would flood a narrow link. */
    private static final int MOST_UNPACED_CONTROL_BYTES = 32 << 10;

    final long id;
    final long queuedAt;
    final int length;
    private final Outgoing queue;
    private final Channel channel;
    private final Priority priority;
    private byte @Nullable [] bytes;
    private Runnable released = () -> {};
    private int undelivered;
    private boolean started;

    OutgoingMessage(Outgoing queue, long id, Channel channel, Priority priority, byte[] bytes, long now) {
        this.queue = queue;
        this.id = id;
        this.channel = channel;
        this.priority = priority;
        this.bytes = bytes;
        length = bytes.length;
        queuedAt = now;
    }

    static int fragments(int length) {
        return Math.max(1, Math.ceilDiv(length, FRAGMENT_BYTES));
    }

    static int fragmentBytes(int length, int index) {
        return Math.min(FRAGMENT_BYTES, length - index * FRAGMENT_BYTES);
    }

    void post(Link link, Runnable whenReleased) {
        released = whenReleased;
        undelivered = fragments(length);
        for (int index = 0; index < undelivered; index++) link.send(new Fragment(index));
    }

    boolean started() {
        return started;
    }

    boolean finished() {
        return bytes == null;
    }

    void finish() {
        if (finished()) return;
        bytes = null;
        queue.finished(this);
        released.run();
    }

    private final class Fragment extends PacketChunk {
        private final int index;

        Fragment(int index) {
            this.index = index;
        }

        @Override
        protected int size() {
            return PacketChunk.MAX_BYTES - FRAGMENT_BYTES + fragmentBytes(length, index);
        }

        @Override
        public void write(WireWriter out) {
            started = true;
            out.u8(Type.MESSAGE.ordinal()).u8(priority.ordinal()).u8(channel.ordinal());
            out.varint(id).varint(id - queue.oldestId()).varint(length).varint(index);
            out.raw(Objects.requireNonNull(bytes), index * FRAGMENT_BYTES, fragmentBytes(length, index));
        }

        @Override
        protected Lane lane() {
            if (priority == Priority.CATCH_UP) return Lane.CATCH_UP;
            if (length <= (priority == Priority.CONTROL ? MOST_UNPACED_CONTROL_BYTES : SMALL_BYTES)) return Lane.URGENT;
            return priority == Priority.AFTER_FRAMES ? Lane.FETCH : Lane.BULK;
        }

        /** Control first, then messages by the order of their size, and then frames. */
        @Override
        protected long rank() {
            return Long.MIN_VALUE + 64L * priority.ordinal() + (length >> 16 == 0 ? 0 : 1);
        }

        @Override
        protected boolean pressing() {
            return true;
        }

        @Override
        public boolean routine() {
            return priority == Priority.ROUTINE;
        }

        @Override
        protected boolean obsolete() {
            return finished();
        }

        @Override
        protected void delivered() {
            if (--undelivered == 0) finish();
        }
    }
}
