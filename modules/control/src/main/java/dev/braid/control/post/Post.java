package dev.braid.control.post;

import dev.braid.cluster.NodeId;
import dev.braid.control.state.Edition;
import dev.braid.overlay.Messenger;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Sends and dispatches control messages. Each names its sender's cluster and version, so any of them spreads news. */
public final class Post {
    private static final int FORMAT = 1;
    private static final Kind[] KINDS = Kind.values();

    /** A received message. The version is the sender's, and 0 if it knows no catalog. */
    public record Letter(NodeId from, Kind kind, long version, WireReader body) {}

    private final NodeId self;
    private final Messenger messenger;
    private final Shelf shelf;
    private final Map<Kind, Consumer<Letter>> handlers = new EnumMap<>(Kind.class);
    private final List<Consumer<Letter>> observers = new ArrayList<>();
    private Consumer<NodeId> strangers = _ -> {};

    public Post(NodeId self, Messenger messenger, Shelf shelf) {
        this.self = self;
        this.messenger = messenger;
        this.shelf = shelf;
        messenger.listen(Messenger.Channel.CONTROL, this::receive);
    }

    public NodeId self() {
        return self;
    }

    public void on(Kind kind, Consumer<Letter> handler) {
        handlers.put(kind, handler);
    }

    /** Shows the observer every message, after its handler. */
    public void onAny(Consumer<Letter> observer) {
        observers.add(observer);
    }

    /** Names the senders that belong to another cluster. Their messages are dropped. */
    public void onStranger(Consumer<NodeId> listener) {
        strangers = listener;
    }

    public WireWriter start(Kind kind) {
        Edition edition = shelf.edition();
        return new WireWriter()
                .u8(FORMAT)
                .varint(kind.ordinal())
                .i64(edition == null ? 0 : edition.clusterId())
                .varint(shelf.version());
    }

    /** Sends what {@link #start} began. It may be lost, so every protocol here asks again. */
    public void send(NodeId to, WireWriter message) {
        Edition edition = shelf.edition();
        if (edition == null || edition.state().topology().contains(to))
            messenger.send(to, Messenger.Channel.CONTROL, Messenger.Priority.CONTROL, message.toBytes());
    }

    public void send(NodeId to, Kind kind) {
        send(to, start(kind));
    }

    public void greet(NodeId to) {
        send(to, Kind.HELLO);
    }

    public long roundTripNanos(NodeId peer) {
        return messenger.roundTripNanos(peer);
    }

    private void receive(NodeId from, byte[] message) {
        var in = new WireReader(message);
        if (in.u8() != FORMAT) throw new MalformedException("a control message has an unknown format");
        Kind kind = in.oneOf(KINDS);
        long clusterId = in.i64();
        var letter = new Letter(from, kind, in.varint(), in);
        Edition edition = shelf.incoming();
        if (edition != null && clusterId != 0 && clusterId != edition.clusterId()) {
            strangers.accept(from);
            return;
        }
        Consumer<Letter> handler = handlers.get(kind);
        if (handler != null) handler.accept(letter);
        for (Consumer<Letter> observer : observers) observer.accept(letter);
    }
}
