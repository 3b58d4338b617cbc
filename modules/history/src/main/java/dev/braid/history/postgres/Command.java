package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A statement about the session itself. All of its words must fit one of these forms, so none is passed over. */
sealed interface Command {
    Set<String> FIRST_WORDS = Set.of(
            "",
            "begin",
            "start",
            "commit",
            "end",
            "rollback",
            "abort",
            "savepoint",
            "release",
            "set",
            "reset",
            "show",
            "deallocate",
            "discard",
            "close",
            "fetch",
            "unlisten");

    record Empty() implements Command {}

    /** @param readOnly null if it isn't said */
    record Begin(String tag, @Nullable Boolean readOnly) implements Command {}

    record End(boolean commits, boolean chains) implements Command {}

    record Savepoint(String name) implements Command {}

    record Release(String name) implements Command {}

    record RollBackTo(String name) implements Command {}

    /** @param value null for the one at login */
    record Assign(String tag, String name, @Nullable String value, boolean isLocal) implements Command {}

    record ResetAll() implements Command {}

    record Show(String name) implements Command {}

    /** @param name null for all */
    record Deallocate(@Nullable String name) implements Command {}

    /** @param cursor null for all */
    record Close(@Nullable String cursor) implements Command {}

    record Fetch(String cursor, int rows) implements Command {}

    record DiscardAll() implements Command {}

    /** Asks for what always holds here. */
    record Moot(String tag) implements Command {}

    static Command of(ClientStatement statement) {
        return Grammar.read(String.join(" ", statement.withoutBlanks()));
    }

    /** That of its reply, if it succeeds. */
    static String tagOf(Command command) {
        return switch (command) {
            case Begin begin -> begin.tag;
            case Assign assign -> assign.tag;
            case Moot moot -> moot.tag;
            case End _ -> "COMMIT";
            case Savepoint _ -> "SAVEPOINT";
            case Release _ -> "RELEASE";
            case RollBackTo _ -> "ROLLBACK";
            case ResetAll _ -> "RESET";
            case Show _ -> "SHOW";
            case Deallocate deallocate -> deallocate.name == null ? "DEALLOCATE ALL" : "DEALLOCATE";
            case Close close -> close.cursor == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR";
            case Fetch _ -> "FETCH";
            case DiscardAll _ -> "DISCARD ALL";
            case Empty _ -> "";
        };
    }

    /** Reads tokens that have one space between them. */
    final class Grammar {
        private static final int MOST_CHARACTERS = 1000;
        static final String NAME = "([\\p{L}_][\\p{L}\\p{N}_$]*|\"[^\"]+\")";
        private static final String WORK = "(?: work| transaction)?";
        private static final String MODE =
                "(?:isolation level (?:serializable|repeatable read|read (?:un)?committed)|read only|read write|(?:not )?deferrable)";
        private static final String MODES = "(" + MODE + "(?:(?: ,)? " + MODE + ")*)";
        private static final String SCOPE = "(?: session|( local))? ";

        private record Form(Pattern words, Function<Matcher, Command> meaning) {
            Form(String words, Function<Matcher, Command> meaning) {
                this(Pattern.compile(words, Pattern.CASE_INSENSITIVE | Pattern.DOTALL), meaning);
            }
        }

