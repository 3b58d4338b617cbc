package dev.braid.ingest.model;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Explores every order in which a seat moves from a leaver to an heir, or goes back, while nodes hear of the catalog late or skip
 * versions. Two members that talk to each other may agree on one fact. No two may then act without one of them knowing it.
 */
final class SeatModel {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        HEIR_AWAITS_THE_SWITCH,
        HEIR_MERGES_FROM_BOTH,
        /** Before the switch, an heir's disk doesn't count among the three that have all passed a point. */
        HEIRS_PROGRESS_COUNTS_FOR_NOTHING,
        /** The heir merges only from a member that no longer talks to the leaver. */
        MERGE_AT_EQUAL_MEMBERS,
        /** The placer names an heir only once that has dropped what it merged in an earlier attempt. */
        HEIR_IS_CURRENT_WHEN_NAMED,
        /** A member that has yet to hear that an earlier attempt went back would let the heir merge, and then return to the leaver. */
        OTHERS_ARE_CURRENT_WHEN_IT_IS_NAMED
    }

    private static final int LEAVER = 2, HEIR = 3, BOTH = 3;
    /** The versions are: seated, moving, back, moving again, and switched. */
    private static final int SWITCHED = 4;

    private static final class State {
        final int[] known = new int[4];
        int version, merged, holders;

        /** Whether the trio has noted that all three disks have the fact. One that lacks it is then taken for old. */
        int passedByAll;

        long pack() {
            long bits = version << 7 | passedByAll << 6 | merged << 4 | holders;
            for (int each : known) bits = bits << 3 | each;
            return bits;
        }

        static State unpack(long bits) {
            var state = new State();
            for (int node = HEIR; node >= 0; node--, bits >>= 3) state.known[node] = (int) bits & 7;
            state.holders = (int) bits & 15;
            state.merged = (int) bits >> 4 & 3;
            state.passedByAll = (int) bits >> 6 & 1;
            state.version = (int) bits >> 7;
            return state;
        }
    }

    private final Set<Rule> rules;
    private final Frontier frontier = new Frontier(false);
    private final Set<String> outcomes = new TreeSet<>();
    private long current;
    private String violation;

    SeatModel(Set<Rule> rules) {
        this.rules = rules;
    }

    /** The first broken promise, or null if there is none in any reachable state. */
    String explore() {
        frontier.add(new State().pack());
        while (!frontier.isEmpty() && violation == null) {
            current = frontier.next();
            State state = State.unpack(current);
            place(state);
            noteProgress(state);
            for (int node = 0; node <= HEIR; node++)
                for (int version = state.known[node] + 1; version <= state.version; version++) learn(node, version);
            act(state, 0, 1);
            for (int stayer = 0; stayer < 2; stayer++) meet(state, stayer);
        }
        return violation;
    }

    Set<String> outcomes() {
        return outcomes;
    }

    /** The placer may switch on an outdated report, so nothing here asks whether the heir has merged. */
    private void place(State state) {
        boolean names = !isMoving(state.version);
        if (names && has(Rule.HEIR_IS_CURRENT_WHEN_NAMED) && state.known[HEIR] < state.version) return;
        int othersKnow = Math.min(state.known[0], state.known[1]);
        if (names && has(Rule.OTHERS_ARE_CURRENT_WHEN_IT_IS_NAMED) && othersKnow < state.version) return;
        if (state.version < SWITCHED) step(next -> next.version++);
    }

    private void noteProgress(State state) {
        boolean heirCounts = state.known[HEIR] == SWITCHED || !has(Rule.HEIRS_PROGRESS_COUNTS_FOR_NOTHING);
        int third = 1 << LEAVER | (heirCounts ? 1 << HEIR : 0);
        if ((state.holders & BOTH) == BOTH && (state.holders & third) != 0) step(next -> next.passedByAll = 1);
        if (state.passedByAll == 1 && holder(state.version) == LEAVER && (state.holders & 1 << LEAVER) == 0)
            violation = "a seat goes back to a sound disk that is taken for old";
    }

    private void learn(int node, int version) {
        step(next -> {
            next.known[node] = version;
            if (node == HEIR && holder(version) != HEIR) next.merged = 0;
        });
    }

    private void meet(State state, int stayer) {
        int talksTo = holder(state.known[stayer]), heirs = state.known[HEIR];
        if (talksTo == LEAVER && holder(state.known[LEAVER]) == LEAVER) {
            if (state.known[LEAVER] > 0 && state.known[1 - stayer] == 0) outcomes.add("went back without the third");
            act(state, stayer, LEAVER);
        }
        if (holder(heirs) != HEIR) return;
        if (talksTo == HEIR || !has(Rule.MERGE_AT_EQUAL_MEMBERS))
            step(next -> {
                next.merged |= has(Rule.HEIR_MERGES_FROM_BOTH) ? 1 << stayer : BOTH;
                next.holders |= (next.holders >> stayer & 1) << HEIR;
            });
        if (talksTo != HEIR || state.merged != BOTH || (isMoving(heirs) && has(Rule.HEIR_AWAITS_THE_SWITCH))) return;
        outcomes.add("switched");
        act(state, stayer, HEIR);
    }

    private void act(State state, int one, int other) {
        int pair = 1 << one | 1 << other;
        if (state.holders == 0) step(next -> next.holders = pair);
        else if ((state.holders & pair) == 0) violation = "two members act without what two others agreed";
    }

    private static boolean isMoving(int version) {
        return version % 2 == 1;
    }

    private static int holder(int version) {
        return isMoving(version) || version == SWITCHED ? HEIR : LEAVER;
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
