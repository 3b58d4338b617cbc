package dev.braid.control.table;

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
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers {@link TenantReads} at a member of the table trio. All that wait share one reading, and a table that has been cut up serves for a while. */
final class TenantPartServer {
    private static final int MOST_WAITING = 1024;

    /** Changes are read from this long before a request. That allows for its way here, and for rows that were cut up as long ago. */
    private static final long REACH_NANOS = Seconds.nanos(10);

    /** Those who wait have asked the other members by then. */
    private static final long PATIENCE_NANOS = Seconds.nanos(5);

    private record Request(NodeId from, long id, KeyedTable table, String tenant, long arrivedNanos) {}

    /** A frame for each tenant, with its rows as they were at a window. */
    private record Cut(long window, Map<String, byte[]> frames) {}

    private final TableAccess.Parts node;
    private final SequencedMap<Long, Request> waiting = new LinkedHashMap<>();
    private final Map<String, Cut> cutsByStream = new HashMap<>();
    private @Nullable Round running;

    private TenantPartServer(TableAccess.Parts node) {
        this.node = node;
    }

    static void start(TableAccess.Parts node) {
        node.channel().on(MessageKind.TENANT_PART_REQUEST, new TenantPartServer(node)::receive);
    }

    private void receive(ControlChannel.Message message) {
        WireReader in = message.body();
        long id = in.i64();
        String stream = in.text();
        if (waiting.size() == MOST_WAITING || !(node.catalog().get() instanceof Catalog catalog)) return;
        for (KeyedTable table : catalog.keyedTables())
            if (table.stream().equals(stream))
                waiting.put(
                        id,
                        new Request(
                                message.from(),
                                id,
                                table,
                                in.text(),
                                node.loop().nanos() - in.varint()));
        next();
    }

    private void next() {
        if (running != null || waiting.isEmpty()) return;
        KeyedTable table = waiting.firstEntry().getValue().table();
        List<Request> group = waiting.values().stream()
                .filter(request -> request.table().stream().equals(table.stream()))
                .toList();
        group.forEach(request -> waiting.remove(request.id()));
        running = new Round(table, group);
    }

    private final class Round {
        private final KeyedTable table;
        private final List<Request> requests;
        private final OpenChanges reading;
        private final Loop.Timer timeout = node.loop().schedule(PATIENCE_NANOS, this::end);
        private Runnable cancelFetch = () -> {};

        Round(KeyedTable table, List<Request> requests) {
            this.table = table;
            this.requests = requests;
            long firstNanos =
                    requests.stream().mapToLong(Request::arrivedNanos).min().orElseThrow();
            reading = new OpenChanges(node, table, firstNanos - REACH_NANOS, _ -> {}, this::findRows);
        }

        private void findRows(OpenChanges.Found changes) {
            long window = changes.readFrom();
            long savedFrom = Math.min(window, Windows.of(changes.arrivedMillis()));
            Cut known = cutsByStream.getOrDefault(
                    table.stream(), new Cut(table.table().firstWindow(), Map.of()));
            if (known.window() >= savedFrom) divide(changes, () -> known);
            else
                cancelFetch = node.replicas().fetchTable(table.table(), window, parts -> {
                    if (parts == null) end();
                    else
                        divide(
                                changes,
                                () -> new Cut(
                                        window,
                                        TenantParts.ofRows(table.definition(), window, parts, node.roomBytes())));
                });
        }

        private void divide(OpenChanges.Found changes, Supplier<Cut> rows) {
            timeout.cancel();
            Set<String> tenants = requests.stream().map(Request::tenant).collect(Collectors.toSet());
            Supplier<Runnable> work = () -> {
                try {
                    Cut cut = rows.get();
                    Map<String, List<Batch>> saved =
                            TenantParts.ofChanges(table.definition(), changes.saved(), tenants);
                    return () -> answer(changes, cut, saved);
                } catch (QueryLimitException | MalformedException e) {
                    return () -> requests.forEach(request ->
                            send(request, out -> out.bool(false).text(String.valueOf(e.getMessage()))));
                } catch (Batch.Unreadable _) {
                    return () -> {};
                }
            };
            node.loop().offload(Loop.Priority.PROTECTED_QUERY, work, outcome -> {
                outcome.run();
                end();
            });
        }

        private void answer(OpenChanges.Found all, Cut cut, Map<String, List<Batch>> saved) {
            keep(table.stream(), cut);
            for (Request request : requests) {
                var own = new OpenChanges.Found(
                        all.window(),
                        all.readFrom(),
                        all.arrivedMillis(),
                        saved.getOrDefault(request.tenant(), List.of()));
                List<byte[]> frames =
                        Stream.ofNullable(cut.frames().get(request.tenant())).toList();
                send(request, out -> new TenantReads.Part(reading.trioMillis(), own, frames).write(out.bool(true)));
            }
        }

        private void end() {
            timeout.cancel();
            reading.cancel();
            cancelFetch.run();
            running = null;
            next();
        }
    }

    private void keep(String stream, Cut cut) {
        if (!cut.equals(cutsByStream.put(stream, cut)))
            node.loop().schedule(REACH_NANOS, () -> cutsByStream.remove(stream, cut));
    }

    private void send(Request request, Consumer<WireWriter> body) {
        WireWriter answer = node.channel().start(MessageKind.TENANT_PART).i64(request.id());
        body.accept(answer);
        node.channel().send(request.from(), answer);
    }
}
