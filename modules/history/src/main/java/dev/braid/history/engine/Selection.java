package dev.braid.history.engine;

import dev.braid.history.dialect.Dialect;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Job;
import dev.braid.history.job.Split;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.job.ValueType;
import dev.braid.history.values.ArrayText;
import dev.braid.history.values.Texts;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Array;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs one question, in a database that has a view of each relation.
 *
 * @param kept null if the database is new, and has nothing else
 */
record Selection(Database database, @Nullable KeptDatabase kept, Job.Select job) {
    Answer answer(Database parser, WindowNotes.Memory memory) throws SQLException, IOException {
        if (kept != null && kept.answers.find(job) instanceof Answer recent) return recent;
        var question = Translated.in(
                database,
                parser,
                job.text(),
                job.relations(),
                relation -> kept == null ? Scans::spool : files -> kept.rowsOf(relation, files));
        Dialect.Translation translation = question.translation();
        if (translation.parameters() instanceof List<Answer.Column> parameters) return ofParameters(parameters);
        if (job.describeOnly()) return new Answer(translation.columns(), 0, new byte[0]);
        if (job.split() instanceof Split split)
            for (int i = 0; i < split.parts().size(); i++)
                Parts.createView(
                        database, i, split.parts().get(i).sql(), job.partFiles().get(i));
        var notes = WindowNotes.read(database, job.relations(), memory);
        confine();
        try (PreparedStatement statement =
                database.prepare(job.split() instanceof Split split ? split.sql() : translation.sql())) {
            Map<String, Long> stale = new GapCheck(database, job.relations()).check(question.syntax());
            Answer.Remarks remarks = notes.of(question, stale);
            Answer answer = run(statement, translation.columns()).with(remarks);
            if (kept != null) kept.answers.add(job, question, answer);
            return answer;
        } finally {
            if (kept != null) database.execute("ROLLBACK");
        }
    }

    Answer aboutCatalog(Syntax syntax) throws SQLException, IOException {
        Catalogs.create(database, syntax, job.relations());
        confine();
        try (PreparedStatement statement = database.prepare(job.text().sql())) {
            ParameterMetaData given = statement.getParameterMetaData();
            var parameters = new ArrayList<Answer.Column>();
            for (int i = 1; i <= given.getParameterCount(); i++)
                parameters.add(new Answer.Column(
                        Integer.toString(i),
                        ValueType.ofDuckDb(given.getParameterTypeName(i).replace("[]", ""))));
            if (!parameters.isEmpty()) return ofParameters(parameters);
            List<Answer.Column> columns = columnsOf(statement.getMetaData(), syntax);
            return job.describeOnly() ? new Answer(columns, 0, new byte[0]) : run(statement, columns);
        }
    }

    private Answer ofParameters(List<Answer.Column> parameters) {
        if (!job.describeOnly()) throw new Unanswered(Cause.BAD_SQL, "a parameter has no value");
        return new Answer(parameters, 0, new byte[0]);
    }

    private void confine() throws SQLException {
        // A tenant's rows have been copied out of the files, which hold others' too.
        if (kept == null)
            database.confineTo(
                    job.relations().stream().anyMatch(relation -> relation.owner() != null) ? null : job.directory());
        database.execute("BEGIN TRANSACTION READ ONLY");
    }

    private Answer run(PreparedStatement statement, List<Answer.Column> columns) throws SQLException {
        database.executeWatched(statement);
        try (ResultSet rows = statement.getResultSet()) {
            return read(rows, columns);
        } catch (ArithmeticException | DateTimeException _) {
            throw new Unanswered(Cause.BAD_VALUE, "a time or an interval is out of range");
        }
    }

    private static List<Answer.Column> columnsOf(ResultSetMetaData described, Syntax syntax) throws SQLException {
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
        // Times and keys come in runs, and their texts are costly.
        var above = new Object[columns.size()];
        var texts = new String[columns.size()];
        int count = 0;
        for (; rows.next(); count++) {
            for (int i = 0; i < columns.size(); i++) {
                Object value = rows.getObject(i + 1);
                if (!Objects.equals(value, above[i]))
                    texts[i] = textOf(value, rows, i + 1, columns.get(i).type());
                above[i] = value;
                Answer.writeValue(values, texts[i]);
            }
            if (values.size() > Answer.MOST_BYTES)
                throw new Unanswered(
                        Cause.TOO_COSTLY,
                        "the answer has over " + (Answer.MOST_BYTES >> 20) + " MiB, at row " + (count + 1)
                                + "; ask for a shorter time, or sum it up");
        }
        return new Answer(columns, count, values.toBytes());
    }

    private static @Nullable String textOf(@Nullable Object value, ResultSet rows, int column, ValueType type)
            throws SQLException {
        String plain = switch (value) {
            case null -> null;
            case BigDecimal number -> number.toPlainString();
            case OffsetDateTime time ->
                // It came from a long. In the earliest second the product wraps round, and the sum wraps back.
                Long.toString(time.toEpochSecond() * 1_000_000 + time.getNano() / 1000);
            case LocalDate date -> Long.toString(date.toEpochDay());
            case Timestamp _ ->
                Texts.read(type, rows.getObject(column, LocalDateTime.class).toString());
            case Array items when type == ValueType.TEXTS -> ArrayText.of((Object[]) items.getArray());
            case Number number -> number.toString();
            // An earlier version may have had text in its place.
            case String text when type == ValueType.INET || type == ValueType.CIDR -> Texts.read(type, text);
            default -> rows.getString(column);
        };
        return plain == null ? null : Texts.write(type, plain);
    }
}
