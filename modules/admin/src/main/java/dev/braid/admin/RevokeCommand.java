package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cluster.TokenNames;
import dev.braid.platform.Tool;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid revoke}. */
@Command(name = "revoke", description = "Has every node refuse a token, or lists those that are revoked.")
public final class RevokeCommand implements Tool {
    private static final int SPREAD_SECONDS = 4;

    @Mixin
    Connection cluster;

    @Parameters(
            arity = "0..1",
            paramLabel = "TOKEN",
            description = "A token, its id, the name of one or more, or a tenant.")
    @Nullable
    String token;

    @Option(names = "--undo", description = "Accepts it again.")
    boolean undo;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (token != null) {
            String name = TokenNames.withoutSecret(token);
            if (!TokenNames.isName(name)) throw new MalformedException("give a token, its id or its name");
            if (undo) return cluster.change("DELETE", "revocations/" + Connection.escape(name), "");
            cluster.change("POST", "revocations", Connection.object().put("token", name));
            nameUnawareNodes();
            return 0;
        }
        int status = cluster.seekCurrentCatalog();
        cluster.show(
                cluster.get("revocations"),
                page -> page.path("revoked").forEach(revoked -> Screen.print(revoked.asText())));
        return status;
    }

    private void nameUnawareNodes() throws IOException, InterruptedException {
        long version = cluster.get("nodes").path("version").asLong();
        JsonNode nodes = cluster.poll(
                "nodes", SPREAD_SECONDS, page -> nodesBefore(version, page).isEmpty());
        List<String> unaware = nodesBefore(version, nodes);
        if (!unaware.isEmpty())
            System.err.println(
                    "These nodes have not confirmed it, and may accept the token until they are back in touch: "
                            + String.join(", ", unaware));
    }

    /** The nodes that are not known to have this version of the catalog. */
    private static List<String> nodesBefore(long version, JsonNode page) {
        return page.path("nodes")
                .valueStream()
                .filter(node -> node.path("version").asLong() < version)
                .map(node -> node.path("name").asText())
                .toList();
    }
}
