package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.closing.Evidence.Standing;
import dev.braid.ingest.link.Caller;
import dev.braid.ingest.link.Calls;
import dev.braid.overlay.Messenger;
import dev.braid.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Soundness} of the site's ingest nodes outside this trio, any of which may be holding a source's batch. */
public final class Forwarders {
    private static final long TIMEOUT_NANOS = PeerWatch.FAILURE_MILLIS * 1_000_000;

    private static final class Forwarder {
        final NodeId id;

        @Nullable
        Soundness said;

        boolean asking;

        Forwarder(NodeId id) {
            this.id = id;
        }
    }

    private final Caller calls;
    private final String shard;
    private final ReadThrough readThrough;
    private List<Forwarder> all = List.of();

    public Forwarders(Caller calls, String shard, ReadThrough readThrough) {
        this.calls = calls;
        this.shard = shard;
        this.readThrough = readThrough;
    }

    public void configure(List<NodeId> outsiders) {
        if (!outsiders.equals(all.stream().map(forwarder -> forwarder.id).toList()))
            all = outsiders.stream().map(Forwarder::new).toList();
    }

    int count() {
        return all.size();
    }

    /** Asks each that has answered the last time. */
    void ask(Runnable answered) {
        long askedAt = readThrough.nowAt();
        for (Forwarder forwarder : all) {
            if (forwarder.asking) continue;
            forwarder.asking = true;
            calls.call(
                    new Calls.Target(forwarder.id, shard, Messenger.Priority.LIVE, TIMEOUT_NANOS),
                    Calls.Request.READ_THROUGH,
                    new WireWriter(),
                    in -> {
                        forwarder.asking = false;
                        forwarder.said = Soundness.read(in, askedAt, readThrough.nowAt());
                        answered.run();
                    },
                    () -> forwarder.asking = false);
        }
    }

    /** A forwarder knows no sources, so this member's own evidence stands for it, as far as the forwarder has read. */
    @Nullable
    Evidence evidence(int index, Owed batch, Evidence own) {
        Soundness said = all.get(index).said;
        if (said == null) return null;
        Standing standing = said.vouchesFor(batch)
                ? Standing.SOUND
                : said.failedAt() < batch.madeFromAt() ? Standing.UNSURE : Standing.FAILED;
        long unreadMillis = Math.max(0, readThrough.at() - said.throughAt());
        return new Evidence(
                standing,
                own.waitedMillis() - unreadMillis,
                own.idleMillis() - unreadMillis,
                own.silentMillis() - unreadMillis,
                0);
    }
}
