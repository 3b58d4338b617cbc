package dev.braid.testing;

import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Holds a format to what {@code checks/golden} has recorded under its number. */
public final class Golden {
    public static final Path FOLDER = Path.of(System.getProperty("braid.root", "."), "checks/golden");
    private static final String REMARK = "  // ";

    private Golden() {}

    /** The line with a remark, which is not compared. */
    public static String remarked(String line, String remark) {
        return line + REMARK + remark;
    }

    /**
     * Fails unless the recording has the same lines, in any order.
     *
     * @param constant the name of the number in {@code Formats}
     */
    public static void check(String name, String constant, int number, List<String> lines) throws IOException {
        Path recording = FOLDER.resolve(name + "-" + number + ".txt");
        if (Boolean.getBoolean("braid.record")) Files.write(recording, lines);
        if (!Files.exists(recording)) fail(recording + " is missing; see the README beside it");
        List<String> recorded = Files.readAllLines(recording);
        var differences = new ArrayList<String>();
        for (String line : without(recorded, lines)) differences.add("- " + line);
        for (String line : without(lines, recorded)) differences.add("+ " + line);
        if (!differences.isEmpty())
            fail("%s has changed, so raise Formats.%s; see %s\n%s"
                    .formatted(name, constant, FOLDER.resolve("README.md"), String.join("\n", differences)));
    }

    private static List<String> without(List<String> lines, List<String> others) {
        var unmatched = new ArrayList<>(others.stream().map(Golden::compared).toList());
        var left = new ArrayList<String>();
        for (String line : lines) if (!unmatched.remove(compared(line))) left.add(line);
        return left;
    }

    private static String compared(String line) {
        return line.split(REMARK, 2)[0];
    }
}
