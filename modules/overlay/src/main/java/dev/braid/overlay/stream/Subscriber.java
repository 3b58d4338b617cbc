package dev.braid.overlay.stream;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.link.Link;
import dev.braid.overlay.link.Links;
import dev.braid.overlay.packet.Note;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.wire.WireWriter;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A sender's record of one subscription. */
final class Subscriber {
    final NodeId node;
    final Publication publication;

    private final Links links;
    /** The windows that have been answered, with their transfer unless the answer was that they are gone. */
    private final TreeMap<Long, Optional<Transfer>> answered = new TreeMap<>();

    /** The last guess at each window that has no answer yet. */
    private final TreeMap<Long, Transfer> guesses = new TreeMap<>();

    private Demand demand;
    private long firstWanted;
    private long heardAt;

    private boolean closed;

    Subscriber(Links links, NodeId node, Publication publication, Demand demand, long now) {
        this.links = links;
        this.node = node;
        this.publication = publication;
        this.demand = demand;
        firstWanted = demand.terms().cursor();
        heardAt = now;
    }

    Demand demand() {
        return demand;
    }

    long presentWindow() {
        return links.presentWindow();
    }

    long heardAt() {
        return heardAt;
    }

    long firstWanted() {
        return firstWanted;
    }

    boolean wants(long window) {
        return window >= firstWanted && window < demand.terms().limit();
    }

    /** Whether it is one of the first few that it wants. */
    boolean wantsNext(long window) {
        return wants(window) && window < demand.terms().cursor() + SendBudget.ASSURED_WINDOWS;
    }

    void update(Demand newer, Link link, long now) {
        if (newer.version() <= demand.version()) return;
        Demand.Terms last = demand.terms(), next = newer.terms();
        demand = newer;
        heardAt = now;
        // A sender that lost the race still owes its digest, which checks it and shows that it keeps up.
        long passed = next.cursor() - 1;
        firstWanted = passed >= firstWanted && passed < last.limit() ? passed : next.cursor();
        for (var transfer : answered.headMap(next.cursor()).values()) transfer.ifPresent(Transfer::cancel);
        answered.headMap(firstWanted).clear();
        while (!guesses.isEmpty() && guesses.firstKey() < next.cursor())
            guesses.pollFirstEntry().getValue().cancel();
        boolean shareChanged = next.share() != last.share() || next.hedged() != last.hedged();
        if (shareChanged)
            for (var transfer : answered.values())
                if (transfer.isPresent()) transfer.get().send(link);
        if (last.share() == Share.HALF && next.share() == Share.WHOLE) link.tookOver();
        boolean anyCatchUp = next.neededFrom() > next.cursor() || last.neededFrom() > next.cursor();
        if (shareChanged || (anyCatchUp && next.neededFrom() != last.neededFrom())) link.sortAgain();
    }

    /** Whether it waits for the window as live traffic. */
    boolean awaits(long window) {
        return window >= demand.terms().neededFrom();
    }

    void offer(OfferedFrame frame) {
        Link link = linkToAnswer(frame.window());
        if (link == null) return;
        Transfer transfer = guesses.remove(frame.window());
        if (transfer == null || !transfer.confirm(frame)) transfer = new Transfer(this, frame, false);
        answered.put(frame.window(), Optional.of(transfer));
        transfer.send(link);
    }

    void guess(OfferedFrame guess) {
        Link link = linkToAnswer(guess.window());
        if (link == null || link.jammed() || !awaits(guess.window())) return;
        // Small frames can't show that a link has room again, so a neighbour's word would stop their guesses for
        // minutes.
        if (link.narrow() && !guess.small()) return;
        var transfer = new Transfer(this, guess, true);
        if (guesses.put(guess.window(), transfer) instanceof Transfer former) former.cancel();
        transfer.send(link);
    }

    void gone(long window) {
        Link link = linkToAnswer(window);
        if (link == null) return;
        answered.put(window, Optional.empty());
        tell(link, Note.begin(PacketChunk.Type.GONE).varint(demand.racer()).signedVarint(window));
    }

    void preparing() {
        if (links.to(node) instanceof Link link)
            tell(link, Note.begin(PacketChunk.Type.PREPARING).varint(demand.racer()));
    }

    /** A new source may have what the last one lacked. */
    void forgetGone() {
        answered.values().removeIf(Optional::isEmpty);
    }

    /** Nothing may outlive the subscription: after a restart, the subscriber uses its number for another stream. */
    void tell(Link link, WireWriter content, PacketChunk.Guard guard) {
        link.send(new Note(content, () -> closed).guarded(guard));
    }

    private void tell(Link link, WireWriter content) {
        tell(link, content, PacketChunk.Guard.NONE);
    }

    void close() {
        closed = true;
        guesses.values().forEach(Transfer::cancel);
        for (var transfer : answered.values()) transfer.ifPresent(Transfer::cancel);
    }

    private @Nullable Link linkToAnswer(long window) {
        return wants(window) && !answered.containsKey(window) ? links.to(node) : null;
    }
}
