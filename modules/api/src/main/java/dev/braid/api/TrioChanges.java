package dev.braid.api;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.cluster.Trios;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Refusal;
import java.util.HashSet;
import java.util.List;

/** Takes a changed {@code ingest} list for a site that runs. The placer then moves buckets and seats until the site matches it. */
final class TrioChanges {
    private TrioChanges() {}

    static Site relist(Draft draft, Site site, List<List<NodeId>> groups) {
        for (List<NodeId> group : groups) check(draft, group);
        Site changed = Trios.relist(site, groups);
        for (Trio trio : changed.activeTrios())
            for (NodeId node : trio.listed())
                if (draft.draining.contains(node)
                        && site.activeTrios().stream()
                                .noneMatch(old -> old.listed().contains(node)))
                    throw new Refusal(
                            409,
                            node + " is drained or has been replaced, and would get a seat in " + trio.name()
                                    + "; name " + trio.members() + " in the site's `ingest`, or undrain it");
        return changed;
    }

    static void check(Draft draft, List<NodeId> group) {
        if (group.size() != Trios.SIZE || new HashSet<>(group).size() != Trios.SIZE)
            throw new Refusal(400, "each list in `ingest` must name three different nodes");
        for (NodeId member : group)
            if (!draft.topology.contains(member))
                throw new Refusal(
                        404,
                        "`ingest` names " + member + ", which is not in the cluster; run `braid nodes add " + member
                                + "` first");
    }

    /** A line for each trio that has changed. */
    static String describe(Site before, Site after) {
        var lines = new StringBuilder();
        if (before.trios().isEmpty()) return "";
        for (int place = 0; place < after.trios().size(); place++) {
            Trio trio = after.trios().get(place);
            if (before.trios().contains(trio)) continue;
            lines.append(".\n").append(trio.name());
            if (place >= before.trios().size())
                lines.append(
                        " is a new trio of " + trio.members()
                                + ". It gets its share of the sources half a minute after all three run, plus as long as the queries look back");
            else if (trio.retired())
                lines.append(
                        " is retired, and its sources and batches go to the other trios. Keep " + after.leavers(trio)
                                + " running until `braid site trios` no longer names them, and run `braid nodes remove` for each before you stop it");
            else lines.append(" has the seats " + trio.listed() + " once those nodes run and have copied its batches");
        }
        return lines.toString();
    }
}
