package dev.braid.cluster;

import java.util.List;

/** Three nodes that save and seal a site's batches, or a share of them. Members may be at other sites. */
public record Trio(String name, String site, List<NodeId> members) {
    public boolean keepsTables() {
        return name.equals(Topology.TABLES);
    }
}
