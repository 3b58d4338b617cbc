package dev.braid.history.engine;

import dev.braid.history.job.Job;
import dev.braid.history.store.Piece;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * A database that answers one question after another, and holds the small spools of results that they have read. A piece never
 * changes, so nothing here goes stale. Only those who may see every row get it. See journal/dashboards.md.
 */
final class KeptDatabase {
    /** A spool whose rows are in its relation's table, under a number that tells when it was loaded. */
    private record Held(String table, String piece) {}

    final Database database;
    final RecentAnswers answers = new RecentAnswers();

    private final Path scratches;
    private final long mostBytes;
    private final Map<Held, Integer> numbers = new HashMap<>();
    private long bytes;

    KeptDatabase(Database database, Job.Select first, long memoryBytes) throws SQLException {
        this.database = database;
        scratches = scratchesOf(first);
        mostBytes = memoryBytes / 32;
        database.execute("CREATE SCHEMA spools");
        database.confineTo(scratches + "/");
    }

    /** Each of a tenant's relations has an owner. */
    static boolean suits(Job.Select job) {
        return job.split() == null
                && !job.relations().isEmpty()
                && job.relations().stream().allMatch(relation -> relation.owner() == null);
    }

    private static Path scratchesOf(Job.Select job) {
        return Objects.requireNonNull(Path.of(job.directory()).getParent());
    }

    boolean canTake(Job.Select job) {
        return bytes < mostBytes && scratches.equals(scratchesOf(job));
    }

    /** As {@link Scans#spool}. */
    String rowsOf(Job.Relation relation, List<String> files) throws SQLException, IOException {
        if (relation.kind() != Job.Kind.RESULTS || sizeOf(files) > mostBytes / 4) return Scans.spool(files);
        int shape = Scans.pieceOf(files.getFirst()).shape();
        String table = "spools." + Database.name(Syntax.folded(relation.name()) + " " + shape);
        // A shape is a checksum of the columns' names, so none has it in its name.
        String column = Database.name("piece " + shape);
        load(
                table,
                column,
                files.stream().filter(file -> numberOf(table, file) < 0).toList());
        var runs = new ArrayList<List<Integer>>();
        for (String file : files) {
            int number = numberOf(table, file);
            if (runs.isEmpty() || number < runs.getLast().getLast()) runs.add(new ArrayList<>());
            runs.getLast().add(number);
        }
        return runs.stream()
                .map(run -> run.stream().map(String::valueOf).collect(Collectors.joining(", ")))
                .map(run -> "SELECT * EXCLUDE (%s) FROM %s WHERE %1$s IN (%3$s)".formatted(column, table, run))
                .collect(Collectors.joining(" UNION ALL ", "(", ")"));
    }

    private int numberOf(String table, String file) {
        return numbers.getOrDefault(new Held(table, Path.of(file).getFileName().toString()), -1);
    }

    private void load(String table, String column, List<String> files) throws SQLException, IOException {
        if (files.isEmpty()) return;
        boolean isNew = numbers.keySet().stream().noneMatch(held -> held.table.equals(table));
        var number = new StringBuilder("CASE");
        for (String file : files) {
            Piece piece = Scans.pieceOf(file);
            number.append(" WHEN window_time < to_timestamp(" + piece.span().to() + ") THEN " + numbers.size());
            numbers.put(new Held(table, piece.name()), numbers.size());
        }
        database.execute((isNew ? "CREATE TABLE " + table + " AS" : "INSERT INTO " + table) + " SELECT " + number
                + " END AS " + column + ", * FROM " + Scans.spool(files));
        bytes += sizeOf(files);
    }

    private static long sizeOf(List<String> files) throws IOException {
        long size = 0;
        for (String file : files) size += Files.size(Path.of(file));
        return size;
    }
}
