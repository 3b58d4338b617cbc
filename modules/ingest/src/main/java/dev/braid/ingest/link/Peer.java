package dev.braid.ingest.link;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/** Another member of the trio: the session with it, what it last said about itself, and its clock. */
public final class Peer {
    /** The member's side of its sessions. */
    public interface Handler {
        Status status();

        void opened(Peer peer);

        /** All that the peer said and that has not yet taken effect must be forgotten. */
        void closed(Peer peer);

        void received(Peer peer, Item item, WireReader in);

        /** The peer has reported trouble of its own. */
        void stumbled(Peer peer);

        /** A message from the peer has taken so much longer than usual. */
        void delayed(long nanos);

        /** The peer has answered, after a silence. */
        void hesitated(Peer peer, long silenceNanos);
    }

    /** Silence beyond the round trip after which others stop deferring to a peer, note it, and deem it failed. */
    private static final long QUIET_NANOS = 40_000_000, HESITANT_NANOS = 200_000_000, FAILED_NANOS = 600_000_000;

    /** A cut that outlasts TCP's first retransmission, after 200 ms, holds some heartbeat up for longer than this. */
    private static final long DELAYED_MILLIS = 90;
    /** A longer delay would have ended the session, so it is a clock that has stepped. */
    private static final long LONGEST_LAG_MILLIS = 3500;

    private static final int MESSAGE_BYTES = 256 << 10;
    private static final int CLOCK_PERIOD_TICKS = 20;

    private final NodeId id;
    private final int slot;
    private final Loop loop;
    private final Messenger messenger;
    private final Handler handler;
    private final Pulse pulse;
    private final Link link;
    private WireWriter items = new WireWriter(1024);
    private boolean demandsAnswer;
    private boolean onlyCopies = true;
    private Status status = Status.UNKNOWN;
    private boolean caughtUp;

    // A message can only be delayed, so the highest reading of the peer's clock against ours is the best.
    private long clockOffsetMillis = Long.MIN_VALUE;
    private long periodOffsetMillis = Long.MIN_VALUE;
    private int ticks;
    private boolean sentSinceTick;

    public Peer(NodeId id, int slot, String trio, Loop loop, Messenger messenger, Pulse pulse, Handler handler) {
        this.id = id;
        this.slot = slot;
        this.loop = loop;
        this.messenger = messenger;
        this.pulse = pulse;
        this.handler = handler;
        link = new Link(loop, messenger, id, trio, new Events());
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

    public boolean isOpen() {
        return link.isOpen();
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

    /** Whether the peer is late with an answer, but not yet deemed failed. */
    public boolean isHesitating() {
        return isStoring() && silentFor(HESITANT_NANOS);
    }

    /** Whether it is worth waiting a moment for the peer. */
    public boolean isPrompt() {
        return status.storing() && !silentFor(QUIET_NANOS);
    }

    public long roundTripNanos() {
        return messenger.roundTripNanos(id);
    }

    /** The peer's wall clock, carried forward from its last messages, or {@code otherwise} if there were none. */
    public long wallMillis(long otherwise) {
        return clockOffsetMillis == Long.MIN_VALUE ? otherwise : clockOffsetMillis + monotonicMillis();
    }

    /** Begins an item, whose content the caller adds. Without a session it goes nowhere. */
    public WireWriter send(Item item) {
        if (items.size() >= MESSAGE_BYTES) flush();
        demandsAnswer |= item.demandsAnswer;
        onlyCopies &= item == Item.COPY;
        return items.u8(item.ordinal());
    }

    /** Whether it is worth sending now. Copies alone wait for the sync that will make them worth asking about. */
    public boolean hasUrgentItems() {
        return !onlyCopies;
    }

    /** Sends the items of this pass as one message. */
    public void flush() {
        if (items.size() == 0) return;
        if (link.isOpen()) {
            sentSinceTick = true;
            link.send(handler.status(), items, demandsAnswer);
        }
        dropItems();
    }

    public void receive(WireReader envelope) {
        link.receive(envelope);
    }

    /** Whether nothing has been sent to it since the last {@link #tick}. */
    public boolean wasLeftAlone() {
        return !sentSinceTick;
    }

    public void tick() {
        link.tick();
        sentSinceTick = false;
        if (++ticks % CLOCK_PERIOD_TICKS != 0 || periodOffsetMillis == Long.MIN_VALUE) return;
        clockOffsetMillis = periodOffsetMillis;
        periodOffsetMillis = Long.MIN_VALUE;
    }

    public void stalled(long forNanos) {
        link.stalled(forNanos);
        ticks = 0;
    }

    /** Ends the session, so that both sides catch up with each other. */
    public void reset() {
        link.reset();
    }

    private boolean silentFor(long nanos) {
        long silence = link.silenceNanos();
        return silence > nanos && silence > nanos + 2 * roundTripNanos();
    }

    private long monotonicMillis() {
        return Math.floorDiv(loop.nanos(), 1_000_000);
    }

    private void dropItems() {
        items = items.array().length > 2 * MESSAGE_BYTES ? new WireWriter(MESSAGE_BYTES) : items.clear();
        demandsAnswer = false;
        onlyCopies = true;
    }

    private final class Events implements Link.Listener {
        @Override
        public void opened() {
            dropItems();
            handler.opened(Peer.this);
            pulse.wake();
        }

        @Override
        public void closed() {
            status = Status.UNKNOWN;
            caughtUp = false;
            handler.closed(Peer.this);
            pulse.wake();
        }

        @Override
        public void received(WireReader in) {
            long failures = status.failures();
            status = Status.read(in);
            long offsetMillis = status.wallMillis() - monotonicMillis();
            // A member that sends nothing during a cut learns of it only from how long its peers' messages took.
            long lagMillis = clockOffsetMillis == Long.MIN_VALUE ? 0 : clockOffsetMillis - offsetMillis;
            if (lagMillis > DELAYED_MILLIS && lagMillis < LONGEST_LAG_MILLIS) {
                long lagNanos = lagMillis * 1_000_000 - in.remaining() * Link.NANOS_PER_BYTE;
                if (lagNanos > DELAYED_MILLIS * 1_000_000) handler.delayed(lagNanos);
                answered(lagNanos);
            }
            periodOffsetMillis = Math.max(periodOffsetMillis, offsetMillis);
            clockOffsetMillis = Math.max(clockOffsetMillis, periodOffsetMillis);
            if (status.failures() != failures) handler.stumbled(Peer.this);
            while (in.remaining() > 0 && link.isOpen()) handler.received(Peer.this, Item.read(in), in);
            pulse.wake();
        }

        @Override
        public void answered(long waitedNanos) {
            if (waitedNanos < HESITANT_NANOS) return;
            long beyond = waitedNanos - 2 * roundTripNanos();
            if (beyond > HESITANT_NANOS) handler.hesitated(Peer.this, waitedNanos);
        }
    }
}
