package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.catalog.Query;
import dev.braid.cluster.Node;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A cluster whose queries are changed by scripts, each of which counts rows. */
abstract class ScriptScenario extends TableScenario {
    static final String OWNERS = "CREATE TABLE owners (family BIGINT, name VARCHAR, PRIMARY KEY (family));";

    static String counting(String name, String from) {
        return "CREATE OR REPLACE QUERY " + name + " AS SELECT COUNT(*) AS n FROM " + from + ";";
    }

    static String latest(String view) {
        return "LATEST(TABLE " + view + ", DESCRIPTOR(ts), DESCRIPTOR(target))";
    }

    JsonNode ok(String line, String body) {
        return Requests.ok(cluster, operatorsNode, line, body);
    }

    void run(String script) {
        ok("POST sql", script);
    }

    long now() {
        return Windows.of(world.millis());
    }

    /** Sends new keys for some seconds. */
    void fill(int seconds) {
        feed("s0", sources.size());
        world.runFor(Duration.ofSeconds(seconds));
        sources.getLast().stop();
        world.runFor(Duration.ofSeconds(3));
    }

    /** What a query counts in a window, once that has come. */
    long countOf(String name, long window) {
        var seen = new Deliveries();
        new Console(cluster, site("s0"), 0, name, window, seen);
        assertThat(world.runUntil(() -> seen.of(name).containsKey(window), Duration.ofSeconds(200)))
                .as("%s gives window %d %s", name, window, cluster.complaints())
                .isTrue();
        return numberIn(seen.of(name).get(window));
    }

    /** The same for its newest version, shortly. */
    long countOf(String name) {
        Query version = newest(name);
        return countOf(name, Math.max(now() - version.plan().latenessWindows(), version.firstWindow()) + 2);
    }

    /** Restarts the cluster on a catalog as an earlier release, or a bug, could have left it. */
    void rewriteCatalog(Consumer<Draft> edit) {
        rewriteCatalog(edit, disk -> disk);
    }

    void rewriteCatalog(Consumer<Draft> edit, UnaryOperator<Map<String, byte[]>> beforeStart) {
        world.machines().forEach(Machine::losePower);
        var offline = new World(1);
        var stores = new ArrayList<CatalogStore>();
        for (Node node : cluster.topology.nodes()) {
            Machine copy =
                    offline.add(node.id().name(), node.peer(), platform -> stores.add(new CatalogStore(platform)));
            copy.disk().restore(cluster.machine(node.id()).disk().copy());
            copy.start();
        }
        offline.runFor(Duration.ofSeconds(1));
        EncodedCatalog newest = Collections.max(stores, Comparator.comparingLong(CatalogStore::version))
                .encoded();
        var draft = new Draft(newest.state(), newest.version() + 2);
        edit.accept(draft);
        stores.forEach(store -> store.offer(newest.next(draft.toState())));
        offline.runFor(Duration.ofSeconds(5));
        for (Machine machine : world.machines()) {
            machine.disk()
                    .restore(beforeStart.apply(
                            offline.machine(machine.name()).disk().copy()));
            machine.start();
        }
        world.runFor(Duration.ofSeconds(20));
    }
}
