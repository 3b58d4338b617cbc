package dev.braid.admin;

import dev.braid.cluster.TokenNames;
import dev.braid.platform.Tool;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid revoke}. */
@Command(name = "revoke", description = "Has every node refuse a token, or lists those that are revoked.")
public final class RevokeCommand implements Tool {
    @Mixin
    Connection cluster;

    @Parameters(arity = "0..1", paramLabel = "TOKEN", description = "A token, its id, or the name of one or more.")
    @Nullable
    String token;

    @Option(names = "--undo", description = "Accepts it again.")
    boolean undo;

    @Override
    public Integer call() throws IOException {
        if (token != null) {
            String name = TokenNames.withoutSecret(token);
            if (!TokenNames.isName(name)) throw new MalformedException("give a token, its id or its name");
            return undo
                    ? cluster.change("DELETE", "revocations/" + Connection.escape(name), "")
                    : cluster.change("POST", "revocations", Connection.object().put("token", name));
        }
        int status = cluster.seekCurrentCatalog();
        cluster.show(
                cluster.get("revocations"),
                page -> page.path("revoked").forEach(revoked -> Screen.print(revoked.asText())));
        return status;
    }
}
