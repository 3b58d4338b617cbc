package dev.braid.ingest.model;

import dev.braid.ingest.overlap.Claim;
import dev.braid.ingest.overlap.Stance;
import dev.braid.ingest.overlap.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Explores every order in which three members store, claim, confirm, endorse and vote for two overlapping batches, with any
 * number of restarts. At each of its own, the first member may find any part of all that it has ever written, so a disk that
 * it had abandoned may come back. Between those times the second member may lose its disk. Every verdict that two or three
 * members could reach by the shipped {@link Verdict#of} is held against what was acknowledged or sealed, before or after.
 * A receipt is given at the first moment that it can be, since a later one could do no more harm. Picking one of those verdicts is plain Paxos, which {@link Model} covers.
 */
final class OverlapModel {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        /** A member that holds both batches takes no part in making either count. */
        NOTHING_IN_DISPUTE,
        /** A batch gets its receipt without an endorsement only if all three members have claimed it. */
        THREE_CLAIMS,
        CLAIM_ONLY_WHAT_IS_UNOPPOSED,
        REFUTE_ONLY_AFTER_MERGING,
        FORGET_REFUTALS_AT_A_START,
        /** A disk counts as refilled only once the disputes that its merge found are settled. */
        SETTLE_BEFORE_THE_NEXT_LOSS,
        ENDORSEMENT_ON_TWO_DISKS,
        /** A member writes an endorsement, or casts a first vote, only for a batch that a peer has held with no rival. */
        ENDORSE_ONLY_WHAT_TWO_HELD,
        MERGE_BEFORE_CONFIRMING,
        MERGE_BEFORE_TESTIFYING,
        MERGE_ENDORSEMENTS
    }

    private static final int BOTH = 3;

    /** Sets of batches, and of peers, are two bits each. A vote counts as an endorsement. */
    private static final class Member {
        static final int BITS = 18;

        int holds, claims, endorses, refutes;
        int merged = BOTH;

        /** By peer, the batches that the peer has confirmed in this session, and those that it has claimed as well. */
        final int[] confirmedBy = new int[2], claimedBy = new int[2];

        boolean isReady() {
            return merged == BOTH;
        }

        int pack() {
            int bits = (((holds << 2 | claims) << 2 | endorses) << 2 | refutes) << 2 | merged;
            for (int side = 0; side < 2; side++) bits = (bits << 2 | confirmedBy[side]) << 2 | claimedBy[side];
            return bits;
        }

        void unpack(int bits) {
            for (int side = 1; side >= 0; side--, bits >>= 4) {
                claimedBy[side] = bits & 3;
                confirmedBy[side] = bits >> 2 & 3;
            }
            merged = bits & 3;
            refutes = bits >> 2 & 3;
            endorses = bits >> 4 & 3;
            claims = bits >> 6 & 3;
            holds = bits >> 8 & 3;
        }

        void forget(int side) {
            confirmedBy[side] = claimedBy[side] = 0;
        }

        Stance stanceOn(int bit) {
            return (refutes & bit) != 0 ? Stance.REFUTES : (claims & bit) != 0 ? Stance.CLAIMS : Stance.NEITHER;
        }
    }

    private static final class State {
        final Member[] members = {new Member(), new Member(), new Member()};
        int counted, mayLose;

        /** All that the first member has endorsed, on any disk. It may have held and claimed either batch. */
        int everEndorsed;

        /** Whether the second member has lost its disk, and is not yet refilled. */
        boolean refilling;
    }

    private final Set<Rule> rules;
    private final Frontier frontier = new Frontier(false);
    private final Set<String> outcomes = new TreeSet<>();
    private long current;
    private String violation;

    OverlapModel(Set<Rule> rules) {
        this.rules = rules;
    }

    /** The first broken promise, or null if there is none in any reachable state. */
    String explore() {
        frontier.add(pack(new State()));
        while (!frontier.isEmpty() && violation == null) {
            current = frontier.next();
            State state = unpack(current);
            for (int self = 0; self < 3; self++) {
                for (int bit = 1; bit < BOTH; bit++) act(state, self, bit);
                recover(state, self);
            }
            loseADisk(state);
        }
        return violation;
    }

    /** What was seen to happen, to show that the model isn't safe by being stuck. */
    Set<String> outcomes() {
        return outcomes;
    }

    private void act(State state, int self, int bit) {
        Member me = state.members[self];
        if ((me.holds & bit) == 0) {
            // A real member takes no rival of what it holds, and nothing before its merge. Safety needs neither.
            step(next -> store(next.members[self], bit));
            return;
        }
        if (!mayConfirm(me, bit)) return;
        for (int each = 0; each < 2; each++) {
            int side = each;
            Member peer = peer(state, self, side);
            if (!mayConfirm(peer, bit)) continue;
            step(next -> {
                Member taker = next.members[self];
                taker.confirmedBy[side] |= bit;
                taker.claimedBy[side] |= me.claims & peer.claims & bit;
                next.counted |= taker.claimedBy[side] & (has(Rule.THREE_CLAIMS) ? taker.claimedBy[1 - side] : BOTH);
            });
            if ((me.endorses & bit) != 0)
                step(next -> {
                    peer(next, self, side).endorses |= bit;
                    next.counted |= bit;
                });
        }
        boolean second = ((me.confirmedBy[0] | me.confirmedBy[1]) & bit) != 0;
        if (second || !has(Rule.ENDORSE_ONLY_WHAT_TWO_HELD)) step(next -> next.members[self].endorses |= bit);
        if (!has(Rule.ENDORSEMENT_ON_TWO_DISKS)) step(next -> next.counted |= me.endorses & bit);
    }

    private void store(Member me, int bit) {
        if ((me.holds & bit) != 0) return;
        boolean opposed = me.holds != 0;
        if (!opposed || !has(Rule.CLAIM_ONLY_WHAT_IS_UNOPPOSED)) me.claims |= bit;
        else if (me.isReady() || !has(Rule.REFUTE_ONLY_AFTER_MERGING)) me.refutes |= bit;
        me.holds |= bit;
    }

    private void recover(State state, int self) {
        Member me = state.members[self];
        for (int side = 0; side < 2; side++)
            for (int first = 1; first < BOTH && (me.merged & 1 << side) == 0; first++) merge(self, side, first);
        step(next -> restart(next.members[self], me.holds, me.claims, me.endorses));
    }

    private void merge(int self, int side, int first) {
        step(next -> {
            Member me = next.members[self], peer = peer(next, self, side);
            for (int bit : new int[] {first, BOTH ^ first}) if ((peer.holds & bit) != 0) store(me, bit);
            if (has(Rule.MERGE_ENDORSEMENTS)) me.endorses |= peer.endorses;
            me.merged |= 1 << side;
            next.refilling &= !isRefilled(next.members[1]);
            // The new session ends what the earlier life had said and the peer has not yet used.
            peer.forget(1 - side);
        });
    }

    private void loseADisk(State state) {
        // A member claims the batch that comes first in its log.
        for (int kept = 0; kept < 64 && !state.refilling; kept++) {
            int holds = kept & 3, endorses = kept >> 2 & state.everEndorsed;
            int claims = kept >> 4 & holds;
            if (kept == (claims << 4 | endorses << 2 | holds) && Integer.bitCount(claims) == Math.min(holds, 1))
                step(next -> restart(next.members[0], holds, claims, endorses));
        }
        if (isRefilled(state.members[0]) && !state.refilling)
            step(next -> {
                restart(next.members[1], 0, 0, 0);
                next.refilling = true;
            });
    }

    private boolean isRefilled(Member member) {
        boolean unsettled = member.holds == BOTH && member.refutes == 0;
        return member.isReady() && !(unsettled && has(Rule.SETTLE_BEFORE_THE_NEXT_LOSS));
    }

    private void restart(Member me, int holds, int claims, int endorses) {
        me.holds = holds;
        me.claims = claims;
        me.endorses = endorses;
        me.merged = 0;
        if (has(Rule.FORGET_REFUTALS_AT_A_START)) me.refutes = 0;
        for (int side = 0; side < 2; side++) me.forget(side);
    }

    private static Member peer(State state, int self, int side) {
        return state.members[(self + 1 + side) % 3];
    }

    private boolean mayConfirm(Member member, int bit) {
        return (member.isReady() || !has(Rule.MERGE_BEFORE_CONFIRMING))
                && (member.holds == bit || (member.holds == BOTH && !has(Rule.NOTHING_IN_DISPUTE)));
    }

    private boolean has(Rule rule) {
        return rules.contains(rule);
    }

    private void step(Consumer<State> change) {
        State next = unpack(current);
        change.accept(next);
        if (pack(next) == current) return;
        next.everEndorsed |= next.members[0].endorses;
        for (Member member : next.members) dropSpentAnswers(member, next.counted);
        for (int one = 0; one < 3; one++) judge(next, next.members[one], peer(next, one, 0));
        judge(next, next.members);
        if (!frontier.add(pack(next))) return;
        if (next.counted == BOTH) violation = "both batches count";
        if ((next.counted & next.mayLose) != 0) violation = "a batch that counts has lost";
    }

    /** States that differ only in answers which can have no more effect are one. */
    private void dropSpentAnswers(Member member, int counted) {
        for (int side = 0; side < 2; side++) {
            if (member.holds == BOTH && has(Rule.NOTHING_IN_DISPUTE)) member.forget(side);
            member.confirmedBy[side] &= ~member.endorses;
            member.claimedBy[side] &= ~counted;
        }
    }

    private void judge(State state, Member... witnesses) {
        int named = 0, refuted = 0;
        for (Member witness : witnesses)
            if (witness.holds != BOTH || (!witness.isReady() && has(Rule.MERGE_BEFORE_TESTIFYING))) return;
        List<Stance> onLow = new ArrayList<>(), onHigh = new ArrayList<>();
        for (Member witness : witnesses) {
            named |= witness.endorses;
            refuted |= witness.refutes;
            onLow.add(witness.stanceOn(1));
            onHigh.add(witness.stanceOn(2));
        }
        Verdict verdict = Verdict.of(
                (named & 1) != 0 ? Claim.ENDORSED : Claim.NONE,
                (named & 2) != 0 ? Claim.ENDORSED : Claim.NONE,
                onLow,
                onHigh);
        outcomes.add(verdict == null ? "two wait for the third" : verdict.name());
        if (verdict == null && (witnesses.length == 3 || refuted != 0)) violation = "the dispute can't be settled";
        else if (verdict == Verdict.NEITHER_LOSES) violation = "both batches are kept";
        else if (verdict != null) state.mayLose |= verdict == Verdict.LOW_LOSES ? 1 : 2;
    }

    private static long pack(State state) {
        long bits = (((state.refilling ? 1 : 0) << 2 | state.counted) << 2 | state.mayLose) << 2 | state.everEndorsed;
        for (Member member : state.members) bits = bits << Member.BITS | member.pack();
        return bits;
    }

    private static State unpack(long bits) {
        var state = new State();
        for (int i = 2; i >= 0; i--, bits >>= Member.BITS) state.members[i].unpack((int) bits);
        state.everEndorsed = (int) bits & 3;
        state.mayLose = (int) bits >> 2 & 3;
        state.counted = (int) bits >> 4 & 3;
        state.refilling = bits >> 6 != 0;
        return state;
    }
}
