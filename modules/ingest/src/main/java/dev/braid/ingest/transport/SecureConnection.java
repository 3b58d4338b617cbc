package dev.braid.ingest.transport;

import dev.braid.platform.Connections;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A connection whose ends have both shown a secret of the cluster. Each sends its node's code and a random number in the
 * clear, derives the keys from both ends' values, and proves its key with an empty record. The end that was dialled holds
 * its proof back until its owner has {@linkplain #admit admitted} the other.
 */
final class SecureConnection implements Connections.Listener {
    /** Release 0.3 speaks 1, in which any holder of the secret could take a name. Such a mate gets no connection. */
    private static final int VERSION = 2;

    private static final long HANDSHAKE_NANOS = 2_000_000_000L;

    interface Owner {
        /** A connection that this end dialled has got its {@link #id}. */
        void answered(SecureConnection connection);

        /** A connection that the other end dialled now {@link #awaitsAdmission}. */
        void proved(SecureConnection connection);

        void opened(SecureConnection connection);

        void received(SecureConnection connection, WireReader record);

        /** Called once, whichever end closed it, and whether or not it had opened. */
        void closed(SecureConnection connection);
    }

    /** Room for one record each way, which all of a node's connections share. */
    static final class Buffers {
        private byte[] sealed = {};
        private byte[] plain = {};
    }

    private final Owner owner;
    private final Buffers buffers;
    private final List<byte[]> secrets;
    private final int self;
    private final boolean dials;
    private final Digest random;
    private final Loop.Timer handshake;
    private Connections.@Nullable Connection connection;
    private int peer;
    private Digest peerRandom = new Digest(0, 0);
    private @Nullable RecordCipher sealing;
    private @Nullable RecordCipher opening;
    private boolean open;
    private boolean closed;
    private boolean endedByPeer;

    /** The first secret seals, and any opens. */
    SecureConnection(Loop loop, int self, boolean dials, List<byte[]> secrets, Buffers buffers, Owner owner) {
        this.self = self;
        this.dials = dials;
        this.secrets = secrets;
        this.buffers = buffers;
        this.owner = owner;
        random = new Digest(loop.random().nextLong(), loop.random().nextLong());
        handshake = loop.schedule(HANDSHAKE_NANOS, this::close);
    }

    void begin(Connections.Connection plain) {
        connection = plain;
        WireWriter hello = new WireWriter().u8(VERSION).i32(self).digest(random);
        plain.send(hello.array(), 0, hello.size());
    }

    /** The other node's code, once it is open. */
    int peer() {
        return peer;
    }

    /** The same at both ends, and at no other connection. */
    long id() {
        return random.low() ^ peerRandom.low();
    }

    boolean awaitsAdmission() {
        return opening != null && !open;
    }

    void admit() {
        send(new WireWriter(0));
        open();
    }

    void send(WireWriter record) {
        buffers.sealed = atLeast(buffers.sealed, record.size() + RecordCipher.TAG_BYTES);
        int length = Objects.requireNonNull(sealing).seal(record.array(), record.size(), buffers.sealed);
        Objects.requireNonNull(connection).send(buffers.sealed, 0, length);
    }

    long writtenBytes() {
        return Objects.requireNonNull(connection).writtenBytes();
    }

    long readBytes() {
        return Objects.requireNonNull(connection).readBytes();
    }

    void close() {
        if (closed) return;
        closed = true;
        handshake.cancel();
        Objects.requireNonNull(connection).close();
        owner.closed(this);
    }

    @Override
    public void closed() {
        endedByPeer = !closed;
        close();
    }

    boolean wasEndedByPeer() {
        return endedByPeer;
    }

    @Override
    public void received(byte[] buffer, int offset, int length) {
        try {
            if (sealing == null) receiveHello(new WireReader(buffer, offset, length));
            else if (opening == null) receiveProof(buffer, offset, length);
            else if (!open) throw new MalformedException("a record came before the admission");
            else {
                buffers.plain = atLeast(buffers.plain, length);
                int plainBytes = opening.open(buffer, offset, length, buffers.plain);
                if (plainBytes < 0) throw new MalformedException("a record is forged or damaged");
                owner.received(this, new WireReader(buffers.plain, 0, plainBytes));
            }
        } catch (MalformedException e) {
            close();
        }
    }

    private void receiveHello(WireReader in) {
        if (in.u8() != VERSION) throw new MalformedException("unknown connection protocol");
        peer = in.i32();
        peerRandom = in.digest();
        // An echo of this end's own hello would give both directions one key.
        if (peer == self) throw new MalformedException("a connection from this node to itself");
        sealing = new RecordCipher(secrets.getFirst(), purpose(self, random, peer, peerRandom));
        if (!dials) return;
        send(new WireWriter(0));
        owner.answered(this);
    }

    private void receiveProof(byte[] buffer, int offset, int length) {
        for (int i = 0; i < secrets.size() && opening == null && length == RecordCipher.TAG_BYTES; i++) {
            var cipher = new RecordCipher(secrets.get(i), purpose(peer, peerRandom, self, random));
            if (cipher.open(buffer, offset, length, buffers.plain) == 0) opening = cipher;
        }
        if (opening == null) throw new MalformedException("the other end has none of the secrets");
        if (dials) open();
        else owner.proved(this);
    }

    private void open() {
        open = true;
        handshake.cancel();
        owner.opened(this);
    }

    private static byte[] purpose(int from, Digest fromRandom, int to, Digest toRandom) {
        return new WireWriter()
                .text("braid connection")
                .i32(from)
                .digest(fromRandom)
                .i32(to)
                .digest(toRandom)
                .toBytes();
    }

    private static byte[] atLeast(byte[] buffer, int length) {
        return buffer.length >= length ? buffer : new byte[Math.max(length, 2 * buffer.length)];
    }
}
