package dev.braid.history.postgres;

import dev.braid.history.ask.Question;
import dev.braid.history.ask.Questions;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.platform.Heap;
import java.io.EOFException;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One client's statements, by the simple or the extended protocol. Each sees the newest windows, in a transaction or not. */
final class ClientSession {
    /** Well within the two minutes for which the writer looks back. */
    private static final long LONGEST_DOUBT_NANOS = 60_000_000_000L;

    /** What {@code unknown} is called, which some drivers send for no type. */
    private static final int UNKNOWN = 705;

    /** A statement with its values. It is asked when it is first described or executed. */
    private sealed interface Bound {
        record Commanding(Command command) implements Bound {}

        record Changing(Change change) implements Bound {}

        record Unasked(Prepared source, String sql, List<Integer> formats) implements Bound {}

        record Declaring(Declaration cursor, Unasked question) implements Bound {}

        /** @param outlivesTransaction as a cursor does that was declared WITH HOLD */
        record Answered(Prepared source, Portal portal, boolean outlivesTransaction) implements Bound {
            Answered(Prepared source, Portal portal) {
                this(source, portal, false);
            }
        }
    }

    private final Wire wire;
    private final Visit visit;
    private final Held<Prepared> statements;
    private final Held<Bound> portals;
    private final Transaction transaction;
    private volatile @Nullable Question running;
    private volatile @Nullable Unanswered dismissal;

    /** When the messages that are being served began to arrive. */
    private long arrivedNanos;

    private long repliedNanos;

    ClientSession(Wire wire, Visit visit, Settings settings, Heap.Room memory) {
        this.wire = wire;
        this.visit = visit;
        transaction =
                new Transaction(script -> visit.change(script, System.nanoTime() - arrivedNanos), settings, memory);
        statements = new Held<>("prepared statement", memory);
        portals = new Held<>("portal", memory);
    }

    /** Any thread may call it. */
    void cancel() {
        if (running instanceof Question question) question.cancel();
    }

    /** Says why its input is about to end. Any thread may call it. */
    void dismiss(Unanswered reason) {
        dismissal = reason;
        if (running instanceof Question question) question.refuse(reason);
    }

    /** @param key with it another connection can cancel this one's question */
    @SuppressWarnings("ThreadPriorityCheck") // A virtual thread is never preempted.
    void run(long key) throws IOException {
        try {
            greet(key);
            boolean awaitsSync = false, isPipelined = false;
            for (char type; (type = wire.readType()) != 'X'; ) {
                if (!isPipelined) arrivedNanos = earliestSending();
                ByteBuffer message = wire.readContent(Questions.MOST_SQL_BYTES);
                if (awaitsSync && type != 'S') continue;
                awaitsSync = !attempt(type, message);
                isPipelined = wire.hasInput();
                // A client that never pauses would keep its carrier thread from other sessions and from alerts.
                Thread.yield();
                if (type == 'S' || type == 'Q') {
                    awaitsSync = isPipelined = false;
                    ready();
                }
            }
        } catch (EOFException e) {
            if (dismissal instanceof Unanswered reason) wire.fatal(reason);
        } finally {
            transaction.end(false, false);
            statements.clear();
            portals.clear();
        }
    }

    /** A transaction's next message may have been held up on its way, but follows the last reply, unless it came before that. */
    private long earliestSending() {
        long arrived = wire.arrivedNanos();
        return transaction.state() == Transaction.State.OPEN
                ? arrived - Math.clamp(arrived - repliedNanos, 0, LONGEST_DOUBT_NANOS)
                : arrived;
    }

    private void greet(long key) throws IOException {
        wire.send('R', out -> out.writeInt(0));
        for (Settings.Setting setting : Settings.REPORTED)
            wire.send('S', out -> {
                Wire.writeText(out, setting.name());
                Wire.writeText(out, setting.initial());
            });
        wire.send('K', out -> out.writeLong(key));
        ready();
    }

    private void ready() throws IOException {
        if (transaction.state() == Transaction.State.IMPLICIT) endPortals();
        repliedNanos = System.nanoTime();
        wire.send('Z', out -> out.write(transaction.state().letter));
        wire.flush();
    }

