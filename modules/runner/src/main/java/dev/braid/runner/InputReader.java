package dev.braid.runner;

import dev.braid.agent.formats.Csv;
import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.JsonLines;
import dev.braid.agent.formats.TextInput;
import dev.braid.agent.formats.TextValues;
import dev.braid.frame.BatchParser;
import dev.braid.frame.ParsedBatch;
import dev.braid.frame.Schema;
import dev.braid.platform.Progress;
import dev.braid.wire.MalformedException;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads one {@code --input} into the timeline, in whichever format its first bytes show. */
final class InputReader {
    private static final int BINARY_BATCH_VERSION = 1;
    private static final int MOST_BINARY_BYTES = 16 << 20;
    private static final int SNIFFED_CHARS = 1 << 16;
    private static final Pattern JSON = Pattern.compile("\\s*(\\{|\\[|$)");

    private final InputFile file;
    private final Schema schema;
    private final Timeline timeline;
    private final TextValues values;
    private final BatchParser batches;
    private final RowBatcher rows;

    InputReader(InputFile file, Schema schema, TextValues values, Timeline timeline) {
        this.file = file;
        this.schema = schema;
        this.timeline = timeline;
        this.values = values;
        batches = new BatchParser(schema);
        rows = new RowBatcher(file, schema, timeline);
    }

    void read(Progress progress) throws IOException {
        if (file.isStandardInput()) read("standard input", System.in);
        for (Path part : file.parts()) read(part.toString(), reporting(Files.newInputStream(part), progress));
        rows.flush();
        timeline.coverage.endFile(file.stream());
    }

    private static InputStream reporting(InputStream stream, Progress progress) {
        return new FilterInputStream(stream) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                int count = super.read(into, offset, length);
                progress.add(Math.max(0, count));
                return count;
            }
        };
    }

    private void read(String name, InputStream stream) throws IOException {
        try (var bytes = new BufferedInputStream(stream)) {
            bytes.mark(1);
            boolean binary = bytes.read() == BINARY_BATCH_VERSION;
            bytes.reset();
            if (binary) readBinary(name, bytes.readNBytes(MOST_BINARY_BYTES + 1));
            else TextInput.read(name, bytes, this::readText, rows);
        }
        timeline.coverage.endFile(file.stream());
    }

    private void readBinary(String name, byte[] bytes) {
        try {
            if (bytes.length > MOST_BINARY_BYTES) throw new MalformedException("a batch may have at most 16 MiB");
            add(batches.binary(bytes), ExportNotes.NONE, false);
        } catch (MalformedException e) {
            throw new MalformedException(name + ": " + e.getMessage());
        }
    }

    private void readText(BufferedReader text, Format.Sink sink) throws IOException {
        String start = start(text);
        if (BatchTexts.startsWithBatch(start)) readBatches(text);
        else if (JSON.matcher(start).lookingAt()) new JsonLines(rows.rowSchema(), values).read(text, sink);
        else new Csv(rows.rowSchema(), values).read(text, sink);
    }

    private static String start(BufferedReader text) throws IOException {
        text.mark(SNIFFED_CHARS + 1);
        var start = new StringBuilder();
        for (int c = text.read(); c >= 0 && start.length() < SNIFFED_CHARS - 1; c = text.read()) start.append((char) c);
        text.reset();
        return start.toString();
    }

    private void readBatches(BufferedReader text) throws IOException {
        BatchTexts.read(text, line -> {
            byte[] bytes = line.getBytes(StandardCharsets.UTF_8);
            // There is no present here to give a row without a time, so it gets one that is refused.
            add(
                    batches.json(bytes, 0, bytes.length, -1),
                    ExportNotes.of(line),
                    line.lastIndexOf("\"late_windows\"") >= 0);
        });
    }

    private void add(ParsedBatch parsed, ExportNotes notes, boolean isExported) {
        if (!parsed.rejected().isEmpty()) {
            ParsedBatch.Rejection first = parsed.rejected().getFirst();
            throw new MalformedException("row " + first.row() + " of the batch: " + first.error());
        }
        timeline.addOnce(file.feed(parsed.region(), parsed.site()), schema, parsed, notes, isExported);
    }
}
