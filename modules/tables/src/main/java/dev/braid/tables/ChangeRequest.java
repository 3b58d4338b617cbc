package dev.braid.tables;

import dev.braid.control.catalog.Fields;
import dev.braid.control.catalog.Smile;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.TableChange;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.LaterChanges;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A request's changes to one table, as its node hands them to the {@link TableWriter}.
 *
 * @param term only the one with this first window may make them
 * @param latestMillis by when it had reached its node, on the trio's clock
 * @param deadlineNanos on the writer's clock
 * @param readsRows whether its statements need more of the table than its newest changes
 * @param statements as {@link #encode} gives them
 */
record ChangeRequest(
        long term,
        String stream,
        Caller.@Nullable Tenant tenant,
        LaterChanges.Sent sent,
        long latestMillis,
        long deadlineNanos,
        boolean readsRows,
        byte[] statements) {
    /** Larger requests are saved alone, and travel behind live frames. */
    static final int SMALL_BYTES = 16 << 10;

    private static final int INSERT = 0, FILL = 1, DELETE = 2, DELETE_KEY = 3, SWAP = 4;

    long id() {
        return sent.writer();
    }

    boolean isSmall() {
        return statements.length <= SMALL_BYTES;
    }

    @Nullable
    String tenantName() {
        return tenant == null ? null : tenant.name();
    }

    WireWriter write(WireWriter out) {
        out.i64(term).text(stream);
        Fields.writeOptional(out, tenant, (_, own) -> out.text(own.name()).varint(own.mostRows()));
        out.i64(sent.writer()).i64(sent.version().orElse(-1)).i64(sent.earliestMillis());
        return out.i64(latestMillis).i64(deadlineNanos).bool(readsRows).bytes(statements);
    }

    static ChangeRequest read(WireReader in) {
        return new ChangeRequest(
                in.i64(),
                in.text(),
                Fields.readOptional(in, _ -> new Caller.Tenant(in.text(), Fields.readInt(in), _ -> {})),
                new LaterChanges.Sent(in.i64(), readVersion(in), in.i64()),
                in.i64(),
                in.i64(),
                in.bool(),
                in.bytes());
    }

    private static OptionalLong readVersion(WireReader in) {
        long version = in.i64();
        return version < 0 ? OptionalLong.empty() : OptionalLong.of(version);
    }

    static byte[] encode(List<TableChange> changes) {
        return new WireWriter()
                .list(changes, (out, change) -> {
                    switch (change) {
                        case TableChange.Insert(Rows rows) -> write(out.u8(INSERT), rows);
                        case TableChange.Fill(Rows rows, boolean continues) ->
                            write(out.u8(FILL), rows).bool(continues);
                        case TableChange.Delete(QueryPlan selection) ->
                            out.u8(DELETE).bytes(Smile.write(selection));
                        case TableChange.DeleteKey(Rows key) -> write(out.u8(DELETE_KEY), key);
                        case TableChange.Swap(Rows before, Rows after) -> write(write(out.u8(SWAP), before), after);
                    }
                })
                .toBytes();
    }

    /** Not for the loop. */
    List<TableChange> decode(TableDefinition table) {
        return new WireReader(statements).list(in -> switch (in.u8()) {
            case INSERT -> new TableChange.Insert(readRows(in, table));
            case FILL -> new TableChange.Fill(readRows(in, table), in.bool());
            case DELETE -> new TableChange.Delete(Smile.read(in.bytes(), QueryPlan.class));
            case DELETE_KEY -> new TableChange.DeleteKey(readRows(in, table));
            case SWAP -> new TableChange.Swap(readRows(in, table), readRows(in, table));
            default -> throw new MalformedException("a change is of no known kind");
        });
    }

    private static WireWriter write(WireWriter out, Rows rows) {
        return out.bytes(Batch.of("", 0, 1, true, rows).bytes());
    }

    private static Rows readRows(WireReader in, TableDefinition table) {
        var rows = new Rows(table.columns());
        Batch.decode(in.bytes()).appendTo(rows);
        return rows;
    }
}
