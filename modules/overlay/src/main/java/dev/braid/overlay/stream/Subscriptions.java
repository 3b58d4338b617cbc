package dev.braid.overlay.stream;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams.Sink;
import dev.braid.overlay.FrameStreams.Strain;
import dev.braid.overlay.FrameStreams.Subscription;
import dev.braid.overlay.StreamKey;
import dev.braid.overlay.coding.Layout;
import dev.braid.overlay.geography.Geography;
import dev.braid.overlay.link.Link;
import dev.braid.overlay.link.Links;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The receiving side of all streams. */
public final class Subscriptions {
    final Heap.Room assemblies;
    final StrainedSenders strained;
    private final Loop loop;
    private final Links links;
    private final Set<RacingSubscription> races = new LinkedHashSet<>();
    private final Long2ObjectLinkedOpenHashMap<Racer> racers = new Long2ObjectLinkedOpenHashMap<>();
    private final Metrics.Counter wholeFrames;
    private final Metrics.Counter repairedFrames;
    private long nextRacer;

    public Subscriptions(Platform platform, Links links, Geography geography) {
        loop = platform.loop();
        strained = new StrainedSenders(loop, geography);
        assemblies = loop.heap().room(HeapUse.RECEIVED_FRAMES);
        this.links = links;
        wholeFrames = frames(platform.metrics(), "false");
        repairedFrames = frames(platform.metrics(), "true");
        platform.metrics().gauge("braid_overlay_subscriptions", "Streams that this node receives", races::size);
        platform.metrics()
                .gauge(
                        "braid_overlay_remembered_digests",
                        "All that those streams keep to drop duplicates, besides their cursors",
                        () -> races.stream()
                                .mapToInt(RacingSubscription::rememberedDigests)
                                .sum());
        links.read(PacketChunk.Type.SYMBOL, (from, in) -> readSymbol(from, in, false));
        links.read(PacketChunk.Type.GUESSED_SYMBOL, (from, in) -> readSymbol(from, in, true));
        links.read(PacketChunk.Type.DIGEST, this::readDigest);
        links.read(PacketChunk.Type.GONE, this::readGone);
        links.read(PacketChunk.Type.PREPARING, this::readPreparing);
        links.read(PacketChunk.Type.STRAINED, this::readStrained);
        links.onRestart(this::restarted);
    }

    private static Metrics.Counter frames(Metrics metrics, String repaired) {
        return metrics.counter("braid_overlay_frames_total", "Frames received", "repaired", repaired);
    }

    public Subscription subscribe(StreamKey key, long from, List<NodeId> senders, Sink sink) {
        if (key.name().getBytes(StandardCharsets.UTF_8).length > Demand.MAX_KEY_BYTES)
            throw new IllegalArgumentException("a stream's key is longer than " + Demand.MAX_KEY_BYTES + " bytes");
        var race = new RacingSubscription(this, loop, key, from, sink);
        races.add(race);
        race.senders(senders);
        return race;
    }

    public void tick() {
        long now = loop.nanos();
        strained.tick();
        for (RacingSubscription race : races) race.tick(now);
    }

    boolean jammed() {
        return links.jammed();
    }

    /** Whether this node stood still until less than a second ago. */
    boolean justWoke() {
        return links.awakeNanos() < Nanos.SECOND;
    }

    Racer open(RacingSubscription race, NodeId sender, int strand, long cursor) {
        var racer = new Racer(links, nextRacer++, race, sender, strand, cursor, loop.nanos());
        racers.put(racer.id, racer);
        return racer;
    }

    void close(Racer racer) {
        racers.remove(racer.id);
        racer.close(loop);
    }

    void closed(RacingSubscription race) {
        races.remove(race);
    }

    void delivered(boolean repaired) {
        (repaired ? repairedFrames : wholeFrames).add(1);
    }

    private void readSymbol(Link from, WireReader in, boolean isGuess) {
        Racer racer = readRacer(from, in);
        long window = in.signedVarint();
        Digest digest = in.digest();
        Layout layout = Layout.of(in.bounded(Layout.MAX_FRAME_BYTES));
        int block = in.bounded(layout.blocks() - 1);
        int index = in.u8();
        int offset = in.skip(layout.symbolBytes());
        if (racer != null && (isGuess || racer.race.digest(racer, window, digest)))
            racer.race.symbol(window, digest, layout, block, index, in.array(), offset);
    }

    private void readDigest(Link from, WireReader in) {
        Racer racer = readRacer(from, in);
        long window = in.signedVarint();
        Digest digest = in.digest();
        if (racer != null) racer.race.digest(racer, window, digest);
    }

    private void readGone(Link from, WireReader in) {
        Racer racer = readRacer(from, in);
        long window = in.signedVarint();
        if (racer != null) racer.race.gone(racer, window);
    }

    private void readPreparing(Link from, WireReader in) {
        if (readRacer(from, in) instanceof Racer racer) racer.race.beingPrepared();
    }

    private void readStrained(Link from, WireReader in) {
        if (!strained.heard(from.id(), in.oneOf(Strain.values()))) return;
        for (Racer racer : racers.values()) if (racer.sender.equals(from.id())) racer.race.settleSoon();
    }

    private @Nullable Racer readRacer(Link from, WireReader in) {
        Racer racer = racers.get(in.varint());
        return racer != null && racer.sender.code() == from.id().code() ? racer : null;
    }

    private void restarted(NodeId node) {
        for (Racer racer : racers.values()) {
            if (!racer.sender.equals(node)) continue;
            racer.senderRestarted();
            racer.race.settleSoon();
        }
    }
}
