package dev.braid.runner;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The windows that a cluster's queries gave without some site, as exports tell. */
final class LeftOutSites {
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Span(String query, String site, long from, long to) {}

    private final Set<Span> spans = new HashSet<>();

    void note(ExportNotes notes, String site) {
        if (notes.leftOut() instanceof List<ExportNotes.LeftOut> leftOut)
            for (ExportNotes.LeftOut span : leftOut) spans.add(new Span(span.query(), site, span.from(), span.to()));
    }

    static JsonNode json(List<String> sites) {
        return JSON.valueToTree(sites);
    }

    /** Sorted. */
    List<String> of(String query, long window) {
        return spans.stream()
                .filter(span -> span.query().equals(query) && span.from() <= window && window <= span.to())
                .map(Span::site)
                .distinct()
                .sorted()
                .toList();
    }

    /** Each list that {@link #of} gives for one of these windows. */
    Set<List<String>> within(String query, long first, long last) {
        var lists = new HashSet<>(Set.of(of(query, first)));
        for (Span span : spans)
            for (long edge : new long[] {span.from(), span.to() + 1})
                if (first < edge && edge <= last) lists.add(of(query, edge));
        return lists;
    }
}
