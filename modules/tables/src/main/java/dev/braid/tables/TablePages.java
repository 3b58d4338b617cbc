package dev.braid.tables;

import dev.braid.catalog.KeyedTable;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.JsonRows;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.plan.KeyRange;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.sql.TableRanges;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a table that is too large for one answer in pages. All show it as of one window, so any node can give any of them. */
public final class TablePages {
    private static final long KEEP_NANOS = Seconds.nanos(10);

    /** Names a page. */
    public record Cursor(long table, long window, KeyRange range) {
        private static final Pattern TEXT = Pattern.compile("([0-9]{1,18})-([0-9]{1,12})-([0-9]{1,5})-([0-9]{1,5})");

        public static Cursor parse(String text, KeyedTable table) {
            Matcher parts = TEXT.matcher(text);
            if (!parts.matches() || Integer.parseInt(parts.group(3)) >= Integer.parseInt(parts.group(4)))
                throw new Refusal(400, "page must be first, or an answer's next_page");
            long window = Long.parseLong(parts.group(2));
            if (Long.parseLong(parts.group(1)) != idOf(table)
                    || window <= table.table().firstWindow())
                throw new Refusal(409, "that page is of another table; begin with the first again");
            return new Cursor(
                    idOf(table),
                    window,
                    new KeyRange(Integer.parseInt(parts.group(3)), Integer.parseInt(parts.group(4))));
        }

        @Override
        public String toString() {
            return table + "-" + window + "-" + range.slice() + "-" + range.slices();
        }

        private @Nullable Cursor next() {
            int slice = range.slice() + 1;
            return slice == range.slices() ? null : new Cursor(table, window, new KeyRange(slice, range.slices()));
        }

        private static long idOf(KeyedTable table) {
            return Digest.of(table.stream()).low() >>> 8;
        }
    }

    private record Fetched(long table, TableRanges ranges) {}

    private final TableAccess.Parts node;
    private final Heap.Room keptRoom;

    /** For the next page. */
    private @Nullable Fetched kept;

    private Loop.Timer expiry = () -> {};
    private boolean isReading;

    TablePages(TableAccess.Parts node) {
        this.node = node;
        keptRoom = node.loop().heap().room(HeapUse.FETCHED_TABLES);
    }

    /** Names the first page of the table as it is after every acknowledged change. */
    public void begin(KeyedTable table, BooleanSupplier isWanted, Consumer<Cursor> reply, Consumer<Refusal> refused) {
        var reading = new Reading(table, isWanted, refused);
        reading.cancel = new OpenChanges(
                node,
                table,
                Long.MAX_VALUE,
                0,
                _ -> {},
                reading.patience::progressed,
                changes -> reading.read(changes.window() + 1, ranges -> {
                    try (var room = new TableRoom(node.loop().heap(), ranges.parts())) {
                        var first = new Cursor(
                                Cursor.idOf(table), ranges.window(), new KeyRange(0, ranges.countFor(room.bytes())));
                        return () -> reply.accept(first);
                    }
                }))::cancel;
    }

    /** Gives a JSON array of rows, and the next page unless that was the last. */
    public void read(
            KeyedTable table,
            Cursor page,
            BooleanSupplier isWanted,
            BiConsumer<byte[], @Nullable Cursor> reply,
            Consumer<Refusal> refused) {
        new Reading(table, isWanted, refused).read(page.window(), ranges -> {
            try (var room = new TableRoom(node.loop().heap(), ranges.parts())) {
                byte[] rows = JsonRows.array(ranges.rows(page.range(), room.bytes()));
                return () -> reply.accept(rows, page.next());
            }
        });
    }

    private void keep(@Nullable Fetched fetched) {
        kept = fetched;
        keptRoom.set(
                fetched == null
                        ? 0
                        : fetched.ranges().parts().stream()
                                .mapToLong(part -> part.length)
                                .sum());
        expiry.cancel();
        if (fetched != null) expiry = node.loop().schedule(KEEP_NANOS, () -> keep(null));
    }

    /** One at a time, since each has the whole table's frames. */
    private final class Reading {
        private final KeyedTable table;
        private final Consumer<Refusal> refused;
        private final Patience patience;
        private Runnable cancel = () -> {};

        Reading(KeyedTable table, BooleanSupplier isWanted, Consumer<Refusal> refused) {
            if (isReading) throw new Refusal(429, "this node is reading another page of a table; try again shortly");
            isReading = true;
            this.table = table;
            this.refused = refused;
            patience = Patience.whileProgressing(node.loop(), Patience.LONGEST_READ_NANOS, isWanted, this::giveUp);
        }

        /** The work gives the step to take on the loop. */
        void read(long window, Function<TableRanges, Runnable> work) {
            if (kept != null
                    && kept.table() == Cursor.idOf(table)
                    && kept.ranges().window() == window) compute(kept, work);
            else {
                keep(null);
                cancel = node.replicas()
                        .fetchTable(
                                table.table(),
                                window,
                                patience::progressed,
                                reason -> refuse(table.name() + " can't be read: " + reason),
                                parts -> {
                                    if (parts == null) giveUp();
                                    else
                                        compute(
                                                new Fetched(
                                                        Cursor.idOf(table),
                                                        new TableRanges(table.definition(), window, parts)),
                                                work);
                                });
            }
        }

        private void compute(Fetched fetched, Function<TableRanges, Runnable> work) {
            patience.cancel();
            keep(fetched);
            expiry.cancel();
            node.loop()
                    .<Runnable>offload(
                            Loop.Priority.QUERY,
                            () -> {
                                try {
                                    return work.apply(fetched.ranges());
                                } catch (QueryLimitException | MalformedException e) {
                                    return () -> refused.accept(
                                            new Refusal(422, table.name() + " can't be read: " + e.getMessage()));
                                }
                            },
                            step -> {
                                isReading = false;
                                keep(fetched);
                                step.run();
                            });
        }

        private void giveUp() {
            refuse("no member of its trio gives " + table.name()
                    + " as of that page's window. See `braid status`, and begin again");
        }

        private void refuse(String reason) {
            patience.cancel();
            cancel.run();
            isReading = false;
            refused.accept(new Refusal(503, reason));
        }
    }
}
