package dev.braid.ingest.seal;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.wire.Digest;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Turns the fingerprints that peers send into sets of batches: by matching one that is here, or else by asking. */
final class SetResolver {
    private final Pulse pulse;
    private final TrioPeers peers;
    private final Ledger ledger;
    private final Unions unions;
    private final BiConsumer<Long, List<Digest>> fetch;

    SetResolver(Pulse pulse, TrioPeers peers, Ledger ledger, Unions unions, BiConsumer<Long, List<Digest>> fetch) {
        this.pulse = pulse;
        this.peers = peers;
        this.ledger = ledger;
        this.unions = unions;
        this.fetch = fetch;
    }

    /** The set with its keys, once this member holds all of its batches. Until then it asks for what it lacks. */
    @Nullable
    BatchSet held(Instance instance, TrioPeer peer, BatchSet set) {
        BatchSet batches = withKeys(instance, peer, set);
        if (batches == null || (instance.onTime != null && batches.matches(instance.onTime))) return batches;
        List<Digest> lacking = unions.lacking(instance.window, doubtful(instance, batches));
        if (lacking.isEmpty()) return unions.hasLoser(batches) ? null : batches;
        fetch.accept(instance.window, lacking);
        return null;
    }

    @Nullable
    BatchSet withKeys(Instance instance, TrioPeer peer, BatchSet set) {
        if (set.hasKeys()) return set;
        Seal vote = instance.state.value();
        if (vote != null && vote.batches().matches(set)) return vote.batches();
        Instance.Side side = instance.sides[peer.slot()];
        BatchSet own = ledger.isClosed(instance.window) || unions.held(instance.window) == set.size()
                ? onTime(instance)
                : null;
        if (own != null && own.matches(set)) return own;
        boolean copiesMayCome =
                !ledger.isClosed(instance.window) && unions.held(instance.window) < set.size() && peers.bothPrompt();
        if (copiesMayCome && !pulse.isDue(instance.changedAtNanos + TrioPeers.COPY_LAG_NANOS)) return null;
        if (!side.askedForKeys) peer.send(Item.ASK_FOR_KEYS).varint(instance.window);
        side.askedForKeys = true;
        return null;
    }

    BatchSet onTime(Instance instance) {
        if (instance.window >= ledger.countsFrom()) return unions.onTime(instance.window);
        if (instance.onTime == null) instance.onTime = unions.onTime(instance.window);
        return instance.onTime;
    }

    /** Those of a set's keys that may not be here. Members' sets differ in a few of a busy trio's hundred thousand. */
    private List<Digest> doubtful(Instance instance, BatchSet set) {
        if (unions.hasDamage()) return set.keys();
        if (instance.onTime != null) return set.minus(instance.onTime);
        if (instance.heldEarly == null) instance.heldEarly = unions.onTime(instance.window);
        return set.minus(instance.heldEarly);
    }

    void answer(TrioPeer peer, long window, @Nullable Instance instance) {
        Seal decided =
                instance != null ? instance.decided : window < ledger.sealedBefore() ? ledger.seal(window) : null;
        if (decided != null) decided.write(peer.send(Item.DECIDED).varint(window), true);
        else if (instance != null) {
            instance.sides[peer.slot()].wantsKeys = true;
            instance.sides[peer.slot()].told = false;
        }
    }
}
