package dev.braid.tables;

import dev.braid.catalog.KeyedTable;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.Batch;
import dev.braid.platform.Requests;
import dev.braid.sql.Amount;
import dev.braid.sql.TenantParts;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets one tenant's part of a table from a member of the table trio, in one round trip. A read changes nothing, so all are asked,
 * and the first answer counts. Only one member sends a large part, and the others offer theirs. See journal/rules-as-rows.md.
 */
final class TenantReads {
    private static final long ASK_AGAIN_NANOS = Seconds.nanos(0.5);

    /** How an answer begins. An offer also says that the part is on its way, if it was wanted. */
    enum Answer {
        PART,
        OFFER,
        REFUSAL,
        /** The member is cutting a table up. */
        WORKING
    }

    /** A member's answer. */
    record Part(OpenChanges.Found changes, TenantParts.Part rows) {
        void write(WireWriter out) {
            out.i64(changes.window())
                    .i64(changes.openFrom())
                    .i64(changes.savedFrom())
                    .i64(changes.trioMillis());
            out.list(changes.saved(), (_, batch) -> out.bytes(batch.bytes())).list(rows.frames(), WireWriter::bytes);
            out.varint(rows.deletedKeys().rows()).varint(rows.deletedKeys().characters());
        }

        static Part read(WireReader in) {
            return new Part(
                    new OpenChanges.Found(
                            in.i64(), in.i64(), in.i64(), in.i64(), in.list(_ -> Batch.decode(in.bytes()))),
                    new TenantParts.Part(in.list(WireReader::bytes), new Amount(in.varint(), in.varint())));
        }
    }

    private record Read(
            Sender sender,
            Runnable progress,
            BiConsumer<OpenChanges.Found, TenantParts.Part> reply,
            Consumer<String> refused) {}

    /** The member that is to send a large part: the nearest, until it is silent while another has the part. */
    private final class Sender {
        private final List<NodeId> members;
        private NodeId chosen;
        private @Nullable NodeId offerer;
        private long trustedUntilNanos = node.loop().nanos();

        Sender(List<NodeId> members) {
            this.members = members;
            chosen = Collections.min(members, Comparator.comparingLong(node.channel()::roundTripNanos));
        }

        void offeredBy(NodeId member) {
            if (member.equals(chosen)) trust(member);
            else if (offerer == null) offerer = member;
        }

        List<NodeId> whomToAsk() {
            if (!isTrusted() && offerer != null) trust(offerer);
            return isTrusted() ? List.of(chosen) : members;
        }

        private boolean isTrusted() {
            return trustedUntilNanos - node.loop().nanos() > 0;
        }

        private void trust(NodeId member) {
            chosen = member;
            offerer = null;
            trustedUntilNanos =
                    node.loop().nanos() + 2 * ASK_AGAIN_NANOS + node.channel().roundTripNanos(member);
        }
    }

    private final TableAccess.Parts node;
    private final Requests<Read> open;

    TenantReads(TableAccess.Parts node) {
        this.node = node;
        open = new Requests<>(node.loop());

        node.channel().on(MessageKind.TENANT_PART, this::receive);
    }

    /** It asks until what it gives is run. */
    Runnable read(
            KeyedTable table,
            String tenant,
            long savedFrom,
            Runnable progress,
            BiConsumer<OpenChanges.Found, TenantParts.Part> reply,
            Consumer<String> refused) {
        List<NodeId> members = Objects.requireNonNull(node.catalog().get())
                .topology()
                .trio(Topology.TABLES)
                .members();
        var asked = new AtomicLong();
        var sender = new Sender(members);
        LongConsumer ask = id -> {
            asked.set(id);
            for (NodeId member : sender.whomToAsk()) {
                WireWriter request =
                        node.channel().start(MessageKind.TENANT_PART_REQUEST).i64(id);
                request.text(table.stream()).text(tenant).i64(savedFrom);
                node.channel().send(member, request.bool(member.equals(sender.chosen)));
            }
        };
        open.start(new Read(sender, progress, reply, refused), Integer.MAX_VALUE, ASK_AGAIN_NANOS, ask, () -> {});
        return () -> open.finish(asked.get());
    }

    private void receive(ControlChannel.Message message) {
        WireReader in = message.body();
        long id = in.i64();
        if (!(open.peek(id) instanceof Read read)) return;
        switch (in.oneOf(Answer.values())) {
            case PART -> {
                Part part = Part.read(in);
                open.finish(id);
                read.reply().accept(part.changes(), part.rows());
            }
            case OFFER -> {
                read.progress().run();
                read.sender().offeredBy(message.from());
            }
            case WORKING -> read.progress().run();
            case REFUSAL -> read.refused().accept(in.text());
        }
    }
}
