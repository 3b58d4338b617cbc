package dev.braid.runner;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.wire.MalformedException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a line of an export says about the cluster, beside its batch.
 *
 * @param arrived the window in which its late rows arrived
 * @param beforeSpan it is in the file only because they did so within the exported span
 * @param span the windows of the export that it heads
 * @param withoutSite that export has none of the rows of the line's site
 * @param only the values to which that export cut some columns
 * @param latestFrom for some queries, the first window whose rows their LATEST tables can have
 * @param newestLatestFrom where the youngest of those tables began. Release 0.7 wrote none.
 */
@JsonIgnoreProperties(ignoreUnknown = true)
record ExportNotes(
        @Nullable Long arrived,
        @JsonProperty("before_span") boolean beforeSpan,
        @Nullable Span span,
        @JsonProperty("without_site") boolean withoutSite,
        @Nullable Map<String, List<String>> only,
        @JsonProperty("left_out") @Nullable List<LeftOut> leftOut,
        @JsonProperty("latest_from") @Nullable Map<String, Long> latestFrom,
        @JsonProperty("newest_latest_from") @Nullable Map<String, Long> newestLatestFrom) {
    static final ExportNotes NONE = new ExportNotes(null, false, null, false, null, null, null, null);
    private static final ObjectMapper JSON = new ObjectMapper();

    /** From one window to another, with both. */
    record Span(long from, long to) {}

    /** The windows that a query gave without the line's site. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    record LeftOut(@JsonProperty(required = true) String query, long from, long to) {}

    static ExportNotes of(String line) {
        // Few lines have any, and this parser is several times slower than the batches' own.
        if (!line.contains("\"arrived\"")
                && !line.contains("\"left_out\"")
                && !line.contains("\"latest_from\"")
                && !line.contains("\"braid export\"")) return NONE;
        try {
            return JSON.readValue(line, ExportNotes.class);
        } catch (JsonProcessingException e) {
            throw new MalformedException("a field such as arrived, span or left_out is not as an export writes it: "
                    + e.getOriginalMessage());
        }
    }
}
