package dev.braid.history.engine;

import dev.braid.history.job.Answer;
import dev.braid.history.job.Job;
import dev.braid.history.job.Split;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.job.ValueType;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one question, in a database that has a view of each relation and nothing else. */
record Selection(Database database, Syntax syntax, Job.Select job) {
    Answer answer() throws SQLException, IOException {
        furnish(database, syntax, job.text(), job.relations());
        if (job.split() instanceof Split split)
            for (int i = 0; i < split.parts().size(); i++)
                Parts.createView(
                        database, i, split.parts().get(i).sql(), job.partFiles().get(i));
        // A tenant's rows have been copied out of the files, which hold others' too.
        database.confineTo(
                job.relations().stream().anyMatch(relation -> relation.owner() != null) ? null : job.directory());
        var implied = new ImpliedTypes(database, syntax);
        if (job.describeOnly() && !ImpliedTypes.parametersIn(syntax).isEmpty()) return implied.ofParameters();
        implied.refuseRounding();
        database.execute("BEGIN TRANSACTION READ ONLY");
        try (PreparedStatement statement = database.prepare(job.text().sql())) {
            List<Answer.Column> columns = columnsOf(statement.getMetaData());
            if (job.describeOnly()) return new Answer(columns, 0, new byte[0]);
            new GapCheck(database, job.relations()).check(syntax);
            if (!(job.split() instanceof Split split)) return run(statement, columns);
            try (PreparedStatement merging = database.prepare(split.sql())) {
                return run(merging, columns);
            }
        }
    }

    /** Gives a database all that a statement may name. */
    static void furnish(Database database, Syntax syntax, Job.Text text, List<Job.Relation> relations)
            throws SQLException, IOException {
        furnish(database, syntax, text, relations, new AddedColumns(database, List.of()));
    }

    static void furnish(
            Database database, Syntax syntax, Job.Text text, List<Job.Relation> relations, AddedColumns added)
            throws SQLException, IOException {
        for (Job.Relation relation : relations) new View(database, relation).create(added);
        Catalogs.create(database, syntax, relations);
        LeftOutFunction.create(database, syntax, text.leftOut());
        database.stopClock(text);
    }

    private Answer run(PreparedStatement statement, List<Answer.Column> columns) throws SQLException {
        database.executeWatched(statement);
        try (ResultSet rows = statement.getResultSet()) {
            return read(rows, columns);
        }
    }

    private List<Answer.Column> columnsOf(ResultSetMetaData described) throws SQLException {
        var columns = new ArrayList<Answer.Column>();
        for (int i = 1; i <= described.getColumnCount(); i++) {
            String name = syntax.nameOfCall(i - 1, described.getColumnCount()) instanceof String function
                    ? function
                    : described.getColumnLabel(i);
            columns.add(new Answer.Column(name, ValueType.ofDuckDb(described.getColumnTypeName(i))));
        }
        return columns;
    }

    private static Answer read(ResultSet rows, List<Answer.Column> columns) throws SQLException {
        var values = new WireWriter();
        int count = 0;
        for (; rows.next(); count++) {
            for (int i = 0; i < columns.size(); i++)
                Answer.writeValue(values, textOf(rows, i + 1, columns.get(i).type()));
            if (values.size() > Answer.MOST_BYTES)
                throw new Unanswered(
                        Cause.TOO_COSTLY,
                        "the answer has over " + (Answer.MOST_BYTES >> 20) + " MiB, at row " + (count + 1)
                                + "; ask for a shorter time, or sum it up");
        }
        return new Answer(columns, count, values.toBytes());
    }

    private static @Nullable String textOf(ResultSet rows, int column, ValueType type) throws SQLException {
        if (type == ValueType.TIMESTAMP)
            return rows.getObject(column, LocalDateTime.class) instanceof LocalDateTime time
                    ? ValueType.TIME.format(time)
                    : null;
        return switch (rows.getObject(column)) {
            case null -> null;
            case Boolean truth -> truth ? "t" : "f";
            case BigDecimal number -> number.toPlainString();
            case OffsetDateTime time ->
                ValueType.TIME.format(time.withOffsetSameInstant(ZoneOffset.UTC)) + ValueType.UTC;
            case Number number -> number.toString();
            case String text -> text;
            default -> rows.getString(column);
        };
    }
}
