package dev.braid.ingest.model;

import java.util.Set;

/**
 * Explores every order in which members drop one old window, while a batch for it is offered to each. Its retention may have been made
 * longer, which one member has missed. A set of members is a mask of three bits.
 */
final class ExpiryModel extends Search<ExpiryModel.State> {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        AGE_NEEDS_A_PEERS_WORD,
        REFUSE_ONLY_WHAT_THE_PEERS_HAVE_DROPPED,
        NEVER_REFUSE_ALONE,
        A_RETURNING_MEMBER_TAKES_ON_THE_LIMIT
    }

    private static final int ALL = 0b111;

    /**
     * @param due the members by whose catalog the window has expired
     * @param away none, or one that is out of touch
     */
    record State(int due, int dropped, int away, boolean refused) {}

    private final Set<Rule> rules;

    ExpiryModel(Set<Rule> rules) {
        super(new State(ALL, 0, 0, false));
        reach(new State(0b001, 0, 0, false));
        this.rules = rules;
    }

    @Override
    void leave(State state) {
        if (state.due != ALL && state.dropped != 0) broken = "a window goes before its time";
        if (state.away != 0) {
            boolean follows = state.dropped != 0 && rules.contains(Rule.A_RETURNING_MEMBER_TAKES_ON_THE_LIMIT);
            reach(new State(state.due, follows ? ALL : state.dropped, 0, state.refused));
        }
        for (int self = 1; self < ALL; self <<= 1) {
            int peers = self == state.away ? 0 : ALL & ~self & ~state.away;
            if (state.away == 0) reach(new State(state.due, state.dropped, self, state.refused));
            if ((state.due & self) != 0 && ((state.due & ~self) != 0 || !rules.contains(Rule.AGE_NEEDS_A_PEERS_WORD)))
                reach(new State(state.due, state.dropped | self, state.away, state.refused));
            offer(state, self, peers);
        }
    }

    /** A peer stores a copy for some minutes beyond its own limit. */
    private void offer(State state, int self, int peers) {
        if ((state.dropped & self) == 0) {
            if (peers == 0) return;
            outcomes.add("saved");
            if (state.refused) broken = "a batch that was refused for good is saved";
        } else if (((peers & ~state.dropped) == 0 || !rules.contains(Rule.REFUSE_ONLY_WHAT_THE_PEERS_HAVE_DROPPED))
                && (peers != 0 || !rules.contains(Rule.NEVER_REFUSE_ALONE))) {
            outcomes.add("refused");
            reach(new State(state.due, state.dropped, state.away, true));
        }
    }
}
