package dev.braid.control.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.RestoreProblems;
import dev.braid.control.Control;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.table.Arrival;
import dev.braid.control.table.TableAccess;
import dev.braid.control.table.TableRoom;
import dev.braid.frame.Rows;
import dev.braid.operators.plan.TableChange;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Puts the rows of tables with a primary key into backups, and back. Each table gets its own time, so their number sets no limit. */
record TableBackups(ApiContext context, TableRequests.ToPlacer placer, PlanningQueue work, TableAccess access) {
    private static final long TABLE_NANOS = Seconds.nanos(30);

    /** How long this node may take to hear of a table that the placer has just restored. */
    private static final double CATALOG_SECONDS = 5;

    /** Adds every table's rows to a backup, and answers with it. */
    void backUp(Call call, ObjectNode backup) {
        backUp(
                call,
                backup,
                context.state().catalog().keyedTables().iterator(),
                TableRoom.mostBytes(context.loop().heap()));
    }

    private void backUp(Call call, ObjectNode backup, Iterator<KeyedTable> left, long roomBytes) {
        if (!left.hasNext()) {
            call.answer(backup);
            return;
        }
        if (roomBytes < 0)
            throw new Refusal(
                    422,
                    "the tables' rows are too many for one answer; `braid catalog backup` reads them table by table");
        KeyedTable table = left.next();
        access.read(
                table, call.caller(), call::isAwaited, context.loop().nanos() + TABLE_NANOS, whenDone(call, done -> {
                    byte[] rows = Objects.requireNonNull(done.rows());
                    backup.withArray("tables")
                            .add(TableRequests.describe(table)
                                    .putRawValue("rows", new RawValue(new String(rows, StandardCharsets.UTF_8))));
                    backUp(call, backup, left, roomBytes - rows.length);
                }));
    }

    /** The placer restores all but the rows, and gives the ids of the tables that may take them. */
    void restore(Call call) {
        work.run(call, () -> (ObjectNode) call.json(), backup -> {
            List<JsonNode> tables = ApiJson.items(backup, "tables");
            backup.remove("tables");
            Control.Request sent = call.request();
            var rest = new Control.Request(
                    sent.method(),
                    sent.path(),
                    sent.parameters(),
                    bytesOf(backup),
                    sent.caller(),
                    sent.allowed(),
                    sent.turn(),
                    sent.abandoned());
            placer.accept(
                    rest,
                    response -> call.attempt(() -> {
                        if (response.status() != 200) call.reply().accept(response);
                        else fillAll(call, tables.iterator(), (ObjectNode) ApiJson.parse(response.json()));
                    }));
        });
    }

    /** Takes the rows of one table of a backup whose SQL has been restored, or as many of them as fit in a request. */
    void restorePart(Call call) {
        boolean continues = "true".equals(call.parameter("continues"));
        fill(call, call.request().path().getLast(), call.request()::body, continues, call::answer);
    }

    private void fillAll(Call call, Iterator<JsonNode> left, ObjectNode answer) {
        while (left.hasNext()) {
            JsonNode saved = left.next();
            String name = saved.path("table").asText();
            if (!(answer.path("table_ids").path(name).textValue() instanceof String id)) {
                answer.withArray("problems").add(RestoreProblems.tableLeftOut(name));
                continue;
            }
            fill(call, id, () -> bytesOf(saved.path("rows")), false, change -> {
                answer.withArray("changes").add(change);
                answer.set("from_window", change.get("from_window"));
                int leftOut = change.path("left_out").asInt();
                if (leftOut > 0) answer.withArray("problems").add(RestoreProblems.rowsLeftOut(name, leftOut));
                fillAll(call, left, answer);
            });
            return;
        }
        call.answer(answer);
    }

    private void fill(Call call, String id, Supplier<byte[]> json, boolean continues, Consumer<ObjectNode> then) {
        context.await(call, () -> withId(id).isPresent(), CATALOG_SECONDS, () -> {
            KeyedTable table = withId(id)
                    .orElseThrow(() -> new Refusal(409, "no table here has the id " + id + "; run the restore again"));
            work.run(
                    call,
                    () -> TableRequests.parse(json.get(), table),
                    rows -> fill(call, table, rows, continues, then));
        });
    }

    /** It replaces no row, so it needn't be dated by when its request arrived. */
    private void fill(Call call, KeyedTable table, Rows rows, boolean continues, Consumer<ObjectNode> then) {
        long now = context.loop().nanos();
        List<TableChange> changes = List.of(new TableChange.Compare(rows), new TableChange.Fill(rows, continues));
        access.change(
                table,
                changes,
                call.caller(),
                call.request().allowed(),
                call.request().body().length,
                Arrival.at(now),
                now + TABLE_NANOS,
                whenDone(call, done -> {
                    int inserted = done.counts().getLast();
                    then.accept(ApiJson.object()
                            .put("table", table.name())
                            .put("inserted", inserted)
                            .put("deleted", 0)
                            .put("left_out", done.counts().getFirst() - inserted)
                            .put("from_window", done.fromWindow()));
                }));
    }

    private Optional<KeyedTable> withId(String id) {
        return context.state().catalog().keyedTables().stream()
                .filter(table -> table.stream().equals(id))
                .findFirst();
    }

    private static byte[] bytesOf(JsonNode json) {
        return json.toString().getBytes(StandardCharsets.UTF_8);
    }

    private static Consumer<TableAccess.Outcome> whenDone(Call call, Consumer<TableAccess.Done> then) {
        return outcome -> call.attempt(() -> {
            switch (outcome) {
                case TableAccess.Refused(Refusal refusal) -> throw refusal;
                case TableAccess.Done done -> then.accept(done);
            }
        });
    }
}
