package dev.braid.node;

import dev.braid.api.Api;
import dev.braid.api.Router;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.Control;
import dev.braid.control.ControlPlane;
import dev.braid.control.witness.Ceilings;
import dev.braid.control.witness.GatedStreams;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.TrioIngest;
import dev.braid.ingest.transport.SiteMessengers;
import dev.braid.node.clock.Timekeeper;
import dev.braid.operators.Engine;
import dev.braid.operators.plan.Planner;
import dev.braid.overlay.Identity;
import dev.braid.overlay.Messenger;
import dev.braid.overlay.Overlay;
import dev.braid.overlay.Routes;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import dev.braid.replica.ReplicaHost;
import dev.braid.replica.Replicas;
import dev.braid.results.ResultKeeper;
import dev.braid.results.Results;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One node's state machines, wired together. A real node and the simulator differ only in the platform they give it. */
public record NodeCore(
        Ingest ingest,
        Replicas replicas,
        Results results,
        Control control,
        Api api,
        Routes routes,
        Messenger messenger,
        Consumer<List<byte[]>> secretsListener) {
    /** Call on the platform's loop. */
    public static NodeCore start(Platform platform, ClusterFile file, NodeId self, Planner planner) {
        for (HeapUse use : HeapUse.values())
            platform.metrics()
                    .gauge(
                            "braid_heap_held_bytes",
                            "What each kind of buffer holds of the heap",
                            () -> (double) platform.loop().heap().heldBytes(use),
                            "use",
                            use.name().toLowerCase(Locale.ROOT));
        var overlay = new Overlay(platform, self, file.topology(), file.secrets(), file.relayBytesPerSecond());
        var timekeeper = new Timekeeper(platform, self, overlay);
        var siteMessengers = new SiteMessengers(platform.loop(), self, file.topology(), file.secrets(), overlay);
        var ingest = new TrioIngest(platform, self, siteMessengers::forLoop, file.retentionBytes());
        var ceilings = new Ceilings(platform.loop(), self);
        var gated = new GatedStreams(overlay, ceilings);
        var replicas = new ReplicaHost(platform, self, overlay, gated, ingest, Engine::compile);
        var results = new ResultKeeper(platform, self, overlay, overlay, ceilings, Engine::compile);
        replicas.readResultsFrom(results);
        var control =
                new ControlPlane(platform, self, file, planner, overlay, overlay, ingest, replicas, results, ceilings);
        var api = new Router(control);
        overlay.onIdentity(new Identity() {
            @Override
            public void metStranger(NodeId node) {
                siteMessengers.partFrom(node);
                control.metStranger(node);
            }

            @Override
            public void metRival(NodeId node, List<Long> recoveries) {
                siteMessengers.partFrom(node);
                control.parts().rivals().meet(node, recoveries);
            }

            @Override
            public void unlistedBy(NodeId node, long cluster, long version) {
                control.unlistedBy(node, cluster, version);
            }

            @Override
            public void moved(Node node, String address) {
                overlay.reachAt(node, address);
            }

            @Override
            public void switched(String release, int protocol) {
                control.heardOfSwitch(release, protocol);
            }
        });
        ingest.doubtCatalogUntil(control::isCurrent);
        ingest.confirmCatalogBy(control::confirmCatalog);
        control.watch(catalog -> {
            overlay.topology(catalog.topology());
            overlay.catalog(
                    control.clusterId(),
                    catalog.version(),
                    control.parts().state().recoveries());
            overlay.shun(catalog.shunnedBy(self));
            if (control.hasSwitched()) overlay.announceSwitch();
            timekeeper.follow(catalog.topology());
            siteMessengers.topology(catalog.topology());
            ingest.belongTo(control.clusterId());
            ingest.catalog(catalog);
            replicas.catalog(catalog);
            results.catalog(catalog);
        });
        return new NodeCore(ingest, replicas, results, control, api, overlay, overlay, secrets -> {
            overlay.secrets(secrets);
            siteMessengers.secrets(secrets);
        });
    }

    /** Whether the node can do all of its work. */
    public boolean ready() {
        return control.catalog() != null && control.isCurrent() && control.isIngestReady() && results.ready();
    }

    public void onceReady(Loop loop, Runnable task) {
        if (ready()) task.run();
        else loop.schedule(200_000_000, () -> onceReady(loop, task));
    }

    /** What could keep the node from being ready comes first. */
    public List<Warning> warnings() {
        return Stream.of(
                        control.warnings(),
                        ingest.warnings(),
                        results.warnings(),
                        routes.warnings(),
                        replicas.warnings())
                .flatMap(List::stream)
                .toList();
    }

    /** Takes new cluster secrets: the first seals, and any opens. */
    public void secrets(List<byte[]> secrets) {
        secretsListener.accept(secrets);
    }
}
