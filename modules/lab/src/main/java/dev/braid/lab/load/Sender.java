package dev.braid.lab.load;

import dev.braid.client.SendSchedule;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.plan.StatelessRandom;
import dev.braid.lab.record.LoadRecord;
import dev.braid.lab.record.Promise;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plays one source: makes its batches on time, has a few of them in flight, and checks their receipts. */
final class Sender {
    private static final Set<Integer> WORTH_RETRYING = Set.of(NodeClient.NO_REPLY, 408, 421, 429, 503);

    private static final int NOTED_ATTEMPTS = 8;

    private final LoadLane lane;
    private final PlannedSource source;
    private final List<NodeClient> nodes;
    private final BatchDispatcher dispatcher;
    private final Set<Integer> inFlight = new HashSet<>();
    private final List<Integer> refused = new ArrayList<>();
    private final Map<Integer, List<Long>> lateWindows = new TreeMap<>();
    private final Map<Long, String> lateAttempts = new TreeMap<>();
    private byte @Nullable [] nextBody;
    private NodeClient.Head head;
    private int declaredMillis = NodeClient.UNDECLARED;
    private int made;
    private int sent;
    private boolean ended;
    private long openFrom;

    Sender(LoadLane lane, PlannedSource source) {
        this.lane = lane;
        this.source = source;
        head = lane.requestHead(source, declaredMillis);
        nodes = source.ingestNodes().stream()
                .map(Plan.Node::url)
                .map(lane::clientOf)
                .toList();
        dispatcher = source.manner() == PlannedSource.Manner.ADAPTIVE
                ? new AdaptiveDispatcher(lane, source, nodes)
                : new BlindDispatcher(lane, source, nodes);
        lane.at(dueMillis(0), this::tick);
    }

    static boolean isFinal(int status) {
        return !WORTH_RETRYING.contains(status);
    }

    boolean settled() {
        boolean neverJoins = made == 0 && dueMillis(0) >= lane.endMillis;
        return neverJoins || (ended && sent == made && inFlight.isEmpty());
    }

    LoadRecord.Sent record() {
        List<Integer> open =
                Stream.concat(inFlight.stream(), refused.stream()).sorted().toList();
        boolean saidLast = sent > 0 && isLast(sent - 1);
        return new LoadRecord.Sent(
                source.index(),
                sent,
                saidLast,
                openFrom,
                new TreeMap<>(lateWindows),
                new TreeMap<>(lateAttempts),
                open);
    }

    private long dueMillis(int batch) {
        return lane.clock.startMillis() + source.until(batch);
    }

    private boolean isLast(int batch) {
        return ended && batch == made - 1 && !source.life().dies();
    }

    private void tick() {
        if (made == 0 && dueMillis(0) >= lane.endMillis) return;
        lane.lag.note(dueMillis(made));
        long time = source.until(made);
        PlannedSource.Life life = source.life();
        ended = dueMillis(made) >= lane.endMillis || time >= life.stopsAt();
        made++;
        if (ended || time < life.silentFrom() || time >= life.silentUntil()) sendBacklog();
        if (ended) return;
        lane.at(dueMillis(made), this::tick);
        lane.at(dueMillis(made) - source.batchMs() / 2, this::prepare);
    }

    /** A host's sources all send at once, so their rows are made in the quiet before. */
    private void prepare() {
        if (sent == made) nextBody = lane.encoder.encode(source, sent, false);
    }

    private void sendBacklog() {
        int limit = source.manner() == PlannedSource.Manner.NAIVE ? 1 : SendSchedule.MOST_IN_FLIGHT;
        while (sent < made && inFlight.size() < limit) {
            inFlight.add(sent);
            dispatcher.send(new Flight(sent++));
        }
    }

    private final class Flight implements BatchDispatcher.Flight {
        private final int batch;
        private final byte[] body;
        private final long firstSentNanos = System.nanoTime();
        private final List<Attempt> attempts = new ArrayList<>(2);
        private @Nullable ReceiptBody receipt;

        Flight(int batch) {
            this.batch = batch;
            body = nextBody == null || isLast(batch) ? lane.encoder.encode(source, batch, isLast(batch)) : nextBody;
            nextBody = null;
        }

        @Override
        public int batch() {
            return batch;
        }

        @Override
        public boolean isSettled() {
            return !inFlight.contains(batch);
        }

        @Override
        public void post(NodeClient node, int failoverMillis, NodeClient.Reply reply) {
            if (failoverMillis != declaredMillis) head = lane.requestHead(source, failoverMillis);
            declaredMillis = failoverMillis;
            lane.requests++;
            var attempt = new Attempt(nodes.indexOf(node) + 1, reply);
            if (attempts.size() < NOTED_ATTEMPTS) attempts.add(attempt);
            node.post(head, body, attempt);
        }

        @Override
        public void answered(NodeClient node, int status, byte[] reply) {
            if (status == 200) {
                try {
                    accept(node, lane.receiptOf(reply));
                } catch (IOException e) {
                    giveUp(status, reply);
                }
            } else if (isFinal(status)) giveUp(status, reply);
        }

        private void accept(NodeClient node, ReceiptBody got) {
            if (got.saved() != lane.maker.rowCount(source, batch)) complain("has the wrong count in " + got);
            if (receipt != null) {
                if (!got.lateWindows().equals(receipt.lateWindows())) complain("got " + receipt + " and then " + got);
                return;
            }
            receipt = got;
            lane.savedRows.merge(
                    Math.floorDiv(System.currentTimeMillis() - lane.clock.millisAt(0), 1000),
                    (long) got.saved(),
                    Long::sum);
            if (!got.ingest().isEmpty())
                dispatcher.redirect(got.ingest().stream().map(lane::clientOf).toList());
            if (batch == 0) openFrom = got.openFrom();
            if (!got.lateWindows().isEmpty()) lateWindows.put(batch, got.lateWindows());
            for (long window : got.lateWindows()) lateAttempts.computeIfAbsent(window, _ -> describeAttempts());
            lane.receiptTimes.add(
                    Math.floorDiv(dueMillis(batch) - lane.clock.millisAt(0), 1000),
                    (System.nanoTime() - firstSentNanos) / 1000);
            if (StatelessRandom.hits(StatelessRandom.roll(source.index(), batch), lane.settings.resendPct())) {
                NodeClient other = nodes.get((nodes.indexOf(node) + 1) % nodes.size());
                post(other, declaredMillis, (status, reply, _) -> answered(other, status, reply));
            }
            land();
        }

        private String describeAttempts() {
            return attempts.stream()
                    .map(attempt -> attempt.describe(dueMillis(batch)))
                    .collect(Collectors.joining(
                            "; ", "The requests of batch " + batch + ", in ms after it was due: ", ""));
        }

        private void giveUp(int status, byte[] reply) {
            complain("got " + status + " " + new String(reply, StandardCharsets.UTF_8).strip());
            if (inFlight.contains(batch)) refused.add(batch);
            land();
        }

        private void land() {
            inFlight.remove(batch);
            sendBacklog();
        }

        private void complain(String what) {
            lane.findings.add(Promise.RECEIPT, "batch " + batch + " of " + source.name() + " " + what);
        }
    }
}
