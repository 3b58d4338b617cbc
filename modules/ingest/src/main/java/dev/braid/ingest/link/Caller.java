package dev.braid.ingest.link;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.function.Consumer;

/** Asks a shard at any node, this one included. */
public interface Caller {
    /** Calls exactly one of {@code replied} and {@code failed}, or both in turn if the reply is malformed. */
    void call(
            Calls.Target to, Calls.Request request, WireWriter content, Consumer<WireReader> replied, Runnable failed);
}
