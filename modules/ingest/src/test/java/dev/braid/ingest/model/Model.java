package dev.braid.ingest.model;

import dev.braid.ingest.model.State.Member;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Explores every order of saving, closing, sealing and recovery, with one disk that comes back empty or old and one other
 * restart. The lowest ballots are standing ones, each a member's own. A member acts on a peer's present state, or on the last
 * words of its earlier life, which may be delayed for any time.
 */
final class Model {
    private final Set<Rule> rules;
    private final int standingBallots;
    private final int ballots;
    private final Frontier frontier = new Frontier(true);

    /** Most steps lead where one has led just before, which is cheaper to look up here than to conclude from again. */
    private final long[] recent = new long[1 << 16];

    private final Set<String> outcomes = new TreeSet<>();
    private long current;
    private String violation;

    Model(Set<Rule> rules, int standingBallots, int ballots) {
        this.standingBallots = standingBallots;
        this.rules = rules;
        this.ballots = ballots;
    }

    /** The first broken promise, or null if there is none in any reachable state. */
    String explore() {
        var start = new State();
        start.lastBallot = standingBallots;
        reach(start);
        while (!frontier.isEmpty() && violation == null) {
            current = frontier.next();
            State state = State.unpack(current);
            for (int self = 0; self < 3; self++) {
                act(state, self);
                crash(state, self);
                for (int side = 0; side < 2; side++) meet(state, self, side);
            }
            if (state.from != state.to) hear(state.members[state.to], state.to, state.message);
        }
        return violation;
    }

    /** What was seen to happen after the disk was lost, to show that the model isn't safe by being stuck. */
    Set<String> outcomes() {
        return outcomes;
    }

    private void act(State state, int self) {
        Member me = state.members[self];
        if (mayStore(me) && !me.holds()) step(self, (_, next) -> next.mark = me.closed ? State.LATE : State.ON_TIME);
        if (!isReady(me)) return;
        // CloseModel shows how a member knows that there was no unanimous seal.
        boolean judgesAgain = me.reborn && me.closed && !(state.unanimous && has(Rule.JUDGE_AGAIN_ONLY_AFTER_A_LOSS));
        if (judgesAgain && !me.counts())
            step(self, (world, next) -> {
                next.mark = State.INHERITED;
                // Nor can a predecessor's last words still make one, at a peer that its successor did without.
                world.message.reborn |= world.from == self && world.to != self;
            });
        if (!me.closed && me.promised > 0) step(self, (_, next) -> next.closed = true);
        for (int owner = 0; owner <= self && owner < standingBallots && me.promised == 0; owner++) {
            int ballot = owner + 1;
            for (boolean closing : new boolean[] {true, me.closed || has(Rule.ONLY_CLOSED_PROMISE)})
                step(self, (_, next) -> {
                    next.closed = closing;
                    next.promised = ballot;
                    next.proposing = ballot == self + 1;
                });
        }
        if (!mayPromise(me)) return;
        if (state.lastBallot < ballots)
            step(self, (world, next) -> {
                next.promised = ++world.lastBallot;
                next.proposing = true;
            });
    }

    private void meet(State state, int self, int side) {
        int other = (self + 1 + side) % 3;
        Member me = state.members[self];
        Member peer = state.members[other];
        int bit = 1 << side;
        if ((me.greeted & bit) == 0) step(self, (world, next) -> greet(world, self, other, bit));
        else if (mayStore(me) && (me.pulled & bit) == 0) step(self, (_, next) -> pull(next, peer, bit));
        if (!isReady(me) || !mayStore(peer)) return;
        hear(me, self, said(peer));
    }