    private void endPortals() {
        portals.removeIf(bound -> !(bound instanceof Bound.Answered answered && answered.outlivesTransaction()));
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
                case 'S' -> sync();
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

    /** All of a message's statements are one transaction, unless they say otherwise. */
    private void query(String script) throws IOException {
        List<ClientStatement> all = ClientStatement.split(script);
        if (all.isEmpty()) wire.send('I');
        for (ClientStatement statement : all) {
            hold("", bound(new Prepared("", List.of()), statement, List.of(), List.of()));
            if (answered("") instanceof Bound.Answered answered)
                answered.portal().describe(wire);
            execute("", 0);
            portals.remove("");
        }
        sync();
    }

    private void sync() {
        try {
            transaction.sync();
        } catch (Unanswered refusal) {
            wire.retract();
            throw refusal;
        }
    }

    private void parse(ByteBuffer message) throws IOException {
        String name = Wire.readText(message);
        String text = Wire.readText(message);
        statements.remove(name);
        var types = new ArrayList<>(numbers(message, message::getInt));
        Collections.replaceAll(types, UNKNOWN, Argument.UNTYPED);
        for (int count = ClientStatement.only(text).parameterCount(); types.size() < count; )
            types.add(Argument.UNTYPED);
        statements.put(name, new Prepared(text, types), 2 * text.length() + 16 * types.size());
        wire.send('1');
    }

    private void bind(ByteBuffer message) throws IOException {
        String name = Wire.readText(message);
        Prepared prepared = statements.get(Wire.readText(message));
        List<Integer> formats = numbers(message, message::getShort);
        int count = message.getChar();
        if (count != prepared.types().size())
            throw new Unanswered(
                    Cause.BAD_SQL,
                    "there are " + count + " values for " + prepared.types().size() + " parameters");
        var arguments = new ArrayList<Argument>();
        for (int i = 0; i < count; i++) {
            ByteBuffer value = Values.next(message);
            boolean isBinary = value != null && Portal.isBinary(formats, i);
            if (isBinary && prepared.types().get(i) == Argument.UNTYPED) settleTypes(prepared);
            int type = prepared.types().get(i);
            arguments.add(new Argument(
                    type, value == null ? null : isBinary ? Values.decode(type, value) : Wire.utf8(value)));
        }
        for (int i = 0; i < count; i++)
            arguments.set(i, arguments.get(i).orAs(prepared.types().get(i)));
        hold(name, bound(prepared, prepared.statement(), arguments, numbers(message, message::getShort)));
        wire.send('2');
    }

    private void settleTypes(Prepared prepared) {
        List<Integer> types = prepared.types();
        if (!types.contains(Argument.UNTYPED)) return;
        ClientStatement written = prepared.statement();
        ClientStatement statement = Declaration.in(written) instanceof Declaration cursor ? cursor.question() : written;
        if (isChange(statement)) {
            prepared.settleTypes(new ChangeStatement(statement, visit::columnsOf).parameterTypes());
            return;
        }
        if (TypeLookUp.is(statement)) {
            prepared.settleTypes(Map.of(1, ClientType.OID.arrayOid));
            return;
        }
        List<String> parameters = IntStream.rangeClosed(1, types.size())
                .mapToObj(n -> types.get(n - 1) == Argument.UNTYPED
                        ? "$" + n
                        : new Argument(types.get(n - 1), null).inQuestion())
                .toList();
        var implied = new HashMap<Integer, Integer>();
        if (!Collections.disjoint(
                Set.copyOf(statement.tokens()),
                parameters.stream().filter(it -> it.startsWith("$")).toList())) {
            Set<Integer> arrays = statement.arrayParameters();
            for (Answer.Column use : ask(statement.sql(parameters, transaction::show), Questions.Wanted.COLUMNS)
                    .columns()) {
                int number = Integer.parseInt(use.name());
                ClientType type = ClientType.of(use.type());
                implied.putIfAbsent(number, arrays.contains(number) ? type.arrayOid : type.oid);
            }
        }
        prepared.settleTypes(implied);
    }

    private void describe(char kind, String name) throws IOException {
        if (kind == 'P') {
            if (answered(name) instanceof Bound.Answered(Prepared source, Portal portal, boolean _)) {
                source.tell(portal.columns());
                portal.describe(wire);
            } else wire.send('n');
            return;
        }
        Prepared prepared = statements.get(name);
        settleTypes(prepared);
        List<Argument> nulls =
                prepared.types().stream().map(type -> new Argument(type, null)).toList();
        Portal empty = switch (bound(prepared, prepared.statement(), nulls, List.of())) {
            case Bound.Unasked unasked -> new Portal(ask(unasked.sql(), Questions.Wanted.COLUMNS), List.of());
            case Bound.Answered answered -> answered.portal();
            case Bound.Commanding _, Bound.Changing _, Bound.Declaring _ -> new Portal(Answer.NONE, List.of());
        };
        wire.send('t', out -> {
            out.writeShort(prepared.types().size());
            for (int type : prepared.types()) out.writeInt(type);
        });
        prepared.tell(empty.columns());
        empty.describe(wire);
    }

    private void execute(String name, int mostRows) throws IOException {
        if (answered(name) instanceof Bound.Answered(Prepared source, Portal portal, boolean _)) {
            transaction.requireUnfailed();
            visit.checkToken();
            if (!portal.isDescribed()) source.requireAsTold(portal.columns());
            portal.sendRows(wire, mostRows);
            return;
        }
        Bound once = portals.get(name);
        portals.remove(name);
        if (once instanceof Bound.Changing(Change change)) wire.completeLater(transaction.add(change));
        else if (once instanceof Bound.Declaring declaring) declare(declaring);
        else if (once instanceof Bound.Commanding(Command.Empty _)) wire.send('I');
        else if (once instanceof Bound.Commanding(Command command)) wire.complete(obey(command));
    }

    /** A cursor is a portal, and holds its whole answer. */
    private void declare(Bound.Declaring declaring) throws IOException {
        Declaration cursor = declaring.cursor();
        transaction.requireUnfailed();
        if (!cursor.withHold() && transaction.state() == Transaction.State.IMPLICIT)
            throw new Unanswered(Cause.BAD_SQL, "declare a cursor after BEGIN, or WITH HOLD");
        if (portals.has(cursor.name())) throw new Unanswered(Cause.BAD_SQL, "the cursor " + cursor.name() + " exists");
        hold(cursor.name(), answer(declaring.question(), cursor.withHold()));
        wire.complete("DECLARE CURSOR");
    }

    /** Gives the tag of its reply. */
    private String obey(Command command) throws IOException {
        if (!(command instanceof Command.End || command instanceof Command.RollBackTo)) transaction.requireUnfailed();
        switch (command) {
            case Command.Begin begin -> transaction.begin(begin.readOnly());
            case Command.End(boolean commits, boolean chains) -> {
                if (transaction.state() == Transaction.State.IMPLICIT && !chains)
                    wire.warn("25P01", "there is no transaction in progress");
                endPortals();
                if (!transaction.end(commits, chains)) return "ROLLBACK";
            }
            case Command.Savepoint(String name) -> transaction.save(name);
            case Command.Release(String name) -> transaction.release(name);
            case Command.RollBackTo(String name) -> transaction.rollBackTo(name);
            case Command.Assign set -> transaction.set(set.name(), set.value(), set.isLocal());
            case Command.ResetAll _ -> transaction.resetSettings();
            case Command.Deallocate deallocate -> {
                if (deallocate.name() instanceof String name) statements.remove(name);
                else statements.clear();
            }
            case Command.Close close -> {
                if (close.cursor() instanceof String name) portals.remove(name);
                else portals.clear();
            }
            case Command.DiscardAll _ -> {
                if (!transaction.isEmpty())
                    throw new Unanswered(Cause.BAD_SQL, "DISCARD ALL can't run in a transaction");
                transaction.resetSettings();
                transaction.sync();
                statements.clear();
                portals.clear();
            }
            case Command.Moot _, Command.Empty _, Command.Show _, Command.Fetch _ -> {}
        }
        return Command.tagOf(command);
    }

    /** It refuses those that are not served. */
    private static boolean isChange(ClientStatement statement) {
        return switch (statement.firstWord()) {
            case "insert", "delete" -> true;
            case "update" ->
                throw new Unanswered(Cause.UNSUPPORTED, "write INSERT, which replaces the row with the same key");
            case "copy" ->
                throw new Unanswered(
                        Cause.UNSUPPORTED, "COPY is not served; write SELECT or INSERT, or use `braid table load`");
            case "create", "alter", "drop" ->
                throw new Unanswered(
                        Cause.UNSUPPORTED, "this port changes only rows; run that with `braid query create`");
            default -> false;
        };
    }

    private Bound bound(Prepared source, ClientStatement written, List<Argument> arguments, List<Integer> formats) {
        if (Command.FIRST_WORDS.contains(written.firstWord())) {
            return switch (Command.of(written)) {
                case Command.Show(String name) ->
                    new Bound.Answered(
                            source,
                            new Portal(Answer.ofTexts(name, List.of(transaction.show(name))), formats, _ -> "SHOW"));
                case Command.Fetch(String name, int rows) -> {
                    if (!(answered(name) instanceof Bound.Answered cursor))
                        throw new Unanswered(Cause.BAD_SQL, name + " gives no rows");
                    yield new Bound.Answered(source, cursor.portal().fetch(rows, formats));
                }
                case Command command -> new Bound.Commanding(command);
            };
        }
        transaction.requireUnfailed();
        if (Declaration.in(written) instanceof Declaration cursor) {
            if (!(bound(source, cursor.question(), arguments, List.of()) instanceof Bound.Unasked question))
                throw new Unanswered(Cause.BAD_SQL, "a cursor needs a SELECT");
            return new Bound.Declaring(cursor, question);
        }
        if (TypeLookUp.is(written) && arguments.size() == 1)
            return new Bound.Answered(source, new Portal(TypeLookUp.answer(arguments.getFirst()), formats));
        boolean lacksEscapes = isChange(written)
                || written.words().stream().anyMatch(word -> word.matches("pg_\\w+|information_schema"));
        ClientStatement statement = lacksEscapes ? written.withEscapes(arguments) : written;
        if (isChange(statement))
            return new Bound.Changing(new ChangeStatement(statement, visit::columnsOf).with(arguments));
        return new Bound.Unasked(
                source,
                statement.sql(arguments.stream().map(Argument::inQuestion).toList(), transaction::show),
                formats);
    }

    private void hold(String name, Bound bound) {
        portals.put(name, bound, bytesOf(bound));
    }

    private static int bytesOf(Bound bound) {
        return switch (bound) {
            case Bound.Declaring declaring -> 2 * bytesOf(declaring.question());
            case Bound.Commanding(Command command) -> 2 * command.toString().length();
            case Bound.Unasked unasked ->
                2 * (unasked.sql().length() + unasked.source().text.length())
                        + 8 * unasked.formats().size();
            case Bound.Changing(Change change) -> 2 * change.length();
            case Bound.Answered answered ->
                answered.portal().bytes() + 2 * answered.source().text.length();
        };
    }

    /** The portal, once any question of it has been asked. */
    private Bound answered(String name) {
        if (portals.get(name) instanceof Bound.Unasked question) hold(name, answer(question, false));
        return portals.get(name);
    }

    private Bound.Answered answer(Bound.Unasked question, boolean outlivesTransaction) {
        transaction.beforeReading(question.sql());
        var portal = new Portal(ask(question.sql(), Questions.Wanted.ROWS), question.formats());
        return new Bound.Answered(question.source(), portal, outlivesTransaction);
    }

    private Answer ask(String sql, Questions.Wanted wanted) {
        Question question = visit.ask(sql, wanted);
        running = question;
        if (transaction.settings().timeoutMillis() instanceof Long millis) {
            var _ = question.answer
                    .copy()
                    .orTimeout(millis, TimeUnit.MILLISECONDS)
                    .whenComplete((_, _) ->
                            question.refuse(new Unanswered(Cause.CANCELLED, "the statement_timeout has passed")));
        }
        try {
            return question.answer.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof Unanswered refusal ? refusal : e;
        } finally {
            running = null;
        }
    }

    private static List<Integer> numbers(ByteBuffer message, IntSupplier next) {
        return IntStream.range(0, message.getChar())
                .mapToObj(_ -> next.getAsInt())
                .toList();
    }
}
