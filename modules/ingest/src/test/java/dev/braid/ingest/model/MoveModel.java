package dev.braid.ingest.model;

import java.util.Set;
import java.util.TreeSet;

/**
 * Explores every order in which a bucket's move is heard of, agreed on and crossed. One source offers batches that overlap in
 * every way around the move's time, any number of times, and any request may break off after any step. One disk at a time goes
 * back to before the plan. A trio saves a batch in one step, which the other models justify, and the new trio is one member.
 */
final class MoveModel {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        THE_OLD_TRIO_IS_ASKED,
        THE_NEW_TRIO_IS_ASKED,
        /** A member is prepared only while no batch can yet reach the move's time. */
        PREPARED_ONLY_AHEAD,
        /** Otherwise a member may forget its answer before its peers have anything to remind it of. */
        PREPARED_ONLY_IF_ITS_PEERS_KNOW,
        /** A start waits until it knows of every move that its peers know of. */
        A_START_LEARNS_THE_PLAN,
        /** Nobody takes a move for cancelled without winning the vote. */
        CANCELLED_ONLY_BY_VOTE,
        PLACEHOLDER_FIRST,
        /** The new trio would take that time for covered, and the old one would no longer wait for it. */
        NO_PLACEHOLDER_BESIDE_A_RIVAL,
        /** A batch that meets a placeholder goes to the old trio, since the batch that it stands for may never be saved. */
        PLACEHOLDERS_REFER_BACK,
        /** The new trio closes the move's window only once the old one has sealed the one before. */
        NEW_TRIO_WAITS_FOR_THE_SEAL
    }

    /** Spans over three moments, one bit each. The move is at the start of the second. */
    private static final int[] BATCHES = {0b001, 0b011, 0b111, 0b010, 0b110, 0b100};

    private static final int BEFORE = 0b001, AFTER = 0b110;
    private static final int OLD_MEMBERS = 3, NEW = 3;

    // Where each flag, or the first of a row of them, lies in a state.
    private static final int KNOWS = 0, ANSWERED = 4, UNMERGED = 8;
    private static final int NEAR = 21, AGREED = 22, CANCELLED = 23;
    private static final int AT_OLD = 24, AT_NEW = 30, RESERVED = 36;
    private static final int OLD_SEALED = 39, CROSSED_ON_TIME = 40, CLOSED_WITHOUT_IT = 41;

    private final Set<Rule> rules;
    private final Frontier frontier = new Frontier(false);
    private final Set<String> outcomes = new TreeSet<>();
    private String broken;
    private long state;

    MoveModel(Set<Rule> rules) {
        this.rules = rules;
    }

    /** The first broken promise, or null. */
    String explore() {
        frontier.add(0);
        while (broken == null && !frontier.isEmpty()) {
            state = frontier.next();
            check();
            spreadThePlan();
            vote();
            for (int batch = 0; batch < BATCHES.length; batch++) offer(batch);
            close();
        }
        return broken;
    }

    Set<String> outcomes() {
        return outcomes;
    }

    private void check() {
        if ((covered(AT_OLD) & covered(AT_NEW)) != 0) broken = "both trios have rows of one moment";
        if (has(CROSSED_ON_TIME) && has(CLOSED_WITHOUT_IT)) broken = "a source that kept up is awaited nowhere";
    }

    private void spreadThePlan() {
        set(NEAR);
        for (int member = 0; member <= NEW; member++) set(KNOWS + member);
        for (int member = 0; member < OLD_MEMBERS; member++) {
            int one = (member + 1) % OLD_MEMBERS, other = (member + 2) % OLD_MEMBERS;
            if (isReady(one) && isReady(other))
                frontier.add(
                        (state & ~bit(KNOWS + member)) | bit(unmerged(member, one)) | bit(unmerged(member, other)));
            for (int peer : new int[] {one, other})
                if (has(KNOWS + member) || !has(KNOWS + peer) || !rules.contains(Rule.A_START_LEARNS_THE_PLAN))
                    frontier.add(state & ~bit(unmerged(member, peer)));
        }
    }

    private void vote() {
        for (int member = 0; member <= NEW; member++) {
            if (!has(KNOWS + member) || !isReady(member)) continue;
            if (has(NEAR) && rules.contains(Rule.PREPARED_ONLY_AHEAD)) continue;
            boolean trioKnows = member == NEW || (has(KNOWS) && has(KNOWS + 1) && has(KNOWS + 2));
            if (trioKnows || !rules.contains(Rule.PREPARED_ONLY_IF_ITS_PEERS_KNOW)) set(ANSWERED + member);
        }
        if (has(AGREED) || has(CANCELLED)) return;
        set(CANCELLED);
        if (haveAllAnswered()) set(AGREED);
    }

    private boolean haveAllAnswered() {
        boolean old = has(ANSWERED) && has(ANSWERED + 1) && has(ANSWERED + 2);
        return (old || !rules.contains(Rule.THE_OLD_TRIO_IS_ASKED))
                && (has(ANSWERED + NEW) || !rules.contains(Rule.THE_NEW_TRIO_IS_ASKED));
    }

    private void offer(int batch) {
        int span = BATCHES[batch];
        if (span != BEFORE && !has(NEAR)) return;
        for (int member = 0; member < OLD_MEMBERS; member++) {
            boolean staysHere = !has(KNOWS + member) || has(CANCELLED) || !rules.contains(Rule.CANCELLED_ONLY_BY_VOTE);
            if (isReady(member) && (span == BEFORE || staysHere)) save(AT_OLD, batch, 0);
        }
        if (span == BEFORE || !has(AGREED)) return;
        if ((span & BEFORE) != 0) cross(batch);
        else if ((span & reserved()) == 0) save(AT_NEW, batch, 0);
        else if (rules.contains(Rule.PLACEHOLDERS_REFER_BACK)) cross(batch);
        else refuse(batch);
    }

    /** The next step of a batch that the old trio is to save, although some of its time is the new one's. */
    private void cross(int batch) {
        int span = BATCHES[batch], lacking = span & AFTER & ~reserved();
        if (lacking == 0 || !rules.contains(Rule.PLACEHOLDER_FIRST))
            save(AT_OLD, batch, has(OLD_SEALED) ? 0 : bit(CROSSED_ON_TIME));
        else if ((lacking & covered(AT_NEW)) != 0) refuse(batch);
        else if ((span & covered(AT_OLD)) == 0) frontier.add(state | (long) Integer.lowestOneBit(lacking) << RESERVED);
        else if (rules.contains(Rule.NO_PLACEHOLDER_BESIDE_A_RIVAL)) refuse(batch);
        else broken = "time is held for a batch that can't be saved";
    }

    private void save(int trio, int batch, long also) {
        if (has(trio + batch)) return;
        if ((covered(trio) & BATCHES[batch]) != 0) {
            refuse(batch);
            return;
        }
        frontier.add(state | bit(trio + batch) | also);
        if ((BATCHES[batch] & BEFORE) != 0) return;
        if (trio == AT_NEW) outcomes.add("moved");
        else outcomes.add(has(AGREED) ? "referred back" : "stayed");
    }

    private void refuse(int batch) {
        if (has(AT_OLD + batch) || has(AT_NEW + batch)) broken = "a saved batch is refused when it is sent again";
        if (((covered(AT_OLD) | covered(AT_NEW)) & BATCHES[batch]) == 0) broken = "a batch with no rival is refused";
    }

    private void close() {
        if (!has(NEAR)) return;
        set(OLD_SEALED);
        boolean waits = has(KNOWS + NEW) && !has(CANCELLED) && rules.contains(Rule.NEW_TRIO_WAITS_FOR_THE_SEAL);
        if (reserved() == 0 && (!waits || (has(AGREED) && has(OLD_SEALED)))) set(CLOSED_WITHOUT_IT);
    }

    private int covered(int trio) {
        int moments = 0;
        for (int batch = 0; batch < BATCHES.length; batch++) if (has(trio + batch)) moments |= BATCHES[batch];
        return moments;
    }

    private int reserved() {
        return (int) (state >> RESERVED) & AFTER;
    }

    private boolean isReady(int member) {
        return member == NEW || (state >> unmerged(member, 0) & 0b111) == 0;
    }

    private static int unmerged(int member, int peer) {
        return UNMERGED + OLD_MEMBERS * member + peer;
    }

    private boolean has(int flag) {
        return (state & bit(flag)) != 0;
    }

    private void set(int flag) {
        frontier.add(state | bit(flag));
    }

    private static long bit(int flag) {
        return 1L << flag;
    }
}
