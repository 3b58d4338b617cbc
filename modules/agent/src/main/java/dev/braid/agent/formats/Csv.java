package dev.braid.agent.formats;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table with a header that names the columns, in any order. The header shows the separator, and may follow a title. */
public final class Csv implements Format {
    private static final int MOST_TITLE_LINES = 20;

    /** A quote that is never closed holds up this many lines at most. */
    private static final int MOST_LINES_OF_LIVE_ROW = 50;

    private static final CsvMapper CSV =
            CsvMapper.builder().enable(CsvParser.Feature.WRAP_AS_ARRAY).build();

    /** @param spaced whether a space follows each separator, as when a person typed the file */
    private record Header(char separator, boolean spaced, List<String> names, int line) {}

    private final Schema schema;
    private final TextValues values;

    public Csv(Schema schema, TextValues values) {
        this.schema = schema;
        this.values = values;
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        Header header = findHeader(text);
        int[] positions = schema.fields().stream()
                .mapToInt(field -> header.names().indexOf(plain(field.name())))
                .toArray();
        ObjectReader reader = reader(header.separator());
        if (header.spaced()) reader = reader.with(CsvParser.Feature.TRIM_SPACES);
        Records.Handler<List<String>> handler = cells -> readRow(cells, header, positions, sink);
        if (sink.isLive()) {
            readLive(new Lines(text, header.line()), reader, sink, handler);
            return;
        }
        try (MappingIterator<String[]> rows = reader.readValues(text)) {
            while (rows.hasNextValue()) {
                long line = header.line() + (long) rows.getCurrentLocation().getLineNr();
                Records.handle(line, List.of(rows.nextValue()), sink, handler);
            }
        } catch (JsonProcessingException e) {
            // The mapper wraps a failure of the input itself, as of a gzip file that is cut short.
            if (e.getCause() instanceof IOException cause && !(cause instanceof JsonProcessingException)) throw cause;
            String place = e.getLocation() == null
                    ? ""
                    : "line " + (header.line() + e.getLocation().getLineNr()) + ": ";
            throw new MalformedException(place + e.getOriginalMessage());
        }
    }

    /** Each row gets a parser of its own, since a parser looks ahead, and can't go on after an error. */
    private static void readLive(Lines lines, ObjectReader reader, Sink sink, Records.Handler<List<String>> handler)
            throws IOException {
        for (; lines.next() instanceof String first; lines.startRecord(false))
            try {
                List<String> cells = cellsOfRow(first, lines, reader);
                Records.handle(lines.firstLineOfRecord(), cells, sink, handler);
            } catch (MalformedException e) {
                sink.bad(new MalformedException("line " + lines.firstLineOfRecord() + ": " + e.getMessage()));
                lines.skipRecord(_ -> true);
            }
    }

    private static List<String> cellsOfRow(String first, Lines lines, ObjectReader reader) throws IOException {
        var row = new StringBuilder(first);
        for (int count = 1; ; count++)
            try (MappingIterator<String[]> rows = reader.readValues(row.toString())) {
                return rows.hasNextValue() ? List.of(rows.nextValue()) : List.of();
            } catch (JsonProcessingException e) {
                boolean inQuotes = row.chars().filter(c -> c == '"').count() % 2 == 1;
                String next = inQuotes && count < MOST_LINES_OF_LIVE_ROW ? lines.next() : null;
                if (next == null) throw new MalformedException(String.valueOf(e.getOriginalMessage()));
                row.append(next);
            }
    }

    private void readRow(List<String> cells, Header header, int[] positions, Sink sink) throws IOException {
        if (cells.stream().allMatch(String::isBlank)) return;
        if (plain(cells.getFirst()).equals(header.names().getFirst())
                && cells.stream().map(Csv::plain).toList().equals(header.names())) return;
        boolean overflows = cells.stream().skip(header.names().size()).anyMatch(cell -> !cell.isBlank());
        if (overflows || Arrays.stream(positions).anyMatch(position -> position >= cells.size()))
            throw new MalformedException("it has " + cells.size() + " values, and the header has "
                    + header.names().size());
        var row = new ArrayList<@Nullable Object>();
        for (int c = 0; c < positions.length; c++)
            row.add(positions[c] < 0 ? null : values.parse(schema.field(c), cells.get(positions[c])));
        sink.row(row);
    }

    private Header findHeader(BufferedReader text) throws IOException {
        List<String> needed = schema.fields().stream()
                .filter(field -> !field.added())
                .map(Field::name)
                .filter(name -> !StreamDefinition.IMPLICIT_COLUMNS.contains(name))
                .toList();
        List<String> missing = needed;
        for (int number = 1; number <= MOST_TITLE_LINES && text.readLine() instanceof String line; number++)
            for (char separator : ",;\t|".toCharArray()) {
                List<String> cells = cells(line, separator);
                List<String> names = cells.stream().map(Csv::plain).toList();
                List<String> absent = needed.stream()
                        .filter(name -> !names.contains(plain(name)))
                        .toList();
                if (absent.size() < missing.size()) missing = absent;
                if (!absent.isEmpty() && !mayLeaveOut(absent, names)) continue;
                for (Field field : schema.fields())
                    if (Collections.frequency(names, plain(field.name())) > 1)
                        throw new MalformedException("line " + number + ": two columns are named " + field.name());
                boolean spaced = cells.size() > 1 && cells.stream().skip(1).allMatch(cell -> cell.startsWith(" "));
                return new Header(separator, spaced, names, number);
            }
        throw new MalformedException("no header line names the columns " + String.join(", ", needed) + "; "
                + String.join(", ", missing) + " not found");
    }

    /** Optional text may be left out, unless the header has some other name, which could be a misspelling of it. */
    private boolean mayLeaveOut(List<String> absent, List<String> names) {
        List<String> known = Stream.concat(
                        schema.fields().stream().map(Field::name), StreamDefinition.IMPLICIT_COLUMNS.stream())
                .map(Csv::plain)
                .toList();
        return names.stream().allMatch(name -> name.isEmpty() || known.contains(name))
                && absent.stream()
                        .map(name -> schema.field(schema.indexOf(name)))
                        .allMatch(field -> field.nullable() && field.type().equals(Type.VARCHAR));
    }

    /** None if the line is no row with this separator, as a title may not be. */
    private static List<String> cells(String line, char separator) throws IOException {
        try (MappingIterator<String[]> rows = reader(separator).readValues(line)) {
            return rows.hasNextValue() ? List.of(rows.nextValue()) : List.of();
        } catch (JsonProcessingException _) {
            return List.of();
        }
    }

    private static ObjectReader reader(char separator) {
        return CSV.readerFor(String[].class).with(CsvSchema.emptySchema().withColumnSeparator(separator));
    }

    /** So that {@code "RTT us"} names {@code rtt_us}. */
    private static String plain(String name) {
        return name.replaceAll("[^\\p{L}\\p{N}]", "").toLowerCase(Locale.ROOT);
    }
}
