package dev.braid.history.engine;

import dev.braid.history.job.Damaged;
import dev.braid.history.job.Unanswered;
import dev.braid.history.parquet.BlockSums;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** DuckDB believes whatever a Parquet file says, but it logs which bytes it reads. So just those are verified afterwards. */
final class ReadCheck {
    static final String BEGIN = "CALL enable_logging('FileSystem')";

    private static final Pattern READ = Pattern.compile(
            "\"path\":\"(.*\\.parquet)\",\"op\":\"READ\",\"bytes\":\"(\\d+)\",\"pos\":\"(\\d+)\"", Pattern.DOTALL);

    /** A file that is too short is refused before any read. */
    private static final Pattern OPEN = Pattern.compile("\"path\":\"(.*\\.parquet)\",\"op\":\"OPEN\"", Pattern.DOTALL);

    private ReadCheck() {}

    /** Throws {@link Damaged} unless all that a database has read is sound. Its last statement may have failed. */
    static void verify(Database database, int threads) {
        var files = new LinkedHashMap<Path, BlockSums>();
        forEachEntry(database, entry -> {
            Matcher open = OPEN.matcher(entry);
            if (open.find()) files.computeIfAbsent(Path.of(open.group(1)), BlockSums::new);
            Matcher read = READ.matcher(entry);
            if (read.find())
                files.computeIfAbsent(Path.of(read.group(1)), BlockSums::new)
                        .cover(Long.parseLong(read.group(3)), Long.parseLong(read.group(2)));
        });
        List<String> damaged = files.entrySet().stream()
                .gather(Gatherers.mapConcurrent(
                        threads,
                        file -> Optional.of(file.getKey())
                                .filter(_ -> !file.getValue().match())))
                .flatMap(Optional::stream)
                .map(file -> file.getFileName().toString())
                .toList();
        if (!damaged.isEmpty()) throw new Damaged(damaged);
    }

    private static void forEachEntry(Database database, Consumer<String> action) {
        try {
            database.forEachValueAside("SELECT message FROM system.main.duckdb_logs()", action);
        } catch (SQLException _) {
            throw new Unanswered(Unanswered.Cause.UNAVAILABLE, "the SQL engine has failed");
        }
    }
}
