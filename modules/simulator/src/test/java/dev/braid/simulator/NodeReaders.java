package dev.braid.simulator;

import dev.braid.cluster.NodeId;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads a query at every console node, in every life. Unlike a console, it never fails over, and goes on after a gap. */
final class NodeReaders {
    private final Map<NodeId, Reader> readers = new TreeMap<>();
    private final SimulatedCluster cluster;
    private final String query;
    private final long first;
    private final Deliveries deliveries;

    NodeReaders(SimulatedCluster cluster, String query, long first, Deliveries deliveries) {
        this.cluster = cluster;
        this.query = query;
        this.first = first;
        this.deliveries = deliveries;
        readAll();
    }

    boolean areOnTime() {
        return readers.values().stream().allMatch(reader -> reader.next > Windows.of(cluster.world.millis()) - 3);
    }

    @Override
    public String toString() {
        return readers.toString();
    }

    private void readAll() {
        for (var node : cluster.topology.nodes())
            if (cluster.topology.site(node.site()).consoles()
                    && cluster.running(node.id()) instanceof SimulatedCluster.Running life) {
                Reader reader = readers.compute(
                        node.id(), (_, old) -> old != null && old.life.equals(life) ? old : new Reader(life));
                life.loop().schedule(0, reader::read);
            }
        cluster.world.after(Duration.ofMillis(50), this::readAll);
    }

    private final class Reader {
        final SimulatedCluster.Running life;
        long next = first;
        boolean reading;

        Reader(SimulatedCluster.Running life) {
            this.life = life;
        }

        void read() {
            if (reading || !(life.member().results().feed(query) instanceof ResultSeries series)) return;
            next = Math.max(next, series.oldestKeptFor(next));
            if (next >= series.nextWindow()) return;
            reading = true;
            series.read(next, this::take, () -> reading = false);
        }

        private void take(List<ResultWindow> windows) {
            for (ResultWindow window : windows) deliveries.add(query, life.id().name(), window, cluster.world.millis());
            next += windows.size();
            reading = false;
        }

        @Override
        public String toString() {
            return (next - first) + (reading ? " being read" : "");
        }
    }
}
