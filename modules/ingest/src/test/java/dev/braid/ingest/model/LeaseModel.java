package dev.braid.ingest.model;

import java.util.Set;

/**
 * Explores every timing of a source that owes a window two batches, and sends the second once the first has a receipt. Each goes to any
 * member, and to a second one when the failover time is up. Time passes in ticks. Members may take any time to read a request or to answer
 * it, and may refuse it, which covers pauses and crashes too. Or else one member is cut off from its senders, and the others are prompt.
 * Messages between members arrive within the tick. A set of members is a mask of three bits.
 */
final class LeaseModel extends Search<LeaseModel.State> {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        TWO_MEMBERS_AGREE,
        ONLY_TIME_THAT_IS_READ_THROUGH_COUNTS,
        THE_LEASE_INCLUDES_THE_FAILOVER_TIME,
        A_HEADS_UP_LENGTHENS_THE_LEASE,
        A_HEADS_UP_IS_PASSED_ON,
        A_HEADS_UP_RENEWS_NOTHING,
        A_HELD_REQUEST_STOPS_THE_LEASE,
        PEERS_HEAR_OF_A_SLOW_ANSWER,
        WHO_HAS_REFUSED_IT_WAITS_LONGER
    }

    enum Habit {
        DECLARES,
        SENDS_HEADS_UPS,
        /** It has declared 0, and died. */
        DEAD,
        /** It has declared 0, and sends nothing but heads-ups. */
        STALLS
    }

    private static final int ALL = 0b111, GRACE = 2, FAILOVER = 4, HEADS_UP_AFTER = 1, LONGEST = GRACE + FAILOVER;

    /**
     * @param deaf none, or the member that no request reaches
     * @param ticks since the present batch was first sent
     * @param silence the ticks that each member has counted, in three bits each
     */
    record State(
            Habit habit,
            int deaf,
            boolean isSecond,
            int ticks,
            int offered,
            int unread,
            int held,
            int refused,
            int unreadHeadsUp,
            int forewarned,
            int silence) {}

    private static final class Draft {
        final Habit habit;
        final int deaf;
        boolean isSecond;
        int ticks, offered, unread, held, refused, unreadHeadsUp, forewarned, silence;

        Draft(State state) {
            habit = state.habit;
            deaf = state.deaf;
            isSecond = state.isSecond;
            ticks = state.ticks;
            offered = state.offered;
            unread = state.unread;
            held = state.held;
            refused = state.refused;
            unreadHeadsUp = state.unreadHeadsUp;
            forewarned = state.forewarned;
            silence = state.silence;
        }

        void renew(int members) {
            for (int index = 0; index < 3; index++) if ((members >> index & 1) != 0) silence &= ~(7 << 3 * index);
        }

        State state() {
            return new State(
                    habit, deaf, isSecond, ticks, offered, unread, held, refused, unreadHeadsUp, forewarned, silence);
        }
    }

    private final Set<Rule> rules;

    LeaseModel(Set<Rule> rules) {
        super(first(Habit.DECLARES, 0));
        this.rules = rules;
        for (Habit habit : Habit.values()) for (int deaf = 0; deaf < 2; deaf++) reach(first(habit, deaf));
    }

    private static State first(Habit habit, int deaf) {
        return new State(habit, deaf, false, 0, 0, 0, 0, 0, 0, 0, 0);
    }

    @Override
    void leave(State state) {
        boolean isSound = state.habit == Habit.DECLARES || state.habit == Habit.SENDS_HEADS_UPS;
        int agreeing = 0;
        for (int index = 0; index < 3; index++) if (hasRunOut(state, index)) agreeing++;
        if (agreeing >= (rules.contains(Rule.TWO_MEMBERS_AGREE) ? 2 : 1)) {
            if (isSound) broken = "a source that keeps its word is given up on";
            else outcomes.add(state.habit + " given up on after " + (state.forewarned == 0 ? "grace" : "its heads-up"));
            return;
        }
        int allowed = state.habit == Habit.DEAD ? GRACE : LONGEST;
        if (!isSound && state.ticks >= allowed && state.unreadHeadsUp == 0) broken = "a window is held for too long";

        boolean mustOffer = isSound && Integer.bitCount(state.offered) < (state.ticks < FAILOVER ? 1 : 2);
        boolean mayWarn = state.habit == Habit.STALLS || state.habit == Habit.SENDS_HEADS_UPS;
        boolean mustWarn = mayWarn && state.ticks >= HEADS_UP_AFTER && (state.forewarned | state.unreadHeadsUp) == 0;
        for (int member = 1; member < ALL; member <<= 1) {
            if (isSound && (state.offered & member) == 0 && Integer.bitCount(state.offered) < 2) offer(state, member);
            // It may know of only two nodes.
            if (mayWarn) warn(state, ALL & ~member & ~state.deaf);
            if ((state.unreadHeadsUp & member) != 0) readHeadsUp(state, member);
            if ((state.unread & member) != 0) read(state, member);
            if ((state.held & member) != 0) answer(state, member);
        }
        boolean mustRead = state.deaf != 0 && (state.unread | state.unreadHeadsUp | state.held) != 0;
        if (!mustOffer && !mustWarn && !mustRead) tick(state);
    }

    private boolean hasRunOut(State state, int index) {
        int member = 1 << index;
        if (((state.unread | state.unreadHeadsUp) & member) != 0
                && rules.contains(Rule.ONLY_TIME_THAT_IS_READ_THROUGH_COUNTS)) return false;
        if ((state.held & member) != 0 && rules.contains(Rule.A_HELD_REQUEST_STOPS_THE_LEASE)) return false;
        if ((state.refused & member) != 0 && rules.contains(Rule.WHO_HAS_REFUSED_IT_WAITS_LONGER)) return false;
        boolean mayFailOver = state.habit == Habit.DECLARES
                ? rules.contains(Rule.THE_LEASE_INCLUDES_THE_FAILOVER_TIME)
                : (state.forewarned & member) != 0 && rules.contains(Rule.A_HEADS_UP_LENGTHENS_THE_LEASE);
        return (state.silence >> 3 * index & 7) >= (mayFailOver ? LONGEST : GRACE);
    }

    private void offer(State state, int member) {
        var next = new Draft(state);
        next.offered |= member;
        next.unread |= member & ~state.deaf;
        reach(next.state());
    }

    private void warn(State state, int members) {
        var next = new Draft(state);
        next.unreadHeadsUp |= members;
        reach(next.state());
    }

    private void readHeadsUp(State state, int member) {
        var next = new Draft(state);
        int told = rules.contains(Rule.A_HEADS_UP_IS_PASSED_ON) ? ALL : member;
        next.unreadHeadsUp &= ~member;
        next.forewarned |= told;
        if (!rules.contains(Rule.A_HEADS_UP_RENEWS_NOTHING)) next.renew(told);
        reach(next.state());
    }

    private void read(State state, int member) {
        var next = new Draft(state);
        next.unread &= ~member;
        if (state.deaf == 0) {
            var refusing = new Draft(next.state());
            refusing.refused |= member;
            reach(refusing.state());
        }
        if (state.isSecond) {
            outcomes.add(state.habit + " on time");
            return;
        }
        if (state.held == 0) next.renew(ALL);
        next.held |= member;
        reach(next.state());
    }

    /** The first batch has its receipt. A request for it that another member still has no longer matters. */
    private void answer(State state, int member) {
        var next = new Draft(state);
        next.renew(rules.contains(Rule.PEERS_HEAR_OF_A_SLOW_ANSWER) ? ALL : member);
        next.isSecond = true;
        next.ticks = next.offered = next.unread = next.held = 0;
        reach(next.state());
    }

    private void tick(State state) {
        var next = new Draft(state);
        next.ticks = Math.min(LONGEST, state.ticks + 1);
        for (int index = 0; index < 3; index++)
            if ((state.silence >> 3 * index & 7) < LONGEST) next.silence += 1 << 3 * index;
        reach(next.state());
    }
}
