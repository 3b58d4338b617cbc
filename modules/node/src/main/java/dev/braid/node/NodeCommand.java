package dev.braid.node;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.gateway.http.HttpLimits;
import dev.braid.node.release.StagedReleases;
import dev.braid.node.release.Successor;
import dev.braid.node.shell.EscapingLog;
import dev.braid.node.shell.LastWords;
import dev.braid.node.shell.Sockets;
import dev.braid.node.shell.WarmUp;
import dev.braid.platform.Tool;
import dev.braid.sql.SqlPlanner;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code braid node}. Beyond a note in its logs it has no orderly shutdown, so that stopping a node is the crash that every test exercises. */
@Command(name = "node", description = "Runs one node of a cluster, on a new, kept or old data directory.")
public final class NodeCommand implements Tool {
    @Option(names = "--cluster", required = true, paramLabel = "FILE", description = "The cluster file.")
    Path clusterFile;

    @Option(names = "--name", required = true, description = "This node's name in the cluster file.")
    String name;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Its data directory.")
    Path data;

    /** Every release takes these four options, since a node gives them to its standby. */
    @Option(names = "--standby", hidden = true)
    @Nullable
    Path handover;

    @Override
    public Integer call() throws IOException, InterruptedException {
        System.setErr(new EscapingLog(System.err));
        var self = new NodeId(name);
        WarmUp warmUp = WarmUp.ofThisProcess();
        Successor successor = handover == null ? null : new Successor(handover, data);
        var releases = new StagedReleases(
                List.of("node", "--cluster", clusterFile.toString(), "--name", name, "--data", data.toString()),
                successor == null ? null : successor.takeOver(this::checkStart, warmUp));
        ClusterFile cluster = readFile();
        var lastWords = new LastWords(data);
        Thread.setDefaultUncaughtExceptionHandler((_, cause) -> lastWords.halt(cause));
        var shell =
                new RunningNode.Shell(Sockets.best(), HttpLimits.forThisProcess(), warmUp, releases, lastWords::halt);
        try (var node = new RunningNode(cluster, self, data, shell, platform -> {
            NodeCore member = NodeCore.start(platform, cluster, self, new SqlPlanner());
            lastWords.watch(member.replicas());
            if (successor != null) member.onceReady(platform.loop(), () -> successor.noteReady(platform.loop()));
            return member;
        })) {
            Runtime.getRuntime().addShutdownHook(new Thread(node::noteStop));
            node.awaitStop();
        }
        return 0;
    }

    ClusterFile.Bind checkStart() throws IOException {
        var self = new NodeId(name);
        ClusterFile cluster = readFile();
        Endpoints.of(cluster, self);
        return cluster.bind(self);
    }

    private ClusterFile readFile() throws IOException {
        ClusterFile cluster = ClusterFile.read(clusterFile);
        if (!cluster.topology().contains(new NodeId(name)))
            throw new MalformedException(clusterFile + " has no node named " + name);
        return cluster;
    }
}
