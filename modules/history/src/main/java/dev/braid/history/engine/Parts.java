package dev.braid.history.engine;

import dev.braid.history.job.Answer;
import dev.braid.history.job.Job;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The files in which trios send the results of their parts. */
final class Parts {
    /** No question can name it. */
    static final String SCHEMA = "parts";

    private Parts() {}

    static String nameOf(int part) {
        return "part_" + part;
    }

    static Answer write(Database database, Syntax syntax, Job.Part job) throws SQLException, IOException {
        // The footers of a month of raw rows take more memory than a question has, and DuckDB counts little of it.
        database.execute("SET parquet_metadata_cache = false");
        var _ = new View(database, job.rows()).create(new AddedColumns(database, job.stream()));
        Macros.create(database, syntax.functions(), job.text().leftOut());
        database.execute("SET preserve_insertion_order = false; ATTACH " + Database.text(job.target())
                + " AS result (BLOCK_SIZE 16384, STORAGE_VERSION 'latest')");
        database.confineTo(job.directory());
        try (PreparedStatement statement = database.prepare(
                "CREATE TABLE result.main.part AS " + job.text().sql())) {
            database.executeWatched(statement);
        }
        database.execute("CHECKPOINT result; DETACH result");
        return Answer.NONE;
    }

    /** Here the part's own text finds no rows, and gives the view its columns. */
    static void createView(Database database, int part, String sql, List<String> files) throws SQLException {
        var branches = new ArrayList<>(List.of("(" + sql + ")"));
        for (String file : files) {
            String name = nameOf(part) + "_" + branches.size();
            database.execute("ATTACH " + Database.text(file) + " AS " + name + " (READ_ONLY)");
            branches.add("FROM " + name + ".main.part");
        }
        database.execute("CREATE SCHEMA IF NOT EXISTS " + SCHEMA + "; CREATE OR REPLACE VIEW " + SCHEMA + "."
                + nameOf(part) + " AS " + String.join(" UNION ALL ", branches));
    }
}
