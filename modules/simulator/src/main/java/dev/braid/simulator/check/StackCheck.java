package dev.braid.simulator.check;

import dev.braid.catalog.Query;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.SentBatch;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.Violation;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Holds a reader's windows against its {@link Layer}'s model, over what consoles got of its inputs. */
final class StackCheck implements Layer.World {
    private static final Pattern ROW = Pattern.compile("\\{\"k\":\"([^\"]*)\",\"v\":(-?[0-9]+)");

    private final Query reader;
    private final Deliveries deliveries;
    private final Map<Long, List<SentBatch>> batches;
    private final Schema measurements;
    private final Layer layer;
    private final Map<String, Map<Long, SortedMap<String, Long>>> parsed = new HashMap<>();

    StackCheck(Query reader, Deliveries deliveries, Map<Long, List<SentBatch>> batches, Schema measurements) {
        this.reader = reader;
        this.deliveries = deliveries;
        this.batches = batches;
        this.measurements = measurements;
        layer = Layer.of(reader.sql(), reader.plan().queriesRead());
    }

    void run(Collection<ResultWindow> delivered) {
        for (ResultWindow got : delivered) {
            long window = got.window();
            // When the run ends, a console of an input may be a moment behind the reader's.
            if (layer.reads().stream()
                    .anyMatch(
                            read -> deliveries.of(read.query()).tailMap(window).isEmpty())) return;
            String what = reader.name() + " window " + window + ", `" + layer.sql() + "`,";
            SortedMap<String, Long> expected = layer.rows(window, this);
            if (!expected.equals(parse(got)))
                throw new Violation("wrong-window", what + " should be " + expected + " but was " + parse(got));
            checkMarks(got, what);
        }
    }

    private void checkMarks(ResultWindow got, String what) {
        long window = got.window();
        boolean partial = window - layer.lookBack() < reader.inputFromWindow();
        var leftOut = new TreeSet<>(reader.leftOutSites());
        int missing = 0;
        for (Layer.Read read : layer.reads())
            for (long at = Math.max(reader.inputFromWindow(), window - read.oldest());
                    at <= window - read.newest();
                    at++) {
                ResultWindow input = given(read.query(), at);
                partial |= input.partial() || input.moreRows() > 0;
                leftOut.addAll(input.leftOutSites());
                if (at == window) missing = Math.max(missing, input.missingSources());
            }
        if (got.partial() != partial)
            throw new Violation("wrong-partial", what + (partial ? " lacks some of its input" : " is whole"));
        if (!got.leftOutSites().equals(List.copyOf(leftOut)))
            throw new Violation("wrong-sites", what + " lacks " + leftOut + " but named " + got.leftOutSites());
        if (got.missingSources() < missing
                || (got.missingSources() > missing && reader.trios().isEmpty()))
            throw new Violation(
                    "gave-up-wrongly", what + " misses " + got.missingSources() + " sources, and its input " + missing);
    }

    @Override
    public Map<String, Long> rows(String query, long window) {
        if (window < Math.min(reader.inputFromWindow(), tableFrom())) return Map.of();
        return parsed.computeIfAbsent(query, _ -> new HashMap<>())
                .computeIfAbsent(window, _ -> parse(given(query, window)));
    }

    @Override
    public Map<String, Long> measurements(long window) {
        var counts = new TreeMap<String, Long>();
        for (SentBatch sent : batches.getOrDefault(window, List.of())) {
            if (!sent.stream.equals(DrawnGeography.MEASUREMENTS)
                    || reader.leftOutSites().contains(sent.site.name())
                    || !sent.countsIn(window, reader.plan().latenessWindows())) continue;
            var rows = new Rows(measurements);
            sent.batch.appendTo(rows);
            for (int row = 0; row < rows.size(); row++)
                if (Math.floorDiv(rows.longs(0).get(row), 1000) == window)
                    counts.merge(sent.site.name(), 1L, Long::sum);
        }
        return counts;
    }

    @Override
    public long tableFrom() {
        return reader.tables().isEmpty()
                ? Query.OPEN
                : reader.tables().getFirst().table().firstWindow();
    }

    private ResultWindow given(String query, long window) {
        if (deliveries.of(query).get(window) instanceof ResultWindow given) return given;
        throw new Violation(
                "invented-window",
                reader.name() + " read window " + window + " of " + query + ", which no console had");
    }

    private static SortedMap<String, Long> parse(ResultWindow window) {
        var rows = new TreeMap<String, Long>();
        for (Matcher row = ROW.matcher(new String(window.rowsJson(), StandardCharsets.UTF_8)); row.find(); )
            if (rows.put(row.group(1), Long.parseLong(row.group(2))) != null)
                throw new Violation("wrong-window", "window " + window.window() + " has " + row.group(1) + " twice");
        return rows;
    }
}
