package dev.braid.ingest.model;

import dev.braid.ingest.overlap.Claim;
import dev.braid.ingest.overlap.Verdict;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Explores every order in which three members store, confirm and vote for two overlapping batches, with restarts, and
 * perhaps one disk that loses either batch or both. Every verdict that any two or three members could reach by the shipped
 * {@link Verdict#of} is held against what was acknowledged or sealed, before or after. Picking one of those verdicts is
 * plain Paxos, which {@link Model} covers.
 */
final class OverlapModel {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        /** A member that holds both batches gives no receipt, even if the confirmation was on its way. */
        NO_RECEIPT_IN_DISPUTE,
        NO_CONFIRMATION_IN_DISPUTE,
        NO_VOTE_IN_DISPUTE,
        /** A member that holds both batches asks for no copy of either. */
        NO_COPY_IN_DISPUTE,
        MERGE_BEFORE_CONFIRMING,
        UNSURE_AFTER_A_VOTE,
        UNSURE_AFTER_A_RESTART,
        /** Of two merged batches, the one that came second may have been first on the lost disk. */
        UNSURE_OF_MERGED_ORDER
    }

    private static final Claim[] CLAIMS = Claim.values();
    private static final int BOTH = 3;

    /** Sets of batches, and of peers, are two bits each. */
    private static final class Member {
        int holds, unordered, confirmedByPeer;
        int merged = BOTH;

        /** Its claims if it holds both batches, and otherwise what it would claim. */
        final Claim[] claims = {Claim.NONE, Claim.NONE};

        boolean isReady() {
            return merged == BOTH;
        }
    }

    private static final class State {
        final Member[] members = {new Member(), new Member(), new Member()};
        int counted, mayLose, restarts, diskLost;

        /** The member that has cast a first vote for each batch, plus one. */
        final int[] voter = new int[2];

        long pack() {
            long bits = ((((counted << 2 | mayLose) << 2 | restarts) << 1 | diskLost) << 2 | voter[0]) << 2 | voter[1];
            for (Member one : members) {
                int sets = ((one.holds << 2 | one.unordered) << 2 | one.confirmedByPeer) << 2 | one.merged;
                bits = bits << 14 | sets << 6 | one.claims[0].ordinal() << 3 | one.claims[1].ordinal();
            }
            return bits;
        }

        static State unpack(long bits) {
            var state = new State();
            for (int i = 2; i >= 0; i--, bits >>= 14) {
                Member one = state.members[i];
                int own = (int) bits;
                one.claims[1] = CLAIMS[own & 7];
                one.claims[0] = CLAIMS[own >> 3 & 7];
                one.merged = own >> 6 & 3;
                one.confirmedByPeer = own >> 8 & 3;
                one.unordered = own >> 10 & 3;
                one.holds = own >> 12 & 3;
            }
            int rest = (int) bits;
            state.voter[1] = rest & 3;
            state.voter[0] = rest >> 2 & 3;
            state.diskLost = rest >> 4 & 1;
            state.restarts = rest >> 5 & 3;
            state.mayLose = rest >> 7 & 3;
            state.counted = rest >> 9 & 3;
            return state;
        }
    }

    private final Set<Rule> rules;
    private final int lostDisks;
    private final int restarts;
    private final LongOpenHashSet seen = new LongOpenHashSet();
    private final LongArrayList queue = new LongArrayList();
    private final Set<Verdict> verdicts = new TreeSet<>();
    private long current;
    private String violation;

    OverlapModel(Set<Rule> rules, int lostDisks, int restarts) {
        this.lostDisks = lostDisks;
        this.restarts = restarts;
        this.rules = rules;
    }

    /** The first broken promise, or null if there is none in any reachable state. */
    String explore() {
        queue.push(new State().pack());
        while (!queue.isEmpty() && violation == null) {
            current = queue.popLong();
            State state = State.unpack(current);
            for (int self = 0; self < 3; self++) {
                for (int batch = 0; batch < 2; batch++) act(state, self, batch);
                recover(state, self);
            }
        }
        return violation;
    }

    /** The verdicts that were seen, to show that the model isn't safe by being stuck. */
    Set<Verdict> verdicts() {
        return verdicts;
    }

    private void act(State state, int self, int batch) {
        Member me = state.members[self];
        int bit = 1 << batch;
        if ((me.holds & bit) == 0) {
            step(next -> store(next.members[self], batch));
            return;
        }
        if (!me.isReady() && rules.contains(Rule.MERGE_BEFORE_CONFIRMING)) return;
        if ((me.confirmedByPeer & bit) != 0 && isFree(me, bit, Rule.NO_RECEIPT_IN_DISPUTE))
            step(next -> {
                raise(next.members[self], batch, Claim.CONFIRMED);
                next.counted |= bit;
            });
        for (int other = 0; other < 3; other++) {
            int taker = other;
            Member peer = state.members[taker];
            if (taker == self || !peer.isReady() || !isFree(peer, bit, Rule.NO_COPY_IN_DISPUTE)) continue;
            if (isFree(me, bit, Rule.NO_CONFIRMATION_IN_DISPUTE))
                step(next -> {
                    raise(next.members[self], batch, Claim.CONFIRMED);
                    next.members[taker].confirmedByPeer |= bit;
                });
        }
        if (!isFree(me, bit, Rule.NO_VOTE_IN_DISPUTE)) return;
        step(next -> {
            if (rules.contains(Rule.UNSURE_AFTER_A_VOTE)) raise(next.members[self], batch, Claim.SUSPECTED);
            if (next.voter[batch] == 0) next.voter[batch] = self + 1;
            else if (next.voter[batch] != self + 1) next.counted |= bit;
        });
        step(next -> raise(
                next.members[self], batch, me.claims[batch] == Claim.MERGED ? Claim.SUSPECTED : Claim.CLOSED_WITH));
        boolean unanimous = true;
        for (Member member : state.members)
            unanimous &= member.holds == bit
                    && member.isReady()
                    && member.claims[batch] != Claim.NONE
                    && member.claims[batch] != Claim.MERGED;
        if (unanimous) step(next -> next.counted |= bit);
    }

    private void recover(State state, int self) {
        for (int side = 0; side < 2; side++) {
            int bit = 1 << side;
            int other = (self + 1 + side) % 3;
            if ((state.members[self].merged & bit) != 0) continue;
            step(next -> {
                Member me = next.members[self];
                for (int batch = 0; batch < 2; batch++)
                    if ((next.members[other].holds & ~me.holds & 1 << batch) != 0) store(me, batch);
                me.merged |= bit;
                // The new session ends what the earlier life had confirmed and the peer has not yet used.
                next.members[other].confirmedByPeer = 0;
            });
        }
        if (state.restarts < restarts)
            step(next -> {
                next.restarts++;
                restart(next.members[self], BOTH);
            });
        for (int kept = 0; kept < BOTH && state.diskLost < lostDisks; kept++) {
            int keeps = kept;
            step(next -> {
                next.diskLost = 1;
                restart(next.members[self], keeps);
                // A vote whose batch is on no disk any more is withdrawn, and any other is inherited with its batch.
                for (int batch = 0; batch < 2; batch++)
                    if (next.voter[batch] == self + 1 && (keeps & 1 << batch) == 0) next.voter[batch] = 0;
            });
        }
    }

    private void restart(Member me, int keeps) {
        me.holds &= keeps;
        me.unordered &= keeps;
        me.merged = me.confirmedByPeer = 0;
        if (me.holds == BOTH) return;
        Claim held = rules.contains(Rule.UNSURE_AFTER_A_RESTART) ? Claim.FORGOTTEN : Claim.NONE;
        for (int batch = 0; batch < 2; batch++) {
            boolean keepsVote = keeps == BOTH && me.claims[batch] == Claim.SUSPECTED;
            me.claims[batch] = me.holds != 1 << batch ? Claim.NONE : keepsVote ? Claim.SUSPECTED : held;
        }
    }

    private void store(Member me, int batch) {
        boolean merging = !me.isReady();
        if (me.holds == 0) me.claims[batch] = merging ? Claim.MERGED : Claim.NONE;
        else if (merging && me.unordered != 0 && rules.contains(Rule.UNSURE_OF_MERGED_ORDER))
            me.claims[batch] = Claim.MERGED;
        if (merging || me.holds != 0) me.unordered |= 1 << batch;
        me.holds |= 1 << batch;
    }

    private static void raise(Member me, int batch, Claim claim) {
        if (me.holds != BOTH) me.claims[batch] = me.claims[batch].max(claim);
    }

    private boolean isFree(Member member, int bit, Rule rule) {
        return member.holds == bit || (member.holds == BOTH && !rules.contains(rule));
    }

    private void step(Consumer<State> change) {
        State next = State.unpack(current);
        change.accept(next);
        for (int absent = -1; absent < 3; absent++) judge(next, absent);
        if (!seen.add(next.pack())) return;
        if (next.counted == BOTH) violation = "both batches count";
        if ((next.counted & next.mayLose) != 0)
            violation = "a batch that counts has lost, by the claims "
                    + Arrays.stream(next.members)
                            .map(member -> List.of(member.claims))
                            .toList();
        queue.push(next.pack());
    }

    private void judge(State state, int absent) {
        List<Claim> lows = new ArrayList<>(), highs = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            Member member = state.members[index];
            if (index == absent) continue;
            if (member.holds != BOTH || !member.isReady()) return;
            lows.add(member.claims[0]);
            highs.add(member.claims[1]);
        }
        Verdict verdict = Verdict.of(lows, highs);
        verdicts.add(verdict);
        if (verdict != Verdict.NEITHER_LOSES) state.mayLose |= verdict == Verdict.LOW_LOSES ? 1 : 2;
        else if (absent < 0
                && state.diskLost == 0
                && !lows.contains(Claim.SUSPECTED)
                && !highs.contains(Claim.SUSPECTED)) violation = "both are kept, with no lost disk and no vote";
    }
}
