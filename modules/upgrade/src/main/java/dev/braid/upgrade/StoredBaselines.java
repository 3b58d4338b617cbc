package dev.braid.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.control.catalog.Smile;

/** Converts the baselines of 0.5 and 0.6. A version had one reserve, and a baseline listed the sites that it was rebuilt without. */
final class StoredBaselines {
    private StoredBaselines() {}

    /** For a section that may have versions in it. */
    static byte[] convert(byte[] section) {
        JsonNode root = Smile.read(section, JsonNode.class);
        for (JsonNode version : root.findParents("lineage"))
            for (JsonNode use : version.path("tables")) {
                if (((ObjectNode) use).remove("reserve") instanceof JsonNode reserve)
                    ((ObjectNode) use).withArrayProperty("reserves").add(reserve);
                for (JsonNode baseline : use.findParents("absentSites")) ((ObjectNode) baseline).remove("absentSites");
            }
        return Smile.write(root);
    }
}
