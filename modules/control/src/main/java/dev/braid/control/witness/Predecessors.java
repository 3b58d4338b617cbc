package dev.braid.control.witness;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import dev.braid.results.Results;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How far the processes that handed over to this one had come. At a switch every node and all its witnesses start at once, so without
 * this nobody could say what consoles have had, and a site that was lost just then could not be left out.
 *
 * <p>The lines pass between releases. One that changes what a partition means must give them other names.
 */
public final class Predecessors {
    private static final String LIVED = "/lived", REACHED = "/reached";

    private final Loop loop;
    private final NodeId self;
    private final long startNanos;
    private final Map<Partition, Long> reached = new LinkedHashMap<>();
    private long livedMillis;

    public Predecessors(Loop loop, NodeId self, Collection<String> inherited) {
        this.loop = loop;
        this.self = self;
        startNanos = loop.nanos();
        for (String line : inherited.stream().sorted().toList()) {
            String[] words = line.split(" ", 8);
            if (words[0].equals(LIVED)) livedMillis = Long.parseLong(words[1]);
            if (words[0].equals(REACHED))
                reached.put(
                        new Partition(
                                Long.parseLong(words[1]),
                                Integer.parseInt(words[2]),
                                words[7],
                                Integer.parseInt(words[3]),
                                Integer.parseInt(words[4]),
                                Long.parseLong(words[5])),
                        Long.parseLong(words[6]));
        }
    }

    /** The node's word on itself. It leaves out what this process's own report makes plain. */
    public Testimony testimony(List<Replicas.Report> reports) {
        var ahead = new LinkedHashMap<>(reached);
        for (Replicas.Report report : reports)
            ahead.computeIfPresent(report.partition(), (_, window) -> window > report.nextWindow() ? window : null);
        return new Testimony(self, watchedMillis(), ahead);
    }

    /** What a successor inherits: all that this process would have reported or pledged. */
    public List<String> lines(ClusterState state, Ceilings ceilings, Replicas replicas, Results results) {
        Map<Partition, Long> all = ceilings.given();
        for (Replicas.Report report : replicas.reports()) all.merge(report.partition(), report.nextWindow(), Math::max);
        for (Results.Standing standing : results.standings())
            if (state.findQuery(standing.query()) instanceof Query version)
                for (Query epoch : version.epochs()) {
                    long variant = Zones.variant(state.topology(), epoch, epoch.finalStage(), "");
                    all.merge(epoch.finalPartition().inVariant(variant), standing.nextWindow(), Math::max);
                }
        if (isRemembered()) reached.forEach((partition, window) -> all.merge(partition, window, Math::max));
        var lines = new ArrayList<>(List.of(LIVED + " " + watchedMillis()));
        all.forEach((partition, window) -> lines.add(REACHED + " " + partition.query() + " " + partition.stage() + " "
                + partition.slice() + " " + partition.slices() + " " + partition.variant() + " " + window + " "
                + partition.zone()));
        return lines;
    }

    public boolean isRemembered() {
        return livedMillis > 0 && loop.nanos() - startNanos < Witness.RESTARTED_NANOS;
    }

    private long watchedMillis() {
        return Seconds.toMillis(loop.nanos() - startNanos) + (isRemembered() ? livedMillis : 0);
    }
}
