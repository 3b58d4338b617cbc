package dev.braid.frame;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the rows of one JSON body have besides their columns: sources of their own, and {@link ExtraFields}. */
final class RowNotes {
    private final Map<String, String> knownSources = new HashMap<>();
    private List<@Nullable String> sources = new ArrayList<>();
    private ExtraFields extras = new ExtraFields();

    /** Whether any row, good or bad, has a value outside the columns that the stream began with. */
    boolean hasLaterFields;

    /** @param fields names and their JSON, in turn */
    void addRow(@Nullable String source, List<String> fields) {
        sources.add(source == null ? null : knownSources.computeIfAbsent(source, first -> first));
        for (int i = 0; i < fields.size(); i += 2) extras.add(fields.get(i), fields.get(i + 1));
        extras.endRow();
    }

    boolean isBlank() {
        return sources.isEmpty() && !hasLaterFields;
    }

    /** Leaves only these rows. */
    void keep(int[] rows) {
        extras = extras.select(rows);
        if (knownSources.isEmpty()) return;
        var kept = new ArrayList<@Nullable String>(rows.length);
        for (int row : rows) kept.add(sources.get(row));
        sources = kept;
    }

    /** Encodes the chosen rows in their order, or all. It is a relay's batch if some name another source. */
    Batch toBatch(Batch.Head head, Rows rows, int @Nullable [] chosen, int mostBytes) {
        if (knownSources.isEmpty()) return part(head, rows, chosen, mostBytes);
        SortedMap<String, List<Integer>> bySource = new TreeMap<>();
        for (int i = 0; i < (chosen == null ? rows.size() : chosen.length); i++) {
            int row = chosen == null ? i : chosen[i];
            String source = sources.get(row);
            bySource.computeIfAbsent(source == null ? head.source() : source, _ -> new ArrayList<>())
                    .add(row);
        }
        List<Integer> own = bySource.remove(head.source());
        Batch.checkRelayed(bySource.size());
        var parts = new ArrayList<Batch>();
        bySource.forEach((source, its) -> parts.add(part(head.of(source), rows, toArray(its), mostBytes)));
        parts.add(part(head, rows, own == null ? new int[0] : toArray(own), mostBytes));
        return parts.size() == 1 ? parts.getFirst() : Batch.relaying(parts);
    }

    private Batch part(Batch.Head head, Rows rows, int @Nullable [] chosen, int mostBytes) {
        return Batch.of(head, rows, chosen == null ? extras : extras.select(chosen), chosen, mostBytes);
    }

    private static int[] toArray(List<Integer> rows) {
        var array = new int[rows.size()];
        Arrays.setAll(array, rows::get);
        return array;
    }
}
