package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** How a connection's bytes become requests, and in which form and order their replies go back. */
sealed interface Conversation permits HttpConversation, SharedConversation {
    /** Takes one step, with as many of these bytes as that needs. False if no step is possible. It keeps no reference to them. */
    boolean advance(ByteBuf input);

    void answered(Exchange exchange);

    /** The client has taken the replies that had piled up. */
    default void writable() {}

    /** Whether it waits for something other than input, so that none should be read. */
    boolean isHoldingBack();

    /** At most what it holds of a request that has yet to begin. */
    default int headBytes() {
        return 0;
    }

    /** Whether it could go on on another loop from here. */
    boolean canMove();

    /** Whether its next request is one that only the node's own loop serves. */
    default boolean needsNodesLoop() {
        return false;
    }

    /** Its sequel, for the next loop. This one takes no more input. */
    Conversation handOver(HttpConnection next);

    /** Those that are not over yet. */
    Collection<Exchange> exchanges();

    /** The last of those to begin. */
    @Nullable
    Exchange newest();
}