        private static final List<Form> FORMS = List.of(
                new Form("", _ -> new Empty()),
                new Form("begin" + WORK + "(?: " + MODES + ")?", it -> new Begin("BEGIN", readOnly(it.group(1)))),
                new Form(
                        "start transaction(?: " + MODES + ")?",
                        it -> new Begin("START TRANSACTION", readOnly(it.group(1)))),
                new Form(
                        "(?:(commit|end)|rollback|abort)" + WORK + "(?:( and chain)| and no chain)?",
                        it -> new End(it.group(1) != null, it.group(2) != null)),
                new Form("savepoint " + NAME, it -> new Savepoint(ClientStatement.nameOf(it.group(1)))),
                new Form("release (?:savepoint )?" + NAME, it -> new Release(ClientStatement.nameOf(it.group(1)))),
                new Form(
                        "rollback" + WORK + " to (?:savepoint )?" + NAME,
                        it -> new RollBackTo(ClientStatement.nameOf(it.group(1)))),
                new Form("set" + SCOPE + "transaction " + MODES, it -> setMode(Transaction.READ_ONLY, it.group(2))),
                new Form(
                        "set session characteristics as transaction " + MODES,
                        it -> setMode("default_" + Transaction.READ_ONLY, it.group(1))),
                new Form("set session authorization default", _ -> new Moot("SET")),
                new Form(
                        "set" + SCOPE + "time zone (?:default|local|(.+))",
                        it -> new Assign("SET", "TimeZone", it.group(2), it.group(1) != null)),
                new Form("set names (.+)", it -> new Assign("SET", "client_encoding", it.group(1), false)),
                new Form(
                        "set" + SCOPE + NAME + " (?:to|=) (?:default|(.+))",
                        it -> new Assign("SET", ClientStatement.nameOf(it.group(2)), it.group(3), it.group(1) != null)),
                new Form("reset all", _ -> new ResetAll()),
                new Form("reset (?:time zone|role|session authorization)", _ -> new Moot("RESET")),
                new Form("reset " + NAME, it -> new Assign("RESET", ClientStatement.nameOf(it.group(1)), null, false)),
                new Form("show time zone", _ -> new Show("TimeZone")),
                new Form("show transaction isolation level", _ -> new Show("transaction_isolation")),
                new Form("show " + NAME, it -> new Show(ClientStatement.nameOf(it.group(1)))),
                new Form("deallocate (?:prepare )?all", _ -> new Deallocate(null)),
                new Form("deallocate (?:prepare )?" + NAME, it -> new Deallocate(ClientStatement.nameOf(it.group(1)))),
                new Form("discard all", _ -> new DiscardAll()),
                new Form(
                        "discard (plans|sequences|temp)",
                        it -> new Moot(it.group().toUpperCase(Locale.ROOT))),
                new Form("close all", _ -> new Close(null)),
                new Form("close " + NAME, it -> new Close(ClientStatement.nameOf(it.group(1)))),
                new Form(
                        "fetch (?:next |(?:forward )?(?:(all) |([1-9]\\d{0,8}) )?)(?:from |in )?" + NAME,
                        it -> new Fetch(
                                ClientStatement.nameOf(it.group(3)),
                                it.group(1) != null
                                        ? Integer.MAX_VALUE
                                        : Integer.parseInt(Objects.requireNonNullElse(it.group(2), "1")))),
                new Form("unlisten \\*", _ -> new Moot("UNLISTEN")));

        private Grammar() {}

        private static Command read(String words) {
            if (words.length() > MOST_CHARACTERS) throw new Unanswered(Cause.TOO_COSTLY, "this command is too long");
            for (Form form : FORMS) {
                Matcher match = form.words.matcher(words);
                if (match.matches()) return form.meaning.apply(match);
            }
            throw new Unanswered(Cause.UNSUPPORTED, "this is not served: " + words);
        }

        private static Command setMode(String setting, String modes) {
            return readOnly(modes) instanceof Boolean only
                    ? new Assign("SET", setting, only ? "on" : "off", false)
                    : new Moot("SET");
        }

        private static @Nullable Boolean readOnly(@Nullable String written) {
            String modes = written == null ? "" : written.toLowerCase(Locale.ROOT);
            if (modes.contains("serializable") || modes.contains("repeatable"))
                throw new Unanswered(
                        Cause.UNSUPPORTED,
                        "the only isolation level is READ COMMITTED: each statement sees the newest rows");
            int only = modes.lastIndexOf("read only"), write = modes.lastIndexOf("read write");
            return only == write ? null : only > write;
        }
    }
}
