package dev.braid.history.postgres;

import dev.braid.history.ask.Question;
import dev.braid.history.ask.Questions;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One client's statements, by the simple or the extended protocol. Each sees the newest windows, in a transaction or not. */
final class ClientSession {
    /** @param text it is split anew at each use, since tokens take far more memory */
    private record Prepared(String text, List<Integer> parameterTypes) {}

    /** A statement with its values. It is asked when it is first described or executed. */
    private sealed interface Bound {
        record Command(List<String> words) implements Bound {}

        record Changing(Change change) implements Bound {}

        record Unasked(String sql, List<Integer> formats) implements Bound {}

        record Answered(Portal portal) implements Bound {}
    }

    private final Wire wire;
    private final Visit visit;
    private final Held<Prepared> statements;
    private final Held<Bound> portals;
    private final Transaction transaction;
    private volatile @Nullable Question running;

    ClientSession(Wire wire, Visit visit, Semaphore memory) {
        this.wire = wire;
        this.visit = visit;
        transaction = new Transaction(visit, memory);
        statements = new Held<>("prepared statement", memory);
        portals = new Held<>("portal", memory);
    }

    /** Any thread may call it. */
    void cancel() {
        if (running instanceof Question question) question.cancel();
    }

    /** @param key with it another connection can cancel this one's question */
    void run(long key) throws IOException {
        try {
            greet(key);
            boolean awaitsSync = false;
            for (char type; (type = wire.readType()) != 'X'; ) {
                ByteBuffer message = wire.readContent(Questions.MOST_SQL_BYTES);
                if (!awaitsSync) awaitsSync = !attempt(type, message);
                if (type == 'S' || type == 'Q') {
                    awaitsSync = false;
                    ready();
                }
            }
        } finally {
            transaction.rollBack();
            statements.clear();
            portals.clear();
        }
    }

    private void greet(long key) throws IOException {
        wire.send('R', out -> out.writeInt(0));
        for (var setting : Settings.REPORTED.entrySet())
            wire.send('S', out -> {
                Wire.writeText(out, setting.getKey());
                Wire.writeText(out, setting.getValue());
            });
        wire.send('K', out -> out.writeLong(key));
        ready();
    }

    private void ready() throws IOException {
        if (transaction.state() == Transaction.State.IMPLICIT) portals.clear();
        wire.send('Z', out -> out.write(transaction.state().letter));
        wire.flush();
    }

    private boolean attempt(char type, ByteBuffer message) throws IOException {
        try {
            switch (type) {
                case 'Q' -> query(Wire.readText(message));
                case 'P' -> parse(message);
                case 'B' -> bind(message);
                case 'D' -> describe((char) message.get(), Wire.readText(message));
                case 'E' -> execute(Wire.readText(message), message.getInt());
                case 'C' -> {
                    (message.get() == 'S' ? statements : portals).remove(Wire.readText(message));
                    wire.send('3');
                }
                case 'H' -> wire.flush();
                case 'S' -> transaction.sync();
                default -> throw new Unanswered(Cause.UNSUPPORTED, "messages of type " + type + " are not served");
            }
            return true;
        } catch (Unanswered refusal) {
            wire.error(refusal);
        } catch (BufferUnderflowException
                | IndexOutOfBoundsException
                | NumberFormatException
                | ArithmeticException
                | DateTimeException e) {
            wire.error(new Unanswered(Cause.BAD_SQL, "a message or one of its values is malformed: " + e));
        }
        transaction.fail();
        return false;
    }

    private void query(String script) throws IOException {
        List<ClientStatement> all = ClientStatement.split(script);
        if (all.isEmpty()) wire.send('I');
        for (ClientStatement statement : all) {
            hold("", bound(statement, List.of(), List.of()));
            if (answered("") instanceof Portal portal) portal.describe(wire);
            if (portals.get("") instanceof Bound.Changing(Change change)) {
                String tag = transaction.add(change);
                transaction.sync();
                complete(tag);
            } else execute("", 0);
            portals.remove("");
        }
    }

    private void parse(ByteBuffer message) throws IOException {
        String name = Wire.readText(message);
        String text = Wire.readText(message);
        var types = new ArrayList<>(numbers(message, message::getInt));
        for (int count = only(text).parameterCount(); types.size() < count; ) types.add(0);
        statements.put(name, new Prepared(text, types), 2 * text.length() + 16 * types.size());
        wire.send('1');
    }

    private void bind(ByteBuffer message) throws IOException {
        String name = Wire.readText(message);
        Prepared prepared = statements.get(Wire.readText(message));
        List<Integer> formats = numbers(message, message::getShort);
        var arguments = new ArrayList<String>();
        for (int i = 0, count = message.getChar(); i < count; i++) {
            int length = message.getInt();
            ByteBuffer value = length < 0 ? null : message.slice(message.position(), length);
            message.position(message.position() + Math.max(length, 0));
            arguments.add(Values.expression(prepared.parameterTypes().get(i), value, Portal.isBinary(formats, i)));
        }
        hold(name, bound(only(prepared.text()), arguments, numbers(message, message::getShort)));
        wire.send('2');
    }

