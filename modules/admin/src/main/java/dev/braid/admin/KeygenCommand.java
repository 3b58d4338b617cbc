package dev.braid.admin;

import dev.braid.cluster.SecretFile;
import dev.braid.platform.Tool;
import picocli.CommandLine.Command;

/** {@code braid keygen}. */
@Command(name = "keygen", description = "Prints a new cluster secret, as a line for the secret file.")
public final class KeygenCommand implements Tool {
    @Override
    public Integer call() {
        System.out.println(SecretFile.newKey());
        return 0;
    }
}
