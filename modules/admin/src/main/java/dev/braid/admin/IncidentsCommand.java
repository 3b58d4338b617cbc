package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.platform.Tool;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code braid incidents}. */
@Command(name = "incidents", description = "Lists the past week's spells of late windows, and what held them up.")
public final class IncidentsCommand implements Tool {
    @Mixin
    Connection cluster;

    @Override
    public Integer call() throws IOException {
        cluster.show(cluster.get("incidents"), page -> {
            JsonNode incidents = page.path("incidents");
            Screen.print(page.path("node").asText() + " saw " + Screen.count(incidents.size(), "late spell")
                    + " in the past week.");
            Screen.table(
                    incidents,
                    "BEGAN,LASTED,WORST,SEAL,STAGES,NETWORK,CAUSE,QUERIES",
                    spell -> List.of(
                            Screen.time(spell.path("from_ms").asLong()),
                            Screen.age(spell.path("until_ms").asLong()
                                    - spell.path("from_ms").asLong()
                                    + 999),
                            seconds(spell, "delay_ms"),
                            seconds(spell, "seal_ms"),
                            seconds(spell, "stages_ms"),
                            seconds(spell, "network_ms"),
                            spell.path("cause").asText(),
                            Screen.join(spell.path("queries"))));
        });
        return 0;
    }

    private static String seconds(JsonNode spell, String share) {
        return String.format(
                Locale.ROOT, "%.1f s", spell.path("worst").path(share).asLong() / 1000.0);
    }
}
