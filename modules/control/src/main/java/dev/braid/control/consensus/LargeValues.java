package dev.braid.control.consensus;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.paxos.Acceptor;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps large values out of ballots, which are too short for them. A message names one by its digest. A node that lacks
 * the bytes asks for them and drops the message, as the network might have, so a vote is only ever cast on the whole value.
 */
final class LargeValues {
    /** No step of the catalog begins with this. */
    private static final int DIGEST_FORMAT = 0;

    private static final int MOST_KEPT = 3;

    private final ControlChannel channel;
    private final CatalogStore store;
    private final ResendGuard transfers;
    private final SequencedMap<Digest, byte[]> kept = new LinkedHashMap<>();

    LargeValues(Loop loop, ControlChannel channel, CatalogStore store) {
        this.channel = channel;
        this.store = store;
        transfers = new ResendGuard(loop);
        channel.on(MessageKind.VALUE_REQUEST, this::supply);
        channel.on(MessageKind.VALUE, received -> {
            if (received.version() >= store.version()) keep(received.body().bytes());
        });
        store.watch(kept::clear);
    }

    void write(WireWriter out, byte[] value) {
        boolean named = value.length >= ResendGuard.LARGE_BYTES && store.encoded() != null;
        out.bytes(named ? new WireWriter().u8(DIGEST_FORMAT).digest(keep(value)).toBytes() : value);
    }

    /** The value that a message has or names, or null if it must first be fetched from the sender. */
    byte @Nullable [] resolve(NodeId sender, byte[] written) {
        var in = new WireReader(written);
        if (in.u8() != DIGEST_FORMAT) return written;
        Digest digest = in.digest();
        byte[] value = kept.get(digest);
        if (value == null)
            channel.send(sender, channel.start(MessageKind.VALUE_REQUEST).digest(digest));
        return value;
    }

    @Nullable
    Acceptor<byte[]> readVote(ControlChannel.Message received) {
        Acceptor<byte[]> vote = Acceptor.read(received.body(), WireReader::bytes);
        if (!(vote.value() instanceof byte[] written)) return vote;
        byte[] value = resolve(received.from(), written);
        return value == null ? null : new Acceptor<>(vote.promised(), vote.accepted(), value);
    }

    @SuppressWarnings("ReferenceEquality") // It only spares hashing the same array for each message.
    private Digest keep(byte[] value) {
        Digest digest = kept.entrySet().stream()
                .filter(entry -> entry.getValue() == value)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseGet(() -> Digest.of(value));
        kept.putLast(digest, value);
        if (kept.size() > MOST_KEPT) kept.pollFirstEntry();
        return digest;
    }

    private void supply(ControlChannel.Message received) {
        Digest digest = received.body().digest();
        if (!(kept.get(digest) instanceof byte[] value) || transfers.isUnderWay(received.from(), digest)) return;
        transfers.began(received.from(), digest, value.length);
        channel.send(received.from(), channel.start(MessageKind.VALUE).bytes(value));
    }
}
