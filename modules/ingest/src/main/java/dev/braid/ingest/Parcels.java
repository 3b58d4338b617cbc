package dev.braid.ingest;

import dev.braid.frame.Batch;
import dev.braid.ingest.link.Calls;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves a large batch between a trio and a node outside it, which has no log for its pieces. It goes in short ranges, so no message is
 * large and no timeout depends on its size, and a member takes one in only while it has room.
 */
final class Parcels {
    private static final int RANGE_BYTES = 64 << 10, RANGES_AT_ONCE = 8;

    private static final long ABANDONED_NANOS = 5_000_000_000L;

    /** How moving a range or a batch ended. */
    enum Result {
        DONE,
        NO_ROOM,
        FAILED
    }

    private interface Range {
        void move(int from, int until, Consumer<Result> done);
    }

    private static final class Incoming {
        final byte[] bytes;
        int receivedBytes;

        Incoming(int size) {
            bytes = new byte[size];
        }
    }

    private final Loop loop;
    private final Calls calls;
    private final Map<Long, Incoming> incoming = new HashMap<>();

    /** For the batches that are being sent to this node or saved for others. */
    private final Heap.Room room;

    Parcels(Loop loop, Calls calls) {
        this.loop = loop;
        room = loop.heap().room(HeapUse.PARCELS);
        this.calls = calls;
    }

    /** Sends a batch to a member, where a request can then {@link #take} it by the id. */
    void send(Calls.Target member, long id, Batch batch, Consumer<Result> done) {
        Range range = (from, until, moved) -> calls.call(
                member,
                Calls.Request.PARCEL,
                new WireWriter().i64(id).varint(batch.size()).varint(from).raw(batch.bytes(), from, until - from),
                in -> moved.accept(in.bool() ? Result.DONE : Result.NO_ROOM),
                () -> moved.accept(Result.FAILED));
        new Move(batch.size(), range, done).next();
    }

    /** Answers whether it has taken the range. */
    WireWriter receive(WireReader in) {
        long id = in.i64();
        int size = in.bounded(Messenger.MAX_MESSAGE_BYTES), from = in.bounded(size), length = in.remaining();
        if (from == 0 && !incoming.containsKey(id) && room.tryTakeOrAlone(size)) {
            incoming.put(id, new Incoming(size));
            dropIfStillAt(id, length);
        }
        Incoming parcel = incoming.get(id);
        if (parcel == null) return new WireWriter().bool(false);
        if (length > parcel.bytes.length - from) throw new MalformedException("a range lies beyond its batch");
        System.arraycopy(in.array(), in.position(), parcel.bytes, from, length);
        parcel.receivedBytes += length;
        return new WireWriter().bool(true);
    }

    /** The batch, which counts as held until it is {@linkplain #release released}. Null unless all of it has come. */
    @Nullable
    Batch take(long id) {
        Incoming parcel = incoming.get(id);
        if (parcel == null || parcel.receivedBytes != parcel.bytes.length) return null;
        Batch batch = Batch.decode(parcel.bytes);
        incoming.remove(id);
        return batch;
    }

    void release(int takenBytes) {
        room.add(-takenBytes);
    }

    /** Fetches the large batch that ended the last page of an export. It gives null if that fails. */
    void fetch(Calls.Target member, long export, int size, Consumer<@Nullable Batch> done) {
        var bytes = new byte[size];
        Range range = (from, until, moved) -> calls.call(
                member,
                Calls.Request.EXPORT_RANGE,
                new WireWriter().i64(export).varint(from),
                in -> {
                    boolean isWhole = in.remaining() == until - from;
                    if (isWhole) System.arraycopy(in.array(), in.position(), bytes, from, until - from);
                    moved.accept(isWhole ? Result.DONE : Result.FAILED);
                },
                () -> moved.accept(Result.FAILED));
        new Move(size, range, result -> done.accept(result == Result.DONE ? Batch.decode(bytes) : null)).next();
    }

    /** Answers a {@link #fetch}, with nothing if the range can't be read. */
    void serve(Batch batch, WireReader in, Consumer<WireWriter> reply) {
        int from = in.bounded(batch.size());
        loop.offload(
                Loop.Priority.EXPORT,
                () -> {
                    try {
                        return new WireWriter().raw(batch.bytes(from, Math.min(batch.size(), from + RANGE_BYTES)));
                    } catch (Batch.Unreadable _) {
                        return new WireWriter();
                    }
                },
                reply);
    }

    private void dropIfStillAt(long id, int receivedBytes) {
        loop.schedule(ABANDONED_NANOS, () -> {
            Incoming parcel = incoming.get(id);
            if (parcel == null) return;
            if (parcel.receivedBytes > receivedBytes) dropIfStillAt(id, parcel.receivedBytes);
            else if (incoming.remove(id, parcel)) release(parcel.bytes.length);
        });
    }

    /** The first range goes alone, since it may be refused. */
    private static final class Move {
        private final int size;
        private final Range range;
        private final Consumer<Result> done;
        private int begunBytes;
        private int underWay;
        private boolean ended;

        Move(int size, Range range, Consumer<Result> done) {
            this.size = size;
            this.range = range;
            this.done = done;
        }

        void next() {
            int from = begunBytes;
            begunBytes = Math.min(size, from + RANGE_BYTES);
            underWay++;
            range.move(from, begunBytes, this::moved);
        }

        private void moved(Result result) {
            if (ended) return;
            underWay--;
            ended = result != Result.DONE || (underWay == 0 && begunBytes == size);
            if (ended) done.accept(result);
            while (!ended && underWay < RANGES_AT_ONCE && begunBytes < size) next();
        }
    }
}
