package dev.braid.control.messaging;

import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Sends and dispatches control messages. Each names its sender's cluster and version, so any of them spreads news. */
public final class ControlChannel {
    private static final int FORMAT = 1;
    private static final MessageKind[] KINDS = MessageKind.values();

    /** A received message. The version is the sender's, and 0 if it knows no catalog. */
    public record Message(NodeId from, MessageKind kind, long version, WireReader body) {}

    private final NodeId self;
    private final Messenger messenger;
    private final CatalogStore store;
    private final BooleanSupplier isVouchedFor;
    private final ClusterChoice choice;
    private final Map<MessageKind, Consumer<Message>> handlers = new EnumMap<>(MessageKind.class);
    private final List<Consumer<Message>> observers = new ArrayList<>();
    private Consumer<NodeId> strangers = _ -> {};
    private Consumer<NodeId> doubted = _ -> {};

    /** @param isVouchedFor whether another node has given or confirmed this one's catalog since its start */
    public ControlChannel(
            Loop loop, NodeId self, Messenger messenger, CatalogStore store, BooleanSupplier isVouchedFor) {
        this.isVouchedFor = isVouchedFor;
        choice = new ClusterChoice(loop);
        this.self = self;
        this.messenger = messenger;
        this.store = store;
        messenger.listen(Messenger.Channel.CONTROL, this::receive);
    }

    public NodeId self() {
        return self;
    }

    public void on(MessageKind kind, Consumer<Message> handler) {
        handlers.put(kind, handler);
    }

    /** Shows the observer every message, after its handler. */
    public void onAny(Consumer<Message> observer) {
        observers.add(observer);
    }

    /** Names the senders that belong to another cluster. Their messages are dropped. */
    public void onStranger(Consumer<NodeId> listener) {
        strangers = listener;
    }

    /** The same, at a node with no catalog, for senders whose own it may not take yet. */
    public void onDoubted(Consumer<NodeId> listener) {
        doubted = listener;
    }

    public WireWriter start(MessageKind kind) {
        EncodedCatalog encoded = store.encoded();
        return new WireWriter()
                .u8(FORMAT)
                .varint(kind.ordinal())
                .i64(encoded == null ? 0 : encoded.clusterId())
                .bool(isVouchedFor.getAsBoolean())
                .varint(store.version());
    }

    /** Sends what {@link #start} began. It may be lost, so every protocol here asks again. */
    public void send(NodeId to, WireWriter message) {
        send(to, Messenger.Priority.CONTROL, message);
    }

    /** The same, for what the nodes of a group tell each other at every beat. The next one acknowledges it. */
    public void sendRoutine(NodeId mate, WireWriter message) {
        send(mate, Messenger.Priority.ROUTINE, message);
    }

    /** The same, behind live frames. {@code released} runs once it has arrived, or was given up. */
    public void sendBulk(NodeId to, WireWriter message, Runnable released) {
        if (isKnown(to))
            messenger.send(to, Messenger.Channel.CONTROL, Messenger.Priority.AFTER_FRAMES, message.toBytes(), released);
        else released.run();
    }

    private boolean isKnown(NodeId node) {
        EncodedCatalog encoded = store.encoded();
        return encoded == null || encoded.state().topology().contains(node);
    }

    private void send(NodeId to, Messenger.Priority priority, WireWriter message) {
        if (isKnown(to)) messenger.send(to, Messenger.Channel.CONTROL, priority, message.toBytes());
    }

    public void send(NodeId to, MessageKind kind) {
        send(to, start(kind));
    }

    public void greet(NodeId to) {
        send(to, MessageKind.HELLO);
    }

    public long roundTripNanos(NodeId peer) {
        return messenger.roundTripNanos(peer);
    }

    private void receive(NodeId from, byte[] message) {
        var in = new WireReader(message);
        if (in.u8() != FORMAT) throw new MalformedException("a control message has an unknown format");
        MessageKind kind = in.oneOf(KINDS);
        long clusterId = in.i64();
        boolean senderIsVouchedFor = in.bool();
        var received = new Message(from, kind, in.varint(), in);
        EncodedCatalog encoded = store.incoming();
        if (encoded != null && clusterId != 0 && clusterId != encoded.clusterId()) {
            strangers.accept(from);
            return;
        }
        if (encoded == null && clusterId != 0 && !choice.admits(clusterId, senderIsVouchedFor)) {
            doubted.accept(from);
            return;
        }
        Consumer<Message> handler = handlers.get(kind);
        if (handler != null) handler.accept(received);
        for (Consumer<Message> observer : observers) observer.accept(received);
    }
}
