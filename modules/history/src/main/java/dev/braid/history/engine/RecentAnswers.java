package dev.braid.history.engine;

import dev.braid.history.dialect.Dialect;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Answers that the same question over the same pieces gets again. Those who look at one dashboard ask alike but for the milliseconds
 * of their bounds, and a window's time is a whole second. No function of the dialect depends on when it runs.
 */
final class RecentAnswers {
    private static final int MOST_BYTES = 8 << 20;
    private static final long MICROS = 1_000_000;

    /** Only a relation's own column has this name in a translation. The other two branches pass over texts and names. */
    private static final Pattern BOUND = Pattern.compile(
            "\\((\"#\\d+\"\\.\"window_time\" ([<>]=?)) make_timestamptz\\(CAST\\((\\d{1,18}) AS BIGINT\\)\\)\\)|'[^']*+'|\"[^\"]*+\"");

    private record Key(String sql, List<Answer.Column> columns, boolean hasParameters, boolean needsAllRows) {}

    private record OfInputs(Map<String, List<Dialect.Column>> columns, Map<Key, Answer> answers) {}

    private final Map<String, OfInputs> known = new HashMap<>();
    private long bytes;

    @Nullable
    Answer find(Job.Select job) {
        return suits(job) && known.get(inputsOf(job)) instanceof OfInputs its
                ? its.answers.get(keyOf(Dialect.translate(
                        job.text().sql(), its.columns, job.text().nowMillis())))
                : null;
    }

    void add(Job.Select job, Translated question, Answer answer) {
        if (!suits(job) || answer.values().length > MOST_BYTES / 8) return;
        if (bytes > MOST_BYTES) {
            known.clear();
            bytes = 0;
        }
        String inputs = inputsOf(job);
        Key key = keyOf(question.translation());
        known.computeIfAbsent(inputs, _ -> new OfInputs(question.columns(), new HashMap<>()))
                .answers
                .put(key, answer);
        bytes += answer.values().length + 4L * (inputs.length() + key.sql.length());
    }

    /** Whether a question may do without overdue windows depends on those milliseconds, and a table's pieces are named too alike. */
    private static boolean suits(Job.Select job) {
        return !job.describeOnly()
                && job.relations().stream()
                        .allMatch(relation -> relation.kind() == Job.Kind.RESULTS
                                && !relation.awaited().hasWindows());
    }

    /** With no window awaited, it doesn't matter which would come next. */
    private static String inputsOf(Job.Select job) {
        var inputs = new ArrayList<Object>(job.text().leftOut());
        for (Job.Relation each : job.relations())
            inputs.add(List.of(
                    each.name(),
                    each.columns(),
                    each.addresses(),
                    each.files(),
                    each.span(),
                    each.gaps(),
                    each.partial()));
        return inputs.toString().replace(job.directory(), "");
    }

    private static Key keyOf(Dialect.Translation translation) {
        return new Key(
                BOUND.matcher(translation.sql()).replaceAll(found -> Matcher.quoteReplacement(inSeconds(found))),
                translation.columns(),
                translation.parameters() != null,
                translation.needsAllRows());
    }

    private static String inSeconds(MatchResult found) {
        if (found.group(1) == null) return found.group();
        long micros = Long.parseLong(found.group(3));
        boolean roundsUp = found.group(2).equals(">=") || found.group(2).equals("<");
        return "\0" + found.group(1) + (roundsUp ? Math.ceilDiv(micros, MICROS) : micros / MICROS) + "\0";
    }
}