    private void hear(Member me, int self, Member peer) {
        if (mayPromise(me) && peer.promised > me.promised)
            step(self, (_, next) -> {
                next.promised = peer.promised;
                next.proposing = false;
            });
        if (me.proposing && peer.promised == me.promised && me.accepted != me.promised) {
            boolean union = me.counts() || (has(Rule.PROMISE_CARRIES_SET) && peer.counts());
            boolean bound = peer.accepted > me.accepted ? peer.voteHasBatch : me.voteHasBatch;
            vote(me, self, me.promised, peer.accepted + me.accepted > 0 ? bound : union);
        }
        if (peer.accepted > me.accepted && peer.accepted >= me.promised)
            vote(me, self, peer.accepted, peer.voteHasBatch);
    }

    /** Gives every receipt and seal that the state allows. Those change nothing else, so none is left for later. */
    private void conclude(State state) {
        for (int self = 0; self < 3; self++) {
            Member me = state.members[self];
            Member next = state.members[(self + 1) % 3];
            if (mayStore(next) && isReady(me)) conclude(state, me, said(next));
            if (mayStore(me) && isReady(next)) conclude(state, next, said(me));
        }
        concludeWithoutVotes(state, said(state.members[0]), said(state.members[1]), said(state.members[2]));
        if (state.from == state.to) return;
        Member hearer = state.members[state.to];
        Member third = state.members[3 - state.from - state.to];
        conclude(state, hearer, state.message);
        if (!mayStore(third)) return;
        concludeWithoutVotes(state, said(hearer), state.message, said(third));

        // A member whose own copy is late may still answer, once both peers have on-time ones.
        state.onTimeReceipt |= hearer.holds() && isOnTime(third) && isOnTime(state.message);
    }

    private void conclude(State state, Member first, Member second) {
        state.onTimeReceipt |= isOnTime(first) && (has(Rule.TWO_ON_TIME_COPIES) ? isOnTime(second) : second.holds());
        if (!isDeciding(first) || !isDeciding(second) || first.accepted != second.accepted) return;
        if (state.diskLost && !state.sealedWith && !state.sealedWithout)
            outcomes.add(first.voteHasBatch ? "sealed with the batch" : "sealed without it");
        state.sealedWith |= first.voteHasBatch;
        state.sealedWithout |= !first.voteHasBatch;
    }

    private void concludeWithoutVotes(State state, Member first, Member second, Member third) {
        int alike = 0;
        for (Member member : List.of(first, second, third))
            if (member.closed
                    && member.counts() == first.counts()
                    && !(member.reborn && has(Rule.UNANIMITY_OF_FIRST_LIVES))) alike++;
        if (alike < (has(Rule.UNANIMITY_OF_THREE) ? 3 : 2)) return;
        state.sealedWith |= first.counts();
        state.sealedWithout |= !first.counts();
        state.unanimous = true;
        outcomes.add("sealed without a vote");
    }

    /** A member that is still merging confirms copies, and says nothing else. */
    private static Member said(Member member) {
        return Member.unpack(member.pack() & (isReady(member) ? State.SAID : 3));
    }

    private void vote(Member me, int self, int ballot, boolean withBatch) {
        if (withBatch && !me.holds() && has(Rule.HOLD_BEFORE_VOTING)) return;
        step(self, (_, next) -> {
            next.closed = true;
            next.proposing = false;
            next.promised = next.accepted = ballot;
            next.voteHasBatch = withBatch;
        });
    }

    private void greet(State world, int self, int other, int bit) {
        Member me = world.members[self];
        Member peer = world.members[other];
        if (has(Rule.FENCE) && world.from == self && world.to == other) world.dropMessage();
        me.greeted |= bit;
        me.closed |= peer.closed && has(Rule.INHERIT_CLOSED);
        me.promised = Math.max(me.promised, peer.promised);
        if (peer.accepted <= me.accepted || !has(Rule.INHERIT_VOTES)) return;
        if (peer.voteHasBatch && has(Rule.INHERIT_VOTES_WITH_BATCHES)) {
            pull(me, peer, 0);
            if (!me.holds()) return;
        }
        me.accepted = peer.accepted;
        me.voteHasBatch = peer.voteHasBatch;
    }

