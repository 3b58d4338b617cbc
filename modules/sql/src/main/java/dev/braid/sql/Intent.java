package dev.braid.sql;

import dev.braid.frame.Batch;
import dev.braid.frame.OneOff;
import dev.braid.frame.Rows;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says that a writer is about to insert rows, or to delete them by a condition. No number can order those two, so each must see the other.
 * It is saved in the last window that the changes may have, as a deletion with no key, and lapses when that is sealed.
 * See journal/order-of-changes.md.
 *
 * @param earliestMillis when its request can have arrived
 * @param replaces whether it deletes all rows, and inserts others
 * @param tenant whose rows it concerns, or null for anyone's
 * @param rows all that its writer will insert, or null if it doesn't say
 */
public record Intent(
        long writer,
        long earliestMillis,
        long doubtMillis,
        boolean inserts,
        boolean deletes,
        boolean replaces,
        @Nullable String tenant,
        @Nullable Rows rows) {
    /** Requests that arrive a second apart keep their order, if neither's date is further off than this. */
    public static final long MOST_ERROR_MILLIS = (1000 - ChangeOrder.CONCURRENT_MILLIS) / 2;

    private static final String SOURCE = "intent", END_SOURCE = "intent-end";
    private static final long INSERTS = 1, DELETES = 2, OF_ITS_TENANT = 4, REPLACES = 16;

    /** One of the rows, as a deletion that every change to its key beats. */
    private static final long PREVIEW = 8;

    /** Whether this is a deletion that is also meant for the other's rows. */
    public boolean comesAfter(Intent other) {
        return deletes
                && other.inserts
                && writer != other.writer
                && (other.tenant == null || concerns(other.tenant))
                && earliestMillis + doubtMillis - other.earliestMillis >= ChangeOrder.CONCURRENT_MILLIS;
    }

    /** Whether the rows of both would remain if neither saw the other's. */
    public boolean rivals(Intent other) {
        return replaces && other.replaces && writer != other.writer && (other.tenant == null || concerns(other.tenant));
    }

    public boolean concerns(String someTenant) {
        return tenant == null || tenant.equals(someTenant);
    }

    /** They must have one writer. */
    public static Batch batchOf(List<Intent> intents, TableDefinition table, long window) {
        var rows = new Rows(table.changes());
        for (Intent intent : intents) {
            long kind = (intent.inserts ? INSERTS : 0)
                    | (intent.deletes ? DELETES : 0)
                    | (intent.replaces ? REPLACES : 0)
                    | (intent.tenant == null ? 0 : OF_ITS_TENANT);
            ChangeOrder.addKeyless(rows, table, window, intent.doubtMillis, kind, intent.tenant);
        }
        if (intents.getFirst().rows instanceof Rows previews) addPreviews(previews, window, rows);
        return batch(SOURCE, new Digest(intents.getFirst().writer, intents.getFirst().earliestMillis), window, rows);
    }

    private static void addPreviews(Rows previews, long window, Rows changes) {
        long[] head = {Windows.startMillis(window), ChangeOrder.TRACE_NUMBER, 0, PREVIEW, 0};
        for (int row = 0; row < previews.size(); row++)
            for (int column = 0; column < changes.schema().size(); column++)
                if (column < head.length) changes.longs(column).add(head[column]);
                else changes.column(column).addFrom(previews.column(column - head.length), row);
    }

    private static @Nullable Rows previewsIn(Rows changes, TableDefinition table) {
        var previews = new Rows(table.columns());
        for (int row = 0; row < changes.size(); row++)
            for (int column = 0; column < table.columns().size() && isPreview(changes, row); column++)
                previews.column(column).addFrom(changes.column(TableDefinition.FIRST_COLUMN + column), row);
        return previews.size() == 0 ? null : previews;
    }

    private static boolean isPreview(Rows changes, int row) {
        return changes.longs(KeyClaims.STEP).get(row) == PREVIEW;
    }

    /** Lets a writer's intents up to {@code window} lapse with an earlier one. */
    public static Batch endOf(long writer, long lapsesWith, TableDefinition table, long window) {
        var rows = new Rows(table.changes());
        ChangeOrder.addKeyless(rows, table, window, 0, 0, null);
        return batch(END_SOURCE, new Digest(writer, lapsesWith), window, rows);
    }

    private static Batch batch(String source, Digest id, long window, Rows rows) {
        long start = Windows.startMillis(window);
        return Batch.of(source, start, start + 1, true, rows).asOneOff(new OneOff(OneOff.Timing.GIVEN, id));
    }

    /** False for the batches that this class makes. */
    public static boolean isEdit(Batch batch) {
        return batch.source().equals(TableEdit.SOURCE);
    }

    /** Those of a reading whose changes it lacks, and that may yet be saved. */
    public static List<Intent> underWay(TableDefinition table, List<Batch> saved, long sealedBefore) {
        var ended = new HashSet<Long>();
        for (Batch batch : saved)
            if (isEdit(batch)
                    ? idOf(batch).low() != TableEdit.DATE_OF_CLAIMS
                    : batch.source().equals(END_SOURCE) && idOf(batch).low() < sealedBefore)
                ended.add(idOf(batch).high());

        var intents = new LinkedHashSet<Intent>();
        for (Batch batch : saved) {
            Digest id = idOf(batch);
            if (!batch.source().equals(SOURCE) || Windows.of(batch.from()) < sealedBefore || ended.contains(id.high()))
                continue;
            var rows = new Rows(table.changes());
            batch.appendTo(rows);
            Rows previews = previewsIn(rows, table);
            for (int row = 0; row < rows.size(); row++)
                if (!isPreview(rows, row)) intents.add(of(id, rows, row, table, previews));
        }
        return List.copyOf(intents);
    }

    private static Digest idOf(Batch batch) {
        return Objects.requireNonNull(batch.oneOff()).id();
    }

    private static Intent of(Digest id, Rows rows, int row, TableDefinition table, @Nullable Rows previews) {
        long kind = rows.longs(KeyClaims.STEP).get(row);
        return new Intent(
                id.high(),
                id.low(),
                rows.longs(KeyClaims.WRITER).get(row),
                (kind & INSERTS) != 0,
                (kind & DELETES) != 0,
                (kind & REPLACES) != 0,
                (kind & OF_ITS_TENANT) == 0 ? null : ChangeOrder.tenantOf(table, rows, row),
                previews);
    }

    /** For a tenant's reading, so without the rows. */
    public void write(WireWriter out) {
        out.i64(writer).i64(earliestMillis).varint(doubtMillis);
        out.bool(inserts).bool(deletes).bool(replaces).bool(tenant != null);
        if (tenant != null) out.text(tenant);
    }

    public static Intent read(WireReader in) {
        return new Intent(
                in.i64(), in.i64(), in.varint(), in.bool(), in.bool(), in.bool(), in.bool() ? in.text() : null, null);
    }
}
