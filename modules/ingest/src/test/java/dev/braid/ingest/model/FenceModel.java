package dev.braid.ingest.model;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Explores every order of fencing, lifting and restarting, over two epochs. One fact, which stands for any batch, mark or
 * vote, is agreed by two members, and neither may ever be ready without it. Any number of restarts happen, and one disk at
 * a time goes back to no fence or to a backup of one, with or without the fact.
 */
final class FenceModel {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        /** A start does without a peer only if a fence shuts that one out. */
        EXCUSED_ONLY_BY_A_FENCE,
        COPY_BEFORE_PREPARING,
        /** A copy counts only if its source has not talked to the third since. */
        COPY_DURING_THE_ABSENCE,
        STAND_ONLY_IF_BOTH_PREPARED,
        SHUT_OUT_ONCE_PREPARED,
        LIFT_ONLY_IF_BOTH_ARE_LIFTING,
        /** A start merges from a peer only once both have the later of their two fences. */
        MERGE_AT_EQUAL_FENCES,
        /** A backup may hold an attempt that both members have forgotten, and must not pass for a new one. */
        ATTEMPTS_ARE_NAMED
    }

    private static final int PREPARED = 0, STANDING = 1, LIFTING = 2, LIFTED = 3;
    private static final int EPOCHS = 2, BOTH = 3, NOBODY = 3;

    /** A fence is its epoch, the member that it shuts out and its phase, in the order in which they compare. */
    private static final int NO_FENCE = LIFTED;

    private static final class Member {
        int fence = NO_FENCE;
        int merged = BOTH;
        int holds, agreed;

        /** The member that it misses, and whether its mate has copied from it since. */
        int misses = NOBODY, copied;

        boolean isReady() {
            return merged == BOTH;
        }
    }

    private static final class State {
        final Member[] members = {new Member(), new Member(), new Member()};
        int doubtedDisk = NOBODY;

        /** One member's fence as it once was. */
        int backupOf = NOBODY, backup;

        long pack() {
            long bits = backup << 4 | backupOf << 2 | doubtedDisk;
            for (Member one : members)
                bits = bits << 13
                        | one.fence << 7
                        | one.merged << 5
                        | one.misses << 3
                        | one.copied << 2
                        | one.holds << 1
                        | one.agreed;
            return bits;
        }

        static State unpack(long bits) {
            var state = new State();
            for (int i = 2; i >= 0; i--, bits >>= 13) {
                Member one = state.members[i];
                int own = (int) bits;
                one.fence = own >> 7 & 63;
                one.merged = own >> 5 & 3;
                one.misses = own >> 3 & 3;
                one.copied = own >> 2 & 1;
                one.holds = own >> 1 & 1;
                one.agreed = own & 1;
            }
            state.doubtedDisk = (int) bits & 3;
            state.backupOf = (int) bits >> 2 & 3;
            state.backup = (int) bits >> 4;
            return state;
        }
    }

    private final Set<Rule> rules;
    private final Frontier frontier = new Frontier(false);
    private final Set<String> outcomes = new TreeSet<>();
    private long current;
    private String violation;

    FenceModel(Set<Rule> rules) {
        this.rules = rules;
    }

    /** The first broken promise, or null if there is none in any reachable state. */
    String explore() {
        frontier.add(new State().pack());
        while (!frontier.isEmpty() && violation == null) {
            current = frontier.next();
            State state = State.unpack(current);
            for (int self = 0; self < 3; self++) {
                act(state, self);
                for (int side = 0; side < 2; side++) meet(state, self, side);
            }
        }
        return violation;
    }

    /** What was seen to happen, to show that the model isn't safe by being stuck. */
    Set<String> outcomes() {
        return outcomes;
    }

    private void act(State state, int self) {
        Member me = state.members[self];
        if (phase(me.fence) < LIFTING) step(next -> next.members[self].fence = in(me.fence, LIFTING));
        if (phase(me.fence) == LIFTING && !has(Rule.LIFT_ONLY_IF_BOTH_ARE_LIFTING))
            step(next -> next.members[self].fence = in(me.fence, LIFTED));
        if (phase(me.fence) == PREPARED && !has(Rule.STAND_ONLY_IF_BOTH_PREPARED))
            step(next -> next.members[self].fence = in(me.fence, STANDING));
        step(next -> restart(next.members[self]));
        if (self == 0 && state.backupOf == NOBODY && me.fence != NO_FENCE && phase(me.fence) != LIFTED)
            step(next -> {
                next.backupOf = self;
                next.backup = me.fence;
            });
        if (state.doubtedDisk != NOBODY && state.doubtedDisk != self) return;
        for (int fence : new int[] {NO_FENCE, me.fence, state.backupOf == self ? state.backup : NO_FENCE})
            for (int holds = 0; holds <= me.holds; holds++) {
                int keeps = holds;
                step(next -> {
                    restart(next.members[self]);
                    next.members[self].fence = fence;
                    next.members[self].holds = keeps;
                    next.doubtedDisk = self;
                });
            }
    }

    private void meet(State state, int self, int side) {
        int other = (self + 1 + side) % 3;
        int third = 3 - self - other;
        Member me = state.members[self];
        Member peer = state.members[other];
        // By symmetry the first fence shuts out member 2. The second shuts out that one again, or one of its fencers.
        boolean mayFence = me.fence >> 4 < EPOCHS && (third == 2 || me.fence != NO_FENCE);
        if (mayFence && me.isReady() && phase(me.fence) == LIFTED && me.misses != third)
            step(next -> {
                next.members[self].misses = third;
                next.members[self].copied = 0;
            });
        if (shutsOut(me, other) && !shutsOut(peer, self) && peer.fence >> 4 > me.fence >> 4)
            step(next -> {
                next.members[self].fence = phase(peer.fence) == PREPARED ? in(peer.fence, LIFTING) : peer.fence;
                if (phase(peer.fence) == STANDING) outcomes.add("left an outdated fence for a standing one");
            });
        if (shutsOut(me, other) || shutsOut(peer, self)) return;
        if (me.misses == other || peer.misses == self) {
            step(next -> {
                if (me.misses == other) hearAgain(next.members[self]);
                if (peer.misses == self) hearAgain(next.members[other]);
            });
            if (has(Rule.COPY_DURING_THE_ABSENCE)) return;
        }
        boolean copied = me.misses == third
                && peer.misses == third
                && (me.copied + peer.copied == 2 || !has(Rule.COPY_BEFORE_PREPARING));
        if (peer.fence > me.fence) {
            boolean declines = phase(peer.fence) == PREPARED && !copied;
            step(next -> next.members[self].fence = declines ? in(peer.fence, LIFTING) : peer.fence);
        } else if (peer.fence == me.fence) {
            if (phase(me.fence) == PREPARED) step(next -> next.members[self].fence = in(me.fence, STANDING));
            if (phase(me.fence) == LIFTING) step(next -> next.members[self].fence = in(me.fence, LIFTED));
            if (phase(me.fence) == LIFTED && copied && me.fence >> 4 < EPOCHS)
                step(next -> {
                    int fence = ((me.fence >> 4) + 1) << 4 | third << 2 | PREPARED;
                    next.members[self].fence = fence;
                    // Of two different attempts a member declines the later, and so lifts both.
                    if (next.backup == fence && has(Rule.ATTEMPTS_ARE_NAMED)) next.backup = in(fence, LIFTING);
                });
        }
        if (me.isReady() && peer.misses == third)
            step(next -> {
                next.members[self].holds |= peer.holds;
                next.members[other].copied = 1;
            });
        if (!me.isReady() && (peer.fence == me.fence || (peer.fence < me.fence && !has(Rule.MERGE_AT_EQUAL_FENCES))))
            merge(me, self, peer, side, third);
        boolean isNew = state.members[0].agreed + state.members[1].agreed + state.members[2].agreed == 0;
        if (me.isReady() && peer.isReady() && isNew)
            step(next -> next.members[self].holds =
                    next.members[self].agreed = next.members[other].holds = next.members[other].agreed = 1);
    }

    private void merge(Member me, int self, Member peer, int side, int third) {
        boolean excused =
                (phase(me.fence) == STANDING && shutOut(me.fence) == third) || !has(Rule.EXCUSED_ONLY_BY_A_FENCE);
        step(next -> {
            Member merging = next.members[self];
            merging.holds |= peer.holds;
            merging.merged |= excused ? BOTH : 1 << side;
            if (!merging.isReady() || next.doubtedDisk != self) return;
            next.doubtedDisk = NOBODY;
            if (excused && me.agreed > me.holds) outcomes.add("regained from one peer in epoch " + (me.fence >> 4));
        });
    }

    private boolean shutsOut(Member member, int other) {
        int phase = phase(member.fence);
        if (phase == LIFTED || (phase == PREPARED && !has(Rule.SHUT_OUT_ONCE_PREPARED))) return false;
        return shutOut(member.fence) == other;
    }

    private static void restart(Member member) {
        member.merged = 0;
        hearAgain(member);
    }

    private static void hearAgain(Member member) {
        member.misses = NOBODY;
        member.copied = 0;
    }

    private static int phase(int fence) {
        return fence & 3;
    }

    private static int shutOut(int fence) {
        return fence >> 2 & 3;
    }

    private static int in(int fence, int phase) {
        return fence & ~3 | phase;
    }

    private boolean has(Rule rule) {
        return rules.contains(rule);
    }

    private void step(Consumer<State> change) {
        State next = State.unpack(current);
        change.accept(next);
        for (Member member : next.members)
            if (phase(member.fence) == STANDING || phase(member.fence) == LIFTING) hearAgain(member);
        if (!frontier.add(next.pack())) return;
        for (Member member : next.members)
            if (member.isReady() && member.agreed > member.holds) violation = "a member has gone back on its word";
    }
}
