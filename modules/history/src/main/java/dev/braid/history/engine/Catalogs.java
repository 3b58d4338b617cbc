package dev.braid.history.engine;

import dev.braid.history.job.Job;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** The tables that list the relations and their columns. */
final class Catalogs {
    private static final Set<String> STANDARD = Set.of("tables", "columns", "schemata");

    private Catalogs() {}

    static boolean has(String schema, String name) {
        return schema.equals("information_schema") && STANDARD.contains(name);
    }

    static void create(Database database, List<Job.Relation> relations) throws SQLException {}
}
