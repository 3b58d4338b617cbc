package dev.braid.operators.plan;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table with a primary key, which statements change. It is the LATEST of a stream of its own, whose rows are {@linkplain #changes() changes}.
 *
 * @param key the indexes of its key's columns
 * @param plan gives its rows, each followed by its {@link #ORDER}
 */
public record TableDefinition(
        String name, Schema columns, List<Integer> key, QueryPlan plan, TenantAccess tenantAccess) {
    /** What a tenant may do with its own rows, if the table has a tenant column. Stored by ordinal. */
    public enum TenantAccess {
        CHANGE,
        READ
    }

    /**
     * What decides between the changes of one key. The highest number counts, and then the least writer and step. Of two that have the same, as up to release 0.6 a deletion and
     * its row had, the one that is not live counts.
     */
    public static final List<Field> ORDER = List.of(
            new Field("#number", Type.BIGINT, false),
            new Field("#writer", Type.BIGINT, false),
            new Field("#step", Type.BIGINT, false));

    /** Where a change has its {@link #ORDER}, whether it is live, and the table's columns. Its time comes first. */
    public static final int NUMBER = 1, LIVE = 4, FIRST_COLUMN = 5;

    /** No change lands more than so many windows after the one in which it was numbered. */
    public static final long MOST_DELAY_WINDOWS = 600;

    /** A number begins with its window, so a writer need only look at the windows that are still open. */
    private static final int WINDOW_SHIFT = 30;

    private static final String STREAM_PREFIX = "#";

    /** The least number of a change that is made in a window. */
    public static long firstNumber(long window) {
        return window << WINDOW_SHIFT;
    }

    public static long windowOf(long number) {
        return number >> WINDOW_SHIFT;
    }

    /** What plans call a table's stream. No name in SQL can begin so. */
    public static String streamOf(String table) {
        return STREAM_PREFIX + table;
    }

    /** Null for any other stream. */
    public static @Nullable String tableOf(@Nullable String stream) {
        return stream != null && stream.startsWith(STREAM_PREFIX) ? stream.substring(STREAM_PREFIX.length()) : null;
    }

    /** A deletion has only its key. */
    public static Schema changesOf(Schema columns) {
        var fields = new ArrayList<>(List.of(new Field("ts", Type.TIMESTAMP, false)));
        fields.addAll(ORDER);
        fields.add(new Field("#live", Type.BOOLEAN, false));
        for (int column = 0; column < columns.size(); column++)
            fields.add(new Field("#" + column, columns.field(column).type(), true));
        return new Schema(List.copyOf(fields));
    }

    public boolean hasShapeOf(TableDefinition other) {
        return name.equals(other.name)
                && columns.equals(other.columns)
                && key.equals(other.key)
                && Objects.equals(tenantColumn(), other.tenantColumn())
                && tenantAccess == other.tenantAccess;
    }

    /** See {@link QueryOptions#tenantColumn}. */
    public @Nullable String tenantColumn() {
        return plan.options().tenantColumn();
    }

    public boolean hasTenantInKey() {
        return plan.tenantIndex().stream().anyMatch(key::contains);
    }

    /** Whether a tenant could insert a key that someone else has. Only a backup, a cluster file or an earlier release makes such a table. */
    public boolean hasContestedKeys() {
        return tenantColumn() != null && tenantAccess == TenantAccess.CHANGE && !hasTenantInKey();
    }

    /** Null if they can. */
    public @Nullable String whyTenantsCannotChange() {
        if (tenantAccess == TenantAccess.READ) return "tenants may only read it";
        return hasTenantInKey()
                ? null
                : "tenants may only read it until an admin makes it again with " + tenantColumn()
                        + " in its primary key";
    }

    public Schema changes() {
        return changesOf(columns);
    }
}
