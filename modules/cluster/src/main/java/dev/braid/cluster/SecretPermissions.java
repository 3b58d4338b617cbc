package dev.braid.cluster;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;

/** Keeps files with secrets from the machine's other users. The owner and the group keep their access. */
public final class SecretPermissions {
    private static final Set<PosixFilePermission> OTHERS =
            EnumSet.of(PosixFilePermission.OTHERS_READ, PosixFilePermission.OTHERS_WRITE);

    private SecretPermissions() {}

    /** Whether any user can read or write the file, which also takes passing every directory above it. */
    public static boolean isExposed(Path file) throws IOException {
        if (!Files.isRegularFile(file) || Collections.disjoint(Files.getPosixFilePermissions(file), OTHERS))
            return false;
        for (Path above = file.toRealPath().getParent(); above != null; above = above.getParent())
            if (!Files.getPosixFilePermissions(above).contains(PosixFilePermission.OTHERS_EXECUTE)) return false;
        return true;
    }

    /** Takes other users' access away if the file is exposed, and says whether it was. Throws if it stays exposed. */
    public static boolean closeIfExposed(Path file) throws IOException {
        if (!isExposed(file)) return false;
        try {
            close(file);
        } catch (FileSystemException cause) {
            throw new IOException(
                    "every user of this machine can read " + file
                            + "; run `chmod o-rw` on it, or mount it with mode 0440",
                    cause);
        }
        return true;
    }

    public static void close(Path file) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
        if (permissions.removeAll(OTHERS)) Files.setPosixFilePermissions(file, permissions);
    }
}
