package dev.braid.frame;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns requests for one stream into batches. It throws {@link MalformedException} if a request is wrong as a whole. It
 * reuses its buffers, so it is for one thread at a time; use a new one for a large body.
 */
public final class BatchParser {
    /** Bounds what a compact body expands to. */
    public static final int MAX_ROWS = 1_000_000;

    /** A column that a row leaves out still takes memory, so a wide stream's batches have fewer rows. */
    private static final int MAX_VALUES = 5_000_000;

    private static final JsonFactory JSON = JsonFactory.builder()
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
    private int mostRows;

    public BatchParser(Schema schema) {
        rows = new Rows(schema);
        allowValues(MAX_VALUES);
        plainReader = new PlainBatchReader(rows, mostRows);
        rowReader = new JsonRowReader(rows);
    }

    /** Reads the JSON form from a file. Without {@code from} and {@code until}, a row with no time gets {@code nowMillis}. */
    public ParsedBatch json(byte[] body, int offset, int length, long nowMillis) {
        // An export's line has the columns that its stream has gained since, and spells out each in over four bytes.
        allowValues(Math.max(MAX_VALUES, length / 4));
        var sieve = new RowSieve();
        BatchHeader header =
                read(length == body.length ? body : Arrays.copyOfRange(body, offset, offset + length), sieve);
        if (header.isOneOff()) cover(header, nowMillis);
        Rows good = goodRows(header, sieve);
        return parsed(header, Batch.of(headOf(header), good, null, Integer.MAX_VALUE), null, sieve);
    }

    /**
     * Reads the JSON form from a request. Without {@code from} and {@code until} it is a {@link OneOff}, whose rows with
     * no time are left for the trio to stamp.
     *
     * @param key the request's idempotency key, if it has one
     * @param nonce differs from that of every other request
     * @param sortedFromWindow a one-off whose times begin before this window keeps the order of its rows, and so the
     *     identity that release 0.3 may have saved it under
     */
    public ParsedBatch request(byte[] body, @Nullable String key, Digest nonce, long sortedFromWindow) {
        allowValues(MAX_VALUES);
        var sieve = new RowSieve();
        BatchHeader header = read(body, sieve);
        if (!header.isOneOff()) {
            Rows good = goodRows(header, sieve);
            Batch batch = header.oneOffId == null
                    ? Batch.of(headOf(header), good, null, Batch.MAX_BYTES)
                    : oneOf(
                            new Form(
                                    headOf(header),
                                    IntStream.range(0, good.size()).toArray()),
                            new Form(headOf(header), RowOrder.of(good)),
                            good,
                            sortedFromWindow);
            return parsed(header, batch, null, sieve);
        }

        long placeholder = 0;
        for (int row = 0; row < rows.size(); row++)
            if (!rows.column(0).isNull(row) && RowSieve.isTime(rows.longs(0).get(row)))
                placeholder = Math.max(placeholder, rows.longs(0).get(row) + 1);
        cover(header, placeholder);
        Rows good = goodRows(header, sieve);
        int[] sent = IntStream.range(0, good.size()).toArray();
        int[] sorted = RowOrder.of(good);
        long noTime = placeholder;
        LongSummaryStatistics times = Arrays.stream(good.longs(0).values(), 0, good.size())
                .filter(time -> time != noTime)
                .summaryStatistics();
        int[] untimed = select(sorted, time -> time == noTime);

        // Rows that all have their times are their own identity, so such a request can be repeated with no key.
        Digest asSent = untimed.length == 0 ? new Digest(0, 0) : nonce, inAnyOrder = asSent;
        var stamping = new OneOff(OneOff.Timing.STAMPED, asSent);
        if (key != null) {
            asSent = Digest.of(Batch.digestOf(headOf(header), good, sent) + key);
            inAnyOrder = Digest.of(Batch.digestOf(headOf(header), good, sorted) + key);
            stamping = OneOff.keyed(asSent, inAnyOrder);
        }
        Batch toStamp = Batch.of(headOf(header, stamping), good, untimed, Batch.MAX_BYTES);
        if (times.getCount() == 0) return parsed(header, toStamp, null, sieve);
        // Release 0.3 let rejected rows widen the span, which is part of the identity.
        header.until = Math.min(header.until, placeholder);
        var former =
                new Form(headOf(header, new OneOff(OneOff.Timing.GIVEN, asSent)), select(sent, time -> time != noTime));
        header.from = times.getMin();
        header.until = times.getMax() + 1;
        var present = new Form(
                headOf(header, new OneOff(OneOff.Timing.GIVEN, inAnyOrder)), select(sorted, time -> time != noTime));
        return parsed(
                header, oneOf(former, present, good, sortedFromWindow), untimed.length == 0 ? null : toStamp, sieve);
    }