    private void describe(char kind, String name) throws IOException {
        if (kind == 'P') {
            if (answered(name) instanceof Portal portal) portal.describe(wire);
            else wire.send('n');
            return;
        }
        Prepared prepared = statements.get(name);
        List<String> nulls = prepared.parameterTypes().stream()
                .map(type -> Values.expression(type, null, false))
                .toList();
        Portal columns = switch (bound(only(prepared.text()), nulls, List.of())) {
            case Bound.Unasked unasked -> new Portal(ask(unasked.sql(), Questions.Wanted.COLUMNS), List.of());
            case Bound.Answered(Portal portal) -> portal;
            case Bound.Command _, Bound.Changing _ -> new Portal(Answer.NONE, List.of());
        };
        wire.send('t', out -> {
            out.writeShort(prepared.parameterTypes().size());
            for (int type : prepared.parameterTypes()) out.writeInt(type);
        });
        columns.describe(wire);
    }

    private void execute(String name, int mostRows) throws IOException {
        if (portals.get(name) instanceof Bound.Command(List<String> words)) obey(words);
        else if (portals.get(name) instanceof Bound.Changing(Change change)) complete(transaction.add(change));
        else if (answered(name) instanceof Portal portal) portal.sendRows(wire, mostRows);
    }

    private void obey(List<String> words) throws IOException {
        if (words.isEmpty()) {
            wire.send('I');
            return;
        }
        String tag = words.getFirst().toUpperCase(Locale.ROOT);
        switch (words.getFirst()) {
            case "begin", "start" -> transaction.begin();
            case "commit", "end" -> tag = transaction.commit() ? "COMMIT" : "ROLLBACK";
            case "rollback", "abort" -> {
                if (words.contains("to")) transaction.rollBackTo(words.getLast());
                else transaction.rollBack();
            }
            case "savepoint" -> transaction.save(words.getLast());
            case "release" -> transaction.release(words.getLast());
            case "set" -> Settings.checkSet(words);
            case "deallocate", "discard" -> {
                if (words.getLast().equals("all")) statements.clear();
                else statements.remove(words.getLast().replace("\"", ""));
            }
            default -> {}
        }
        complete(tag);
    }

    private void complete(String tag) throws IOException {
        wire.send('C', out -> Wire.writeText(out, tag));
    }

    private static Bound bound(ClientStatement statement, List<String> arguments, List<Integer> formats) {
        List<String> words = statement.words();
        return switch (words.isEmpty() ? "" : words.getFirst()) {
            case "",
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
                    "deallocate",
                    "discard" -> new Bound.Command(words);
            case "show" -> {
                String name = String.join(" ", words.subList(1, words.size()));
                yield new Bound.Answered(new Portal(Answer.ofTexts(name, List.of(Settings.get(name))), formats));
            }
            case "insert", "delete" -> new Bound.Changing(Change.of(statement, arguments));
            case "update" ->
                throw new Unanswered(Cause.UNSUPPORTED, "write INSERT, which replaces the row with the same key");
            case "copy" ->
                throw new Unanswered(
                        Cause.UNSUPPORTED, "COPY is not served; write SELECT or INSERT, or use `braid table load`");
            case "create", "alter", "drop" ->
                throw new Unanswered(
                        Cause.UNSUPPORTED, "this port changes only rows; run that with `braid query create`");
            default -> new Bound.Unasked(statement.sql(arguments, Questions.MOST_SQL_BYTES), formats);
        };
    }

    private void hold(String name, Bound bound) {
        portals.put(
                name,
                bound,
                switch (bound) {
                    case Bound.Command(List<String> words) ->
                        words.stream().mapToInt(word -> 50 + word.length()).sum();
                    case Bound.Unasked unasked ->
                        2 * unasked.sql().length() + 8 * unasked.formats().size();
                    case Bound.Changing(Change change) -> 2 * change.length();
                    case Bound.Answered _ -> 0;
                });
    }

    /** Null for a command. */
    private @Nullable Portal answered(String name) {
        if (portals.get(name) instanceof Bound.Unasked(String sql, List<Integer> formats)) {
            transaction.beforeReading(sql);
            Answer answer = ask(sql, Questions.Wanted.ROWS);
            portals.put(name, new Bound.Answered(new Portal(answer, formats)), answer.values().length);
        }
        return portals.get(name) instanceof Bound.Answered(Portal portal) ? portal : null;
    }

    private Answer ask(String sql, Questions.Wanted wanted) {
        Question question = visit.ask(sql, wanted);
        running = question;
        try {
            return question.answer.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof Unanswered refusal ? refusal : e;
        } finally {
            running = null;
        }
    }

    private static ClientStatement only(String text) {
        List<ClientStatement> all = ClientStatement.split(text);
        if (all.size() > 1) throw new Unanswered(Cause.BAD_SQL, "a prepared statement can't be several");
        return all.isEmpty() ? new ClientStatement(List.of()) : all.getFirst();
    }

    private static List<Integer> numbers(ByteBuffer message, IntSupplier next) {
        return IntStream.range(0, message.getChar())
                .mapToObj(_ -> next.getAsInt())
                .toList();
    }
}
