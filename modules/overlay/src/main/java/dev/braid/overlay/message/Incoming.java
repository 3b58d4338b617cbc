package dev.braid.overlay.message;

import dev.braid.overlay.Messenger;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.jspecify.annotations.Nullable;

/** Joins the fragments of one priority from one peer, and lets each message through once. */
final class Incoming {
    private record Partial(int length, Int2ObjectOpenHashMap<byte[]> fragments) {}

    // Both hold only messages that the sender still has in its own bounded queue.
    private final LongOpenHashSet delivered = new LongOpenHashSet(4);
    private final Long2ObjectOpenHashMap<Partial> partials = new Long2ObjectOpenHashMap<>(2);
    private long oldestId;

    /** Reads a fragment, and returns the message if that completes it. */
    byte @Nullable [] read(WireReader in) {
        long id = in.varint();
        forgetBefore(id - in.bounded(Outgoing.MAX_MESSAGES));
        int length = in.bounded(Messenger.MAX_MESSAGE_BYTES);
        int count = OutgoingMessage.fragments(length);
        int index = in.bounded(count - 1);
        byte[] fragment = in.raw(OutgoingMessage.fragmentBytes(length, index));
        if (id < oldestId || delivered.contains(id)) return null;
        byte[] message = count == 1 ? fragment : join(id, length, index, fragment);
        if (message != null) delivered.add(id);
        return message;
    }

    private byte @Nullable [] join(long id, int length, int index, byte[] fragment) {
        Partial partial = partials.get(id);
        if (partial == null) {
            partial = new Partial(length, new Int2ObjectOpenHashMap<>(4));
            partials.put(id, partial);
        }
        if (partial.length != length) throw new MalformedException("a message's fragments disagree on its length");
        partial.fragments.put(index, fragment);
        if (partial.fragments.size() < OutgoingMessage.fragments(length)) return null;
        partials.remove(id);
        byte[] message = new byte[length];
        for (int i = 0; i < partial.fragments.size(); i++) {
            byte[] part = partial.fragments.get(i);
            System.arraycopy(part, 0, message, i * OutgoingMessage.FRAGMENT_BYTES, part.length);
        }
        return message;
    }

    private void forgetBefore(long id) {
        if (id - oldestId > Outgoing.MAX_MESSAGES) {
            delivered.removeIf((long old) -> old < id);
            partials.keySet().removeIf((long old) -> old < id);
            oldestId = id;
        }
        for (; oldestId < id; oldestId++) if (!delivered.remove(oldestId)) partials.remove(oldestId);
    }
}
