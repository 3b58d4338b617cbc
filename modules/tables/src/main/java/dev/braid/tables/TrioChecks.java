package dev.braid.tables;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.Refusal;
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

    static final String TROUBLE = "too few of its members say that they have the table";
    static final String DROPPED = "the table has been dropped, which this node had yet to hear; try again";

    final class Check {
        private final @Nullable String stream;
        private final Consumer<Refusal> failed;
        private final Map<NodeId, Custody> answers = new HashMap<>();
        private long id;
        private long version;

        /** Null once the table is known to stand. */
        private @Nullable Runnable waiting = () -> {};

        private Check(@Nullable String stream, Consumer<Refusal> failed) {
            this.stream = stream;
            this.failed = failed;
        }

        void onceSound(Runnable then) {
            if (waiting == null) then.run();
            else waiting = then;
        }

        void cancel() {
            open.finish(id);
        }

        private void pass() {
            cancel();
            Runnable then = Objects.requireNonNull(waiting);
            waiting = null;
            then.run();
        }

        private void fail(int status, String reason) {
            cancel();
            failed.accept(new Refusal(status, reason));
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

    /** It asks until it knows, or is cancelled. With no table it only levels the catalog. */
    Check check(@Nullable KeyedTable table, Consumer<Refusal> failed) {
        var check = new Check(table == null ? null : table.stream(), failed);
        open.start(check, Integer.MAX_VALUE, ASK_AGAIN_NANOS, id -> ask(id, check), () -> {});
        return check;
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
        if (check.stream != null && find(check.stream) == null) check.fail(503, DROPPED);
        else judge(check);
    }

    private void judge(Check check) {
        List<Custody> answers = members().stream()
                .map(check.answers::get)
                .filter(Objects::nonNull)
                .toList();
        int most = members().size() / 2 + 1;
        // Their answers have made this node fetch any newer version.
        if (answers.size() < most || catalog().version() < check.version) return;
        if (check.stream == null || answers.contains(Custody.KEPT)) check.pass();
        else if (Collections.frequency(answers, Custody.LOST) == members().size())
            check.fail(409, "its rows are lost; drop it, and restore it from a backup or create it again");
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
