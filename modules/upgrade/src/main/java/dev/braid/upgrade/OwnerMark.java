package dev.braid.upgrade;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Says whose a data directory is, and which releases may open it. An earlier one would take newer files for damaged, and delete them. */
public record OwnerMark(int format, String node) {
    public static final String FILE = "owner";

    private static final Pattern LINE = Pattern.compile("Braid data, format ([0-9]{1,9}), of the node (\\S+)");

    public static OwnerMark read(Path file) throws IOException {
        Matcher line = LINE.matcher(new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
        if (!line.lookingAt())
            throw new IOException(
                    file
                            + " is empty or damaged, as in a copy that was cut short or never synced, so other files may be too. "
                            + "Restore the copy again and run `sync`, or start the node on an empty directory, which the others refill");
        return new OwnerMark(Integer.parseInt(line.group(1)), line.group(2));
    }

    /** Releases up to 0.4 quote it as they refuse to start, and then advise an empty directory. */
    public String text() {
        return "Braid data, format %d, of the node %s\nIt needs Braid 0.8 or later: upgrade, and do not empty it.\n"
                .formatted(format, node);
    }
}
