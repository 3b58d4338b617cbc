package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.platform.Heap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's changes and settings. Changes wait here until they are committed as one script, and nothing else ever sends them.
 * A script is atomic for one table, so a transaction may change only one, and can't read it afterwards.
 */
final class Transaction {
    static final String READ_ONLY = "transaction_read_only";

    private static final int MOST_CHARACTERS = 1 << 20;
    private static final int MOST_SAVEPOINTS = 100;

    /** Each with the letter that tells the client. */
    enum State {
        /** It ends with its Query message, or at the next Sync. */
        IMPLICIT('I'),
        OPEN('T'),
        FAILED('E');

        final char letter;

        State(char letter) {
            this.letter = letter;
        }
    }

    /** @param lasting without what SET LOCAL has done */
    private record Modes(Settings present, Settings lasting, boolean readOnly) {
        Modes(Settings settings) {
            this(settings, settings, settings.beginsReadOnly());
        }
    }

    private record Savepoint(String name, int changes, Modes modes) {}

    private record Waiting(Change change, AtomicReference<String> tag) {}

    private final Function<String, List<Long>> sender;
    private final Settings atLogin;
    private final Held<String> room;
    private final List<Waiting> changes = new ArrayList<>();
    private final List<Savepoint> savepoints = new ArrayList<>();
    private State state = State.IMPLICIT;
    private Settings committed;
    private Modes modes;
    private boolean hasRunStatements;
    private int characters;

    /** @param sender as {@link Visit#change} */
    Transaction(Function<String, List<Long>> sender, Settings atLogin, Heap.Room memory) {
        this.sender = sender;
        this.atLogin = atLogin;
        committed = atLogin;
        modes = new Modes(atLogin);
        room = new Held<>("transaction", memory);
    }

    State state() {
        return state;
    }

    boolean isEmpty() {
        return state == State.IMPLICIT && changes.isEmpty();
    }

    Settings settings() {
        return modes.present;
    }

    /** Gives the tag of its reply, which says how many rows a DELETE has removed once it is committed. */
    Supplier<String> add(Change change) {
        beforeStatement();
        if (modes.readOnly) throw new Unanswered(Cause.READ_ONLY, "a read-only transaction can't change rows");
        if (!changes.isEmpty() && !changes.getFirst().change.table().equals(change.table()))
            throw new Unanswered(Cause.UNSUPPORTED, "a transaction can change only one table; " + advice());
        if (characters + change.length() > MOST_CHARACTERS)
            throw new Unanswered(
                    Cause.TOO_COSTLY,
                    "a transaction may have 1 MiB of changes; commit sooner, or use `braid table load`");
        room.put("", change.table(), 4 * (characters + change.length()));
        characters += change.length();
        var tag = new AtomicReference<>(change.inserted() == null ? "DELETE" : "INSERT 0 " + change.inserted());
        changes.add(new Waiting(change, tag));
        return tag::toString;
    }

    void beforeReading(String sql) {
        beforeStatement();
        if (changes.isEmpty()) return;
        String table = changes.getFirst().change.table();
        for (ClientStatement statement : ClientStatement.split(sql))
            if (statement.words().contains(table)
                    || statement.words().contains('"' + table + '"')
                    || statement.words().contains(Values.quote(table)))
                throw new Unanswered(
                        Cause.UNSUPPORTED, "a transaction can't read " + table + " after changing it; " + advice());
    }

    /** Commits, unless the client has begun a transaction. */
    void sync() {
        if (state == State.IMPLICIT) end(true, false);
    }

    void begin(@Nullable Boolean readOnly) {
        if (readOnly != null) setReadOnly(readOnly);
        state = State.OPEN;
    }

    /** Whether it is committed, which one that has failed never is. A chain begins the next in the same mode. */
    boolean end(boolean commits, boolean chains) {
        if (chains) requireBegun("AND CHAIN");
        boolean isCommitted = commits && state != State.FAILED;
        boolean wasReadOnly = modes.readOnly;
        try {
            if (isCommitted) {
                send();
                committed = modes.lasting;
            }
        } finally {
            keepFirst(0);
            savepoints.clear();
            state = State.IMPLICIT;
            modes = new Modes(committed);
            hasRunStatements = false;
        }
        if (chains) begin(wasReadOnly);
        return isCommitted;
    }

    void fail() {
        if (state == State.IMPLICIT) end(false, false);
        else state = State.FAILED;
    }

    String show(String name) {
        if (!name.equals(READ_ONLY)) return modes.present.get(name);
        return modes.readOnly ? "on" : "off";
    }

    /** @param value null for the one at login */
    void set(String name, @Nullable String value, boolean isLocal) {
        if (name.equals(READ_ONLY)) {
            setReadOnly(value != null && Settings.isOn(Settings.unquoted(value)));
            return;
        }
        String wanted = value == null ? atLogin.get(name) : value;
        modes = new Modes(
                modes.present.with(name, wanted),
                isLocal ? modes.lasting : modes.lasting.with(name, wanted),
                modes.readOnly);
    }

    void resetSettings() {
        modes = new Modes(atLogin, atLogin, modes.readOnly);
    }

    void save(String name) {
        requireBegun("SAVEPOINT");
        if (savepoints.size() == MOST_SAVEPOINTS || name.length() > 100)
            throw new Unanswered(Cause.TOO_COSTLY, "there are too many savepoints, or the name is too long");
        savepoints.add(new Savepoint(name, changes.size(), modes));
    }

    void release(String name) {
        List<Savepoint> released = savepoints.subList(placeOf(name), savepoints.size());
        modes = new Modes(modes.present, modes.lasting, released.getFirst().modes.readOnly);
        released.clear();
    }

    void rollBackTo(String name) {
        savepoints.subList(placeOf(name) + 1, savepoints.size()).clear();
        keepFirst(savepoints.getLast().changes);
        modes = savepoints.getLast().modes;
        state = State.OPEN;
    }

    void requireUnfailed() {
        if (state == State.FAILED)
            throw new Unanswered(Cause.FAILED_TRANSACTION, "the transaction has failed; roll it back");
    }

    private void beforeStatement() {
        requireUnfailed();
        hasRunStatements = true;
    }

    private String advice() {
        return state == State.IMPLICIT
                ? "statements that are sent together are one, so commit first, or send this alone"
                : "commit first";
    }

    private void setReadOnly(boolean readOnly) {
        if (modes.readOnly && !readOnly && (hasRunStatements || !savepoints.isEmpty()))
            throw new Unanswered(Cause.READ_ONLY, "READ WRITE must come before any statement or savepoint");
        modes = new Modes(modes.present, modes.lasting, readOnly);
    }

    private void requireBegun(String what) {
        if (state == State.IMPLICIT) throw new Unanswered(Cause.BAD_SQL, what + " needs a BEGIN before it");
    }

    private int placeOf(String name) {
        int place = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
        if (place < 0) throw new Unanswered(Cause.BAD_SQL, "there is no savepoint " + name);
        return place;
    }

    private void send() {
        if (changes.isEmpty()) return;
        Iterator<Long> deleted = sender.apply(
                        Change.scriptOf(changes.stream().map(Waiting::change).toList()))
                .iterator();
        for (Waiting each : changes) if (each.change.inserted() == null) each.tag.set("DELETE " + deleted.next());
    }

    private void keepFirst(int count) {
        while (changes.size() > count) characters -= changes.removeLast().change.length();
        if (count == 0) room.clear();
    }
}
