package dev.braid.lab.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.lab.data.MadeRows;
import dev.braid.lab.data.RowMaker;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.plan.StatelessRandom;
import dev.braid.lab.record.Findings;
import dev.braid.lab.record.LoadRecord;
import dev.braid.lab.record.Promise;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Compares the export of one site's stream with what some of its sources sent. Other sources' batches are ignored. */
final class ExportComparison {
    /** Most of a busy site's lines are other hosts', and are not worth parsing. */
    private static final Pattern SOURCE = Pattern.compile("\"source\": ?\"([^\"]*)\"");

    private record Expected(PlannedSource source, LoadRecord.Sent sent) {}

    private final Map<String, Expected> byName = new TreeMap<>();
    private final long startMillis;
    private final RowMaker maker;
    private final Findings findings;
    private final MadeRows made = new MadeRows();

    ExportComparison(
            List<PlannedSource> sources, List<LoadRecord.Sent> log, Clock clock, RowMaker maker, Findings findings) {
        for (LoadRecord.Sent sent : log) {
            PlannedSource source = sources.get(sent.source());
            byName.put(source.name(), new Expected(source, sent));
        }
        startMillis = clock.startMillis();
        this.maker = maker;
        this.findings = findings;
    }

    /** Returns how many batches were right. */
    long compare(String node, long firstWindow, long lastWindow, InputStream lines) throws IOException {
        long from = 1000 * firstWindow - startMillis;
        long until = Clock.endOf(lastWindow) - startMillis;
        var seen = new HashSet<String>();
        long right = 0;
        try (var reader = new BufferedReader(new InputStreamReader(lines, StandardCharsets.UTF_8), 1 << 16)) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                if (line.startsWith("{\"error\"")) throw new IOException("the export broke off with " + line);
                Matcher source = SOURCE.matcher(line);
                Expected expected = source.find() ? byName.get(source.group(1)) : null;
                if (expected == null) continue;
                JsonNode exported = LabFiles.MAPPER.readTree(line);
                int batch = expected.source().batchAt(exported.path("from").asLong() - startMillis);
                String name = nameOf(expected.source(), batch);
                String flaw = seen.add(name) ? flaw(expected, batch, exported, from, until) : "twice";
                if (flaw == null) right++;
                else findings.add(Promise.SAVED, node + " exports " + name + " " + flaw);
            }
        }
        for (Expected expected : byName.values()) {
            PlannedSource source = expected.source();
            int end = Math.min(expected.sent().batches(), source.batchAt(until - 1) + 1);
            for (int batch = Math.max(0, source.batchAt(from)); batch < end; batch++)
                if (!seen.contains(nameOf(source, batch))
                        && !expected.sent().withoutReceipt().contains(batch))
                    findings.add(Promise.SAVED, node + " has lost " + nameOf(source, batch));
        }
        return right;
    }

    private @Nullable String flaw(Expected expected, int batch, JsonNode exported, long from, long until) {
        PlannedSource source = expected.source();
        LoadRecord.Sent sent = expected.sent();
        if (batch < 0 || batch >= sent.batches()) return "though it was never sent";
        if (source.until(batch) <= from || source.from(batch) >= until) return "outside the range";
        if (exported.path("from").asLong() != startMillis + source.from(batch)
                || exported.path("until").asLong() != startMillis + source.until(batch)) return "with another span";
        if (exported.path("last").asBoolean() != (sent.saidLast() && batch == sent.batches() - 1))
            return "with the wrong mark of the last";
        List<Long> late = exported.path("late_windows")
                .valueStream()
                .map(JsonNode::asLong)
                .toList();
        if (!late.equals(sent.lateWindowsOf(batch)) && !sent.withoutReceipt().contains(batch))
            return "as late in " + late + ", but its receipt said " + sent.lateWindowsOf(batch);
        maker.make(source, batch, made);
        long difference = 0;
        for (int row = 0; row < made.size; row++)
            difference += hash(made.times[row], made.addresses[row], made.details[row], made.values[row]);
        for (JsonNode row : exported.path("rows")) difference -= hash(row, source.feed());
        return difference == 0 ? null : "with other rows";
    }

    private static long hash(JsonNode row, boolean feed) {
        String[] text = row.path(feed ? "prefix" : "target").asText().split("/");
        ByteBuffer address = ByteBuffer.wrap(InetAddress.ofLiteral(text[0]).getAddress());
        long high = address.remaining() == 4 ? Integer.toUnsignedLong(address.getInt()) : address.getLong();
        long low = address.hasRemaining() ? address.getLong() : 0;
        long value = row.path(feed ? "origin_as" : "rtt_us").asLong(MadeRows.NULL);
        return hash(row.path("ts").asLong(), high, feed ? Long.parseLong(text[1]) : low, value);
    }

    private static long hash(long time, long address, long detail, long value) {
        return StatelessRandom.roll(
                StatelessRandom.roll(StatelessRandom.roll(StatelessRandom.roll(0, time), address), detail), value);
    }

    private static String nameOf(PlannedSource source, int batch) {
        return "batch " + batch + " of " + source.name();
    }
}
