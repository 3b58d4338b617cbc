package dev.braid.admin;

import dev.braid.cluster.SecretFile;
import dev.braid.cluster.SecretPermissions;
import dev.braid.platform.Tool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;

/** {@code braid keygen}. */
@Command(name = "keygen", description = "Prints a new cluster secret, as a line for the secret file.")
public final class KeygenCommand implements Tool {
    private static final Path OUTPUT = Path.of("/dev/stdout");

    @Override
    public Integer call() throws IOException {
        // The shell has made the file of a redirect with the user's umask, which usually lets everyone read it.
        if (Files.isRegularFile(OUTPUT)) SecretPermissions.close(OUTPUT);
        System.out.println(SecretFile.newKey());
        return 0;
    }
}