    private void pull(Member me, Member peer, int bit) {
        me.pulled |= bit;
        if (peer.holds() && !me.holds()) me.mark = me.closed ? State.LATE : State.ON_TIME;
        if (peer.counts() && me.mark == State.LATE && has(Rule.INHERIT_MARKS)) me.mark = State.INHERITED;
        if (!isReady(me) || !me.voteHasBatch || me.holds() || !has(Rule.INHERIT_VOTES_WITH_BATCHES)) return;
        me.accepted = 0;
        me.voteHasBatch = false;
    }

    private void crash(State state, int self) {
        Member me = state.members[self];
        if (!state.restarted) restart(self, Member.unpack(me.pack()), false);
        if (!state.restarted && !has(Rule.SYNC_FIRST)) restart(self, new Member(), false);
        // A successor has its ready predecessor's disk, and may do without one peer, before or after its greeting.
        if (!state.restarted && (isReady(me) || !has(Rule.HAND_OVER_ONLY_WHEN_MERGED)))
            for (int excused = 1; excused < State.BOTH; excused++) {
                restart(self, Member.unpack(me.pack()), false, excused, excused);
                restart(self, Member.unpack(me.pack()), false, 0, excused);
            }
        if (state.diskLost) return;
        // An old or damaged disk has any part of what was written.
        for (int kept = 0; kept < 8; kept++) {
            Member disk = Member.unpack(me.pack());
            if ((kept & 1) == 0) disk.mark = State.NO_COPY;
            if ((kept & 2) == 0) {
                disk.accepted = 0;
                disk.voteHasBatch = false;
            }
            if ((kept & 4) == 0) {
                disk.promised = disk.accepted;
                disk.closed = disk.accepted > 0;
            }
            restart(self, disk, true);
        }
    }

    private void restart(int self, Member disk, boolean lost) {
        boolean merges = has(Rule.MERGE_AT_EVERY_START) || (disk.pack() & 255) == 0;
        int excused = !merges ? State.BOTH : has(Rule.MERGE_FROM_BOTH) ? 0 : 1;
        restart(self, disk, lost, excused, excused);
    }

    private void restart(int self, Member disk, boolean lost, int greeted, int pulled) {
        disk.proposing = false;
        disk.reborn = true;
        disk.greeted = greeted;
        disk.pulled = pulled;
        for (int each = 0; each < 3; each++) {
            int hearer = each;
            step(self, (world, before) -> {
                world.members[self] = disk;
                world.diskLost |= lost;
                world.restarted |= !lost;
                if (world.to == self) world.dropMessage();
                if (hearer == self || !mayStore(before) || !isReady(world.members[hearer])) return;
                world.message = said(before);
                world.from = self;
                world.to = hearer;
            });
        }
    }

    private boolean isDeciding(Member member) {
        return member.accepted > 0 && (member.accepted == member.promised || !has(Rule.VOTE_MATCHES_PROMISE));
    }

    private boolean isOnTime(Member member) {
        return has(Rule.NO_RECEIPT_FROM_INHERITED_MARK) ? member.mark == State.ON_TIME : member.counts();
    }

    private boolean mayPromise(Member member) {
        return member.closed || !has(Rule.ONLY_CLOSED_PROMISE);
    }

    private static boolean mayStore(Member member) {
        return member.greeted == State.BOTH;
    }

    private static boolean isReady(Member member) {
        return member.pulled == State.BOTH;
    }

    private boolean has(Rule rule) {
        return rules.contains(rule);
    }

    private void step(int self, BiConsumer<State, Member> change) {
        State next = State.unpack(current);
        change.accept(next, next.members[self]);
        long packed = next.pack();
        int slot = (int) HashCommon.mix(packed) & (recent.length - 1);
        if (packed == current || recent[slot] == packed) return;
        recent[slot] = packed;
        reach(next);
    }

    private void reach(State state) {
        conclude(state);
        long packed = state.pack();
        if (!frontier.add(packed)) return;
        if (violation == null) violation = state.violation();
    }
}
