package dev.braid.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.gateway.http.HttpLimits;
import dev.braid.node.shell.Sockets;
import dev.braid.node.shell.WarmUp;
import dev.braid.platform.FreePorts;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class StartTest {
    private final int port = FreePorts.one();

    @Test
    void theMemberCanGreetItsTrioBeforeAProbeCanConnect(@TempDir Path directory) throws Exception {
        ClusterFile cluster = TestNode.clusterFile(directory, "", "http: '127.0.0.1:" + port + "'");
        var wasOpen = new CompletableFuture<Boolean>();
        var shell = new RunningNode.Shell(
                Sockets.best(), HttpLimits.forThisProcess(), WarmUp.none(), wasOpen::completeExceptionally);
        try (var _ = new RunningNode(cluster, new NodeId("ams-1"), directory.resolve("data"), shell, platform -> {
            platform.loop().schedule(140_000_000, () -> wasOpen.complete(isOpen()));
            return new ScriptedMember(cluster.topology()).asMember();
        })) {
            assertThat(wasOpen.get()).isFalse();
            assertThat(isOpen()).isTrue();
        }
    }

    private boolean isOpen() {
        try (var _ = new Socket("127.0.0.1", port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
