package dev.braid.tables;

import dev.braid.catalog.KeyedTable;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.JsonRows;
import dev.braid.operators.QueryLimitException;
import dev.braid.platform.Loop;
import dev.braid.sql.TableEdit;
import dev.braid.sql.TableView;
import dev.braid.sql.TenantView;
import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the reads of tables with a primary key at the node that took them. Those that may hold a whole table take turns. */
public final class TableReads {
    private static final int MOST_WAITING = 256;

    /** They have no quota, and each has a turn of its own. */
    private static final int MOST_WAITING_WHOLE = 64;

    private static final int MOST_AT_ONCE = 32;
    private static final long LEAST_TIME_NANOS = Seconds.nanos(3);

    /** A read can take minutes, but keeps others waiting only for this long. */
    private static final long TURN_NANOS = Seconds.nanos(6);

    private record Read(
            KeyedTable table,
            Caller caller,
            BooleanSupplier isWanted,
            long deadlineNanos,
            Consumer<byte[]> reply,
            Consumer<Refusal> refused) {
        /** The tenant whose part of the table is all that it needs. */
        @Nullable
        String soleTenant() {
            return caller.tenant() instanceof Caller.Tenant tenant
                            && table.definition().hasTenantInKey()
                    ? tenant.name()
                    : null;
        }

        boolean goesWith(Read other) {
            return caller.tenant() != null
                    && other.caller.tenant() != null
                    && table.table().equals(other.table.table())
                    && Objects.equals(soleTenant(), other.soleTenant());
        }
    }

    private final TableAccess.Parts node;
    private final TenantReads tenantReads;
    private final TrioChecks checks;
    private final List<Read> waiting = new ArrayList<>();
    private final List<Session> running = new ArrayList<>();

    TableReads(TableAccess.Parts node, TenantReads tenantReads, TrioChecks checks) {
        this.node = node;
        this.tenantReads = tenantReads;
        this.checks = checks;
    }

    /** Gives a JSON array of the rows, after every change that was acknowledged before. None begins after the deadline. */
    public void read(
            KeyedTable table,
            Caller caller,
            BooleanSupplier isWanted,
            long deadlineNanos,
            Consumer<byte[]> reply,
            Consumer<Refusal> refused) {
        long whole =
                waiting.stream().filter(read -> read.caller().tenant() == null).count();
        if (waiting.size() >= MOST_WAITING || (caller.tenant() == null && whole >= MOST_WAITING_WHOLE)) {
            refused.accept(new Refusal(429, "too many reads of tables are waiting here; try again shortly"));
            return;
        }
        var read = new Read(table, caller, isWanted, deadlineNanos, reply, refused);
        waiting.add(read);
        next();
        if (waiting.contains(read))
            node.loop().schedule(Math.max(0, deadlineNanos - node.loop().nanos()), this::next);
    }

    private void next() {
        long least = node.loop().nanos() + LEAST_TIME_NANOS;
        for (Read read : List.copyOf(waiting))
            if (read.deadlineNanos() - least < 0 && waiting.remove(read))
                read.refused().accept(new Refusal(503, "the read waited too long for its turn; try again"));
        for (Session session : List.copyOf(running))
            if (session.isOverdue && waiting.stream().anyMatch(read -> read.soleTenant() == null))
                session.end(refusals(
                        session.group,
                        new Refusal(503, "this slow read gave way to other requests; try again, or ask another node")));
        while (waiting.stream().filter(this::mayBegin).findFirst().orElse(null) instanceof Read first) {
            waiting.remove(first);
            var group = new ArrayList<>(List.of(first));
            waiting.stream().filter(first::goesWith).forEach(group::add);
            waiting.removeIf(first::goesWith);
            running.add(new Session(group));
        }
    }

    private boolean mayBegin(Read read) {
        return (read.soleTenant() == null || running.size() < MOST_AT_ONCE)
                && running.stream().noneMatch(session -> Objects.equals(session.tenant, read.soleTenant()));
    }

    private static Runnable refusals(List<Read> group, Refusal refusal) {
        return () -> group.forEach(read -> read.refused().accept(refusal));
    }

    private final class Session {
        final List<Read> group;
        final @Nullable String tenant;
        private final KeyedTable table;
        private final Patience patience;
        private final TableReading reading;
        private final TrioChecks.Check check;
        private final Loop.Timer turn;

        /** It then goes on only while nobody waits, since it may be filling the link. */
        boolean isOverdue;

        Session(List<Read> group) {
            this.group = group;
            table = group.getFirst().table();
            tenant = group.getFirst().soleTenant();
            patience = Patience.whileProgressing(
                    node.loop(),
                    Patience.LONGEST_READ_NANOS,
                    () -> group.stream().anyMatch(read -> read.isWanted().getAsBoolean()),
                    this::giveUp);
            check = checks.check(table, this::fail);
            reading = new TableReading(
                    node,
                    tenantReads,
                    new TableReading.Need(table, tenant, true, Long.MAX_VALUE, 0),
                    patience,
                    (edit, _) -> render(edit),
                    this::fail);
            turn = node.loop().schedule(TURN_NANOS, () -> {
                isOverdue = tenant == null;
                next();
            });
        }

        private Runnable render(TableEdit edit) {
            List<Runnable> answers = group.stream()
                    .map(read -> read.caller().payFor(node.loop(), () -> answer(read, edit)))
                    .toList();
            return () -> {
                reading.trouble = TrioChecks.TROUBLE;
                check.onceSound(() -> end(() -> answers.forEach(Runnable::run)));
            };
        }

        private Runnable answer(Read read, TableEdit edit) {
            TableView view = read.caller().tenant() instanceof Caller.Tenant own
                    ? new TenantView(edit, own.name(), own.mostRows())
                    : edit;
            try {
                byte[] rows = JsonRows.array(view.rows());
                return () -> read.reply().accept(rows);
            } catch (QueryLimitException | MalformedException e) {
                return refusals(List.of(read), unreadable(422, e.getMessage()));
            }
        }

        private void giveUp() {
            end(refusals(
                    group,
                    new Refusal(
                            503,
                            "the trio that keeps " + table.name() + " failed, since " + reading.trouble
                                    + ". See `braid status`, and try again")));
        }

        private void fail(Refusal reason) {
            end(refusals(group, unreadable(reason.status(), reason.getMessage())));
        }

        private Refusal unreadable(int status, @Nullable String reason) {
            return new Refusal(status, table.name() + " can't be read: " + reason);
        }

        void end(Runnable answers) {
            if (!running.remove(this)) return;
            patience.cancel();
            reading.cancel();
            check.cancel();
            turn.cancel();
            answers.run();
            node.loop().defer(TableReads.this::next);
        }
    }
}
