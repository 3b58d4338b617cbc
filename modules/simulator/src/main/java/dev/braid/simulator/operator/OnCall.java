package dev.braid.simulator.operator;

import dev.braid.simulator.check.TextCheck;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** An operator who changes the cluster at the worst moments. */
public final class OnCall {
    private static final int MOST_OPERATIONS_A_STORM = 6;
    private static final List<String> PAGES =
            List.of("status", "why-stale", "nodes", "network", "queries/recent/explain");

    private final SimulatedAdmin client;
    private final MachineOperations machines;
    private final StackOperations stack;
    private final List<Runnable> operations = new ArrayList<>();
    private long stormEndNanos;
    private boolean rolling;

    public OnCall(SimulatedCluster cluster, List<SimulatedSource> sources, TextCheck texts) {
        client = new SimulatedAdmin(cluster, texts);
        machines = new MachineOperations(client);
        stack = new StackOperations(client);
        operations.addAll(machines.all());
        operations.addAll(new QueryOperations(client).all());
        operations.addAll(new SiteOperations(client, sources).all());
        operations.addAll(new StreamOperations(client, sources).all());
        operations.add(this::roll);
    }

    public void actDuring(Duration length) {
        stormEndNanos = client.cluster.world.nanos() + length.toNanos();
        if (client.cluster.isLarge()) operations.forEach(operation -> client.within(length, operation));
        else
            for (int left = client.random.nextInt(MOST_OPERATIONS_A_STORM + 1); left > 0; left--)
                client.within(length, client.dice.one(operations));
        client.within(length, this::look);
        client.within(length, this::look);
        if (StackOperations.isIn(client.cluster.catalog()))
            for (int left = MOST_OPERATIONS_A_STORM / 2; left > 0; left--) client.within(length, stack::any);
    }

    /** Whether every change of machines that was begun has been seen through. */
    public boolean isIdle() {
        return machines.isIdle() && !rolling;
    }

    private void look() {
        String page = client.dice.one(PAGES);
        client.request(page, "GET " + page, "", answer -> {
            for (var problem : answer.path("problems"))
                client.cluster.census.add("problem", problem.path("code").asText());
        });
    }

    private void roll() {
        if (rolling) return;
        rolling = true;
        new RollingRestart(client, () -> client.cluster.world.nanos() < stormEndNanos, () -> rolling = false).start();
    }
}
