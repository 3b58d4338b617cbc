package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Asks the site for a stream's columns, which may be more than the agent knows. */
final class StreamColumns implements AutoCloseable {
    private static final int PATIENCE_SECONDS = 3;
    private static final Pattern COLUMN =
            Pattern.compile("((.+?) [A-Z]+(?:\\(\\d+, ?\\d+\\))?(?<!NOT|NULL)(?: NOT NULL)?)(?:, |$)");

    private final FutureTask<String> question;
    private final String lastRun;

    /** @param lastRun the columns that the spool was last used with, or an empty text */
    StreamColumns(Callable<String> ask, String lastRun) {
        question = new FutureTask<>(ask);
        this.lastRun = lastRun;
    }

    /** A feed doesn't repeat what it sent during an outage, so a restarted agent soon goes on with its last run's columns. */
    String ask() throws IOException, InterruptedException {
        return lastRun.isEmpty() ? await() : askBriefly();
    }

    /** For an input that keeps its rows meanwhile. */
    String await() throws IOException, InterruptedException {
        Thread.startVirtualThread(question);
        try {
            return question.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) throw cause;
            throw new IllegalStateException(e);
        }
    }

    /** The same for an agent that can do without, and so gets an empty text if it has had no run. */
    String askBriefly() throws InterruptedException {
        Thread.startVirtualThread(question);
        return answerSoon();
    }

    /** Adds the columns that a stream has gained, if it begins with these. */
    static Schema extend(Schema first, String described) {
        var known = new ArrayList<Field>();
        for (MatchResult column : COLUMN.matcher(described)
                .results()
                .takeWhile(each -> isPlain(each.group(2)))
                .toList()) known.add(Schema.parse(column.group(1)).field(0));
        if (known.size() < first.size() || !first.encodesLike(new Schema(known.subList(0, first.size())).describe()))
            return first;
        var fields = new ArrayList<>(first.fields());
        for (Field gained : known.subList(first.size(), known.size()))
            fields.add(new Field(gained.name(), gained.type(), gained.nullable(), true));
        return new Schema(List.copyOf(fields));
    }

    /** The same columns, which are {@code NOT NULL} also where the stream's are. */
    static Schema asStrictAs(Schema own, String described) {
        List<String> required = COLUMN.matcher(described)
                .results()
                .filter(column -> column.group(1).endsWith(" NOT NULL"))
                .map(column -> column.group(2))
                .toList();
        return new Schema(own.fields().stream()
                .map(field -> new Field(
                        field.name(),
                        field.type(),
                        field.nullable() && !required.contains(field.name()),
                        field.added()))
                .toList());
    }

    /** A sender that names a column with a blank or a comma is refused as soon as its stream gains another. */
    private static boolean isPlain(String name) {
        return name.matches("[^\\s,]+");
    }

    /** A refusal is left to the writer, which gets the same. */
    private String answerSoon() throws InterruptedException {
        try {
            return question.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
        } catch (TimeoutException | ExecutionException _) {
            return lastRun;
        }
    }

    /** Throws once the site has told of a column that isn't sent, though the input has values for it. */
    void checkNoneIsLeftOut(Schema sent, List<Format> formats) {
        if (question.state() != Future.State.SUCCESS) return;
        for (String name : COLUMN.matcher(question.resultNow())
                .results()
                .map(each -> each.group(2))
                .toList())
            if (sent.indexOf(name) < 0 && formats.stream().anyMatch(format -> format.hasPassedOver(name)))
                throw new MalformedException(
                        "the input has values for the stream's column " + name + ", which its rows lack. "
                                + (isPlain(name)
                                        ? "The site told of it only after the start, so start again"
                                        : "The agent can't send such a name; to do without it, give --columns"));
    }

    /** The same at the end, when a site that has only just come back may have yet to answer. */
    void checkNoneWasLeftOut(Schema sent, List<Format> formats) throws InterruptedException {
        answerSoon();
        checkNoneIsLeftOut(sent, formats);
    }

    @Override
    public void close() {
        question.cancel(true);
    }
}
