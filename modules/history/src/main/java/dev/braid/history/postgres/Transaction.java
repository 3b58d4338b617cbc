package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * A session's changes, which wait here until they are committed as one script. A script is atomic for one table, so a transaction
 * may change only one, and can't read it afterwards.
 */
final class Transaction {
    private static final int MOST_CHARACTERS = 1 << 20;
    private static final int MOST_SAVEPOINTS = 100;

    /** Each with the letter that tells the client. */
    enum State {
        /** Inserts wait only for the client's next Sync, so that a batch of them is one change. */
        IMPLICIT('I'),
        OPEN('T'),
        FAILED('E');

        final char letter;

        State(char letter) {
            this.letter = letter;
        }
    }

    private record Savepoint(String name, int changes) {}

    private final Visit visit;
    private final Held<String> room;
    private final List<Change> changes = new ArrayList<>();
    private final List<Savepoint> savepoints = new ArrayList<>();
    private State state = State.IMPLICIT;
    private int characters;

    Transaction(Visit visit, Semaphore memory) {
        this.visit = visit;
        room = new Held<>("transaction", memory);
    }

    State state() {
        return state;
    }

    /** Returns the tag of its reply. How many rows a DELETE removes is not known before it is committed. */
    String add(Change change) {
        requireUnfailed();
        boolean isOfAnotherTable =
                !changes.isEmpty() && !changes.getFirst().table().equals(change.table());
        boolean overflows = characters + change.length() > MOST_CHARACTERS;
        if (state == State.IMPLICIT && (isOfAnotherTable || overflows || change.inserted() == null)) send();
        else if (isOfAnotherTable)
            throw new Unanswered(Cause.UNSUPPORTED, "a transaction can change only one table; commit first");
        else if (overflows)
            throw new Unanswered(
                    Cause.TOO_COSTLY,
                    "a transaction may have 1 MiB of changes; commit sooner, or use `braid table load`");
        room.put("", change.table(), 4 * (characters + change.length()));
        characters += change.length();
        changes.add(change);
        if (change.inserted() != null) return "INSERT 0 " + change.inserted();
        return state == State.IMPLICIT ? "DELETE " + send() : "DELETE";
    }

    void beforeReading(String sql) {
        requireUnfailed();
        sync();
        if (changes.isEmpty()) return;
        String table = changes.getFirst().table();
        for (ClientStatement statement : ClientStatement.split(sql))
            if (statement.words().contains(table) || statement.words().contains('"' + table + '"'))
                throw new Unanswered(
                        Cause.UNSUPPORTED, "a transaction can't read " + table + " after changing it; commit first");
    }

    /** Commits, unless the client has begun a transaction. */
    void sync() {
        if (state == State.IMPLICIT) send();
    }

    void begin() {
        requireUnfailed();
        state = State.OPEN;
    }

    /** False if it had failed, and is rolled back. */
    boolean commit() {
        try {
            if (state == State.FAILED) return false;
            send();
            return true;
        } finally {
            rollBack();
        }
    }

    void rollBack() {
        keepFirst(0);
        savepoints.clear();
        state = State.IMPLICIT;
    }

    void fail() {
        if (state == State.IMPLICIT) rollBack();
        else state = State.FAILED;
    }

    void save(String name) {
        requireUnfailed();
        if (savepoints.size() == MOST_SAVEPOINTS || name.length() > 100)
            throw new Unanswered(Cause.TOO_COSTLY, "there are too many savepoints, or the name is too long");
        savepoints.add(new Savepoint(name, changes.size()));
    }

    void release(String name) {
        requireUnfailed();
        savepoints.subList(placeOf(name), savepoints.size()).clear();
    }

    void rollBackTo(String name) {
        savepoints.subList(placeOf(name) + 1, savepoints.size()).clear();
        keepFirst(savepoints.getLast().changes);
        state = State.OPEN;
    }

    private int placeOf(String name) {
        int place = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
        if (place < 0 || state == State.IMPLICIT) throw new Unanswered(Cause.BAD_SQL, "there is no savepoint " + name);
        return place;
    }

    private void requireUnfailed() {
        if (state == State.FAILED)
            throw new Unanswered(Cause.FAILED_TRANSACTION, "the transaction has failed; roll it back");
    }

    private long send() {
        if (changes.isEmpty()) return 0;
        try {
            return visit.change(Change.scriptOf(changes));
        } finally {
            keepFirst(0);
        }
    }

    private void keepFirst(int count) {
        while (changes.size() > count) characters -= changes.removeLast().length();
        if (count == 0) room.clear();
    }
}
