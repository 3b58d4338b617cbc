package dev.braid.cluster;

import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** The cluster's keys: one a line in base64, the current one first. */
public final class SecretFile {
    private static final int KEY_BYTES = 32;

    private SecretFile() {}

    /** A line for the file. */
    public static String newKey() {
        var key = new byte[KEY_BYTES];
        new SecureRandom().nextBytes(key);
        return Base64.getEncoder().encodeToString(key);
    }

    public static List<byte[]> read(Path file) throws IOException {
        var keys = new ArrayList<byte[]>();
        String[] lines = Setting.textOf(file).split("\n", -1);
        for (int i = 0; i < lines.length; i++) {
            String line = lines[i].strip();
            if (line.isEmpty() || line.startsWith("#")) continue;
            byte[] key = decode(line);
            if (key.length < KEY_BYTES)
                throw new MalformedException(file + ", line " + (i + 1) + ": this is not a key of at least " + KEY_BYTES
                        + " bytes in base64; make one with `braid keygen`");
            keys.add(key);
        }
        if (keys.isEmpty()) throw new MalformedException(file + " holds no key; make one with `braid keygen`");
        return List.copyOf(keys);
    }

    private static byte[] decode(String line) {
        try {
            return Base64.getDecoder().decode(line);
        } catch (IllegalArgumentException _) {
            // The decoder's message would quote a part of the secret.
            return new byte[0];
        }
    }
}
