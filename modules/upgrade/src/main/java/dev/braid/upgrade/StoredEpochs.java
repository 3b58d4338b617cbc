package dev.braid.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.control.catalog.Smile;

/** Converts the epochs of 0.7, which noted who was silent when they began. Those that still are get a quarantine from the placer. */
final class StoredEpochs {
    private StoredEpochs() {}

    /** For a section that may have timelines in it. */
    static byte[] convert(byte[] section) {
        JsonNode root = Smile.read(section, JsonNode.class);
        for (JsonNode change : root.findParents("silentSites")) ((ObjectNode) change).remove("silentSites");
        return Smile.write(root);
    }
}
