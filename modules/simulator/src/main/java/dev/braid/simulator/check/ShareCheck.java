package dev.braid.simulator.check;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.ingest.SealedLog;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.TableBranch;
import dev.braid.replica.store.WindowStore;
import dev.braid.replica.table.TableName;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * {@link TableCheck} for the tables that trios keep: a member has its trio's share if its log goes back to the table's beginning, or to a
 * whole checkpoint on its disk.
 */
public final class ShareCheck {
    private static final Duration STEP = Duration.ofSeconds(2);

    /** Where a checkpoint says that all its parts are stored. */
    private static final int MARKER = 9;

    private final SimulatedCluster cluster;
    private final Map<Map.Entry<NodeId, String>, Long> lastKeptFrom = new HashMap<>();

    public ShareCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Watches until the run ends. A member whose log has never been seen open is given the benefit of the doubt. */
    public void start() {
        for (TableName share : shares())
            if (membersOf(share).stream()
                    .filter(member -> mayHave(member, share))
                    .toList()
                    .isEmpty()) throw new Violation("table-unsafe", "no member could give the share " + share);
        cluster.world.after(STEP, this::start);
    }

    public List<TableName> sharesOnOneDisk() {
        return shares().stream()
                .filter(share -> membersOf(share).stream()
                                .filter(member -> has(member, share))
                                .count()
                        < 2)
                .toList();
    }

    private Set<TableName> shares() {
        Catalog catalog = cluster.catalog();
        var shares = new LinkedHashSet<TableName>();
        for (Query version : catalog.queries()) {
            if (!version.isOpen() || version.tables().isEmpty()) continue;
            for (TableBranch branch : TableBranch.of(version.plan())) {
                TableUse use = version.tableAt(branch.stage(), branch.operator());
                Stage source = version.plan().stages().get(branch.siteStage());
                for (Trio trio : catalog.topology().trios())
                    if (use.table().hasShares() && keeps(trio, source, version))
                        shares.add(TableName.of(use, branch.branch(), trio.name()));
            }
        }
        return shares;
    }

    private boolean keeps(Trio trio, Stage source, Query version) {
        if (source.keyedTable() != null) return trio.keepsTables();
        Site site = cluster.catalog().topology().site(trio.site());
        return !trio.keepsTables()
                && version.trios().contains(trio.name())
                && source.reach().includes(site.region(), site.name());
    }

    private boolean has(NodeId member, TableName share) {
        return logOf(member, share) instanceof SealedLog log && has(member, share, log.oldestKept());
    }

    /** A member that is down goes by its disk, and by what its log kept when it was last seen. */
    private boolean mayHave(NodeId member, TableName share) {
        var seat = Map.entry(member, share.trio());
        if (logOf(member, share) instanceof SealedLog log) {
            lastKeptFrom.put(seat, log.oldestKept());
            return has(member, share);
        }
        return !(lastKeptFrom.get(seat) instanceof Long oldestKept)
                || (!cluster.machine(member).disk().names().isEmpty() && has(member, share, oldestKept));
    }

    private boolean has(NodeId member, TableName share, long oldestKept) {
        if (oldestKept <= Math.max(share.firstWindow(), firstSeal(share))) return true;
        String directory = "tables/" + share + "/";
        return cluster.machine(member).disk().names().stream()
                .filter(file -> file.startsWith(directory))
                .map(file -> Long.parseLong(file.substring(directory.length(), file.lastIndexOf('/'))))
                .anyMatch(window -> window >= oldestKept && isWhole(member, directory + window));
    }

    /** Reads a copy, so that the run goes on as it would have. */
    private boolean isWhole(NodeId member, String checkpoint) {
        var offline = new World(0);
        var isMarked = new AtomicBoolean();
        Machine reader = offline.add(
                member.name(),
                cluster.catalog().topology().node(member).peer(),
                platform -> isMarked.set(new WindowStore(platform, checkpoint).has(MARKER)));
        reader.disk().restore(cluster.machine(member).disk().copy(checkpoint + "/"));
        reader.start();
        offline.runFor(STEP);
        return isMarked.get();
    }

    private long firstSeal(TableName share) {
        return cluster.catalog().inputs().stream()
                .filter(input -> input.trio().equals(share.trio()))
                .mapToLong(TrioInput::firstWindow)
                .min()
                .orElse(0);
    }

    private List<NodeId> membersOf(TableName share) {
        return cluster.catalog().topology().trio(share.trio()).members();
    }

    private @Nullable SealedLog logOf(NodeId member, TableName share) {
        SimulatedCluster.Running node = cluster.running(member);
        return node == null ? null : node.member().ingest().sealedLog(share.trio());
    }
}
