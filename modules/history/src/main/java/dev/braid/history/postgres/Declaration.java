package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A statement that declares a cursor. Cursors go only forward. */
record Declaration(String name, boolean withHold, ClientStatement question) {
    private static final Pattern HEAD = Pattern.compile("(?is)declare " + Command.Grammar.NAME
            + " (?:insensitive )?(?:no scroll )?cursor (?:(with) hold |without hold )?for");

    /** Null for another statement. */
    static @Nullable Declaration in(ClientStatement statement) {
        if (!statement.firstWord().equals("declare")) return null;
        List<String> tokens = statement.tokens();
        int end = 0;
        while (end < tokens.size() && !statement.spells(end - 1, "for")) end++;
        Matcher head = HEAD.matcher(String.join(" ", new ClientStatement(tokens.subList(0, end)).withoutBlanks()));
        var question = new ClientStatement(tokens.subList(end, tokens.size()));
        if (!head.matches() || question.firstWord().equals("declare"))
            throw new Unanswered(Cause.UNSUPPORTED, "write DECLARE name [NO SCROLL] CURSOR [WITH HOLD] FOR SELECT …");
        return new Declaration(ClientStatement.nameOf(head.group(1)), head.group(2) != null, question);
    }
}
