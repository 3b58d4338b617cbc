package dev.braid.ingest;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.ingest.link.Calls;
import dev.braid.ingest.store.DeferredFile;
import dev.braid.overlay.Messenger;
import dev.braid.platform.AtomicFile;
import dev.braid.platform.Beat;
import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.wire.Formats;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets nodes bear witness for trios whose senders echo nothing. Once a second each member leaves the mark of its newest receipt with a node
 * outside its trio. That node lets go of a mark only for a member that names it, and shows it to any other. So a member that has gone back, with
 * or without its memory, meets the mark of a time that it has forgotten. The marks are on disk too, since their node may restart with the trio.
 */
final class Witnesses {
    /** A member with nothing new still asks, since it may have gone back to such a time. */
    private static final int IDLE_BEATS = 10;

    private static final long ANSWER_NANOS = 900_000_000, GATHER_NANOS = 100_000_000;
    private static final int MOST_HELD = 4096;

    /** So that no one site's fault leaves a trio with no witness. */
    private static final int SITES = 2;

    private static final String FILE = "witnessed";

    private final Loop loop;
    private final Disk disk;
    private final NodeId self;
    private final Calls calls;

    /** By member and trio. */
    private final LinkedHashMap<Map.Entry<NodeId, String>, Mark> held = new LinkedHashMap<>();

    private @Nullable DiskFile file;
    private boolean isSaving, isUnsaved;

    Witnesses(Platform platform, NodeId self, Calls calls) {
        loop = platform.loop();
        disk = platform.disk();
        this.self = self;
        this.calls = calls;
        if (disk.exists(FILE)) load();
    }

    WireWriter serve(NodeId member, String trio, WireReader in) {
        var key = Map.entry(member, trio);
        Mark accountedFor = read(in), newest = read(in), holding = held.get(key);
        if (newest != null && !newest.equals(holding) && (holding == null || holding.equals(accountedFor))) {
            held.putLast(key, newest);
            if (held.size() > MOST_HELD) held.pollFirstEntry();
            isUnsaved = true;
            saveSoon();
        }
        return write(held.get(key), new WireWriter());
    }

    private void load() {
        file = disk.open(FILE);
        var content = new byte[(int) Math.min(file.size(), AtomicFile.MAX_BYTES)];
        file.read(0, content, 0, content.length);
        if (!(AtomicFile.valueOf(FILE, content) instanceof byte[] value)) return;
        var in = new WireReader(value);
        if (in.varint() != Formats.PROTOCOL) return;
        while (in.remaining() > 0) {
            var member = new NodeId(in.text());
            Mark mark = Mark.read(in);
            held.put(Map.entry(member, mark.trio()), mark);
        }
    }

    /** Members ask on the same beat, so one write serves them all. */
    private void saveSoon() {
        if (isSaving || !isUnsaved) return;
        isSaving = true;
        loop.schedule(GATHER_NANOS, this::save);
    }

    /** In place, since renaming a file could hold up the loop each second. */
    private void save() {
        isUnsaved = false;
        var out = new WireWriter().varint(Formats.PROTOCOL);
        held.forEach((key, mark) -> mark.write(out.text(key.getKey().name())));
        byte[] content = AtomicFile.contentOf(out.toBytes());
        if (file == null) file = DeferredFile.open(disk, loop, FILE);
        DiskFile opened = file;
        opened.writeAndSync(
                () -> {
                    try {
                        opened.write(0, content, 0, content.length);
                    } catch (DiskFullException _) {
                        // They are still held in memory.
                    }
                },
                () -> {
                    isSaving = false;
                    saveSoon();
                });
    }

    /** The part of one of this node's seats. */
    final class Deposit {
        private final Seat seat;
        private @Nullable NodeId witness;

        /** What the witness held when it last answered, if that shows no loss. */
        private @Nullable Mark accountedFor;

        private int quietBeats = IDLE_BEATS;

        Deposit(Seat seat) {
            this.seat = seat;
            loop.schedule(Beat.nanosToNext(loop), this::beat);
        }

        void configure(Topology topology) {
            witness = choose(topology, seat.trio()).orElse(null);
        }

        private void beat() {
            if (seat.isRetired()) return;
            loop.schedule(Beat.nanosToNext(loop), this::beat);
            if (witness instanceof NodeId node) seat.newestMark(newest -> leave(node, newest.orElse(null)));
        }

        private void leave(NodeId node, @Nullable Mark newest) {
            boolean isNews = newest != null && !newest.equals(accountedFor);
            if (!isNews && ++quietBeats < IDLE_BEATS) return;
            calls.call(
                    new Calls.Target(node, seat.trio().name(), Messenger.Priority.ROUTINE, ANSWER_NANOS),
                    Calls.Request.WITNESS,
                    write(newest, write(accountedFor, new WireWriter())),
                    in -> {
                        Mark holding = read(in);
                        Consumer<Boolean> note = isAccountedFor -> {
                            if (isAccountedFor) accountedFor = holding;
                            quietBeats = isAccountedFor ? 0 : IDLE_BEATS;
                        };
                        if (holding == null || holding.equals(newest)) note.accept(true);
                        else seat.audit(holding, note);
                    },
                    () -> {});
        }
    }

    /** A node at one of the nearest sites, or else at the trio's own. */
    private Optional<NodeId> choose(Topology topology, Trio trio) {
        int place = trio.members().indexOf(self);
        if (trio.keepsTables() || place < 0) return Optional.empty();
        Site home = topology.site(trio.site());
        List<Site> near = topology.nearestTo(home).stream()
                .filter(site -> !site.nodes().isEmpty())
                .limit(SITES)
                .toList();
        Stream<Site> sites = near.isEmpty() ? Stream.of(home) : Stream.of(near.get(place % near.size()), home);
        return sites.map(site -> site.nodes().stream()
                        .map(Node::id)
                        .filter(node -> !trio.members().contains(node))
                        .toList())
                .filter(nodes -> !nodes.isEmpty())
                .map(nodes -> nodes.get(place % nodes.size()))
                .findFirst();
    }

    private static @Nullable Mark read(WireReader in) {
        return in.bool() ? Mark.read(in) : null;
    }

    private static WireWriter write(@Nullable Mark mark, WireWriter out) {
        return mark == null ? out.bool(false) : mark.write(out.bool(true));
    }
}
