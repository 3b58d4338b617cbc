package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The newest heads of all trusted connections. A site's probes mostly send the same few, so a new connection's is known. */
final class KnownHeads {
    private static final int MOST = 8;

    private final Deque<KnownHead> heads = new ArrayDeque<>();

    void add(KnownHead head) {
        if (heads.size() == MOST) heads.removeLast();
        heads.addFirst(head);
    }

    /** The head that the input begins with. It takes no bytes. */
    @Nullable
    KnownHead find(ByteBuf input) {
        int start = input.readerIndex();
        for (KnownHead head : heads) {
            if (head.read(input) == null) continue;
            input.readerIndex(start);
            return head;
        }
        return null;
    }
}
