package dev.braid.lab.demo;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.lab.plan.CheckedQuery;
import dev.braid.lab.plan.Clock;
import java.io.PrintStream;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.function.Consumer;

/** Prints a line for each window of anomalies, about its worst. */
final class Headlines implements Consumer<JsonNode> {
    private final PrintStream out;

    Headlines(PrintStream out) {
        this.out = out;
    }

    @Override
    public void accept(JsonNode event) {
        if (!event.path("query").asText().equals(CheckedQuery.MAIN)) return;
        long window = event.path("window").asLong();
        out.printf(
                "%tT  after %4d ms%s  %s%n",
                LocalTime.ofInstant(Instant.ofEpochSecond(window), ZoneId.systemDefault()),
                System.currentTimeMillis() - Clock.endOf(window),
                event.path("late").asBoolean() ? " (late)" : "",
                event.path("rows").isEmpty()
                        ? "nothing unusual"
                        : describe(event.path("rows").path(0)));
    }

    private static String describe(JsonNode row) {
        JsonNode rtt = row.path("rtt_us");
        long changes = row.path("route_changes").asLong();
        return "score %5d  %-18s from %-13s  %s, usually %d ms; lost %d of %d%s"
                .formatted(
                        row.path("score").asLong(),
                        row.path("prefix").asText(),
                        row.path("region").asText(),
                        rtt.isNull() ? "no answer" : rtt.asLong() / 1000 + " ms",
                        row.path("base_rtt_us").asLong() / 1000,
                        row.path("lost").asLong(),
                        row.path("sent").asLong(),
                        changes == 0 ? "" : "; routing changes: " + changes);
    }
}
