package dev.braid.replica.transfer;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.protocol.ReplicaMessage.AskPiece;
import dev.braid.replica.protocol.ReplicaMessage.StateName;
import dev.braid.wire.Rope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The snapshots that other nodes have asked this one for. Each stays for as long as its pieces are being fetched. */
public final class SnapshotShelf {
    static final int PIECE_BYTES = 48 << 10;

    private static final long KEEP_NANOS = 6_000_000_000L;

    private final Loop loop;
    private final Messenger messenger;
    private final Map<StateName, Entry> entries = new HashMap<>();

    public SnapshotShelf(Loop loop, Messenger messenger) {
        this.loop = loop;
        this.messenger = messenger;
    }

    /** {@code make} is called if the snapshot is a new one. */
    public void serve(NodeId to, AskPiece ask, Consumer<Entry> make) {
        Entry known = entries.get(ask.name());
        if (known != null) known.answer(to, ask);
        else if (ask.offset() == 0) {
            var entry = new Entry(ask.name());
            entries.put(ask.name(), entry);
            entry.answer(to, ask);
            make.accept(entry);
        }
    }

    /** Frees the snapshots that nobody is fetching. */
    public void tidy() {
        for (Entry entry : List.copyOf(entries.values()))
            if (!entry.encoding && loop.nanos() - entry.usedNanos > KEEP_NANOS) entry.remove();
    }

    private void send(NodeId to, Messenger.Priority priority, ReplicaMessage message) {
        messenger.send(to, Messenger.Channel.REPLICA, priority, message.encode());
    }

    /** A snapshot, or the promise of one. */
    public final class Entry {
        private final StateName name;
        private final Map<NodeId, AskPiece> waiting = new TreeMap<>();
        private final long id = loop.random().nextLong() | 1;
        private @Nullable Rope bytes;
        private Runnable release = () -> {};
        private long window;
        private long usedNanos = loop.nanos();
        private boolean encoding;

        private Entry(StateName name) {
            this.name = name;
        }

        /** From now on it is sure to be filled or refused. {@code removed} runs once it has left the shelf. */
        public void encoding(Runnable removed) {
            release = removed;
            encoding = true;
        }

        public void fill(long snapshotWindow, Rope snapshot) {
            encoding = false;
            window = snapshotWindow;
            bytes = snapshot;
            waiting.forEach(this::answer);
            waiting.clear();
            if (!equals(entries.get(name))) remove();
        }

        public void refuse() {
            remove();
            for (NodeId node : waiting.keySet())
                send(node, Messenger.Priority.CONTROL, new ReplicaMessage.NoPiece(name, false));
        }

        private void remove() {
            entries.remove(name, this);
            release.run();
        }

        private void answer(NodeId to, AskPiece ask) {
            if (bytes == null) {
                waiting.put(to, ask);
                if (encoding) send(to, Messenger.Priority.CONTROL, new ReplicaMessage.NoPiece(name, true));
                return;
            }
            int offset = ask.offset();
            if (offset > bytes.size()) return;
            usedNanos = loop.nanos();
            byte[] part = bytes.read(offset, Math.min(PIECE_BYTES, bytes.size() - offset));
            Messenger.Priority priority = ask.hurried() ? Messenger.Priority.AFTER_FRAMES : Messenger.Priority.CATCH_UP;
            send(to, priority, new ReplicaMessage.Piece(name, id, window, bytes.size(), offset, part));
        }
    }
}
