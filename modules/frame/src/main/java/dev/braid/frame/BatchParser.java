package dev.braid.frame;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns requests for one stream into batches. It throws {@link MalformedException} if a request is wrong as a whole. It
 * reuses its buffers, so it is for one thread at a time; use a new one for a large body.
 */
public final class BatchParser {
    /** Bounds what a compact body expands to. */
    public static final int MAX_ROWS = 1_000_000;

    /** A column that a row leaves out still takes memory, so a wide stream's batches have fewer rows. */
    public static final int MAX_VALUES = 5_000_000;

    /** How much of a one-off is read again, over all its earlier columns. */
    private static final int REREAD_BYTES = 32 << 20;

    private static final String FOR_BARE_ROWS = ". To post just rows, add ?source=NAME";

    /** Python writes NaN, which must cost only its row. */
    static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(32)
                    .maxNumberLength(100)
                    .maxNameLength(1000)
                    .build())
            .build();

    private final Rows rows;
    private final PlainBatchReader plainReader;
    private final JsonRowReader rowReader;
    private RowNotes notes = new RowNotes();
    private int mostRows;

    public BatchParser(Schema schema) {
        rows = new Rows(schema);
        allowValues(MAX_VALUES);
        plainReader = new PlainBatchReader(rows, mostRows);
        rowReader = new JsonRowReader(rows);
    }

    public static boolean isSource(String name) {
        return RowSieve.isSource(name);
    }

    /** About the most heap that a request's columns and its batch take, beside its body. */
    public static long heapBytes(Schema schema, int bodyBytes, boolean isBinary, long claimedRows) {
        long rows = Math.min(claimedRows, Math.min(MAX_ROWS, MAX_VALUES / schema.size()));
        int capacity = Column.grownCapacity(rows);
        long columnBytes = 0, texts = 0;
        for (Field field : schema.fields()) {
            columnBytes += Column.heapBytes(field.type(), capacity);
            if (field.type().kind() == Type.Kind.VARCHAR) texts += rows;
        }
        // Texts, and fields that are no columns, are copied out of the body.
        long rowBytes = columnBytes + bodyBytes;
        long mostTexts = bodyBytes / (isBinary ? 2 : "'a':'b',".length());
        return rowBytes + Math.min(texts, mostTexts) * Column.TEXT_BYTES + Math.min(rowBytes, Batch.MAX_BYTES);
    }

    /** Reads the JSON form from a file. Without {@code from} and {@code until}, a row with no time gets {@code nowMillis}. */
    public ParsedBatch json(byte[] body, int offset, int length, long nowMillis) {
        // An export's line has the columns that its stream has gained since, and spells out each in over four bytes.
        allowValues(Math.max(MAX_VALUES, length / 4));
        var sieve = new RowSieve();
        byte[] text = length == body.length ? body : Arrays.copyOfRange(body, offset, offset + length);
        BatchHeader header = read(text, sieve);
        boolean isOneOff = header.isOneOff();
        if (isOneOff) cover(header, nowMillis);
        Rows good = goodRows(header, sieve);
        // As at a node, fields that are no columns tell one-offs apart.
        OneOff mark = isOneOff && notes.hasLaterFields && header.oneOffId == null
                ? new OneOff(OneOff.Timing.GIVEN, RequestDigest.ofRows(text))
                : header.exportedMark();
        Batch batch = notes.toBatch(header.head(mark, null), good, null, Integer.MAX_VALUE);
        return parsed(header, batch.with(new Batch.Kin(List.of(), header.savedAs, 0, false)), null, sieve);
    }

    /**
     * Reads the JSON form from a request. Without {@code from} and {@code until} it is a {@link OneOff}, whose rows with
     * no time are left for the trio to stamp.
     *
     * @param key the request's idempotency key, if it has one
     * @param nonce differs from that of every other request
     */
    public ParsedBatch request(byte[] body, @Nullable String key, Digest nonce) {
        allowValues(MAX_VALUES);
        var sieve = new RowSieve();
        BatchHeader header = read(body, sieve);
        if (header.isOneOff()) return oneOff(body, header, sieve, key, nonce);
        Rows good = goodRows(header, sieve);
        if (header.exportedMark() instanceof OneOff mark)
            return parsed(header, new OneOffRequest(header, good, notes, body).ofLine(mark), null, sieve);
        // Any other body with these rows overlaps this one, and is then compared row by row.
        Batch.Head head = header.head(null, notes.hasLaterFields ? Digest.of(body) : null);
        Batch batch = notes.toBatch(head, good, null, Batch.MAX_BYTES);
        int rejected = notes.hasLaterFields && hasAddedColumns(rows.schema()) ? sieve.rejectedRows() : 0;
        return parsed(header, batch.with(new Batch.Kin(List.of(), header.savedAs, rejected, false)), null, sieve);
    }

    /** A one-off as some columns make it. */
    private record Reading(OneOffRequest request, long noTime, boolean hasRows) {}

    /** It may have been saved before its stream gained the fields that it has as columns, so it is read without those too. */
    private ParsedBatch oneOff(byte[] body, BatchHeader header, RowSieve sieve, @Nullable String key, Digest nonce) {
        var former = new OneOffRequest.Former(new ArrayList<>(), new ArrayList<>());
        Reading present = readOneOff(body, header, sieve, key, former);
        Reading newestWithRows = present;
        Schema schema = rows.schema();
        for (int left = REREAD_BYTES / body.length;
                left > 0 && notes.hasLaterFields && hasAddedColumns(schema);
                left--) {
            schema = new Schema(schema.fields().subList(0, schema.size() - 1));
            var parser = new BatchParser(schema);
            var itsSieve = new RowSieve();
            Reading earlier = parser.readOneOff(body, parser.read(body, itsSieve), itsSieve, key, former);
            if (!newestWithRows.hasRows) newestWithRows = earlier;
        }
        // A batch with a span is saved even so, or its site would wait for that time.
        boolean isRejected = !present.hasRows && !sieve.rejections().isEmpty();
        if (isRejected && !newestWithRows.hasRows)
            throw new MalformedException(ParsedBatch.allRejected(sieve.rejections()));
        OneOffRequest.Batches batches =
                newestWithRows.request.split(newestWithRows.noTime, key, nonce, former, isRejected);
        return parsed(header, batches.first(), batches.untimed(), sieve);
    }

    private Reading readOneOff(
            byte[] body, BatchHeader header, RowSieve sieve, @Nullable String key, OneOffRequest.Former former) {
        long noTime = 0;
        for (int row = 0; row < rows.size(); row++)
            if (!rows.column(0).isNull(row) && RowSieve.isTime(rows.longs(0).get(row)))
                noTime = Math.max(noTime, rows.longs(0).get(row) + 1);
        cover(header, noTime);
        var request = new OneOffRequest(header, goodRows(header, sieve), notes, body);
        request.addTo(former, noTime, key);
        return new Reading(request, noTime, rows.size() > 0);
    }

    private static boolean hasAddedColumns(Schema schema) {
        return schema.field(schema.size() - 1).added();
    }

    /** Reads the binary form, which is {@link Batch#bytes()}, and keeps the array. */
    public ParsedBatch binary(byte[] body) {
        allowValues(MAX_VALUES);
        Batch batch = Batch.decode(body);
        if (batch.oneOff() != null) throw new MalformedException("a one-off must be sent as JSON");
        RowSieve.checkHeader(batch.source(), batch.from(), batch.until());
        checkRowCount(batch.rowCount());
        var sieve = new RowSieve();
        var good = new ArrayList<Batch>();
        for (Batch part : batch.parts()) good.add(goodRowsOf(part, sieve));
        if (!sieve.rejections().isEmpty()) batch = batch.isRelay() ? Batch.relaying(good) : good.getFirst();
        return new ParsedBatch(batch, null, null, null, sieve.rejections(), List.of(), null);
    }

    private Batch goodRowsOf(Batch part, RowSieve sieve) {
        RowSieve.checkHeader(part.source(), part.from(), part.until());
        rows.truncate(0);
        part.appendChecked(rows);
        Rows good = sieve.keepGood(rows, part.from(), part.until());
        return good.size() == part.rowCount()
                ? part
                : Batch.of(part.source(), part.from(), part.until(), part.last(), good);
    }

    private BatchHeader read(byte[] body, RowSieve sieve) {
        if (!notes.isBlank()) notes = new RowNotes();
        BatchHeader header = plainReader.read(body);
        if (header == null) header = readAnyJson(body, sieve);
        else notes.hasLaterFields = hasAddedValues();
        if (header.source == null || !header.hasRows)
            throw new MalformedException("a batch needs source and rows" + FOR_BARE_ROWS);
        return header;
    }

    private boolean hasAddedValues() {
        for (int c = rows.schema().size() - 1; rows.schema().field(c).added(); c--)
            if (!BatchColumns.isAllNull(rows.column(c))) return true;
        return false;
    }

    private Rows goodRows(BatchHeader header, RowSieve sieve) {
        RowSieve.checkHeader(Objects.requireNonNull(header.source), header.from, header.until);
        return sieve.keepGood(rows, header.from, header.until, notes::keep);
    }

    private static ParsedBatch parsed(BatchHeader header, Batch batch, @Nullable Batch untimed, RowSieve sieve) {
        return new ParsedBatch(
                batch, untimed, header.site, header.region, sieve.rejections(), header.lateWindows, header.partOf);
    }

    private BatchHeader readAnyJson(byte[] body, RowSieve sieve) {
        var header = new BatchHeader();
        rows.truncate(0);
        try (JsonParser json = JSON.createParser(body)) {
            if (json.nextToken() != JsonToken.START_OBJECT)
                throw new MalformedException("a batch must be a JSON object" + FOR_BARE_ROWS);
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName())
                readField(json, name, header, sieve);
            if (json.nextToken() != null)
                throw new MalformedException("more follows the batch; send one in each request" + FOR_BARE_ROWS);
        } catch (IOException e) {
            throw new MalformedException(
                    e instanceof JsonProcessingException syntax
                            ? JsonSyntax.problem(syntax)
                            : "not valid JSON: " + e.getMessage());
        }
        if (header.order instanceof InputOrder order)
            for (int row = 0, position = -1; row < rows.size(); row++) {
                position = sieve.nextReadable(position + 1);
                rows.order().copy(order, position, row);
            }
        return header;
    }

    private void readField(JsonParser json, String name, BatchHeader header, RowSieve sieve) throws IOException {
        JsonToken token = json.nextToken();
        if (token == JsonToken.VALUE_NULL) return;
        try {
            switch (name) {
                case "source" -> header.source = JsonValues.text(json, token);
                case "site" -> header.site = JsonValues.text(json, token);
                case "one_off" -> header.oneOffId = digest(JsonValues.text(json, token));
                case "saved_as" -> header.savedAs = digestOrNull(json);
                case "part_of" -> header.partOf = digestOrNull(json);
                case "region" -> header.region = json.skipChildren().getText();
                case "from" -> header.from = JsonValues.timestamp(json, token);
                case "until" -> header.until = JsonValues.timestamp(json, token);
                case "last" -> {
                    JsonValues.expect(token.isBoolean(), "true or false");
                    header.last = token == JsonToken.VALUE_TRUE;
                }
                case "rows" -> {
                    JsonValues.expect(token == JsonToken.START_ARRAY && !header.hasRows, "one array");
                    header.hasRows = true;
                    readRows(json, sieve);
                }
                case "late_windows" -> {
                    JsonValues.expect(token == JsonToken.START_ARRAY, "an array");
                    header.lateWindows = new ArrayList<>();
                    while (json.nextToken() != JsonToken.END_ARRAY) {
                        checkRowCount(header.lateWindows.size());
                        header.lateWindows.add(JsonValues.integer(json, json.currentToken()));
                    }
                }
                case InputOrder.FIELD -> header.order = readOrder(json, token);
                default -> json.skipChildren();
            }
        } catch (MalformedException e) {
            throw new MalformedException(name + ": " + e.getMessage());
        }
    }

    private void readRows(JsonParser json, RowSieve sieve) throws IOException {
        for (int position = 0; json.nextToken() != JsonToken.END_ARRAY; position++) {
            checkRowCount(position + 1);
            String problem = rowReader.read(json, notes);
            if (problem != null) sieve.unreadable(position, problem);
        }
    }

    private InputOrder readOrder(JsonParser json, JsonToken token) throws IOException {
        String form = "an array with [own time, place] or null for each row";
        JsonValues.expect(token == JsonToken.START_ARRAY, form);
        var order = new InputOrder();
        for (int position = 0; json.nextToken() != JsonToken.END_ARRAY; position++) {
            checkRowCount(position + 1);
            if (json.currentToken() == JsonToken.VALUE_NULL) continue;
            JsonValues.expect(json.currentToken() == JsonToken.START_ARRAY, form);
            order.set(position, JsonValues.integer(json, json.nextToken()), JsonValues.integer(json, json.nextToken()));
            JsonValues.expect(json.nextToken() == JsonToken.END_ARRAY, form);
        }
        return order;
    }

    /** A sender may have a field of its own by that name, which a node has always ignored. */
    private static @Nullable Digest digestOrNull(JsonParser json) throws IOException {
        String text = json.skipChildren().getText();
        return text.matches("[0-9a-f]{32}") ? digest(text) : null;
    }

    private static Digest digest(String hex) {
        JsonValues.expect(hex.length() == 32 && hex.chars().allMatch(HexFormat::isHexDigit), "32 hexadecimal digits");
        return new Digest(HexFormat.fromHexDigitsToLong(hex, 0, 16), HexFormat.fromHexDigitsToLong(hex, 16, 32));
    }

    /** Gives the rows that have no time this one, and makes the batch span just its rows. */
    private void cover(BatchHeader header, long nowMillis) {
        LongColumn times = rows.longs(0);
        header.last = true;
        header.from = Long.MAX_VALUE;
        header.until = 0;
        for (int row = 0; row < rows.size(); row++) {
            if (times.isNull(row)) times.values()[row] = nowMillis;
            times.nulls()[row] = false;
            if (!RowSieve.isTime(times.get(row))) continue;
            header.from = Math.min(header.from, times.get(row));
            header.until = Math.max(header.until, times.get(row) + 1);
        }
        if (header.until == 0) header.from = header.until = nowMillis;
    }

    private void allowValues(int count) {
        mostRows = Math.min(MAX_ROWS, count / rows.schema().size());
    }

    private void checkRowCount(int count) {
        if (count > mostRows)
            throw new MalformedException("a batch of this stream may have at most " + mostRows + " rows");
    }
}
