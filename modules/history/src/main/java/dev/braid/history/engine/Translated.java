package dev.braid.history.engine;

import dev.braid.history.dialect.Dialect;
import dev.braid.history.job.Job;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** A question in the engine's SQL, with a database that has all that it names. */
record Translated(Dialect.Translation translation, Syntax syntax, Map<String, List<Dialect.Column>> columns) {
    static Translated in(Database database, Database parser, Job.Text text, List<Job.Relation> relations)
            throws SQLException, IOException {
        return in(database, parser, text, relations, _ -> Scans::spool);
    }

    static Translated in(
            Database database,
            Database parser,
            Job.Text text,
            List<Job.Relation> relations,
            Function<Job.Relation, Scans.Spools> spools)
            throws SQLException, IOException {
        var columns = new TreeMap<String, List<Dialect.Column>>(String.CASE_INSENSITIVE_ORDER);
        for (Job.Relation relation : relations)
            columns.put(
                    relation.name(),
                    new View(database, relation).create(new AddedColumns(database, List.of()), spools.apply(relation)));
        Dialect.Translation translation = Dialect.translate(text.sql(), columns, text.nowMillis());
        var syntax = new Syntax(parser, translation.sql());
        Macros.create(database, syntax.functions(), text.leftOut());
        return new Translated(translation, syntax, columns);
    }
}
