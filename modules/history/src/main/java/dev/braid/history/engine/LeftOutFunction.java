package dev.braid.history.engine;

import static dev.braid.history.engine.Database.text;

import dev.braid.catalog.LeftOutSpan;
import dev.braid.catalog.Query;
import dev.braid.history.job.Job;
import java.sql.SQLException;
import java.util.List;

/** {@code left_out(query, site, time)}: whether that second's window left the site out. */
final class LeftOutFunction {
    private LeftOutFunction() {}

    static void create(Database database, List<Job.LeftOut> queries) throws SQLException {
        var sql = new StringBuilder(
                "CREATE OR REPLACE TEMP MACRO left_out(named, place, moment) AS CASE WHEN false THEN false");
        for (Job.LeftOut query : queries)
            sql.append(" WHEN lower(named) = lower(%s) THEN %s".formatted(text(query.query()), inAny(query.spans())));
        database.define(
                "left_out", sql + " ELSE error('left_out takes the name of a query that the question reads') END");
    }

    /** The condition on the time alone lets DuckDB skip files. */
    private static String inAny(List<LeftOutSpan> spans) {
        var times = new StringBuilder("false");
        var sites = new StringBuilder("CASE WHEN false THEN false");
        for (LeftOutSpan span : spans) {
            String within = "moment >= to_timestamp(" + span.firstWindow() + ")"
                    + (span.endWindow() == Query.OPEN ? "" : " AND moment < to_timestamp(" + span.endWindow() + ")");
            times.append(" OR ").append(within);
            sites.append(" WHEN ")
                    .append(within)
                    .append(
                            span.site().equals(LeftOutSpan.UNKNOWN)
                                    ? " THEN error('it is no longer known which sites were left out at ' || moment)"
                                    : " AND place = " + text(span.site()) + " THEN true");
        }
        return "(" + times + ") AND " + sites + " ELSE false END";
    }
}
