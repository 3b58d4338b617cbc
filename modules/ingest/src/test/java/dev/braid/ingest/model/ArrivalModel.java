package dev.braid.ingest.model;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Explores every order in which one late batch is announced twice, over two windows, with one disk that comes back empty. A
 * notice is sealed like any batch, so this takes from {@link Model} that a seal has every notice with an on-time receipt, and
 * only notices that are on two disks. One member at a time looks the batch up, from seals that may lag by any amount.
 */
final class ArrivalModel {
    enum Rule {
        /** A late batch gets its receipt only once a notice of it is on time. */
        RECEIPT_AFTER_NOTICE,
        /** Whoever stores a notice files a mention under the batch's own time. */
        MENTION_WITH_NOTICE,
        /** A mention counts only if a seal has its notice. */
        MENTION_NEEDS_SEAL,
        /** A member holds every notice of the seals that it has checked. */
        HOLD_SEALED_NOTICES,
        /** For the seals before those, it compares the batch's page with a peer. */
        COMPARE_OLD_PAGES,
        /** And with both, if a disk has been lost. */
        COMPARE_WITH_BOTH_AFTER_A_LOSS,
        /** A start forgets what was checked and compared. */
        START_AFRESH,
        /** No notice names a batch that arrived in a window which its writer had checked. */
        WRITER_LOOKS_UP,
        /** A reader passes over a batch that arrived in a window which the writer had not. */
        READER_LOOKS_BACK
    }

    private static final int WINDOWS = 2, NEVER = WINDOWS;
    private static final int UNWRITTEN = 0, WRITTEN = 1, ON_TIME = 2, SEALED = 3;

    private static final class Notice {
        int stage, window, checkedBefore;
        /** The members that have it, and those that have its mention, one bit each. */
        int holders, mentioners;
    }

    private static final class State {
        final Notice[] notices = {new Notice(), new Notice()};
        int sealedBefore;
        /** The member that looks the batch up, and what it has checked. */
        int asker, checkedFrom, checkedBefore;

        boolean compared, diskLost, receipt;

        long pack() {
            long bits = ((sealedBefore << 2 | asker) << 2 | checkedFrom) << 2 | checkedBefore;
            bits = bits << 3 | (compared ? 4 : 0) | (diskLost ? 2 : 0) | (receipt ? 1 : 0);
            for (Notice it : notices)
                bits = (((((bits << 2 | it.stage) << 2 | it.window) << 2 | it.checkedBefore) << 3 | it.holders) << 3)
                        | it.mentioners;
            return bits;
        }

        static State unpack(long bits) {
            var state = new State();
            for (int i = 1; i >= 0; i--, bits >>= 12) {
                Notice it = state.notices[i];
                it.mentioners = (int) bits & 7;
                it.holders = (int) bits >> 3 & 7;
                it.checkedBefore = (int) bits >> 6 & 3;
                it.window = (int) bits >> 8 & 3;
                it.stage = (int) bits >> 10 & 3;
            }
            state.receipt = (bits & 1) != 0;
            state.diskLost = (bits & 2) != 0;
            state.compared = (bits & 4) != 0;
            state.checkedBefore = (int) bits >> 3 & 3;
            state.checkedFrom = (int) bits >> 5 & 3;
            state.asker = (int) bits >> 7 & 3;
            state.sealedBefore = (int) bits >> 9 & 3;
            return state;
        }
    }

    private final Set<Rule> rules;
    private final Frontier frontier = new Frontier(false);
    private final Set<String> outcomes = new TreeSet<>();
    private long current;
    private String violation;

    ArrivalModel(Set<Rule> rules) {
        this.rules = rules;
    }

    /** The first broken promise, or null if there is none in any reachable state. */
    String explore() {
        frontier.add(new State().pack());
        while (!frontier.isEmpty() && violation == null) {
            current = frontier.next();
            State state = State.unpack(current);
            check(state);
            lookUp(state);
            for (int notice = 0; notice < 2; notice++) save(state, notice);
            seal(state);
            for (int member = 0; member < 3; member++) restart(state, member);
        }
        return violation;
    }

    /** What was seen to happen, to show that the model isn't safe by being stuck. */
    Set<String> outcomes() {
        return outcomes;
    }

    private void check(State state) {
        int arrivals = 0;
        for (int window = 0; window < state.sealedBefore; window++) if (isRead(state, window)) arrivals++;
        if (arrivals > 1) violation = "it arrives twice";
        if (state.receipt && state.sealedBefore == WINDOWS && arrivals == 0)
            violation = "it has a receipt, and never arrives";
        if (knows(state) && foundArrival(state) != firstSealed(state, state.checkedBefore))
            violation = "a member is wrong about when it arrived";
        Notice one = state.notices[0], other = state.notices[1];
        if (one.stage == SEALED && other.stage == SEALED && one.window != other.window) outcomes.add("sealed twice");
        if (state.diskLost && state.compared && foundArrival(state) != NEVER) outcomes.add("found after a loss");
    }

