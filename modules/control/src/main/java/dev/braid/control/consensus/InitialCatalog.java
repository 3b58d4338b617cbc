package dev.braid.control.consensus;

import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.SharedJob;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.SliceOrder;
import dev.braid.control.lifecycle.Readers;
import dev.braid.control.lifecycle.RegionalFeeds;
import dev.braid.control.placement.Families;
import dev.braid.control.placement.PlacementInput;
import dev.braid.control.placement.WorkingPlacement;
import dev.braid.control.table.TableChoice;
import dev.braid.control.table.TableCreation;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryGraph;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SqlException;
import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;

/** A cluster file's scripts, planned and placed: all of the first version that takes time to work out. */
public final class InitialCatalog {
    private final ClusterFile file;
    private final List<Planner.Declaration> declarations;
    private final Outliner outliner;
    private final List<SharedJob> jobs = new ArrayList<>();
    private final List<Replica> replicas = new ArrayList<>();

    private InitialCatalog(ClusterFile file, List<Planner.Declaration> declarations, Outliner outliner) {
        this.outliner = outliner;
        this.file = file;
        this.declarations = declarations;
    }

    /** Throws a {@link MalformedException} that names the script and the place of a mistake. Slow. */
    public static InitialCatalog plan(ClusterFile file, Planner planner, NodeId placer, long nowMillis) {
        var outliner = new Outliner(planner);
        var initial = new InitialCatalog(file, declare(file, planner, outliner, placer, nowMillis), outliner);
        ClusterState unplaced = initial.build(List.of(), placer, 0);
        var draft = new Draft(unplaced);
        Families.shareFromTheStart(draft, draft.queries);
        WorkingPlacement.placeAll(draft, PlacementInput.guess(unplaced), draft.queries);
        initial.jobs.addAll(draft.sharedJobs);
        initial.replicas.addAll(draft.replicas);
        return initial;
    }

    public ClusterState build(List<NodeId> members, NodeId placer, long firstWindow) {
        return build(members, placer, firstWindow, false);
    }

    /** @param isTrial whether the operator has said so. A cluster on loopback addresses is one anyway. */
    ClusterState build(List<NodeId> members, NodeId placer, long firstWindow, boolean isTrial) {
        Draft draft = Draft.first(file.topology(), members, placer, firstWindow);
        draft.spansMachines = !isTrial && !file.topology().nodes().stream().allMatch(Node::isOnLoopback);
        draft.keepWindows = file.keepWindows();
        long earliest = firstWindow;
        for (Planner.Declaration declaration : declarations)
            if (declaration instanceof Planner.DeclaredQuery query)
                earliest = Math.min(earliest, firstWindow - query.plan().latenessWindows());
        for (Planner.Declaration declaration : declarations) {
            if (declaration instanceof Planner.DeclaredQuery query) {
                draft.definitions =
                        draft.definitions.binding(query, draft.definitions.all().size());
                long first = firstWindow - headStart(query.plan());
                draft.keepInput(query.plan(), first);
                draft.queries.add(TableChoice.withEmptyTables(
                                draft,
                                draft.newVersion(query.name(), query.sql(), query.plan(), first, first),
                                earliest)
                        .with(Priority.PROTECTED));
            } else if (declaration instanceof Planner.DeclaredTable table)
                TableCreation.declare(draft, table, outliner, firstWindow, null);
            else draft.define(declaration, outliner);
        }
        for (SharedJob job : jobs) {
            Query fused = job.query();
            long first = firstWindow - fused.plan().latenessWindows();
            Query query = draft.newVersion(fused.name(), fused.sql(), fused.plan(), first, first);
            draft.sharedJobs.add(new SharedJob(query.with(fused.priority()), job.members(), job.served()));
        }
        for (Query query : draft.queries)
            if (file.peak().queries().contains(query.name()))
                draft.sliceOrders.addAll(
                        SliceOrder.forPeak(file.topology(), query, file.peak().rowsPerSecond()));
        draft.replicas.addAll(replicas);
        return draft.toState();
    }

    /** A query that waits begins so much earlier, unless it reads results. Those that fill tables begin together, since a table has one first window. */
    private long headStart(QueryPlan plan) {
        long windows = plan.queriesRead().isEmpty() ? plan.latenessWindows() : 0;
        if (TableChoice.fillsATable(plan))
            for (Planner.Declaration declaration : declarations)
                if (declaration instanceof Planner.DeclaredQuery other && TableChoice.fillsATable(other.plan()))
                    windows = Math.min(
                            windows,
                            other.plan().queriesRead().isEmpty() ? other.plan().latenessWindows() : 0);

        return windows;
    }

    private static List<Planner.Declaration> declare(
            ClusterFile file, Planner planner, Outliner outliner, NodeId placer, long nowMillis) {
        var declarations = new ArrayList<Planner.Declaration>();
        Draft defined = Draft.first(file.topology(), List.of(), placer, 0);
        var queries = new HashMap<String, Planner.Declaration>();
        var plans = new TreeMap<String, QueryPlan>();
        var results = new HashMap<String, Planner.Results>();
        for (ClusterFile.Script script : file.scripts()) {
            try {
                for (Planner.Declaration declaration : planner.reading(results)
                        .planStartingAt(defined.definitions.texts(), script.text(), nowMillis, _ -> false)) {
                    declarations.add(declaration);
                    if (declaration instanceof Planner.DeclaredChange || declaration instanceof Planner.Dropped)
                        throw new MalformedException(
                                script.name() + ": the cluster file's scripts can only declare; send `"
                                        + declaration.sql().split("\\s", 2)[0]
                                        + "` statements to the running cluster with `braid query create`");
                    if (!(declaration instanceof Planner.DeclaredQuery query)) {
                        defined.define(declaration, outliner);
                    } else if (RegionalFeeds.problemWith(query) instanceof String problem)
                        throw new MalformedException(script.name() + ": " + problem);
                    else if (TableChoice.problemWithTables(query.name(), query.plan()) instanceof String problem)
                        throw new MalformedException(script.name() + ": " + problem);
                    else if (queries.containsKey(query.name()) && !query.replace())
                        throw new MalformedException(
                                script.name() + ": the query " + query.name() + " is declared twice");
                    else if (Readers.problemWithSites(file.topology(), query.name(), query.plan())
                            instanceof String problem) throw new MalformedException(script.name() + ": " + problem);
                    else {
                        declarations.remove(queries.put(query.name(), query));
                        plans.put(query.name(), query.plan());
                        results.put(query.name(), Planner.Results.of(query.plan()));
                    }
                }
            } catch (SqlException mistake) {
                throw new MalformedException(script.name() + ", " + mistake.getMessage());
            }
        }
        for (String name : file.peak().queries())
            if (!queries.containsKey(name))
                throw new MalformedException("`peak` names " + name + ", but no script in `sql` declares that query");
        if (QueryGraph.problemAmong(plans) instanceof String problem) throw new MalformedException(problem);
        return declarations;
    }
}