    /** One way to save a one-off's rows. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Form(Batch.Head head, int[] order) {}

    /** A node may hear of the upgrade late, so in a cluster that has run 0.3 the form that isn't chosen is an alias. */
    private static Batch oneOf(Form former, Form present, Rows good, long sortedFromWindow) {
        boolean sorts = Windows.of(present.head.from()) >= sortedFromWindow;
        Form chosen = sorts ? present : former, other = sorts ? former : present;
        Batch batch = Batch.of(chosen.head, good, chosen.order, Batch.MAX_BYTES);
        if (sortedFromWindow == 0) return batch;
        return batch.withAlias(Batch.digestOf(other.head, good, other.order));
    }

    private int[] select(int[] from, LongPredicate byTime) {
        return Arrays.stream(from)
                .filter(row -> byTime.test(rows.longs(0).get(row)))
                .toArray();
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
                : Batch.of(
                        new Batch.Head(part.source(), part.from(), part.until(), part.last(), null),
                        good,
                        null,
                        Batch.MAX_BYTES);
    }

    private BatchHeader read(byte[] body, RowSieve sieve) {
        BatchHeader header = plainReader.read(body);
        if (header == null) header = readAnyJson(body, sieve);
        if (header.source == null || !header.hasRows) throw new MalformedException("a batch needs source and rows");
        return header;
    }

    private Rows goodRows(BatchHeader header, RowSieve sieve) {
        RowSieve.checkHeader(Objects.requireNonNull(header.source), header.from, header.until);
        return sieve.keepGood(rows, header.from, header.until);
    }

    private static Batch.Head headOf(BatchHeader header) {
        return headOf(header, header.oneOffId == null ? null : new OneOff(OneOff.Timing.GIVEN, header.oneOffId));
    }

    private static Batch.Head headOf(BatchHeader header, @Nullable OneOff mark) {
        return new Batch.Head(Objects.requireNonNull(header.source), header.from, header.until, header.last, mark);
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
                throw new MalformedException("a batch must be a JSON object");
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName())
                readField(json, name, header, sieve);
            if (json.nextToken() != null)
                throw new MalformedException("more follows the batch; send one in each request");
        } catch (IOException e) {
            throw new MalformedException("not valid JSON: "
                    + (e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.getMessage()));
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
                case "part_of" -> {
                    // A node has always ignored a field of this name.
                    if (token == JsonToken.VALUE_STRING && json.getText().matches("[0-9a-f]{32}"))
                        header.partOf = digest(json.getText());
                    else json.skipChildren();
                }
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
                default -> json.skipChildren();
            }
        } catch (MalformedException e) {
            throw new MalformedException(name + ": " + e.getMessage());
        }
    }

    private void readRows(JsonParser json, RowSieve sieve) throws IOException {
        for (int position = 0; json.nextToken() != JsonToken.END_ARRAY; position++) {
            checkRowCount(position + 1);
            String problem = rowReader.read(json);
            if (problem != null) sieve.unreadable(position, problem);
        }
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
