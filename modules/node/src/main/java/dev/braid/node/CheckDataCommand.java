package dev.braid.node;

import dev.braid.platform.Release;
import dev.braid.platform.Tool;
import dev.braid.sql.SqlPlanner;
import dev.braid.upgrade.Upgrade;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code braid check-data}. */
@Command(
        name = "check-data",
        description =
                "Exits with 0 if this release can go on from a node's data. It changes nothing, and the node may be running.")
public final class CheckDataCommand implements Tool {
    @Parameters(paramLabel = "DIR", description = "The node's data directory.")
    Path data;

    @Override
    public Integer call() throws IOException {
        try {
            Upgrade.check(data, new SqlPlanner()).forEach(note -> System.out.println(note + "."));
        } catch (Upgrade.Refused refusal) {
            System.out.println(refusal.getMessage() + ".");
            return 1;
        }
        System.out.println("Braid " + Release.VERSION + " can go on from " + data + ".");
        return 0;
    }
}
