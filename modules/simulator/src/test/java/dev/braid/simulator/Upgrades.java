package dev.braid.simulator;

import dev.braid.operators.plan.Planner;
import dev.braid.upgrade.Upgrade;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** Takes a virtual disk through the step at an upgrade, which works on real files. */
final class Upgrades {
    private Upgrades() {}

    static Map<String, byte[]> of(Map<String, byte[]> disk, Planner planner, Path scratch) throws IOException {
        Path directory = Files.createTempDirectory(scratch, "node");
        for (var file : disk.entrySet()) {
            Files.createDirectories(directory.resolve(file.getKey()).getParent());
            Files.write(directory.resolve(file.getKey()), file.getValue());
        }
        Upgrade.run(directory, planner);
        var upgraded = new TreeMap<String, byte[]>();
        try (var files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList())
                upgraded.put(directory.relativize(file).toString(), Files.readAllBytes(file));
        }
        return upgraded;
    }
}
