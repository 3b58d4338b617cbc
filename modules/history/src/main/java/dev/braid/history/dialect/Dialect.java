package dev.braid.history.dialect;

import dev.braid.history.job.Answer;
import dev.braid.history.job.Unanswered;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a question as PostgreSQL would. The engine gets only what this writes, in which every name is resolved and every cast is explicit. */
public final class Dialect {
    /** A question that names this column allows for windows that were cut. */
    public static final String MORE_ROWS = "window_more_rows";

    /** @param isHidden from a star */
    public record Column(String name, SqlType type, boolean isHidden) {}

    /** A place that names a relation. The engine's SELECT has those of its conditions that are on one column alone. */
    public record Read(String relation, String sql) {}

    /**
     * @param parameters null unless it has some. Those that got a type are named by their numbers.
     * @param starred the engine's aliases of the relations whose columns it takes without naming them
     * @param needsAllRows whether it sums up rows, with no regard for those that windows lack
     */
    public record Translation(
            String sql,
            List<Answer.Column> columns,
            @Nullable List<Answer.Column> parameters,
            Set<String> starred,
            boolean needsAllRows) {}

    private static final Pattern OF_CATALOG = Pattern.compile(
            "(?i)\\b(pg_\\w+|information_schema|version|current_(schemas?|catalog|database|user|role)|(session_)?user"
                    + "|set_config|to_regtype|format_type|(quote|parse)_ident)\\b");

    private Dialect() {}

    /** False only if it surely doesn't. */
    public static boolean mayAskAboutCatalog(String sql) {
        return OF_CATALOG.matcher(sql).find();
    }

    /** @param time a column of times */
    public static List<Read> reads(String sql, String time, long nowMillis) {
        var column = new Column(time, SqlType.TIMESTAMPTZ, false);
        return withinStack(() -> Outline.of(QueryParser.parse(sql)).stream()
                .map(reading -> new Read(reading.relation().name(), Outline.sqlOf(reading, column, nowMillis)))
                .toList());
    }

    /** @param relations by their names, in any case */
    public static Translation translate(String sql, Map<String, List<Column>> relations, long nowMillis) {
        var context = new Context(relations, nowMillis);
        Rows rows = withinStack(
                () -> new Queries(context, null).of(QueryParser.parse(sql)).known());
        Context.Findings found = context.findings;
        return new Translation(
                rows.sql(),
                rows.columns().stream()
                        .map(column -> new Answer.Column(
                                column.name(), column.value().type().kind()))
                        .toList(),
                found.hasParameters ? found.parameters : null,
                found.starred,
                found.sums && !found.allowsForCuts);
    }

    private static <T> T withinStack(Supplier<T> work) {
        try {
            return work.get();
        } catch (StackOverflowError _) {
            throw tooDeep();
        }
    }

    static Unanswered tooDeep() {
        return new Unanswered(
                Unanswered.Cause.TOO_COSTLY, "the statement is nested too deeply; compute its parts in WITH clauses");
    }

    static Unanswered unknown(String relation) {
        return new Unanswered(Unanswered.Cause.UNKNOWN_NAME, "there is no " + relation);
    }
}
