package dev.braid.ingest.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Explores every order in which three members seal, crash, go back to snapshots and start, while a witness takes one mark from any of them.
 * The mark must lie in a gap if its window has been lost and sealed again, and in none if nothing has been lost. The time stays at the last window, so the trio is always catching up.
 */
final class MarkModel extends Search<MarkModel.State> {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        A_COLD_START_NOTES_A_GAP,
        A_START_IS_COLD_UNLESS_BOTH_PEERS_ARE_READY,
        GAPS_ARE_KEPT_ON_DISK,
        NO_MARK_IS_GIVEN_IN_A_GAP,
        A_GAP_AWAITS_A_PEERS_AGREEMENT,
        A_MARK_NEEDS_A_PEERS_WORD
    }

    private static final int NOW = 2, CRASHES = 3, NO_GAP = NOW;

    enum Loss {
        NONE,
        UNWITNESSED,
        OF_THE_MARK
    }

    enum Phase {
        DOWN,
        MERGED,
        HUSHING,
        READY
    }

    /**
     * @param gapFrom its gaps run from here to now
     * @param told the most that a ready peer has said is sealed
     */
    record Member(Phase phase, int sealed, int gapFrom, boolean isQuiet, int told) {
        Member in(Phase next) {
            return new Member(next, sealed, gapFrom, isQuiet, told);
        }

        Member sealing(int window) {
            return new Member(phase, Math.max(sealed, window), gapFrom, isQuiet, told);
        }

        Member hearing(Member peer) {
            return new Member(
                    phase,
                    sealed,
                    Math.min(gapFrom, peer.gapFrom),
                    isQuiet || peer.isQuiet,
                    peer.phase == Phase.READY ? Math.max(told, peer.sealed) : told);
        }
    }

    /** The first member acts, with the second as its peer. They change places. */
    record State(List<Member> members, int mark, Loss loss, int crashes) {
        State with(int place, Member changed) {
            var next = new ArrayList<>(members);
            next.set(place, changed);
            Loss now = reachOf(next) < mark
                    ? Loss.OF_THE_MARK
                    : reachOf(next) < reachOf(members) ? Loss.UNWITNESSED : loss;
            return new State(next, mark, loss == Loss.OF_THE_MARK ? loss : now, crashes);
        }

        private static int reachOf(List<Member> members) {
            return members.stream().mapToInt(Member::sealed).max().orElseThrow();
        }
    }

    private static final Member FIRST = new Member(Phase.READY, 0, NO_GAP, false, 0);

    private final Set<Rule> rules;

    MarkModel(Set<Rule> rules) {
        super(new State(List.of(FIRST, FIRST, FIRST), 0, Loss.NONE, 0));
        this.rules = rules;
    }

    @Override
    void leave(State state) {
        Member me = state.members.get(0), peer = state.members.get(1), third = state.members.get(2);
        judge(state);
        reach(new State(List.of(peer, me, third), state.mark, state.loss, state.crashes));
        reach(new State(List.of(peer, third, me), state.mark, state.loss, state.crashes));
        if (me.phase != Phase.DOWN && state.crashes < CRASHES) crash(state, me);
        if (me.phase != Phase.DOWN && peer.phase != Phase.DOWN) reach(state.with(0, me.hearing(peer)));
        switch (me.phase) {
            case DOWN -> restoreOrStart(state, me, peer, third);
            case MERGED -> announce(state, me, peer, third);
            case HUSHING -> {
                if (!has(Rule.A_GAP_AWAITS_A_PEERS_AGREEMENT)) noteGap(state, me, me.sealed);
                else if (peer.phase != Phase.DOWN && peer.isQuiet) noteGap(state, me, Math.max(me.sealed, peer.sealed));
            }
            case READY -> work(state, me, peer);
        }
    }

    private void judge(State state) {
        boolean isShown = state.members.stream().anyMatch(member -> state.mark > member.gapFrom);
        boolean isSealed = state.members.stream().anyMatch(member -> member.sealed >= state.mark);
        if (isShown && state.loss == Loss.NONE) broken = "a sound trio is stopped";
        if (state.loss == Loss.OF_THE_MARK && isSealed && !isShown) broken = "a window is sealed again unnoticed";
        if (isShown) outcomes.add("reported");
        else if (state.mark > 0 && state.members.stream().anyMatch(member -> member.gapFrom < NO_GAP))
            outcomes.add("confirmed");
    }

    private void crash(State state, Member me) {
        int gapFrom = has(Rule.GAPS_ARE_KEPT_ON_DISK) ? me.gapFrom : NO_GAP;
        reach(new State(state.members, state.mark, state.loss, state.crashes + 1)
                .with(0, new Member(Phase.DOWN, me.sealed, gapFrom, gapFrom < NO_GAP, 0)));
    }

    /** A peer that is down stands for one that is starting too. Nothing more goes back once the mark is lost. */
    private void restoreOrStart(State state, Member me, Member peer, Member third) {
        if (state.loss != Loss.OF_THE_MARK)
            for (int sealed = 0; sealed < me.sealed; sealed++)
                reach(state.with(0, new Member(Phase.DOWN, sealed, NO_GAP, false, 0)));
        Member merged = me.hearing(peer).hearing(third).sealing(peer.sealed).sealing(third.sealed);
        reach(state.with(0, merged.in(Phase.MERGED)));
    }

    private void announce(State state, Member me, Member peer, Member third) {
        boolean isWarm = peer.phase == Phase.READY
                && (third.phase == Phase.READY || !has(Rule.A_START_IS_COLD_UNLESS_BOTH_PEERS_ARE_READY));
        if (isWarm || !has(Rule.A_COLD_START_NOTES_A_GAP))
            reach(state.with(0, me.hearing(peer).in(Phase.READY)));
        else reach(state.with(0, new Member(Phase.HUSHING, me.sealed, me.gapFrom, true, me.told)));
    }

    private void noteGap(State state, Member me, int reached) {
        reach(state.with(0, new Member(Phase.READY, me.sealed, Math.min(me.gapFrom, reached), true, me.told)));
    }

    private void work(State state, Member me, Member peer) {
        if (peer.phase == Phase.READY) {
            // A comparison brings seals outside the session, and a round of votes brings each one's news.
            reach(state.with(0, me.sealing(peer.sealed)));
            if (me.sealed == peer.sealed && me.sealed < NOW)
                reach(state.with(0, me.hearing(peer).sealing(me.sealed + 1))
                        .with(1, peer.hearing(me).sealing(me.sealed + 1)));
        }
        int mark = has(Rule.A_MARK_NEEDS_A_PEERS_WORD) ? Math.min(me.sealed, me.told) : me.sealed;
        if (state.mark == 0 && !(me.isQuiet && has(Rule.NO_MARK_IS_GIVEN_IN_A_GAP)))
            reach(new State(state.members, mark, state.loss, state.crashes));
    }

    private boolean has(Rule rule) {
        return rules.contains(rule);
    }
}
