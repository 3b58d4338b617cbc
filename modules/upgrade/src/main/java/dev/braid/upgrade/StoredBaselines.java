package dev.braid.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.control.catalog.Smile;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Converts the baselines of 0.5 and 0.6. A version had one reserve, and a region that returned late could be rewound apart from the rest. */
final class StoredBaselines {
    private final Set<Long> rewinding = new HashSet<>();

    /** For a section that may have versions in it. */
    byte[] convert(byte[] section) {
        JsonNode root = Smile.read(section, JsonNode.class);
        for (JsonNode version : root.findParents("lineage"))
            for (JsonNode use : version.path("tables")) {
                if (rewinds(use.path("baseline")))
                    rewinding.add(version.path("id").asLong());
                // With no reserve, the site's return goes on from the baseline, which names what it lacks.
                ArrayNode reserves = ((ObjectNode) use).withArrayProperty("reserves");
                if (((ObjectNode) use).remove("reserve") instanceof JsonNode reserve && !rewinds(reserve))
                    reserves.add(reserve);
                for (JsonNode baseline : use.findParents("lackingSites"))
                    ((ObjectNode) baseline).remove(List.of("absentSites", "rewinds"));
            }
        return Smile.write(root);
    }

    /** Such a table would lose rows that its windows don't own up to. */
    void checkNoneRewinds(Catalog catalog) {
        for (Query version : catalog.queries())
            if (rewinding.contains(version.id()) && catalog.keepsTables(version))
                throw new Obstacle(
                        "a table of " + version.name()
                                + " is still taking a region's rows back after its resume; let that query run for two more minutes");
    }

    private static boolean rewinds(JsonNode baseline) {
        return !baseline.path("rewinds").isEmpty();
    }
}