    private boolean isRead(State state, int window) {
        for (Notice it : state.notices)
            if (it.stage == SEALED && it.window == window) {
                int earlier = firstSealed(state, window);
                if (!has(Rule.READER_LOOKS_BACK) || earlier == NEVER || earlier < it.checkedBefore) return true;
            }
        return false;
    }

    private static int firstSealed(State state, int before) {
        int first = NEVER;
        for (Notice it : state.notices)
            if (it.stage == SEALED && it.window < before) first = Math.min(first, it.window);
        return first;
    }

    private boolean knows(State state) {
        return state.checkedFrom == 0 || state.compared || !has(Rule.COMPARE_OLD_PAGES);
    }

    private int foundArrival(State state) {
        int first = NEVER;
        for (Notice it : state.notices) {
            boolean counts = it.stage == SEALED || !has(Rule.MENTION_NEEDS_SEAL);
            if (counts && it.window < state.checkedBefore && isIn(it.mentioners, state.asker))
                first = Math.min(first, it.window);
        }
        return first;
    }

    private void lookUp(State state) {
        boolean holdsAll = true;
        for (Notice it : state.notices)
            holdsAll &= it.stage != SEALED || it.window != state.checkedBefore || isIn(it.holders, state.asker);
        if (state.checkedBefore < state.sealedBefore && (holdsAll || !has(Rule.HOLD_SEALED_NOTICES)))
            step(next -> next.checkedBefore++);
        for (int side = 1; side <= 2; side++) {
            int peers = state.diskLost && has(Rule.COMPARE_WITH_BOTH_AFTER_A_LOSS) ? 7 : 1 << (state.asker + side) % 3;
            step(next -> {
                for (Notice it : next.notices) if ((it.mentioners & peers) != 0) it.mentioners |= 1 << next.asker;
                next.compared = true;
            });
        }
        if (!has(Rule.RECEIPT_AFTER_NOTICE) || (knows(state) && foundArrival(state) != NEVER))
            step(next -> next.receipt = true);
    }

    private void save(State state, int index) {
        Notice notice = state.notices[index];
        if (notice.stage == UNWRITTEN) {
            if (!knows(state) || (foundArrival(state) != NEVER && has(Rule.WRITER_LOOKS_UP))) return;
            for (int each = state.checkedBefore; each < WINDOWS; each++) {
                int window = each;
                step(next -> {
                    Notice it = next.notices[index];
                    it.stage = WRITTEN;
                    it.window = window;
                    it.checkedBefore = next.checkedBefore;
                    it.holders = it.mentioners = 1 << next.asker;
                });
            }
            return;
        }
        for (int each = 0; each < 3 && notice.holders != 0; each++) {
            int member = each;
            step(next -> copy(next.notices[index], member));
        }
        if (notice.stage == WRITTEN && notice.window >= state.sealedBefore && Integer.bitCount(notice.holders) >= 2)
            step(next -> next.notices[index].stage = ON_TIME);
        if (notice.stage >= ON_TIME) step(next -> next.receipt = true);
    }

    private void copy(Notice notice, int member) {
        notice.holders |= 1 << member;
        if (has(Rule.MENTION_WITH_NOTICE)) notice.mentioners |= 1 << member;
    }

    private void seal(State state) {
        for (int each = 0; each < 4 && state.sealedBefore < WINDOWS; each++) {
            int chosen = each;
            boolean possible = true;
            for (int i = 0; i < 2; i++) {
                Notice it = state.notices[i];
                boolean isDue = it.stage != UNWRITTEN && it.window == state.sealedBefore;
                possible &= isIn(chosen, i) ? isDue && mayBeSealed(state, it) : !isDue || it.stage != ON_TIME;
            }
            if (possible)
                step(next -> {
                    for (int i = 0; i < 2; i++) if (isIn(chosen, i)) next.notices[i].stage = SEALED;
                    next.sealedBefore++;
                });
        }
    }

    /** One of its two disks may have been lost since the vote. */
    private static boolean mayBeSealed(State state, Notice notice) {
        return Integer.bitCount(notice.holders) >= (state.diskLost ? 1 : 2);
    }

    private void restart(State state, int member) {
        for (int each = 0; each <= state.sealedBefore; each++) {
            int from = each;
            step(next -> begin(next, member, from));
        }
        if (!state.diskLost)
            step(next -> {
                next.diskLost = true;
                for (Notice it : next.notices) {
                    it.holders &= ~(1 << member);
                    it.mentioners &= ~(1 << member);
                }
                if (member == next.asker && has(Rule.START_AFRESH)) begin(next, member, next.sealedBefore);
            });
    }

    private static void begin(State state, int member, int from) {
        state.asker = member;
        state.checkedFrom = state.checkedBefore = from;
        state.compared = false;
    }

    private static boolean isIn(int bits, int index) {
        return (bits >> index & 1) != 0;
    }

    private boolean has(Rule rule) {
        return rules.contains(rule);
    }

    private void step(Consumer<State> change) {
        State next = State.unpack(current);
        change.accept(next);
        frontier.add(next.pack());
    }
}
