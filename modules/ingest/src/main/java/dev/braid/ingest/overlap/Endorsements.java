package dev.braid.ingest.overlap;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Store;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * An endorsement is a record that two members have held some batches with no rival, which no two can then do for a rival.
 * A batch that not all three have claimed gets its receipt only once this is on two disks, so that any two members can still
 * tell which batch to keep. Members copy these records like batches.
 */
public final class Endorsements {
    /** Beyond this a peer gets no answer, and its sources send their batches again. */
    private static final int MAX_OWED = 4096;

    private record Owed(TrioPeer peer, long window, List<Digest> keys, long ticket) {}

    private final Store store;
    private final TrioPeers peers;
    private final Disputes disputes;
    private final List<Owed> owed = new ArrayList<>();

    public Endorsements(Store store, TrioPeers peers, Disputes disputes) {
        this.store = store;
        this.peers = peers;
        this.disputes = disputes;
    }

    /** Whether a stored endorsement names a batch. */
    static boolean name(Store store, Label batch) {
        for (Entry entry : store.endorsementsIn(batch.firstWindow())) {
            byte[] bytes = store.read(entry);
            if (bytes != null && keys(bytes).contains(batch.key())) return true;
        }
        return false;
    }

    /** Endorses batches that a peer has confirmed, and asks the peers to as well. False if there is no room. */
    public boolean write(List<Label> batches) {
        var byWindow = new TreeMap<Long, List<Digest>>();
        for (Label batch : batches)
            byWindow.computeIfAbsent(batch.firstWindow(), _ -> new ArrayList<>())
                    .add(batch.key());
        for (var ofWindow : byWindow.entrySet()) {
            byte[] bytes = new WireWriter()
                    .list(ofWindow.getValue(), WireWriter::digest)
                    .toBytes();
            if (!keep(ofWindow.getKey(), bytes)) return false;
            // A peer that is just back from a cut has confirmed the copy, and may still pass for silent.
            for (TrioPeer peer : peers)
                if (peer.status().storing())
                    peer.send(Item.ENDORSE).varint(ofWindow.getKey()).bytes(bytes);
        }
        return true;
    }

    public void receive(TrioPeer peer, WireReader in, boolean mayStore) {
        long window = in.varint();
        byte[] bytes = in.bytes();
        List<Digest> keys = keys(bytes);
        if (mayStore && owed.size() < MAX_OWED && keep(window, bytes))
            owed.add(new Owed(peer, window, keys, store.log().barrier()));
    }

    /** A session has ended. */
    public void forget(TrioPeer peer) {
        owed.removeIf(each -> each.peer.equals(peer));
    }

    /** Tells the peers what is on disk here. A member may have claimed otherwise in a dispute, so it awaits the verdict. */
    public void step() {
        if (!owed.isEmpty()) owed.removeIf(each -> store.log().reached(each.ticket) && answer(each));
    }

    /** True once nothing more is owed. */
    private boolean answer(Owed each) {
        var endorsed = new ArrayList<Digest>();
        each.keys.removeIf(key -> {
            Entry entry = store.find(each.window, key);
            if (entry == null) return true;
            if (disputes.mayConfirm(entry.label())) return endorsed.add(key);
            return disputes.standing(entry.label()) == Disputes.Standing.LOST;
        });
        if (!endorsed.isEmpty()) each.peer.send(Item.ENDORSED).list(endorsed, WireWriter::digest);
        return each.keys.isEmpty();
    }

    private boolean keep(long window, byte[] bytes) {
        Label label = Label.ofEndorsement(Digest.of(bytes), window);
        if (store.holds(window, label.key())) return true;
        if (!store.log().hasRoomForBatch(bytes.length)) return false;
        store.add(label, bytes);
        return true;
    }

    private static List<Digest> keys(byte[] record) {
        return new ArrayList<>(new WireReader(record).list(WireReader::digest));
    }
}
