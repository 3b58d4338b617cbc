package dev.braid.tables;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.sql.LaterChanges;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the changes to all tables with a primary key, while this member of the table trio has the {@linkplain WriterTerm term}. Those to one
 * table take turns, except that different tenants' can't meet. Small ones that wait are saved together. See journal/one-writer.md.
 */
final class TableWriter {
    /** How the answer to a call begins. */
    enum Answer {
        /** This member could be the writer. */
        WILLING,
        /** It is the writer, and doesn't have the request. */
        READY,
        WORKING,
        DONE
    }

    /** The writer reads a table's changes since a request's version. */
    private static final long MOST_AGE_WINDOWS = 120;

    private static final long SLOW_MILLIS = 3000, MOST_LEAD_MILLIS = 8000;
    private static final int MOST_WAITING = 1024;
    private static final int MOST_AT_ONCE = 128;
    private static final long CATALOG_NANOS = Seconds.nanos(0.02);
    private static final long LEAST_TIME_NANOS = Seconds.nanos(3);

    /** A term lasts so long after its last call, and a member that has yet to begin one tries for so long. */
    private static final long IDLE_NANOS = Seconds.nanos(15), TRYING_NANOS = Seconds.nanos(1);

    /** A writer that is in demand tells the other members so. One that has heard it lately deposes it only for a caller who insists. */
    private static final long BEAT_NANOS = Seconds.nanos(0.05), HEARD_NANOS = Seconds.nanos(0.25);

    private record Taken(NodeId from, long catalogVersion, KeyedTable table, ChangeRequest request) {}

    private final TableAccess.Parts node;
    private final TenantReads tenantReads;
    private final TrioChecks checks;
    private final Heap.Room room;
    private final Map<Long, Taken> taken = new HashMap<>();
    private final List<Taken> waiting = new ArrayList<>();
    private final List<ChangeSession> running = new ArrayList<>();

    /** Until their deadlines or the term's end, so that no second copy of a request that was refused is made. */
    private final Map<Long, ChangeOutcome> outcomes = new HashMap<>();

    /** The calls that a new term answers at once. */
    private final Map<Long, Runnable> callers = new LinkedHashMap<>();

    private @Nullable WriterTerm term;
    private long wantedUntilNanos;
    private long beatNanos, rivalHeardNanos;

    private TableWriter(TableAccess.Parts node, TenantReads tenantReads, TrioChecks checks) {
        this.node = node;
        this.tenantReads = tenantReads;
        this.checks = checks;
        beatNanos = rivalHeardNanos = node.loop().nanos() - HEARD_NANOS;
        room = node.loop().heap().room(HeapUse.TABLE_CHANGES);
    }

    static void start(TableAccess.Parts node, TenantReads tenantReads, TrioChecks checks) {
        var writer = new TableWriter(node, tenantReads, checks);
        node.channel().on(MessageKind.WRITER_CALL, writer::answerCall);
        node.channel().on(MessageKind.CHANGE_REQUEST, writer::take);
        node.channel()
                .on(
                        MessageKind.WRITER_BEAT,
                        _ -> writer.rivalHeardNanos = node.loop().nanos());
    }

    /** A member that can't be the writer stays silent, so that the next is chosen. */
    private void answerCall(ControlChannel.Message message) {
        WireReader in = message.body();
        long id = in.i64(), sentNanos = in.i64();
        boolean isUrged = in.bool(), insists = in.bool();
        boolean isChosen = isUrged && (insists || node.loop().nanos() - rivalHeardNanos >= HEARD_NANOS);
        NodeId from = message.from();
        if (term != null && term.isCurrent() && term.isGettingOn()) beat();
        if (outcomes.get(id) instanceof ChangeOutcome outcome) sendDone(from, id, outcome);
        else if (term != null && !term.isCurrent() && !term.isGettingOn()) return;
        else if (taken.containsKey(id)) send(from, begin(id, Answer.WORKING));
        else if (term != null && term.isCurrent()) sendReady(from, id, sentNanos);
        else if (isAble()) {
            send(from, begin(id, Answer.WILLING));
            if (!isChosen && !isFirstMember()) return;
            wantedUntilNanos = node.loop().nanos() + TRYING_NANOS;
            if (callers.size() < MOST_WAITING) callers.put(id, () -> sendReady(from, id, sentNanos));
            if (term == null) term = new WriterTerm(node, this::isWanted, this::leadMillis, this::followTerm);
            if (isChosen) term.urge();
        }
    }

