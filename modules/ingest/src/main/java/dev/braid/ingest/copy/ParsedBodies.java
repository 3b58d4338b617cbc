package dev.braid.ingest.copy;

import dev.braid.frame.Batch;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Store;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Which batch each recent request body turned out to be, at any member. A source's hedge then needs no second parse. */
public final class ParsedBodies {
    /** Some seconds' worth. */
    private static final int MOST_REMEMBERED = 16_384;

    private record Place(long window, Digest key) {
        static Place read(WireReader in) {
            return new Place(in.varint(), in.digest());
        }
    }

    private final Store store;
    private final TrioPeers peers;
    private final LinkedHashMap<Digest, Place> places = new LinkedHashMap<>();

    public ParsedBodies(Store store, TrioPeers peers) {
        this.store = store;
        this.peers = peers;
    }

    public void note(Digest fingerprint, Label batch) {
        remember(fingerprint, new Place(batch.firstWindow(), batch.key()));
        for (TrioPeer peer : peers)
            peer.send(Item.PARSED)
                    .digest(fingerprint)
                    .varint(batch.firstWindow())
                    .digest(batch.key());
    }

    public void receive(WireReader in) {
        remember(in.digest(), Place.read(in));
    }

    /** Null unless the body is known and its batch is here, and not in pieces. */
    public @Nullable Batch find(String stream, Digest fingerprint) {
        Place place = places.get(fingerprint);
        Entry entry = place == null ? null : store.find(place.window(), place.key());
        Content content =
                entry == null || !entry.label().source().stream().equals(stream) ? null : store.content(entry);
        return content == null || !content.isWhole() ? null : Batch.decode(content.head());
    }

    private void remember(Digest fingerprint, Place place) {
        places.put(fingerprint, place);
        if (places.size() > MOST_REMEMBERED) places.pollFirstEntry();
    }
}
