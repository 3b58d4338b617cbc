package dev.braid.history.postgres;

import dev.braid.history.ask.Questions;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.job.ValueType;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT or DELETE, as a script has it. Those take plain constants, and drivers write values as text with a cast.
 *
 * @param table in lower case
 * @param head an INSERT's text before its rows
 * @param inserted how many rows, or null for a DELETE
 */
record Change(
        String table, String head, String body, @Nullable Long inserted) {
    private static final Pattern CAST =
            Pattern.compile("(?i)::([a-z][a-z0-9]*)(?: precision| varying| with(?:out)? time zone|\\([0-9, ]+\\))?");
    private static final int MOST_CAST_TOKENS = 10;

    /** @param arguments each parameter, as {@link Values#expression} writes it */
    static Change of(ClientStatement statement, List<String> arguments) {
        List<String> tokens = withoutCasts(withValues(statement, arguments));
        List<String> words = new ClientStatement(tokens).words();
        if (words.size() < 3) throw new Unanswered(Cause.BAD_SQL, "the statement names no table");
        String table = words.get(2).replace("\"", "");
        if (words.getFirst().equals("delete")) return new Change(table, "", String.join("", tokens), null);
        var sql = new StringBuilder();
        String head = "";
        long rows = 0;
        int depth = 0;
        for (String token : tokens) {

            if (token.equals("(") && depth++ == 0) rows++;
            // Drivers also put each value in parentheses.
            if (depth < 2 || !List.of("(", ")").contains(token)) sql.append(token);
            if (token.equals(")")) depth--;
            if (head.isEmpty() && depth == 0 && token.equalsIgnoreCase("values")) {
                head = sql.toString();
                sql.setLength(0);
                rows = 0;
            }
        }
        return new Change(table, head, sql.toString(), rows);
    }

    /** Like inserts become one, since a script may have few statements. */
    static String scriptOf(List<Change> changes) {
        var script = new StringBuilder();
        String head = "";
        for (Change change : changes) {
            if (!head.isEmpty() && head.equals(change.head)) script.append(",\n");
            else script.append(script.isEmpty() ? "" : ";\n").append(change.head);
            script.append(change.body);
            head = change.head;
        }
        return script.toString();
    }

    int length() {
        return head.length() + body.length();
    }

    private static List<String> withValues(ClientStatement statement, List<String> arguments) {
        if (statement.parameterCount() > arguments.size())
            throw new Unanswered(Cause.BAD_SQL, "$" + statement.parameterCount() + " has no value");
        var tokens = new ArrayList<String>();
        long length = 0;
        for (int at = 0; at < statement.tokens().size(); at++) {
            String token = statement.tokens().get(at);
            int parameter = ClientStatement.parameterOf(token);
            if (statement.spells(at, "public", ".") || statement.spells(at, "\"public\"", ".")) at++;
            else if (parameter == 0) tokens.add(token);
            else {
                length += arguments.get(parameter - 1).length();
                if (length > Questions.MOST_SQL_BYTES)
                    throw new Unanswered(Cause.TOO_COSTLY, "the statement is too long with its values");
                tokens.addAll(ClientStatement.split(arguments.get(parameter - 1))
                        .getFirst()
                        .tokens());
            }
        }
        return tokens;
    }

    private static List<String> withoutCasts(List<String> tokens) {
        var plain = new ArrayList<String>();
        for (int at = 0; at < tokens.size(); ) {
            String token = unescaped(tokens.get(at++));
            boolean isConstant = token.equalsIgnoreCase("null") || (token.length() > 1 && token.startsWith("'"));
            Matcher cast = CAST.matcher(
                    isConstant
                            ? String.join("", tokens.subList(at, Math.min(tokens.size(), at + MOST_CAST_TOKENS)))
                            : "");
            if (!cast.lookingAt()) {
                plain.add(token);
                continue;
            }
            plain.add(token.startsWith("'") ? constant(token, cast.group(1).toLowerCase(Locale.ROOT)) : token);
            for (int left = cast.end(); left > 0; ) left -= tokens.get(at++).length();
        }
        return plain;
    }

    /** Drivers write text with a backslash as E'…', and double it. Any other escape stays, and is refused. */
    private static String unescaped(String token) {
        boolean isEscaped = token.regionMatches(true, 0, "e'", 0, 2);
        return isEscaped && !token.replace("\\\\", "").contains("\\")
                ? token.substring(1).replace("\\\\", "\\")
                : token;
    }

    private static String constant(String quoted, String type) {
        String text = quoted.substring(1, quoted.length() - 1);
        return switch (type) {
            // The blank keeps a minus from making a comment with one before it.
            case "int2",
                    "int4",
                    "int8",
                    "smallint",
                    "int",
                    "integer",
                    "bigint",
                    "numeric",
                    "decimal",
                    "float",
                    "float4",
                    "float8",
                    "real",
                    "double" -> " " + new BigDecimal(text);
            case "bool", "boolean" ->
                switch (text.toLowerCase(Locale.ROOT)) {
                    case "t", "true", "1" -> "TRUE";
                    case "f", "false", "0" -> "FALSE";
                    default -> throw new Unanswered(Cause.BAD_SQL, quoted + " is not a boolean");
                };
            case "timestamp", "timestamptz" -> "TIMESTAMP '" + ValueType.TIME.format(inUtc(text)) + "'";
            case "date" -> "TIMESTAMP '" + LocalDate.parse(text) + " 00:00:00'";
            case "text", "varchar", "character", "inet", "cidr" -> quoted;
            default -> throw new Unanswered(Cause.UNSUPPORTED, "no column has the type " + type);
        };
    }

    private static LocalDateTime inUtc(String text) {
        TemporalAccessor time = DateTimeFormatter.ISO_DATE_TIME.parseBest(
                text.replace(' ', 'T').replaceFirst("[+-]\\d\\d$", "$0:00"), OffsetDateTime::from, LocalDateTime::from);
        return time instanceof OffsetDateTime zoned
                ? zoned.withOffsetSameInstant(ZoneOffset.UTC).toLocalDateTime()
                : (LocalDateTime) time;
    }
}
