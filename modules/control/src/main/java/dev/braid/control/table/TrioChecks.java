package dev.braid.control.table;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Requests;
import dev.braid.replica.Replicas.Custody;
import dev.braid.wire.WireWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings this node's catalog level with most of the table trio, and asks them whether they keep a table. A DROP is acknowledged only
 * once most of them have heard of it, so a node with an old catalog finds out here, and needs no placer for that.
 */
final class TrioChecks {
    private static final long ASK_AGAIN_NANOS = Seconds.nanos(0.2);

    enum Verdict {
        SOUND,
        DROPPED,
        LOST
    }

    private static final class Check {
        final @Nullable String stream;
        final Consumer<Verdict> reply;
        final Map<NodeId, Custody> answers = new HashMap<>();
        long id;
        long version;

        Check(@Nullable String stream, Consumer<Verdict> reply) {
            this.stream = stream;
            this.reply = reply;
        }
    }

    private final TableAccess.Parts node;
    private final Requests<Check> open;

    TrioChecks(TableAccess.Parts node) {
        this.node = node;
        open = new Requests<>(node.loop());
        node.channel().on(MessageKind.TABLE_CHECK, this::answer);
        node.channel().on(MessageKind.TABLE_CUSTODY, this::hear);
    }

    /** It asks until it has a verdict, or what it gives is run. With no table it only levels the catalog. */
    Runnable check(@Nullable KeyedTable table, Consumer<Verdict> reply) {
        var check = new Check(table == null ? null : table.stream(), reply);
        open.start(check, Integer.MAX_VALUE, ASK_AGAIN_NANOS, id -> ask(id, check), () -> {});
        return () -> open.finish(check.id);
    }

    private void ask(long id, Check check) {
        check.id = id;
        WireWriter request = node.channel()
                .start(MessageKind.TABLE_CHECK)
                .i64(id)
                .text(Objects.requireNonNullElse(check.stream, ""));
        for (NodeId member : members()) node.channel().send(member, request);
    }

    private void answer(ControlChannel.Message message) {
        long id = message.body().i64();
        if (node.catalog().get() == null) return;
        Custody custody = find(message.body().text()) instanceof KeyedTable table
                ? node.replicas().custodyOf(table.table())
                : Custody.NOT_YET;
        node.channel()
                .send(
                        message.from(),
                        node.channel().start(MessageKind.TABLE_CUSTODY).i64(id).u8(custody.ordinal()));
    }

    private void hear(ControlChannel.Message message) {
        if (!(open.peek(message.body().i64()) instanceof Check check)) return;
        if (check.answers.put(message.from(), message.body().oneOf(Custody.values())) == null)
            check.version = Math.max(check.version, message.version());
        if (verdictOn(check) instanceof Verdict verdict) {
            open.finish(check.id);
            check.reply.accept(verdict);
        }
    }

    private @Nullable Verdict verdictOn(Check check) {
        if (check.stream != null && find(check.stream) == null) return Verdict.DROPPED;
        List<Custody> answers = members().stream()
                .map(check.answers::get)
                .filter(Objects::nonNull)
                .toList();
        int most = members().size() / 2 + 1;
        // Their answers have made this node fetch any newer version.
        if (answers.size() < most || catalog().version() < check.version) return null;
        if (check.stream == null || answers.contains(Custody.KEPT)) return Verdict.SOUND;
        return Collections.frequency(answers, Custody.LOST) == members().size() ? Verdict.LOST : null;
    }

    private @Nullable KeyedTable find(String stream) {
        return catalog().keyedTables().stream()
                .filter(table -> table.stream().equals(stream))
                .findFirst()
                .orElse(null);
    }

    private List<NodeId> members() {
        return catalog().topology().trio(Topology.TABLES).members();
    }

    private Catalog catalog() {
        return Objects.requireNonNull(node.catalog().get());
    }
}
