package dev.braid.ingest.model;

import java.util.Set;

/**
 * Explores every order in which two members stop, crash, move to new volumes and go back to backups, both at once too. They may
 * acknowledge one batch that the third never gets, and neither may then be ready without it. The third keeps its disk. An operator
 * tells the two to go on without it only while it is down.
 */
final class CopyModel extends Search<CopyModel.State> {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        A_COPY_MAY_BE_OLD,
        CURRENT_ONLY_IF_ITS_RUN_WAS_STOPPED,
        CURRENT_ONLY_IF_NO_LATER_RUN_IS_KNOWN,
        /** Fencers can start again without the third. */
        CURRENT_ONLY_WITHOUT_A_FENCE,
        THE_THIRD_VOUCHES_ONLY_UNTIL_IT_DIES,
        A_BOOKMARK_SHOWS_AN_OVERWRITTEN_LOG,
        /** An assumption, which no rule within a trio can replace. */
        NO_SNAPSHOTS_OF_VOLUMES
    }

    private static final int RUNS = 3;

    enum Phase {
        DOWN,
        MERGING,
        READY
    }

    record Log(int run, boolean stopped, boolean fenced, boolean holds) {}

    /** @param knownRun the last that the third has heard of */
    record Member(Phase phase, Log log, boolean isCopy, Log backup, int runs, int knownRun) {
        Member with(Phase newPhase, Log newLog, boolean copy) {
            return new Member(newPhase, newLog, copy, backup, Math.max(runs, newLog.run), knownRun);
        }

        Member known(int run) {
            return new Member(phase, log, isCopy, backup, runs, run);
        }

        Member noting(boolean fenced, boolean holds) {
            return with(phase, new Log(log.run, false, log.fenced || fenced, log.holds || holds), isCopy);
        }
    }

    /** The members take turns at being the one that acts. */
    record State(Member one, Member other, boolean acknowledged, boolean oneIsBookmarked, boolean otherIsBookmarked) {
        State with(Member changed, boolean keepsBookmark) {
            return new State(changed, other, acknowledged, oneIsBookmarked && keepsBookmark, otherIsBookmarked);
        }
    }

    private static final Member FIRST = new Member(Phase.READY, new Log(0, false, false, false), false, null, 0, 0);

    private final Set<Rule> rules;

    CopyModel(Set<Rule> rules) {
        super(new State(FIRST, FIRST, false, false, false));
        this.rules = rules;
    }

    @Override
    void leave(State state) {
        Member me = state.one, mate = state.other;
        if (me.phase == Phase.READY && state.acknowledged && !me.log.holds) broken = "a batch is lost unnoticed";
        reach(new State(mate, me, state.acknowledged, state.otherIsBookmarked, state.oneIsBookmarked));
        if (me.backup == null)
            reach(state.with(new Member(me.phase, me.log, me.isCopy, me.log, me.runs, me.knownRun), true));
        if (me.phase == Phase.DOWN) restoreOrStart(state, me);
        else {
            reach(state.with(me.with(Phase.DOWN, me.log, me.isCopy), true));
            if (isOwn(me, state.oneIsBookmarked))
                reach(state.with(
                        me.with(Phase.DOWN, new Log(me.log.run, true, me.log.fenced, me.log.holds), false), true));
        }
        if (me.phase == Phase.MERGING && mate.phase != Phase.DOWN) merge(state, me, mate);
        if (me.phase != Phase.READY || mate.phase != Phase.READY) return;
        reach(new State(
                me.noting(true, false),
                mate.noting(true, false),
                state.acknowledged,
                state.oneIsBookmarked,
                state.otherIsBookmarked));
        reach(new State(me.noting(false, true), mate.noting(false, true), true, true, true));
    }

    private void restoreOrStart(State state, Member me) {
        reach(state.with(me.with(Phase.DOWN, me.log, true), true));
        if (me.backup != null) {
            reach(state.with(me.with(Phase.DOWN, me.backup, true), false));
            reach(state.with(me.with(Phase.DOWN, me.backup, me.isCopy), has(Rule.NO_SNAPSHOTS_OF_VOLUMES)));
        }
        if (me.runs == RUNS) return;
        Log log = isOwn(me, state.oneIsBookmarked) ? new Log(me.runs + 1, false, me.log.fenced, me.log.holds) : me.log;
        reach(state.with(me.with(Phase.MERGING, log, me.isCopy), true));
    }

    private void merge(State state, Member me, Member mate) {
        if (mayBeOld(me, state.oneIsBookmarked) && mayBeOld(mate, state.otherIsBookmarked)) {
            outcomes.add("reported");
            return;
        }
        if (me.isCopy && mate.isCopy) outcomes.add("moved together");
        int run = isOwn(me, state.oneIsBookmarked) ? me.log.run : me.runs + 1;
        var log = new Log(run, false, me.log.fenced || mate.log.fenced, me.log.holds || mate.log.holds);
        var merged = new Member(Phase.READY, log, false, me.backup, run, log.fenced ? me.knownRun : run);
        boolean isBookmarked = isOwn(me, state.oneIsBookmarked) ? state.oneIsBookmarked : log.holds;
        reach(new State(merged, mate, state.acknowledged, isBookmarked, state.otherIsBookmarked));
        boolean forgets = has(Rule.THE_THIRD_VOUCHES_ONLY_UNTIL_IT_DIES);
        Member forced = merged.known(forgets ? -1 : me.knownRun);
        reach(new State(
                forced, forgets ? mate.known(-1) : mate, state.acknowledged, isBookmarked, state.otherIsBookmarked));
    }

    private boolean mayBeOld(Member member, boolean isBookmarked) {
        boolean isCurrent = (member.log.stopped || !has(Rule.CURRENT_ONLY_IF_ITS_RUN_WAS_STOPPED))
                && (member.log.run == member.knownRun || !has(Rule.CURRENT_ONLY_IF_NO_LATER_RUN_IS_KNOWN))
                && (!member.log.fenced || !has(Rule.CURRENT_ONLY_WITHOUT_A_FENCE));
        return isOverwritten(member, isBookmarked) || (member.isCopy && has(Rule.A_COPY_MAY_BE_OLD) && !isCurrent);
    }

    private boolean isOwn(Member member, boolean isBookmarked) {
        return !member.isCopy && !isOverwritten(member, isBookmarked);
    }

    private boolean isOverwritten(Member member, boolean isBookmarked) {
        return isBookmarked && !member.log.holds && has(Rule.A_BOOKMARK_SHOWS_AN_OVERWRITTEN_LOG);
    }

    private boolean has(Rule rule) {
        return rules.contains(rule);
    }
}
