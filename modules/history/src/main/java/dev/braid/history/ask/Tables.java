package dev.braid.history.ask;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.catalog.KeyedTable;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import dev.braid.history.store.SpoolWriter;
import dev.braid.history.store.StoredColumn;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.results.ResultWindow;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * Gives an engine the present rows of tables with a primary key.
 *
 * @param page the body of {@code GET /v1/tables/NAME/rows}, whatever its status
 */
public record Tables(Function<String, CompletableFuture<byte[]>> page) {
    private static final JsonFactory JSON = new JsonFactory();
    private static final Span ONE_WINDOW = new Span(0, 1);
    private static final int LINE_BYTES = 1 << 20;
    private static final long WAIT_SECONDS = 45;

    static Job.Relation withoutRows(KeyedTable table, Asker asker) {
        return relation(table, asker, List.of());
    }

    Job.Relation withRows(KeyedTable table, Asker asker, Scratch scratch) throws IOException, InterruptedException {
        Schema columns = table.definition().columns();
        Path draft = scratch.file("table");
        try (var out = new SpoolWriter(draft, columns)) {
            writeInLines(rowsOf(table), out);
            var piece = new Piece(ONE_WINDOW, 0, SpoolWriter.shapeOf(columns), out.finish(), Piece.Format.JSONL);
            return relation(
                    table,
                    asker,
                    List.of(Files.move(draft, scratch.file(piece.name())).toString()));
        } catch (Unanswered refusal) {
            // The reason may name nodes.
            throw asker.isTenant() ? unavailable(table, "ask again later") : refusal;
        }
    }

    /** An engine reads a line whole, and takes none that is longer than a window's. */
    private static void writeInLines(byte[] rows, SpoolWriter out) throws IOException {
        try (JsonParser in = JSON.createParser(rows)) {
            in.nextToken();
            for (in.nextToken(); in.hasToken(JsonToken.START_OBJECT); ) {
                int start = (int) in.currentTokenLocation().getByteOffset();
                int end;
                do end = (int) in.skipChildren().currentLocation().getByteOffset();
                while (in.nextToken() == JsonToken.START_OBJECT && end - start < LINE_BYTES);
                byte[] line = new WireWriter()
                        .u8('[')
                        .raw(rows, start, end - start)
                        .u8(']')
                        .toBytes();
                out.write(new ResultWindow(ONE_WINDOW.from(), 0, List.of(), line));
            }
        }
    }

    private byte[] rowsOf(KeyedTable table) throws IOException, InterruptedException {
        byte[] json;
        CompletableFuture<byte[]> answer = page.apply(table.name());
        try {
            json = answer.get(WAIT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException _) {
            throw unavailable(table, "the nodes that keep it gave no answer");
        } finally {
            answer.cancel(false);
        }
        try (JsonParser in = JSON.createParser(json)) {
            in.nextToken();
            while (in.nextFieldName() instanceof String field) {
                in.nextToken();
                if (field.equals("error")) throw unavailable(table, in.getText());
                int start = (int) in.currentTokenLocation().getByteOffset();
                in.skipChildren();
                if (field.equals("rows"))
                    return Arrays.copyOfRange(
                            json, start, (int) in.currentLocation().getByteOffset());
            }
        }
        throw unavailable(table, "its page has no rows");
    }

    private static Job.Relation relation(KeyedTable table, Asker asker, List<String> files) {
        List<StoredColumn> columns = StoredColumn.of(table.definition().columns());
        return new Job.Relation(
                Job.Kind.TABLE,
                table.name(),
                columns,
                files,
                ONE_WINDOW,
                List.of(),
                Span.NEVER,
                0,
                asker.asOwner(table.tenantColumn()),
                Job.Relation.addressesIn(table.definition().columns()),
                List.of(),
                constraintsOf(table.definition()));
    }

    private static Job.Constraints constraintsOf(TableDefinition table) {
        List<Field> fields = table.columns().fields();
        return new Job.Constraints(
                table.key().stream().map(column -> fields.get(column).name()).toList(),
                fields.stream()
                        .filter(field -> !field.nullable())
                        .map(Field::name)
                        .toList());
    }

    static Unanswered unavailable(KeyedTable table, String reason) {
        return new Unanswered(Unanswered.Cause.UNAVAILABLE, "the table " + table.name() + " can't be read: " + reason);
    }
}
