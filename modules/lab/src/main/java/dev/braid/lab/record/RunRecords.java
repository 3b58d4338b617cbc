package dev.braid.lab.record;

import dev.braid.lab.plan.LabFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** All the records of one run. */
public record RunRecords(List<LoadRecord> loads, List<WatchRecord> watches, List<ClusterRecord> clusters) {
    private static final String ENDING = ".v2.json.gz";

    public void write(Path directory) throws IOException {
        Files.createDirectories(directory);
        for (var load : loads) LabFiles.writeCompressed(directory.resolve("load-" + load.host() + ENDING), load);
        for (var watch : watches) LabFiles.writeCompressed(directory.resolve("watch-" + watch.host() + ENDING), watch);
        for (var cluster : clusters) {
            // A host that lost power starts another record, which must not replace the first.
            long since = cluster.use().isEmpty() ? 0 : cluster.use().firstKey();
            LabFiles.writeCompressed(directory.resolve("cluster-" + cluster.host() + "-" + since + ENDING), cluster);
        }
    }

    /** Finds records at any depth. Of two with one name, the one in the later directory counts. */
    public static RunRecords read(List<Path> directories) throws IOException {
        var files = new TreeMap<String, Path>();
        for (Path directory : directories)
            try (Stream<Path> all = Files.walk(directory)) {
                all.filter(file -> file.toString().endsWith(ENDING))
                        .forEach(file -> files.put(file.getFileName().toString(), file));
            }
        return new RunRecords(
                read(files, "load-", LoadRecord.class),
                read(files, "watch-", WatchRecord.class),
                read(files, "cluster-", ClusterRecord.class));
    }

    private static <T> List<T> read(Map<String, Path> files, String kind, Class<T> type) throws IOException {
        var records = new ArrayList<T>();
        for (var file : files.entrySet())
            if (file.getKey().startsWith(kind)) records.add(LabFiles.readCompressed(file.getValue(), type));
        return records;
    }
}
