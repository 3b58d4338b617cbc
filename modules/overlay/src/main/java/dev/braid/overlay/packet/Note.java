package dev.braid.overlay.packet;

import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import dev.braid.wire.WireWriter;
import java.util.function.BooleanSupplier;

/** A small urgent chunk of fixed bytes. */
public final class Note extends PacketChunk {
    private final byte[] bytes;
    private final BooleanSupplier moot;
    private boolean withdrawn;
    private boolean routine;
    private Guard guard = Guard.NONE;

    public Note(WireWriter content) {
        this(content, () -> false);
    }

    /** A note that is not sent, or sent again, once {@code moot} holds. */
    public Note(WireWriter content, BooleanSupplier moot) {
        this.moot = moot;
        bytes = content.toBytes();
    }

    /** A note that is given up after a few seconds, so that it can't keep a link to a dead peer in use. */
    public static Note fleeting(WireWriter content, Loop loop) {
        long madeAt = loop.nanos();
        return new Note(content, () -> loop.nanos() - madeAt > 3 * Nanos.SECOND);
    }

    public static WireWriter begin(Type type) {
        return new WireWriter().u8(type.ordinal());
    }

    /** Makes it {@linkplain #routine() routine}. */
    public Note asRoutine() {
        routine = true;
        return this;
    }

    @Override
    public boolean routine() {
        return routine;
    }

    public Note guarded(Guard against) {
        guard = against;
        return this;
    }

    @Override
    public Guard guard() {
        return guard;
    }

    public void withdraw() {
        withdrawn = true;
    }

    @Override
    protected int size() {
        return bytes.length;
    }

    @Override
    public void write(WireWriter out) {
        out.raw(bytes);
    }

    @Override
    protected Lane lane() {
        return Lane.URGENT;
    }

    @Override
    protected boolean obsolete() {
        return withdrawn || moot.getAsBoolean();
    }
}
