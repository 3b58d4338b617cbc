package dev.braid.node;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.node.shell.EscapingLog;
import dev.braid.node.shell.LastWords;
import dev.braid.platform.Tool;
import dev.braid.sql.SqlPlanner;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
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

    @Override
    public Integer call() throws IOException {
        ClusterFile cluster = ClusterFile.read(clusterFile);
        var self = new NodeId(name);
        if (!cluster.topology().contains(self))
            throw new MalformedException(clusterFile + " has no node named " + name);
        System.setErr(new EscapingLog(System.err));
        var lastWords = new LastWords(data);
        Thread.setDefaultUncaughtExceptionHandler((_, cause) -> lastWords.halt(cause));
        try (var node =
                new RunningNode(cluster, self, data, RunningNode.Shell.ofThisProcess(lastWords::halt), platform -> {
                    NodeCore member = NodeCore.start(platform, cluster, self, new SqlPlanner());
                    lastWords.watch(member.replicas());
                    return member;
                })) {
            Runtime.getRuntime().addShutdownHook(new Thread(node::noteStop));
            node.awaitStop();
        }
        return 0;
    }
}
