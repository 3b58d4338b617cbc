package dev.braid.admin;

import dev.braid.cluster.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that names the cluster file. */
final class ClusterOption {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:BRAID_CLUSTER:-cluster.yaml}",
            description = "The cluster file. By default $BRAID_CLUSTER or cluster.yaml.")
    Path path;

    private @Nullable ClusterFile file;

    ClusterFile read() throws IOException {
        if (file == null) file = ClusterFile.read(path);
        return file;
    }
}
