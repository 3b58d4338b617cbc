package dev.braid.gateway.http;

import dev.braid.wire.Digest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A request's body. It grows as bytes arrive, so a slow sender holds only about what it has sent.
 *
 * <p>What follows its head is kept in blocks that are used again. Under overload bodies wait for seconds, and most are
 * repeats that are never parsed. As arrays of their own, copying and collecting them took a sixth of a node's time.
 */
public final class Body {
    private static final byte[] EMPTY = new byte[0];

    /** The head of a body that fills no block is all of it. That of a longer one has room for a batch's first fields. */
    public static final int LONG_HEAD_BYTES = 1 << 10;

    private final BodyBudget budget;
    private final int limitBytes;
    private final int mostHeadBytes;
    private final List<byte[]> blocks = new ArrayList<>(0);
    private byte[] head = EMPTY;
    private int size;
    private int chargedBytes;

    /** The declared length is negative if it is unknown. */
    Body(BodyBudget budget, int limitBytes, long declaredBytes) {
        this.budget = budget;
        this.limitBytes = limitBytes;
        if (declaredBytes > limitBytes) throw tooLarge();
        mostHeadBytes =
                declaredBytes >= 0 && declaredBytes <= BodyBudget.BLOCK_BYTES ? (int) declaredBytes : LONG_HEAD_BYTES;
    }

    public int size() {
        return size;
    }

    /** Its first bytes: all of them, or at least a thousand. */
    public byte[] head() {
        return size < head.length ? Arrays.copyOf(head, size) : head;
    }

    /** @param whole whether all of it has arrived */
    public Excerpt excerpt(boolean whole) {
        var excerpt = new Excerpt();
        excerpt.add(Unpooled.wrappedBuffer(head, 0, Math.min(size, head.length)), whole && blocks.isEmpty());
        int at = head.length;
        for (byte[] block : blocks) {
            excerpt.add(
                    Unpooled.wrappedBuffer(block, 0, Math.min(size - at, block.length)),
                    whole && size - at <= block.length);
            at += block.length;
        }
        return excerpt;
    }

    public byte byteAt(int index) {
        int inBlocks = index - head.length;
        return inBlocks < 0
                ? head[index]
                : blocks.get(inBlocks / BodyBudget.BLOCK_BYTES)[inBlocks % BodyBudget.BLOCK_BYTES];
    }

    /** How many of its bytes have this value. */
    public int count(byte value) {
        int count = count(value, head, Math.min(size, head.length));
        int at = head.length;
        for (byte[] block : blocks) {
            count += count(value, block, Math.min(size - at, block.length));
            at += block.length;
        }
        return count;
    }

    private static int count(byte value, byte[] bytes, int length) {
        int count = 0;
        for (int i = 0; i < length; i++) if (bytes[i] == value) count++;
        return count;
    }

    /** How many JSON objects it has. Braces in texts open none. */
    public int countObjects() {
        int objects = 0, left = size;
        boolean isInText = false, isEscaped = false;
        for (int block = -1; left > 0; block++) {
            byte[] bytes = block < 0 ? head : blocks.get(block);
            for (int i = 0; i < bytes.length && left > 0; i++, left--) {
                if (isEscaped) isEscaped = false;
                else if (bytes[i] == '\\') isEscaped = true;
                else if (bytes[i] == '"') isInText = !isInText;
                else if (bytes[i] == '{' && !isInText) objects++;
            }
        }
        return objects;
    }

    public Digest digest() {
        return Digest.of(sha -> {
            sha.update(head, 0, Math.min(size, head.length));
            int at = head.length;
            for (byte[] block : blocks) {
                sha.update(block, 0, Math.min(size - at, block.length));
                at += block.length;
            }
        });
    }

    /** All its bytes, which it then no longer holds. The budget stays charged until the reply, for what is made of them. */
    public byte[] take() {
        byte[] whole = size == head.length ? head : Arrays.copyOf(head, size);
        int at = head.length;
        for (byte[] block : blocks) {
            System.arraycopy(block, 0, whole, at, Math.min(size - at, block.length));
            at += block.length;
        }
        drop();
        return whole;
    }

    /** Gives up bytes that nobody will read, and their part of the budget. */
    public void release() {
        budget.release(chargedBytes);
        chargedBytes = 0;
        drop();
    }

    /** False if the budget has no room for it. */
    boolean append(ByteBuf piece) {
        if (piece.readableBytes() > limitBytes - size) throw tooLarge();
        int neededBytes = size + piece.readableBytes();
        if (neededBytes > head.length && head.length < mostHeadBytes) {
            int capacity = (int) Math.min(mostHeadBytes, 2L * neededBytes);
            if (!charge(capacity)) return false;
            head = Arrays.copyOf(head, capacity);
        }
        if (size < head.length) fill(head, size, piece);
        while (piece.isReadable()) {
            if (size == chargedBytes) {
                if (!charge(chargedBytes + BodyBudget.BLOCK_BYTES)) return false;
                blocks.add(budget.takeBlock());
            }
            fill(blocks.getLast(), (size - head.length) % BodyBudget.BLOCK_BYTES, piece);
        }
        return true;
    }

    private void fill(byte[] array, int at, ByteBuf piece) {
        int length = Math.min(array.length - at, piece.readableBytes());
        piece.readBytes(array, at, length);
        size += length;
    }

    private boolean charge(int totalBytes) {
        if (!budget.tryGrow(chargedBytes, totalBytes)) return false;
        chargedBytes = totalBytes;
        return true;
    }

    private void drop() {
        blocks.forEach(budget::giveBack);
        blocks.clear();
        head = EMPTY;
        size = 0;
    }

    private HttpError tooLarge() {
        return new HttpError(413, "the body is over " + (limitBytes >> 20) + " MiB");
    }
}