    private boolean isAble() {
        return node.ingest().trios().stream().anyMatch(trio -> trio.trio().equals(Topology.TABLES) && trio.ready());
    }

    private void beat() {
        if (node.loop().nanos() - beatNanos < BEAT_NANOS) return;
        beatNanos = node.loop().nanos();
        for (NodeId member : members())
            if (!member.equals(node.channel().self())) node.channel().send(member, MessageKind.WRITER_BEAT);
    }

    private boolean isFirstMember() {
        return members().getFirst().equals(node.channel().self());
    }

    private List<NodeId> members() {
        return Objects.requireNonNull(node.catalog().get())
                .topology()
                .trio(Topology.TABLES)
                .members();
    }

    private boolean isWanted() {
        return isAble() && (!taken.isEmpty() || node.loop().nanos() - wantedUntilNanos < 0);
    }

    /** Slow work gets its windows in advance, or a successor that a stall has brought in would have to begin it again, and again. */
    private long leadMillis() {
        long now = Objects.requireNonNull(term).trioMillis(), lead = 0;
        for (Taken each : taken.values()) {
            long age = now - each.request.latestMillis();
            if (age > SLOW_MILLIS || !each.request.isSmall())
                lead = Math.max(lead, Math.clamp(age, SLOW_MILLIS, MOST_LEAD_MILLIS));
        }
        return lead;
    }

    private void sendReady(NodeId to, long id, long sentNanos) {
        WriterTerm own = Objects.requireNonNull(term);
        long now = node.loop().nanos();
        wantedUntilNanos = now + IDLE_NANOS;
        long newest = own.takeNumbers(1), settled = newest;
        for (ChangeSession session : running) settled = Math.min(settled, session.firstNumber - 1);
        send(
                to,
                begin(id, Answer.READY)
                        .i64(sentNanos)
                        .i64(own.firstWindow())
                        .i64(newest)
                        .i64(own.isAlone() ? settled : -1)
                        .i64(own.trioMillis())
                        .i64(now));
    }

    /** The nodes of the requests that a term leaves undone find the next writer, which sees whether they were saved. */
    private void followTerm() {
        if (Objects.requireNonNull(term).isOver()) {
            term = null;
            running.forEach(ChangeSession::cancel);
            running.clear();
            waiting.clear();
            taken.clear();
            room.set(0);
            outcomes.clear();
        } else callers.values().forEach(Runnable::run);
        callers.clear();
    }

    private void take(ControlChannel.Message message) {
        take(message, ChangeRequest.read(message.body()));
    }

    private void take(ControlChannel.Message message, ChangeRequest request) {
        if (term == null
                || term.firstWindow() != request.term()
                || taken.containsKey(request.id())
                || outcomes.containsKey(request.id())
                || request.deadlineNanos() - node.loop().nanos() < 0) return;
        Catalog catalog = Objects.requireNonNull(node.catalog().get());
        // The message has made this node fetch the newer one, which may have the table.
        if (catalog.version() < message.version()) {
            node.loop().schedule(CATALOG_NANOS, () -> take(message, request));
            return;
        }
        KeyedTable table = catalog.keyedTables().stream()
                .filter(keyed -> keyed.stream().equals(request.stream()))
                .findFirst()
                .orElse(null);
        if (table == null) answer(message.from(), request, ChangeOutcome.refused(503, TrioChecks.DROPPED));
        else if (problemWith(request, table, term) instanceof String problem)
            answer(message.from(), request, ChangeSession.stale(table, request, problem));
        else if (waiting.size() >= MOST_WAITING || !room.tryTakeOrAlone(request.statements().length))
            answer(message.from(), request, ChangeOutcome.refused(429, TableAccess.TOO_MANY));
        else {
            var added = new Taken(message.from(), message.version(), table, request);
            taken.put(request.id(), added);
            wantedUntilNanos = node.loop().nanos() + IDLE_NANOS;
            term.onceHeld(Windows.of(term.trioMillis() + leadMillis()), () -> {});
            waiting.add(added);
            next();
        }
    }

    private static @Nullable String problemWith(ChangeRequest request, KeyedTable table, WriterTerm term) {
        long from = Math.max(request.sent().firstWindow(), table.table().firstWindow());
        if (from < Windows.of(term.trioMillis()) - MOST_AGE_WINDOWS) return "over two minutes have passed";
        return request.sent().version().orElse(0) > term.takeNumbers(1) ? "this cluster never gave it out" : null;
    }

