package dev.braid.simulator;

import dev.braid.cluster.NodeId;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.function.Predicate;

/** A site sends until it is cut off, and is left out for 130 s. Prints the keys of a table over sums at each step. */
public class Straight extends TableScenario {
    public static void main(String[] args) {
        for (int seconds : new int[] {10, 40}) new Straight().run(seconds);
    }

    void run(int seconds) {
        startScript(query("n", DERIVED_TABLE).replace(" q AS", " q WITH (leave_out_after = '10 s') AS"), PLANNER);
        fillAndExpire();
        Requests.ok(cluster, new NodeId("s0-1"), "PUT retention", "{\"retention_s\": 86400}");
        feed("s2", 1);
        long seen = keysAfter(seconds);
        Predicate<Machine> away = machine -> machine.name().startsWith("s2-");
        Runnable heal = world.network().cut(away, away.negate());
        world.runFor(Duration.ofSeconds(10));
        sources.forEach(SimulatedSource::stop);
        long meanwhile = keysAfter(120);
        heal.run();
        System.out.printf("RESULT consoles saw %d keys, then %d while it was out, and %d after its return, of %d%n", seen, meanwhile, keysAfter(60), keysFromAllInput());
    }
}
