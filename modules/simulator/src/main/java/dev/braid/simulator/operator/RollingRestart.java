package dev.braid.simulator.operator;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.simulator.cluster.Census;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restarts every node in turn, each once {@code ok-to-stop} allows it. */
final class RollingRestart {
    private static final Logger LOG = LoggerFactory.getLogger(RollingRestart.class);
    private static final Duration ASKING = Duration.ofSeconds(1);
    private static final Duration LONGEST_DOWN = Duration.ofSeconds(2);

    private final SimulatedAdmin client;
    private final BooleanSupplier goesOn;
    private final Runnable finished;
    private final Deque<Node> left;
    private int restarts;
    private boolean down;

    RollingRestart(SimulatedAdmin client, BooleanSupplier goesOn, Runnable finished) {
        this.client = client;
        this.goesOn = goesOn;
        this.finished = finished;
        List<Node> nodes = client.cluster.topology.nodes();
        left = new ArrayDeque<>(client.dice.some(nodes, nodes.size()));
    }

    void start() {
        if (!down && (left.isEmpty() || !goesOn.getAsBoolean())) {
            left.clear();
            finished.run();
            return;
        }
        if (!down) ask(left.element().id(), restarts);
        client.cluster.world.after(ASKING, this::start);
    }

    private void ask(NodeId node, int turn) {
        client.request("ok-to-stop", "GET ok-to-stop?nodes=" + node, "", answer -> {
            if (turn == restarts && !left.isEmpty() && answer.path("ok").asBoolean()) restart(node);
        });
    }

    private void restart(NodeId node) {
        LOG.info("restart {}", node);
        left.remove();
        restarts++;
        down = true;
        Machine machine = client.cluster.machine(node);
        machine.kill();
        client.cluster.census.add(Census.CONFIRMED, "restart in turn");
        client.within(LONGEST_DOWN, () -> {
            down = false;
            machine.start();
        });
    }
}