    private void next() {
        if (term == null) return;
        dropUnfit();
        // An admin's turn excludes all others on its table, and a tenant's only its own and the admins'.
        var tenantsAhead = new HashMap<String, HashSet<@Nullable String>>();
        for (ChangeSession session : running)
            tenantsAhead
                    .computeIfAbsent(session.table.stream(), _ -> new HashSet<>())
                    .add(session.requests.getFirst().tenantName());
        for (int i = 0; i < waiting.size() && running.size() < MOST_AT_ONCE; i++) {
            ChangeRequest request = waiting.get(i).request;
            var ahead = tenantsAhead.computeIfAbsent(request.stream(), _ -> new HashSet<>());
            boolean isFree = request.tenant() == null
                    ? ahead.isEmpty()
                    : !ahead.contains(null) && !ahead.contains(request.tenantName());
            ahead.add(request.tenantName());
            boolean hasRoom = !holdsATable(request)
                    || running.stream().noneMatch(session -> holdsATable(session.requests.getFirst()));
            if (isFree && hasRoom) begin(term, i--);
        }
    }

    private static boolean holdsATable(ChangeRequest request) {
        return request.tenant() == null && (request.readsRows() || !request.isSmall());
    }

    /** A request whose node had missed a revocation is forgotten. That node checks its token, and sends it again. */
    private void dropUnfit() {
        long least = node.loop().nanos() + LEAST_TIME_NANOS;
        for (Taken each : List.copyOf(waiting)) {
            boolean isLate = each.request.deadlineNanos() - least < 0;
            if (!isLate && each.catalogVersion >= node.revokedInVersion().getAsLong()) continue;
            waiting.remove(each);
            release(each);
            if (isLate)
                answer(
                        each.from,
                        each.request,
                        ChangeOutcome.refused(
                                503, "the request waited too long for its turn; nothing was changed, so try again"));
        }
    }

    /** The requests of a batch share its date, so they must have arrived together. */
    private void begin(WriterTerm own, int index) {
        Taken first = waiting.remove(index);
        var group = new ArrayList<>(List.of(first));
        long earliest = first.request.sent().earliestMillis(), latest = first.request.latestMillis();
        for (int i = index; i < waiting.size() && first.request.isSmall(); i++) {
            ChangeRequest other = waiting.get(i).request;
            if (!other.stream().equals(first.request.stream())
                    || !Objects.equals(other.tenantName(), first.request.tenantName())) continue;
            earliest = Math.min(earliest, other.sent().earliestMillis());
            latest = Math.max(latest, other.latestMillis());
            if (!other.isSmall()
                    || (other.readsRows() && !first.request.readsRows())
                    || latest - earliest >= LaterChanges.CONCURRENT_MILLIS) break;
            group.add(waiting.remove(i--));
        }
        List<ChangeRequest> requests = group.stream().map(each -> each.request).toList();
        running.add(new ChangeSession(node, tenantReads, checks, own, first.table, requests, made -> {
            running.removeIf(session -> session.requests.getFirst().id() == first.request.id());
            for (int i = 0; i < group.size(); i++) {
                release(group.get(i));
                answer(group.get(i).from, requests.get(i), made.get(i));
            }
            node.loop().defer(this::next);
        }));
    }

    private void release(Taken done) {
        taken.remove(done.request.id());
        room.add(-done.request.statements().length);
    }

    private void answer(NodeId to, ChangeRequest request, ChangeOutcome outcome) {
        long id = request.id();
        outcomes.put(id, outcome);
        node.loop()
                .schedule(
                        Math.max(0, request.deadlineNanos() - node.loop().nanos()) + 1,
                        () -> outcomes.remove(id, outcome));
        sendDone(to, id, outcome);
    }

    private void sendDone(NodeId to, long id, ChangeOutcome outcome) {
        send(
                to,
                outcome.write(
                        begin(id, Answer.DONE).i64(Objects.requireNonNull(term).firstWindow())));
    }

    private WireWriter begin(long id, Answer answer) {
        return node.channel().start(MessageKind.WRITER_ANSWER).i64(id).varint(answer.ordinal());
    }

    private void send(NodeId to, WireWriter message) {
        node.channel().send(to, message);
    }
}
