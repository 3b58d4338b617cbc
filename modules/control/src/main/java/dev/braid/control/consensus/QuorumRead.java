package dev.braid.control.consensus;

import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Finds out whether this node has every change that was made before the call. Most members voted for each, so most members' word is proof. */
public final class QuorumRead {
    private static final long ASK_NANOS = Seconds.nanos(0.25);

    /** Counted in rounds, so that a node which has stood still asks again before it gives up. */
    private static final int MOST_ROUNDS = 16;

    private final Loop loop;
    private final ControlChannel channel;
    private final CatalogStore store;
    private final CatalogAcceptor acceptor;
    private final BooleanSupplier isCurrent;
    private final Map<Long, Poll> polls = new LinkedHashMap<>();

    /** @param needed by member, the newest version that it has or has voted for */
    private record Poll(Map<NodeId, Long> needed, Consumer<Boolean> reply) {}

    public QuorumRead(
            Loop loop,
            ControlChannel channel,
            CatalogStore store,
            CatalogAcceptor acceptor,
            BooleanSupplier isCurrent) {
        this.loop = loop;
        this.channel = channel;
        this.store = store;
        this.acceptor = acceptor;
        this.isCurrent = isCurrent;
        channel.on(MessageKind.READ_REQUEST, received -> {
            if (canTestify())
                channel.send(
                        received.from(),
                        channel.start(MessageKind.READ_REPLY)
                                .i64(received.body().i64())
                                .varint(newestVotedFor()));
            else channel.greet(received.from());
        });
        channel.on(MessageKind.READ_REPLY, received -> {
            if (polls.get(received.body().i64()) instanceof Poll poll)
                poll.needed.putIfAbsent(received.from(), received.body().varint());
            settle();
        });
        // Callers read the catalog through the store's other watchers, so those go first.
        store.watch(() -> {
            if (!polls.isEmpty()) loop.defer(this::settle);
        });
    }

    /** The reply comes once, and is false if too few members answer. */
    public void confirm(Consumer<Boolean> reply) {
        long nonce = loop.random().nextLong();
        polls.put(nonce, new Poll(new HashMap<>(), reply));
        ask(nonce, 0);
    }

    private void ask(long nonce, int round) {
        if (!(polls.get(nonce) instanceof Poll poll)) return;
        if (round == MOST_ROUNDS) {
            polls.remove(nonce);
            poll.reply.accept(false);
            return;
        }
        loop.schedule(ASK_NANOS, () -> ask(nonce, round + 1));
        for (NodeId member : acceptor.members()) {
            if (!member.equals(channel.self()))
                channel.send(member, channel.start(MessageKind.READ_REQUEST).i64(nonce));
            else if (canTestify()) poll.needed.putIfAbsent(member, newestVotedFor());
        }
        settle();
    }

    /** A member on an old or empty disk may have forgotten its votes. */
    private boolean canTestify() {
        return isCurrent.getAsBoolean() && acceptor.isCaughtUp();
    }

    private long newestVotedFor() {
        return store.version() + (acceptor.hasOpenVote() ? 1 : 0);
    }

    private void settle() {
        for (long nonce : List.copyOf(polls.keySet()))
            if (polls.get(nonce) instanceof Poll poll && isConfirmed(poll)) {
                polls.remove(nonce);
                poll.reply.accept(true);
            }
    }

    private boolean isConfirmed(Poll poll) {
        List<NodeId> members = acceptor.members();
        return members.stream()
                        .filter(member -> poll.needed.getOrDefault(member, Long.MAX_VALUE) <= store.version())
                        .count()
                > members.size() / 2;
    }
}
