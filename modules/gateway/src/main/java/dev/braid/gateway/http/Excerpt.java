package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** The two ends of a body that won't be parsed, which may still be arriving. */
public final class Excerpt {
    private static final int END_BYTES = Body.LONG_HEAD_BYTES;

    private byte[] head = new byte[0];
    private byte[] tail = head;
    private boolean complete;
    private Runnable listener = () -> {};

    public byte[] head() {
        return head;
    }

    /** The last bytes so far. */
    public byte[] tail() {
        return tail;
    }

    /** Calls the listener once the body has ended, which may be at once, or never. */
    public void whenComplete(Runnable listener) {
        if (complete) listener.run();
        else this.listener = listener;
    }

    void add(ByteBuf piece, boolean last) {
        int forHead = Math.min(END_BYTES - head.length, piece.readableBytes());
        if (forHead > 0) {
            head = Arrays.copyOf(head, head.length + forHead);
            piece.getBytes(piece.readerIndex(), head, head.length - forHead, forHead);
        }
        int forTail = Math.min(END_BYTES, piece.readableBytes());
        int kept = Math.min(tail.length, END_BYTES - forTail);
        tail = Arrays.copyOfRange(tail, tail.length - kept, tail.length + forTail);
        piece.getBytes(piece.writerIndex() - forTail, tail, kept, forTail);
        complete = last;
        if (last) listener.run();
    }
}
