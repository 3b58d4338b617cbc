package dev.braid.tables;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.cluster.NodeId;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.Batch;
import dev.braid.operators.QueryLimitException;
import dev.braid.platform.Loop;
import dev.braid.sql.TenantParts;
import dev.braid.sql.TenantView;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Answers {@link TenantReads} at a member of the table trio. All that wait share one reading. */
final class TenantPartServer {
    private static final int MOST_WAITING = 1024;

    /** A reading takes a round trip to a peer, and serves only the requests that came before it. */
    private static final int MOST_ROUNDS = 4;

    /** Changes are read from this long ago, for a tenant's quota. So rows that were cut up as long ago still serve. */
    private static final long REACH_NANOS = Seconds.nanos(TenantView.RECENT_WINDOWS);

    /** Those who wait have asked the other members by then. */
    private static final long PATIENCE_NANOS = Seconds.nanos(5);

    /** A larger part is sent only if it is wanted, and once, behind live traffic. */
    private static final int SMALL_BYTES = 4 << 10;

    /** Requests that come so soon after a part has arrived were sent before that. */
    private static final long CROSSING_NANOS = Seconds.nanos(1);

    private record Request(NodeId from, long id, KeyedTable table, String tenant, long savedFrom, boolean wantsLarge) {}

    private final TableAccess.Parts node;
    private final SequencedMap<Long, Request> waiting = new LinkedHashMap<>();
    private final TableCuts cuts;
    private final List<Round> running = new ArrayList<>();

    /** The requests whose large parts are on their way. */
    private final Set<Long> sending = new HashSet<>();

    private TenantPartServer(TableAccess.Parts node) {
        this.node = node;
        cuts = new TableCuts(node, REACH_NANOS);
    }

    static void start(TableAccess.Parts node) {
        node.channel().on(MessageKind.TENANT_PART_REQUEST, new TenantPartServer(node)::receive);
    }

    private void receive(ControlChannel.Message message) {
        WireReader in = message.body();
        long id = in.i64();
        String stream = in.text();
        if (sending.contains(id)) {
            node.channel().send(message.from(), begin(id, TenantReads.Answer.OFFER));
            return;
        }
        if (cuts.isAdvancing()) node.channel().send(message.from(), begin(id, TenantReads.Answer.WORKING));
        if (waiting.size() == MOST_WAITING || !(node.catalog().get() instanceof Catalog catalog)) return;
        for (KeyedTable table : catalog.keyedTables())
            if (table.stream().equals(stream))
                waiting.put(id, new Request(message.from(), id, table, in.text(), in.i64(), in.bool()));
        next();
    }

    private void next() {
        if (waiting.isEmpty() || running.size() == MOST_ROUNDS) return;
        KeyedTable table = waiting.firstEntry().getValue().table();
        List<Request> group = waiting.values().stream()
                .filter(request -> request.table().stream().equals(table.stream()))
                .toList();
        group.forEach(request -> waiting.remove(request.id()));
        running.add(new Round(table, group));
    }

    private final class Round {
        private final KeyedTable table;
        private final List<Request> requests;
        private final OpenChanges reading;
        private final Loop.Timer timeout = node.loop().schedule(PATIENCE_NANOS, this::end);

        Round(KeyedTable table, List<Request> requests) {
            this.table = table;
            this.requests = new ArrayList<>(requests);
            long from = requests.stream().mapToLong(Request::savedFrom).min().orElseThrow();
            reading = new OpenChanges(node, table, from, TenantView.RECENT_WINDOWS, _ -> {}, () -> {}, this::findRows);
        }

        private void findRows(OpenChanges.Found changes) {
            timeout.cancel();
            cuts.find(
                    table,
                    requests.stream().map(Request::tenant).toList(),
                    changes.savedFrom(),
                    changes.openFrom(),
                    outcome -> {
                        switch (outcome) {
                            case TableCuts.Cut cut -> divide(changes, cut);
                            case TableCuts.Refused(String reason) -> {
                                refuse(reason);
                                end();
                            }
                            case TableCuts.Unavailable _ -> end();
                        }
                    });
        }

        private void refuse(String reason) {
            for (Request request : requests)
                node.channel()
                        .send(
                                request.from(),
                                begin(request.id(), TenantReads.Answer.REFUSAL).text(reason));
        }

        private void divide(OpenChanges.Found changes, TableCuts.Cut cut) {
            Set<String> tenants = requests.stream().map(Request::tenant).collect(Collectors.toSet());
            Supplier<Runnable> work = () -> {
                try {

                    Map<String, List<Batch>> saved =
                            TenantParts.ofChanges(table.definition(), changes.saved(), tenants);
                    return () -> answer(changes, cut, saved);
                } catch (QueryLimitException | MalformedException e) {
                    return () -> refuse(String.valueOf(e.getMessage()));
                } catch (Batch.Unreadable _) {
                    return () -> {};
                }
            };
            node.loop().offload(Loop.Priority.PROTECTED_QUERY, work, outcome -> {
                outcome.run();
                end();
            });
        }

        private void answer(OpenChanges.Found all, TableCuts.Cut cut, Map<String, List<Batch>> saved) {

            for (Request request : List.copyOf(requests)) {
                // It asks again.
                if (cut.parts().omitted().contains(request.tenant())) continue;
                var own = new OpenChanges.Found(
                        all.window(),
                        all.openFrom(),
                        all.savedFrom(),
                        all.trioMillis(),
                        saved.getOrDefault(request.tenant(), List.of()));
                TenantParts.Part rows = cut.parts().byTenant().getOrDefault(request.tenant(), TenantParts.Part.EMPTY);
                send(request, new TenantReads.Part(own, rows));
            }
        }

        private void end() {
            timeout.cancel();
            reading.cancel();

            running.remove(this);
            next();
        }
    }

    private void send(Request request, TenantReads.Part part) {
        long id = request.id();
        WireWriter answer = begin(id, TenantReads.Answer.PART);
        part.write(answer);
        boolean isSmall = answer.size() <= SMALL_BYTES;
        node.channel().send(request.from(), isSmall ? answer : begin(id, TenantReads.Answer.OFFER));
        if (isSmall || !request.wantsLarge()) return;
        sending.add(id);
        waiting.remove(id);
        for (Round round : running) round.requests.removeIf(repeat -> repeat.id() == id);
        node.channel()
                .sendBulk(request.from(), answer, () -> node.loop().schedule(CROSSING_NANOS, () -> sending.remove(id)));
    }

    private WireWriter begin(long id, TenantReads.Answer answer) {
        return node.channel().start(MessageKind.TENANT_PART).i64(id).varint(answer.ordinal());
    }
}
