package dev.braid.ingest.link;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.OptionalLong;

/** Another member of the trio: the session with it, what it last said about itself, and its clock. */
public final class TrioPeer {
    /** The member's side of its sessions. */
    public interface Handler {
        Status status();

        /** How long a sync takes here, and so probably at the peer. */
        long syncNanos();

        void opened(TrioPeer peer);

        /** All that the peer said and that has not yet taken effect must be forgotten. */
        void closed(TrioPeer peer);

        void received(TrioPeer peer, Item item, WireReader in);
    }

    /** Silence beyond the round trip after which others stop deferring to a peer, and deem it failed. */
    private static final long QUIET_NANOS = 40_000_000, FAILED_NANOS = 600_000_000;

    private static final long SLOW_DISK_NANOS = 250_000_000;

    private static final int MESSAGE_BYTES = 256 << 10;

    final PeerClock clock;

    private final NodeId id;
    private final int slot;
    private final Loop loop;
    private final Messenger messenger;
    private final Handler handler;
    private final Pulse pulse;
    private final PeerLink link;
    private final Outbox inOrder = new Outbox(), overtaking = new Outbox();
    private boolean hurried;
    private Status status = Status.UNKNOWN;
    private boolean caughtUp;
    private boolean owesCopies;
    private long copiesOwedSinceNanos;
    private long sessions;
    private OptionalLong closedNanos = OptionalLong.empty();

    public TrioPeer(NodeId id, int slot, String shard, Loop loop, Messenger messenger, Pulse pulse, Handler handler) {
        this.id = id;
        this.slot = slot;
        this.loop = loop;
        clock = new PeerClock(loop);
        this.messenger = messenger;
        this.pulse = pulse;
        this.handler = handler;
        link = new PeerLink(loop, messenger, id, shard, new Events());
    }

    public NodeId id() {
        return id;
    }

    /** 0 or 1. */
    public int slot() {
        return slot;
    }

    public Status status() {
        return status;
    }

    /** See {@link Messenger#hasHungUp}. */
    public boolean hasHungUp() {
        return messenger.hasHungUp(id);
    }

    public boolean isOpen() {
        return link.isOpen();
    }

    /** How long ago the last session ended: 0 while one lasts, and empty if there has been none. */
    public OptionalLong awayMillis() {
        if (isOpen()) return OptionalLong.of(0);
        return closedNanos.stream()
                .map(nanos -> (loop.nanos() - nanos) / 1_000_000)
                .findAny();
    }

    /** How many have been opened. */
    public long sessions() {
        return sessions;
    }

    /** Whether this member has fetched the peer's live windows in this session, and so has missed nothing. */
    public boolean isCaughtUp() {
        return caughtUp;
    }

    public void caughtUp(boolean now) {
        caughtUp = now;
    }

    /** Whether the peer can hold a second copy, as far as is known. */
    public boolean isStoring() {
        return status.storing() && !silentFor(FAILED_NANOS);
    }

    /** Whether the peer is deemed failed, although its session has not yet ended. */
    public boolean isSilent() {
        return silentFor(FAILED_NANOS);
    }

    /** Whether it is worth waiting a moment for the peer. */
    public boolean isPrompt() {
        return status.storing() && !silentFor(QUIET_NANOS);
    }

    /** The same for what it has to sync first. A peer with a slow disk acknowledges messages as promptly as any. */
    public boolean syncsPromptly() {
        return isPrompt()
                && (!owesCopies || loop.nanos() - copiesOwedSinceNanos < SLOW_DISK_NANOS + 4 * handler.syncNanos());
    }

    /** Notes when the oldest copy that it has yet to answer was stored here, if there is one. */
    public void owesCopies(boolean any, long sinceNanos) {
        owesCopies = any;
        copiesOwedSinceNanos = sinceNanos;
    }

    public long roundTripNanos() {
        return messenger.roundTripNanos(id);
    }

    /** Begins an item, whose content the caller adds. Without a session it goes nowhere. */
    public WireWriter send(Item item) {
        Outbox outbox =
                item.pace == Item.Pace.OVERTAKING || item.pace == Item.Pace.WITH_ANYTHING ? overtaking : inOrder;
        if (outbox.items.size() >= MESSAGE_BYTES) outbox.send();
        outbox.demandsAnswer |= item.demandsAnswer;
        outbox.isDue |= item.pace != Item.Pace.WITH_ANYTHING;
        hurried |= item.pace == Item.Pace.AT_ONCE;
        return outbox.items.u8(item.ordinal());
    }

    /** Whether items are waiting for the next tick. */
    public boolean hasBlock() {
        return inOrder.items.size() > 0;
    }

    /** Sends the items of this pass that don't wait for a tick. */
    public void flushUrgent() {
        if (hurried) flush();
        else if (overtaking.isDue) overtaking.send();
    }

    /** Sends all that is waiting as one message. */
    public void flush() {
        if (!inOrder.isDue && !overtaking.isDue) return;
        inOrder.items.raw(overtaking.items.array(), 0, overtaking.items.size());
        inOrder.demandsAnswer |= overtaking.demandsAnswer;
        overtaking.clear();
        hurried = false;
        inOrder.send();
    }

    public void receive(WireReader envelope) {
        link.receive(envelope);
    }

    /** Whether it is sound, and nothing is owed to it or by it. */
    public boolean isSettled() {
        return status.storing() && caughtUp && link.isSettled();
    }

    /** @param awaited whether a receipt or a window has waited so long that a message of this peer may be stuck */
    public void tick(boolean awaited) {
        link.tick();
        if (awaited || !link.isOpen() || link.isOverdue(QUIET_NANOS)) messenger.suspect(id);
    }

    public void stalled(long forNanos) {
        link.stalled(forNanos);
    }

    /** Ends the session, so that both sides catch up with each other. */
    public void reset() {
        link.reset();
    }

    private boolean silentFor(long nanos) {
        long silence = link.silenceNanos();
        return silence > nanos && silence > nanos + 2 * roundTripNanos();
    }

    /** The items of one message. */
    private final class Outbox {
        WireWriter items = new WireWriter(1024);
        boolean demandsAnswer;
        boolean isDue;

        void send() {
            if (items.size() == 0) return;
            if (link.isOpen()) link.send(clock, handler.status(), items, demandsAnswer, 2 * handler.syncNanos());
            clear();
        }

        void clear() {
            items = items.array().length > 2 * MESSAGE_BYTES ? new WireWriter(MESSAGE_BYTES) : items.clear();
            demandsAnswer = isDue = false;
        }
    }

    private final class Events implements PeerLink.Listener {
        @Override
        public void opened() {
            sessions++;
            inOrder.clear();
            overtaking.clear();
            handler.opened(TrioPeer.this);
            pulse.wake();
        }

        @Override
        public void closed() {
            status = Status.UNKNOWN;
            caughtUp = false;
            closedNanos = OptionalLong.of(loop.nanos());
            clock.forgetOrigin();
            handler.closed(TrioPeer.this);
            pulse.wake();
        }

        @Override
        public void received(WireReader in) {
            boolean firstStamp = clock.readStamp(in);
            status = Status.read(in);
            if (firstStamp) send(Item.STATUS);
            while (in.remaining() > 0 && link.isOpen()) handler.received(TrioPeer.this, Item.read(in), in);
            pulse.wake();
        }
    }
}
