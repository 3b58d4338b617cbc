package dev.braid.ingest.copy;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Peer;
import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Log;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Stores the batches that one peer has taken, for the length of a session. They arrive while the peer is still syncing
 * them, so the two syncs overlap, but the peer asks for a copy only after its own is safe.
 */
public final class Copies {
    /** Beyond this the peer gets no answer, and its source sends the batch again. */
    private static final int MAX_WITHHELD = 1024;

    private record Owed(long number, Label label, long ticket) {}

    private final Peer peer;
    private final Admission admission;
    private final Log log;
    private final ArrayDeque<Owed> owed = new ArrayDeque<>();
    private final Disputes disputes;
    private final ToLongFunction<Label> onTimeFrom;

    /** Copies that are safe here, and can't be confirmed until a dispute or a merge has ended. */
    private final List<Label> withheld = new ArrayList<>();

    private long received;
    private long asked;

    public Copies(Peer peer, Admission admission, Log log, Disputes disputes, ToLongFunction<Label> onTimeFrom) {
        this.onTimeFrom = onTimeFrom;
        this.disputes = disputes;
        this.peer = peer;
        this.admission = admission;
        this.log = log;
    }

    public static void send(Peer peer, Label label, byte[] bytes) {
        WireWriter out = peer.send(Item.COPY);
        label.write(out);
        out.bytes(bytes);
    }

    /** A member that may not store yet fetches the batch when it merges. */
    public void receive(WireReader in, boolean mayStore) {
        keep(Label.read(in), in.bytes(), mayStore);
    }

    public void receiveRepeat(WireReader in, boolean mayStore) {
        Label label = Label.read(in);
        byte[] bytes = admission.read(label);
        if (bytes != null) keep(label, bytes, mayStore);
        else {
            received++;
            peer.send(Item.LACKING).digest(label.key());
        }
    }

    private void keep(Label label, byte[] bytes, boolean mayStore) {
        if (label.kind() != Label.Kind.BATCH) throw new MalformedException("a copy is not a batch");
        Label own = mayStore ? admission.keep(label, bytes, peer.slot()) : null;
        received++;
        if (own != null) owed.add(new Owed(received, own, log.barrier()));
    }

    /** The peer has synced so many of the batches that it sent. */
    public void receiveAsk(long count) {
        asked = count;
    }

    public void step() {
        if (!withheld.isEmpty())
            withheld.removeIf(label -> confirm(label) || disputes.standing(label) == Disputes.Standing.LOST);
        while (!owed.isEmpty() && owed.peek().number <= asked && log.reached(owed.peek().ticket)) {
            Label label = owed.remove().label;
            if (!confirm(label) && withheld.size() < MAX_WITHHELD) withheld.add(label);
        }
    }

    private boolean confirm(Label label) {
        if (!disputes.mayConfirm(label)) return false;
        peer.send(Item.STORED).digest(label.key()).varint(onTimeFrom.applyAsLong(label));
        return true;
    }
}
