package dev.braid.lab.load;

import dev.braid.lab.plan.Dice;
import dev.braid.lab.plan.Source;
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
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plays one source. A hedging source has a few batches in flight, and offers each to another node when its receipt is
 * slow. A naive one sends a batch at a time to one node, and moves on only when that node fails.
 */
final class Sender {
    private static final Set<Integer> WORTH_RETRYING = Set.of(NodeClient.NO_REPLY, 408, 421, 429, 503);
    private static final int MOST_IN_FLIGHT = 4;
    private static final int RETRY_MILLIS = 50;
    private static final int MOST_RETRY_MILLIS = 400;

    private final Lane lane;
    private final Source source;
    private final byte[] head;
    private final List<NodeClient> nodes;
    private final Set<Integer> inFlight = new HashSet<>();
    private final List<Integer> refused = new ArrayList<>();
    private final Map<Integer, List<Long>> lateWindows = new TreeMap<>();
    private byte @Nullable [] nextBody;
    private int favourite;
    private int made;
    private int sent;
    private boolean ended;
    private long openFrom;

    Sender(Lane lane, Source source) {
        this.lane = lane;
        this.source = source;
        head = lane.requestHead(source);
        nodes = source.ingestNodes().stream().map(lane::clientOf).toList();
        favourite = source.index() % nodes.size();
        lane.at(dueMillis(0), this::tick);
    }

    boolean settled() {
        boolean neverJoins = made == 0 && dueMillis(0) >= lane.endMillis;
        return neverJoins || (ended && sent == made && inFlight.isEmpty());
    }

    LoadRecord.Sent record() {
        List<Integer> open =
                Stream.concat(inFlight.stream(), refused.stream()).sorted().toList();
        boolean saidLast = sent > 0 && isLast(sent - 1);
        return new LoadRecord.Sent(source.index(), sent, saidLast, openFrom, new TreeMap<>(lateWindows), open);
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
        Source.Life life = source.life();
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
        while (sent < made && inFlight.size() < (source.naive() ? 1 : MOST_IN_FLIGHT)) {
            inFlight.add(sent);
            new Flight(sent++).offer();
        }
    }

    /** One batch, from its first request until its last reply. */
    private final class Flight {
        private final int batch;
        private final byte[] body;
        private final long firstSentNanos = System.nanoTime();
        private int nextNode = favourite;
        private int askedNodes;
        private int failures;
        private @Nullable Future<?> nextOffer;
        private @Nullable Receipt receipt;

        Flight(int batch) {
            this.batch = batch;
            body = nextBody == null || isLast(batch) ? lane.encoder.encode(source, batch, isLast(batch)) : nextBody;
            nextBody = null;
        }

        void offer() {
            if (Integer.bitCount(askedNodes) == nodes.size()) return;
            while ((askedNodes & (1 << nextNode)) != 0) nextNode = (nextNode + 1) % nodes.size();
            ask(nextNode);
            if (!source.naive()) offerAfter(lane.settings.hedgeMs());
        }

        private void ask(int node) {
            askedNodes |= 1 << node;
            nextNode = (node + 1) % nodes.size();
            lane.requests++;
            nodes.get(node).post(head, body, (status, reply) -> answered(node, status, reply));
        }

        private void offerAfter(int millis) {
            if (nextOffer != null) nextOffer.cancel(false);
            nextOffer = lane.loop.schedule(this::offer, millis, TimeUnit.MILLISECONDS);
        }

        private void answered(int node, int status, byte[] reply) {
            askedNodes &= ~(1 << node);
            if (status == 200) {
                try {
                    accept(node, lane.receiptOf(reply));
                } catch (IOException e) {
                    giveUp(status, reply);
                }
            } else if (!WORTH_RETRYING.contains(status)) {
                giveUp(status, reply);
            } else if (inFlight.contains(batch)) {
                failures++;
                offerAfter(Math.min(MOST_RETRY_MILLIS, failures / nodes.size() * RETRY_MILLIS));
            }
        }

        private void accept(int node, Receipt got) {
            if (got.saved() != lane.maker.rowCount(source, batch)) complain("has the wrong count in " + got);
            if (receipt != null) {
                if (!got.lateWindows().equals(receipt.lateWindows())) complain("got " + receipt + " and then " + got);
                return;
            }
            receipt = got;
            favourite = node;
            if (batch == 0) openFrom = got.openFrom();
            if (!got.lateWindows().isEmpty()) lateWindows.put(batch, got.lateWindows());
            lane.receiptTimes.add(
                    Math.floorDiv(dueMillis(batch) - lane.clock.millisAt(0), 1000),
                    (System.nanoTime() - firstSentNanos) / 1000);
            if (Dice.hits(Dice.roll(source.index(), batch), lane.settings.resendPct())) ask(nextNode);
            land();
        }

        private void giveUp(int status, byte[] reply) {
            complain("got " + status + " " + new String(reply, StandardCharsets.UTF_8).strip());
            if (inFlight.contains(batch)) refused.add(batch);
            land();
        }

        private void land() {
            if (nextOffer != null) nextOffer.cancel(false);
            inFlight.remove(batch);
            sendBacklog();
        }

        private void complain(String what) {
            lane.findings.add(Promise.RECEIPT, "batch " + batch + " of " + source.name() + " " + what);
        }
    }
}
