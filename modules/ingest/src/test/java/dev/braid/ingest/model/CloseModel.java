package dev.braid.ingest.model;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Explores what becomes of a window that is closed and not sealed, while members restart and two disks are lost in turn. Two members await
 * a source, and the third may not have heard of it. Its batch has no receipt, so it can be lost, and sent again at any time. A seal by
 * votes is one step here: {@link Model} shows that it lasts, unless a window that was sealed without a vote is judged again.
 */
final class CloseModel {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        /** An inherited close stands only if both peers stood behind it. Otherwise the window is judged again. */
        ONE_PEERS_CLOSE_IS_NOT_ENOUGH,
        /** And then it does stand. */
        TWO_PEERS_CLOSES_ARE,
        /** It then counts as the member's own, since the next disk may be lost before the seal is on any. */
        A_CLOSE_THAT_STANDS_IS_NOTED,
        /** It stands only once the peers' batches are here. */
        CLOSES_COUNT_ONCE_PULLED,
        /** A member doesn't stand behind a close of which its disk has lost a batch. */
        A_CLOSE_NEEDS_ITS_BATCHES,
        /** A window that is judged again takes in the batches that were late for its former close. */
        LATE_COPIES_COUNT_AGAIN,
        /** A close that a merging peer has not been told of has no part in a seal without a vote. */
        NO_PLAIN_CLOSE_BESIDE_A_MERGE
    }

    private static final int NO_COPY = 0, COUNTS = 1, LATE = 2;
    private static final int OPEN = 0, INHERITED = 1, OWN = 2;
    private static final int BOTH = 3, MOST_LOST_DISKS = 2, MOST_RESTARTS = 2;

    private static final class Member {
        int knows, copy, synced, close, plain, reborn, ready = 1;

        /** The peers that it has greeted, has pulled from, and has heard to stand behind a close, one bit each. */
        int greeted = BOTH, pulled = BOTH, backers;

        boolean judgesAgain() {
            return ready == 1 && close == INHERITED;
        }

        boolean hasJudged() {
            return ready == 1 && (knows == 0 || copy != NO_COPY);
        }
    }

    private static final class State {
        final Member[] members = {new Member(), new Member(), new Member()};
        int lostDisks, restarts, unanimous;

        /** The close of a life that has ended, which a peer goes by until it is greeted. There is none if {@code from == to}. */
        int from, to, saidCounts, saidPlain;

        long pack() {
            long bits = lostDisks << 9 | restarts << 7 | unanimous << 6 | from << 4 | to << 2 | saidCounts << 1;
            bits |= saidPlain;
            for (Member m : members) {
                bits = bits << 9 | m.knows << 8 | m.copy << 6 | m.synced << 5 | m.close << 3 | m.plain << 2;
                bits = (bits | m.reborn << 1 | m.ready) << 6 | m.greeted << 4 | m.pulled << 2 | m.backers;
            }
            return bits;
        }

        static State unpack(long packed) {
            var state = new State();
            for (int i = 2; i >= 0; i--, packed >>= 15) {
                Member m = state.members[i];
                int bits = (int) packed;
                m.backers = bits & 3;
                m.pulled = bits >> 2 & 3;
                m.greeted = bits >> 4 & 3;
                m.ready = bits >> 6 & 1;
                m.reborn = bits >> 7 & 1;
                m.plain = bits >> 8 & 1;
                m.close = bits >> 9 & 3;
                m.synced = bits >> 11 & 1;
                m.copy = bits >> 12 & 3;
                m.knows = bits >> 14 & 1;
            }
            int bits = (int) packed;
            state.saidPlain = bits & 1;
            state.saidCounts = bits >> 1 & 1;
            state.to = bits >> 2 & 3;
            state.from = bits >> 4 & 3;
            state.unanimous = bits >> 6 & 1;
            state.restarts = bits >> 7 & 3;
            state.lostDisks = bits >> 9 & 3;
            return state;
        }

        void dropWords() {
            from = to = saidCounts = saidPlain = 0;
        }
    }

    private final Set<Rule> rules;
    private final Frontier frontier = new Frontier(false);
    final Set<String> outcomes = new TreeSet<>();
    private long current;
    private String broken;

    CloseModel(Set<Rule> rules) {
        this.rules = rules;
    }

    /** The first broken promise, or null if there is none in any reachable state. */
    String explore() {
        var start = new State();
        start.members[1].knows = start.members[2].knows = 1;
        frontier.add(start.pack());
        while (!frontier.isEmpty() && broken == null) leave(State.unpack(current = frontier.next()));
        return broken;
    }

    private void leave(State state) {
        for (int self = 0; self < 3; self++) {
            seal(state, self);
            act(state, self);
            crash(state, self);
            for (int side = 0; side < 2; side++) meet(state, self, side);
        }
    }

    private void seal(State state, int self) {
        Member me = state.members[self], next = state.members[(self + 1) % 3], third = state.members[(self + 2) % 3];
        if (state.unanimous == 1 && me.judgesAgain()) broken = "a window is judged again after its seal";
        if (!stands(me)) return;
        boolean hasWords = state.to == self && state.from != self;
        if (me.copy != COUNTS && ((stands(next) && next.copy != COUNTS) || (hasWords && state.saidCounts == 0)))
            broken = "the source is late";
        if (stands(next) && state.lostDisks == MOST_LOST_DISKS) outcomes.add("sealed after two lost disks");
        boolean byWords = hasWords && state.saidPlain == 1 && state.saidCounts == 1;
        boolean withNext = isPlain(next) || (byWords && state.from == (self + 1) % 3);
        boolean withThird = isPlain(third) || (byWords && state.from == (self + 2) % 3);
        if (isPlain(me) && withNext && withThird) step(world -> world.unanimous = 1);
        if (state.unanimous == 1) outcomes.add("sealed without a vote");
    }

    private void act(State state, int self) {
        Member me = state.members[self];
        if (me.greeted == BOTH && me.copy == NO_COPY)
            step(self, next -> {
                next.knows = 1;
                next.copy = me.close == OPEN || me.judgesAgain() ? COUNTS : LATE;
            });
        if (me.copy != NO_COPY) step(self, next -> next.synced = 1);
        if (me.judgesAgain() && me.knows == 1 && me.copy == NO_COPY) outcomes.add("waits for the source");
        if (me.hasJudged() && me.close != OWN)
            step(self, next -> {
                next.close = OWN;
                next.synced = me.copy == NO_COPY ? 0 : 1;
                next.plain =
                        me.reborn == 0 && !(has(Rule.NO_PLAIN_CLOSE_BESIDE_A_MERGE) && seesAMerge(state, self)) ? 1 : 0;
            });
        if (me.ready == 0 && me.pulled == BOTH) step(self, this::becomeReady);
    }

    private static boolean seesAMerge(State state, int self) {
        for (int side = 0; side < 2; side++) {
            Member peer = state.members[(self + 1 + side) % 3];
            if (peer.ready == 0 && (peer.greeted & 1 << (1 - side)) != 0) return true;
        }
        return false;
    }

    private void becomeReady(Member me) {
        boolean stands = has(Rule.ONE_PEERS_CLOSE_IS_NOT_ENOUGH) ? me.backers == BOTH : me.backers != 0;
        if (me.close == INHERITED && stands && has(Rule.TWO_PEERS_CLOSES_ARE)) {
            me.close = OWN;
            // A plain close is of a first life, so here the bit is free to mark one that is not on disk.
            me.plain = has(Rule.A_CLOSE_THAT_STANDS_IS_NOTED) ? 0 : 1;
        }
        if (me.close == INHERITED && me.copy == LATE && has(Rule.LATE_COPIES_COUNT_AGAIN)) me.copy = COUNTS;
        me.ready = 1;
        me.synced = me.copy == NO_COPY ? 0 : 1;
        me.backers = 0;
    }

    private void meet(State state, int self, int side) {
        int other = (self + 1 + side) % 3, bit = 1 << side;
        Member me = state.members[self], peer = state.members[other];
        if ((me.greeted & bit) == 0)
            step(world -> {
                Member next = world.members[self];
                if (world.from == self && world.to == other) world.dropWords();
                next.greeted |= bit;
                if (peer.close != OPEN && me.close == OPEN) next.close = INHERITED;
                if (isNoted(peer)) next.backers |= bit;
                if (next.backers == BOTH && !has(Rule.CLOSES_COUNT_ONCE_PULLED)) next.close = OWN;
            });
        else if (me.greeted == BOTH && (me.pulled & bit) == 0)
            step(self, next -> {
                next.pulled |= bit;
                next.knows |= peer.knows;
                if (peer.copy == COUNTS) next.copy = COUNTS;
                else if (peer.copy == LATE && me.copy == NO_COPY) next.copy = me.close == OPEN ? COUNTS : LATE;
                if (next.copy != me.copy && me.copy == NO_COPY) next.synced = 0;
            });
    }

    private void crash(State state, int self) {
        Member me = state.members[self];
        int close = me.close == OWN && !isNoted(me) ? INHERITED : me.close;
        if (state.restarts < MOST_RESTARTS) restart(self, me.knows, me.synced == 1 ? me.copy : NO_COPY, close, false);
        // A successor may do without one peer.
        for (int excused = 1; excused < BOTH && me.ready == 1 && state.restarts < MOST_RESTARTS; excused++)
            restart(self, me.knows, me.synced == 1 ? me.copy : NO_COPY, close, false, excused);
        if (state.lostDisks == MOST_LOST_DISKS) return;
        for (int other = 0; other < 3; other++)
            if (state.lostDisks > 0 && other != self && state.members[other].ready == 0) return;
        restart(self, 0, NO_COPY, OPEN, true);
        restart(self, me.knows, me.copy == LATE ? NO_COPY : me.copy, OPEN, true);
        // A damaged record
        boolean disowns = close == OWN && me.copy == COUNTS && has(Rule.A_CLOSE_NEEDS_ITS_BATCHES);
        restart(self, me.knows, NO_COPY, disowns ? INHERITED : close, true);
    }

    private void restart(int self, int knows, int copy, int close, boolean lost) {
        restart(self, knows, copy, close, lost, 0);
    }

    private void restart(int self, int knows, int copy, int close, boolean lost, int excused) {
        for (int each = 0; each < 3; each++) {
            int hearer = each;
            step(world -> {
                Member before = world.members[self], next = world.members[self] = new Member();
                next.knows = knows;
                next.copy = copy;
                next.synced = copy == NO_COPY ? 0 : 1;
                next.close = close;
                next.reborn = 1;
                next.ready = 0;
                next.greeted = next.pulled = excused;
                if (lost) world.lostDisks++;
                else world.restarts++;
                forget(world, self);
                if (hearer == self || !stands(before) || world.members[hearer].ready == 0) return;
                world.from = self;
                world.to = hearer;
                world.saidCounts = before.copy == COUNTS ? 1 : 0;
                world.saidPlain = isPlain(before) ? 1 : 0;
            });
        }
    }

    /** A merge from a member that restarts begins again with its greeting. */
    private static void forget(State world, int restarted) {
        if (world.to == restarted) world.dropWords();
        for (int side = 0; side < 2; side++) {
            Member peer = world.members[(restarted + 1 + side) % 3];
            int bit = 1 << (1 - side);
            if ((peer.pulled & bit) != 0) continue;
            peer.greeted &= ~bit;
            peer.backers &= ~bit;
        }
    }

    private static boolean stands(Member member) {
        return member.ready == 1 && member.close == OWN;
    }

    private static boolean isNoted(Member member) {
        return member.close == OWN && (member.reborn == 0 || member.plain == 0);
    }

    private static boolean isPlain(Member member) {
        return member.reborn == 0 && member.plain == 1 && member.copy == COUNTS;
    }

    private boolean has(Rule rule) {
        return rules.contains(rule);
    }

    private void step(int self, Consumer<Member> change) {
        step(world -> change.accept(world.members[self]));
    }

    private void step(Consumer<State> change) {
        State next = State.unpack(current);
        change.accept(next);
        frontier.add(next.pack());
    }
}
