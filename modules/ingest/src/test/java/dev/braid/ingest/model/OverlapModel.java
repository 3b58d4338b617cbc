package dev.braid.ingest.model;

import dev.braid.ingest.overlap.Claim;
import dev.braid.ingest.overlap.Verdict;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Explores every order in which three members store, confirm, endorse and vote for two overlapping batches, with any
 * number of restarts. At each of its own, the first member may find any part of all that it has ever written, so a disk that
 * it had abandoned may come back. Every verdict that any two members could reach by
 * the shipped {@link Verdict#of} is held against what was acknowledged or sealed, before or after. Picking one of those
 * verdicts is plain Paxos, which {@link Model} covers.
 */
final class OverlapModel {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        /** A member that holds both batches takes no part in making either count. */
        NOTHING_IN_DISPUTE,
        /** Even a batch that all three hold with no rival gets no receipt without an endorsement. */
        ENDORSE_FOR_EVERY_RECEIPT,
        ENDORSEMENT_ON_TWO_DISKS,
        /** A member writes an endorsement, or casts a first vote, only for a batch that a peer has held with no rival. */
        ENDORSE_ONLY_WHAT_TWO_HELD,
        MERGE_BEFORE_CONFIRMING,
        MERGE_BEFORE_CLAIMING,
        MERGE_ENDORSEMENTS
    }

    private static final int BOTH = 3;

    /** Sets of batches, and of peers, are two bits each. A vote counts as an endorsement. */
    private static final class Member {
        int holds, endorses;
        int merged = BOTH;

        /** What it endorsed by the time that it made its claims, plus 4 once it has. */
        int claims;

        /** By peer, the batches that the peer has confirmed in this session, and has endorsed. */
        final int[] confirmedBy = new int[2], endorsedBy = new int[2];

        boolean isReady() {
            return merged == BOTH;
        }
    }

    private static final class State {
        final Member[] members = {new Member(), new Member(), new Member()};
        int counted, mayLose;

        /** All that the first member has held and endorsed, on any disk. */
        int everHeld, everEndorsed;

        long pack() {
            long bits = ((counted << 2 | mayLose) << 2 | everHeld) << 2 | everEndorsed;
            for (Member one : members) {
                int sets = ((one.claims << 2 | one.holds) << 2 | one.endorses) << 2 | one.merged;
                for (int side = 0; side < 2; side++)
                    sets = (sets << 2 | one.confirmedBy[side]) << 2 | one.endorsedBy[side];
                bits = bits << 17 | sets;
            }
            return bits;
        }

        static State unpack(long bits) {
            var state = new State();
            for (int i = 2; i >= 0; i--, bits >>= 17) {
                Member one = state.members[i];
                int own = (int) bits;
                for (int side = 1; side >= 0; side--, own >>= 4) {
                    one.endorsedBy[side] = own & 3;
                    one.confirmedBy[side] = own >> 2 & 3;
                }
                one.merged = own & 3;
                one.endorses = own >> 2 & 3;
                one.holds = own >> 4 & 3;
                one.claims = own >> 6 & 7;
            }
            state.everEndorsed = (int) bits & 3;
            state.everHeld = (int) bits >> 2 & 3;
            state.mayLose = (int) bits >> 4 & 3;
            state.counted = (int) bits >> 6 & 3;
            return state;
        }
    }

    private final Set<Rule> rules;
    private final Frontier frontier = new Frontier(false);
    private final Set<Verdict> verdicts = new TreeSet<>();
    private long current;
    private String violation;

    OverlapModel(Set<Rule> rules) {
        this.rules = rules;
    }

    /** The first broken promise, or null if there is none in any reachable state. */
    String explore() {
        frontier.add(new State().pack());
        while (!frontier.isEmpty() && violation == null) {
            current = frontier.next();
            State state = State.unpack(current);
            for (int self = 0; self < 3; self++) {
                for (int bit = 1; bit < BOTH; bit++) act(state, self, bit);
                claim(state, self);
                recover(state, self);
            }
        }
        return violation;
    }

    /** The verdicts that were seen, to show that the model isn't safe by being stuck. */
    Set<Verdict> verdicts() {
        return verdicts;
    }

    private void act(State state, int self, int bit) {
        Member me = state.members[self];
        if ((me.holds & bit) == 0) {
            // A real member takes no rival of what it holds, and nothing before its merge. Safety needs neither.
            step(next -> next.members[self].holds |= bit);
            return;
        }
        if (!mayConfirm(me, bit)) return;
        for (int each = 0; each < 2; each++) {
            int side = each;
            Member peer = peer(state, self, side);
            if (!mayConfirm(peer, bit)) continue;
            step(next -> next.members[self].confirmedBy[side] |= bit);
            if ((me.endorses & bit) != 0)
                step(next -> {
                    peer(next, self, side).endorses |= bit;
                    next.members[self].endorsedBy[side] |= bit;
                });
        }
        boolean second = ((me.confirmedBy[0] | me.confirmedBy[1]) & bit) != 0;
        if (second || !rules.contains(Rule.ENDORSE_ONLY_WHAT_TWO_HELD))
            step(next -> next.members[self].endorses |= bit);
        boolean copies =
                !rules.contains(Rule.ENDORSE_FOR_EVERY_RECEIPT) && (me.confirmedBy[0] & me.confirmedBy[1] & bit) != 0;
        int endorsed =
                rules.contains(Rule.ENDORSEMENT_ON_TWO_DISKS) ? me.endorsedBy[0] | me.endorsedBy[1] : me.endorses;
        if (copies || (endorsed & bit) != 0) step(next -> next.counted |= bit);
    }

    private void claim(State state, int self) {
        Member me = state.members[self];
        if (me.holds == BOTH && me.claims == 0 && (me.isReady() || !rules.contains(Rule.MERGE_BEFORE_CLAIMING)))
            step(next -> next.members[self].claims = 4 | me.endorses);
    }

    private void recover(State state, int self) {
        Member me = state.members[self];
        for (int each = 0; each < 2; each++) {
            int side = each;
            if ((me.merged & 1 << side) == 0)
                step(next -> {
                    Member peer = peer(next, self, side);
                    next.members[self].holds |= peer.holds;
                    if (rules.contains(Rule.MERGE_ENDORSEMENTS)) next.members[self].endorses |= peer.endorses;
                    next.members[self].merged |= 1 << side;
                    // The new session ends what the earlier life had said and the peer has not yet used.
                    peer.confirmedBy[1 - side] = peer.endorsedBy[1 - side] = 0;
                });
        }
        step(next -> restart(next.members[self], me.holds, me.endorses));
        for (int kept = 0; kept < 16 && self == 0; kept++) {
            int holds = kept & 3 & state.everHeld, endorses = kept >> 2 & state.everEndorsed;
            if (kept == (endorses << 2 | holds)) step(next -> restart(next.members[self], holds, endorses));
        }
    }

    private static void restart(Member me, int holds, int endorses) {
        me.holds = holds;
        me.endorses = endorses;
        me.merged = me.claims = 0;
        for (int side = 0; side < 2; side++) me.confirmedBy[side] = me.endorsedBy[side] = 0;
    }

    private static Member peer(State state, int self, int side) {
        return state.members[(self + 1 + side) % 3];
    }

    private boolean mayConfirm(Member member, int bit) {
        return (member.isReady() || !rules.contains(Rule.MERGE_BEFORE_CONFIRMING))
                && (member.holds == bit || (member.holds == BOTH && !rules.contains(Rule.NOTHING_IN_DISPUTE)));
    }

    private void step(Consumer<State> change) {
        State next = State.unpack(current);
        change.accept(next);
        next.everHeld |= next.members[0].holds;
        next.everEndorsed |= next.members[0].endorses;
        for (int one = 0; one < 3; one++) judge(next, next.members[one], peer(next, one, 0));
        long packed = next.pack();
        if (!frontier.add(packed)) return;
        if (next.counted == BOTH) violation = "both batches count";
        if ((next.counted & next.mayLose) != 0) violation = "a batch that counts has lost";
    }

    private void judge(State state, Member one, Member other) {
        if (one.claims == 0 || other.claims == 0) return;
        int named = one.claims | other.claims;
        Verdict verdict = Verdict.of(
                (named & 1) != 0 ? Claim.ENDORSED : Claim.NONE, (named & 2) != 0 ? Claim.ENDORSED : Claim.NONE);
        verdicts.add(verdict);
        if (verdict == Verdict.NEITHER_LOSES) violation = "both batches are kept";
        else state.mayLose |= verdict == Verdict.LOW_LOSES ? 1 : 2;
    }
}
