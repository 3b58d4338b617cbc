package dev.braid.lab.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.record.ClusterRecord.Departure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares each page of {@code /v1/network} with the last, to find the replicas of regions' stages that have left. */
final class PlacementWatch {
    private record Replica(String stage, String region, String node) {}

    private final List<Departure> departures = new ArrayList<>();
    private Set<Replica> serving = Set.of();
    private long version;
    private long millis;

    synchronized void note(byte[] body) {
        JsonNode page;
        try {
            page = LabFiles.MAPPER.readTree(body);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (page.path("version").asLong() < version) return;
        var now = new LinkedHashSet<Replica>();
        for (JsonNode line : page.path("replicas"))
            if (line.path("scope").asText().equals("region")
                    && line.path("serving").asBoolean())
                now.add(new Replica(
                        (line.has("shared_job") ? line.path("shared_job") : line.path("query")).asText() + " stage "
                                + line.path("stage"),
                        line.path("zone").asText(),
                        line.path("node").asText()));
        long before = millis;
        millis = System.currentTimeMillis();
        for (Replica replica : serving)
            if (!now.contains(replica))
                departures.add(new Departure(replica.stage, replica.region, replica.node, before, millis));
        version = page.path("version").asLong();
        serving = now;
    }

    /** Null if it has had no page. */
    synchronized @Nullable List<Departure> departures() {
        return millis == 0 ? null : List.copyOf(departures);
    }
}
