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
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table with a header that names the columns, in any order. The header shows the separator, and may follow a title. */
public final class Csv implements Format {
    private static final int MOST_TITLE_LINES = 20;
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int MOST_NAMES = 1000;

    /** A quote that is never closed holds up this many lines at most. */
    private static final int MOST_LINES_OF_LIVE_ROW = 50;

    private static final CsvMapper CSV =
            CsvMapper.builder().enable(CsvParser.Feature.WRAP_AS_ARRAY).build();

    /** @param spaced whether a space follows each separator, as when a person typed the file */
    private record Header(char separator, boolean spaced, List<String> cells, int line) {}

    private final Schema schema;
    private final TextValues values;

    /** The names that a header may have or lack, whatever the columns are. */
    private final List<String> implicit;

    /** Those that several columns would have without their punctuation. */
    private final Set<String> sharedNames = new HashSet<>();

    private final Set<String> headerNames = ConcurrentHashMap.newKeySet();

    /** For a stream, to whose rows Braid adds some columns. */
    public Csv(Schema schema, TextValues values) {
        this(schema, values, StreamDefinition.IMPLICIT_COLUMNS);
    }

    private Csv(Schema schema, TextValues values, List<String> implicit) {
        this.schema = schema;
        this.values = values;
        this.implicit = implicit;
        var seen = new HashSet<String>();
        for (Field field : schema.fields()) if (!seen.add(plain(field.name()))) sharedNames.add(plain(field.name()));
    }

    public static Csv ofTable(Schema columns, TextValues values) {
        return new Csv(columns, values, List.of());
    }

    @Override
    public boolean hasPassedOver(String column) {
        return headerNames.contains(nameOf(column));
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        Header header = findHeader(text);
        ObjectReader reader = reader(header.separator());
        if (header.spaced()) reader = reader.with(CsvParser.Feature.TRIM_SPACES);
        Records.Handler<List<String>> handler = new RowReader(header.cells(), sink)::read;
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

    /** Reads each row by the last header, since files may be joined. */
    private final class RowReader {
        private final Sink sink;
        private List<String> header = List.of();
        private int lastPosition;
        private int[] positions = {};

        /** That of a column whose values can't be its name, or -1 if all are text. */
        private int tellingPosition;

        RowReader(List<String> header, Sink sink) {
            this.sink = sink;
            follow(header);
        }

        private void follow(List<String> cells) {
            List<String> names = namesOf(cells);
            header = cells;
            if (headerNames.size() < MOST_NAMES) headerNames.addAll(names);
            positions = schema.fields().stream()
                    .mapToInt(field -> names.indexOf(nameOf(field.name())))
                    .toArray();
            lastPosition = Arrays.stream(positions).max().orElse(-1);
            tellingPosition = IntStream.range(0, positions.length)
                    .filter(c -> positions[c] >= 0 && !schema.field(c).type().equals(Type.VARCHAR))
                    .map(c -> positions[c])
                    .findFirst()
                    .orElse(-1);
        }

        void read(List<String> cells) throws IOException {
            if (isBlankFrom(0, cells)) return;
            if (isNewHeader(cells)) {
                follow(cells);
                return;
            }
            if (!isBlankFrom(header.size(), cells) || lastPosition >= cells.size())
                throw new MalformedException("it has " + cells.size() + " values, and the header has " + header.size());
            var row = new ArrayList<@Nullable Object>(positions.length);
            for (int c = 0; c < positions.length; c++)
                row.add(positions[c] < 0 ? null : values.parse(schema.field(c), cells.get(positions[c])));
            sink.row(row);
        }

        private static boolean isBlankFrom(int first, List<String> cells) {
            for (int at = first; at < cells.size(); at++) if (!cells.get(at).isBlank()) return false;
            return true;
        }

        private boolean isNewHeader(List<String> cells) {
            if (tellingPosition < 0) {
                // A title with one column's name passes for a header that leaves the others out.
                boolean namesAll = namesOf(header).contains("")
                        && absentFrom(namesOf(cells)).isEmpty();
                if (namesAll || Set.copyOf(namesOf(cells)).equals(Set.copyOf(namesOf(header))))
                    throw new MalformedException(
                            "it could be a row, or the header again; take it out, and INSERT it if it is a row");
                return false;
            }
            String telling = tellingPosition < cells.size() ? cells.get(tellingPosition) : "";
            return (telling.isEmpty() || !Character.isDigit(telling.charAt(0))) && isHeader(namesOf(cells));
        }
    }

    private Header findHeader(BufferedReader text) throws IOException {
        List<String> needed = absentFrom(List.of()), missing = needed;
        for (int number = 1; number <= MOST_TITLE_LINES && text.readLine() instanceof String line; number++)
            for (char separator : SEPARATORS) {
                List<String> cells = cells(line, separator), names = namesOf(cells);
                if (absentFrom(names).size() < missing.size()) missing = absentFrom(names);
                // Names lose their punctuation, so a line that isn't split at its separator could pass for one.
                if (!isHeader(names) || (cells.size() == 1 && hasSeveralCells(line))) continue;
                for (Field field : schema.fields())
                    if (Collections.frequency(names, nameOf(field.name())) > 1)
                        throw new MalformedException("line " + number + ": two columns are named " + field.name());
                boolean spaced = cells.size() > 1 && cells.stream().skip(1).allMatch(cell -> cell.startsWith(" "));
                return new Header(separator, spaced, cells, number);
            }
        throw new MalformedException("no header line names the columns " + String.join(", ", needed) + "; "
                + String.join(", ", missing) + " not found");
    }

    private List<String> absentFrom(List<String> names) {
        return schema.fields().stream()
                .filter(field -> !field.added())
                .map(Field::name)
                .filter(name -> !implicit.contains(name) && !names.contains(nameOf(name)))
                .toList();
    }

    /** Optional text may be left out, unless the header has some other name, which could be a misspelling of it. */
    private boolean isHeader(List<String> names) {
        List<String> absent = absentFrom(names);
        if (absent.isEmpty()) return true;
        List<String> known = namesOf(Stream.concat(schema.fields().stream().map(Field::name), implicit.stream())
                .toList());
        return names.stream().allMatch(name -> name.isEmpty() || known.contains(name))
                && absent.stream()
                        .map(name -> schema.field(schema.indexOf(name)))
                        .allMatch(field -> field.nullable() && field.type().equals(Type.VARCHAR));
    }

    private static boolean hasSeveralCells(String line) throws IOException {
        for (char separator : SEPARATORS) if (cells(line, separator).size() > 1) return true;
        return false;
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

    private String nameOf(String cell) {
        String plain = plain(cell);
        return sharedNames.contains(plain) ? cell.strip().toLowerCase(Locale.ROOT) : plain;
    }

    private List<String> namesOf(List<String> cells) {
        return cells.stream().map(this::nameOf).toList();
    }

    /** So that {@code "RTT us"} names {@code rtt_us}. */
    private static String plain(String name) {
        return name.replaceAll("[^\\p{L}\\p{N}]", "").toLowerCase(Locale.ROOT);
    }
}
