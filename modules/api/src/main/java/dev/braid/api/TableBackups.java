package dev.braid.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.RestoreProblems;
import dev.braid.catalog.RestoreSteps;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.Rows;
import dev.braid.operators.plan.TableChange;
import dev.braid.tables.Arrival;
import dev.braid.tables.TableAccess;
import dev.braid.tables.TableRoom;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Puts the rows of tables with a primary key into backups, and back. Each table gets its own time, so their number sets no limit. */
record TableBackups(ControlParts context, TableRequests.ToPlacer placer, PlanningQueue work, TableAccess access) {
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
        access.reads.read(
                table,
                call.caller(),
                call::isAwaited,
                context.loop().nanos() + TABLE_NANOS,
                rows -> call.attempt(() -> {
                    backup.withArray("tables")
                            .add(TableRequests.describe(table)
                                    .putRawValue("rows", new RawValue(new String(rows, StandardCharsets.UTF_8))));
                    backUp(call, backup, left, roomBytes - rows.length);
                }),
                call::refuse);
    }

    /** The placer restores all but the rows, in {@linkplain RestoreSteps steps}, and gives the ids of the tables that may take them. */
    void restore(Call call) {
        work.run(call, () -> (ObjectNode) call.json(), backup -> {
            List<JsonNode> tables = ApiJson.items(backup, "tables");
            backup.remove("tables");
            Map<String, String> asked = call.request().parameters();
            if (tables.isEmpty()) restoreSql(call, backup, asked, call::answer);
            else
                restoreSql(
                        call,
                        backup,
                        Map.of("without_queries", "true"),
                        first -> fillAll(call, tables.iterator(), first.without("problems"), () -> {
                            backup.set(RestoreSteps.RESTORED, first.remove(RestoreSteps.RESTORED));
                            backup.put(
                                    RestoreSteps.FILLED_FROM,
                                    first.path("from_window").asLong());
                            restoreSql(call, backup, asked, last -> {
                                last.withArray("problems").addAll(first.withArray("problems"));
                                call.answer(first.setAll(last));
                            });
                        }));
        });
    }

    private void restoreSql(Call call, ObjectNode backup, Map<String, String> parameters, Consumer<ObjectNode> then) {
        Api.Request sent = call.request();
        var rest = new Api.Request(
                sent.method(),
                sent.path(),
                parameters,
                bytesOf(backup),
                sent.caller(),
                sent.allowed(),
                sent.turn(),
                sent.abandoned());
        placer.accept(
                rest,
                response -> call.attempt(() -> {
                    if (response.status() != 200) call.reply().accept(response);
                    else then.accept((ObjectNode) ApiJson.parse(response.json()));
                }));
    }

    /** Takes the rows of one table of a backup whose SQL has been restored, or as many of them as fit in a request. */
    void restorePart(Call call) {
        boolean continues = "true".equals(call.parameter("continues"));
        fill(call, call.request().path().getLast(), call.request()::body, continues, call::answer);
    }

    private void fillAll(Call call, Iterator<JsonNode> left, ObjectNode answer, Runnable then) {
        while (left.hasNext()) {
            JsonNode saved = left.next();
            String name = saved.path("table").asText();
            if (!(answer.path("table_ids").path(name).textValue() instanceof String id)) {
                answer.withArray("problems").add(RestoreProblems.tableLeftOut(name));
                continue;
            }
            fill(call, id, () -> bytesOf(saved.path("rows")), false, change -> {
                answer.withArray("changes").add(change);
                answer.put(
                        "from_window",
                        Math.max(
                                answer.path("from_window").asLong(),
                                change.path("from_window").asLong()));
                int leftOut = change.path("left_out").asInt();
                if (leftOut > 0) answer.withArray("problems").add(RestoreProblems.rowsLeftOut(name, leftOut));
                fillAll(call, left, answer, then);
            });
            return;
        }
        then.run();
    }

    private void fill(Call call, String id, Supplier<byte[]> json, boolean continues, Consumer<ObjectNode> then) {
        call.await(() -> withId(id).isPresent(), CATALOG_SECONDS, () -> {
            KeyedTable table = withId(id)
                    .orElseThrow(() -> new Refusal(409, "no table here has the id " + id + "; run the restore again"));
            work.run(
                    call,
                    () -> TableRequests.parse(json.get(), table),
                    rows -> fill(call, table, rows, continues, then));
        });
    }

    private void fill(Call call, KeyedTable table, Rows rows, boolean continues, Consumer<ObjectNode> then) {
        long now = context.loop().nanos();
        var own =
                new Call(context, call.id(), call.request(), call.reply(), new Arrival(now, now, 0), now + TABLE_NANOS);
        access.change(
                table,
                List.of(new TableChange.Fill(rows, continues)),
                own.sender(),
                outcome -> call.attempt(() -> {
                    if (outcome.refusal() instanceof Refusal refusal) throw refusal;
                    int count = outcome.counts().getFirst();
                    then.accept(ApiJson.object()
                            .put("table", table.name())
                            .put("inserted", Math.max(0, count))
                            .put("deleted", 0)
                            .put("left_out", Math.max(0, -count))
                            .put("from_window", outcome.fromWindow()));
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
}
