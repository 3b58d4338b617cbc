package dev.braid.ingest.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Explores every order in which pairs of members save two batches, the third catches up, and members crash, go back to any earlier state of
 * their disks, start and merge. A witness keeps one mark. It must show every lost batch, and nothing unless two disks were old at the same time.
 */
final class SerialModel extends Search<SerialModel.State> {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        /** Release 0.7's table trio had none. */
        THE_TRIO_HAS_A_WITNESS,
        /** Release 0.7's marks named only their batch. */
        A_MARK_HAS_SERIALS,
        A_RECEIPT_WAITS_FOR_THE_WITNESS,
        A_MARK_KEEPS_THE_GREATEST_SERIALS,
        A_MARK_IS_JUDGED_BEFORE_IT_IS_REPLACED,
        SERIALS_STAND_STILL_UNTIL_THE_MERGE,
        A_MERGE_SKIPS_AHEAD,
        ONLY_JOINT_STARTS_COUNT,
        IT_TAKES_TWO_OLD_DISKS
    }

    private static final int BATCHES = 2, CRASHES = 3;

    /** More than the syncs between two starts, as the clock makes it. */
    private static final int SERIALS_PER_START = 10;

    enum Phase {
        DOWN,
        STARTING,
        READY
    }

    /** @param batches one bit for each */
    record Disk(int serial, int batches) {}

    record Skip(int member, int from, int to) {}

    /**
     * @param disks each state of its disk that a snapshot may have, and last the present one
     * @param isOld its disk has gone back since it last merged
     */
    record Member(Phase phase, List<Disk> disks, Skip skip, boolean isOld) {
        Disk disk() {
            return disks.getLast();
        }

        Member syncing(int serial, int batches) {
            var more = new ArrayList<>(disks);
            more.add(new Disk(serial, disk().batches | batches));
            return new Member(phase, more, skip, isOld);
        }
    }

    record Mark(int batch, List<Integer> serials) {}

    record State(
            List<Member> members,
            Set<Set<Skip>> starts,
            Mark mark,
            int saved,
            int crashes,
            int clock,
            boolean hadTwoOld) {
        State with(int place, Member changed) {
            var next = new ArrayList<>(members);
            next.set(place, changed);
            boolean areTwoOld = next.stream().filter(Member::isOld).count() >= 2;
            return new State(next, starts, mark, saved, crashes, clock, hadTwoOld || areTwoOld);
        }

        int held() {
            return members.stream().mapToInt(member -> member.disk().batches).reduce(0, (a, b) -> a | b);
        }
    }

    private static final Member FIRST = new Member(Phase.READY, List.of(new Disk(0, 0)), null, false);

    private final Set<Rule> rules;

    SerialModel(Set<Rule> rules) {
        super(new State(List.of(FIRST, FIRST, FIRST), Set.of(), new Mark(0, List.of(0, 0, 0)), 0, 0, 0, false));
        this.rules = rules;
    }

    @Override
    void leave(State state) {
        judge(state);
        for (int place = 0; place < 3; place++) {
            Member me = state.members.get(place);
            if (me.phase != Phase.DOWN && state.crashes < CRASHES) crash(state, place);
            switch (me.phase) {
                case DOWN -> restoreOrStart(state, place);
                case STARTING -> merge(state, place);
                case READY -> work(state, place);
            }
        }
    }

    private void judge(State state) {
        if (state.members.stream().anyMatch(member -> member.phase != Phase.READY)) return;
        boolean isShown = showsALoss(state);
        boolean isLost = state.held() != (1 << state.saved) - 1;
        if (isShown && !state.hadTwoOld) broken = "a sound trio is stopped";
        if (isLost && !isShown) broken = "a batch is lost in silence";
        if (isLost) outcomes.add("reported");
        else if (state.saved > 0 && !state.starts.isEmpty() && !isShown) outcomes.add("confirmed");
    }

    private boolean showsALoss(State state) {
        if ((state.mark.batch & ~state.held()) != 0) return true;
        for (Set<Skip> start : state.starts) {
            long old = start.stream()
                    .filter(skip -> state.mark.serials.get(skip.member) > skip.from
                            && state.mark.serials.get(skip.member) <= skip.to)
                    .map(Skip::member)
                    .distinct()
                    .count();
            if (has(Rule.A_MARK_HAS_SERIALS) && old >= (has(Rule.IT_TAKES_TWO_OLD_DISKS) ? 2 : 1)) return true;
        }
        return false;
    }

    private void crash(State state, int place) {
        Member me = state.members.get(place);
        reach(new State(
                        state.members,
                        state.starts,
                        state.mark,
                        state.saved,
                        state.crashes + 1,
                        state.clock,
                        state.hadTwoOld)
                .with(place, new Member(Phase.DOWN, me.disks, null, me.isOld)));
    }

    private void restoreOrStart(State state, int place) {
        Member me = state.members.get(place);
        if (me.disks.size() > 1)
            reach(state.with(place, new Member(Phase.DOWN, me.disks.subList(0, me.disks.size() - 1), null, true)));
        int clock = state.clock + SERIALS_PER_START;
        var started = new Member(Phase.STARTING, me.disks, new Skip(place, me.disk().serial, clock), me.isOld);
        if (!has(Rule.SERIALS_STAND_STILL_UNTIL_THE_MERGE)) started = started.syncing(clock + 1, 0);
        reach(new State(state.members, state.starts, state.mark, state.saved, state.crashes, clock, state.hadTwoOld)
                .with(place, started));
    }

    private void merge(State state, int place) {
        if (state.members.stream().anyMatch(member -> member.phase == Phase.DOWN)) return;
        var skips = new HashSet<Skip>();
        for (Member member : state.members) if (member.phase == Phase.STARTING) skips.add(member.skip);
        var starts = new HashSet<>(state.starts);
        if (!has(Rule.ONLY_JOINT_STARTS_COUNT)) {
            state.starts.forEach(skips::addAll);
            starts.add(skips);
        } else if (skips.size() >= 2) starts.add(skips);
        Member me = state.members.get(place);
        int serial = Math.max(me.disk().serial, has(Rule.A_MERGE_SKIPS_AHEAD) ? me.skip.to : 0) + 1;
        reach(new State(state.members, starts, state.mark, state.saved, state.crashes, state.clock, state.hadTwoOld)
                .with(place, new Member(Phase.READY, me.disks, null, false).syncing(serial, state.held())));
    }

    private void work(State state, int place) {
        Member me = state.members.get(place);
        for (int other = 0; other < 3; other++) {
            Member peer = state.members.get(other);
            if (other == place || peer.phase != Phase.READY) continue;
            for (int batch = 1; batch < 1 << state.saved; batch <<= 1)
                if ((peer.disk().batches & ~me.disk().batches & batch) != 0) reach(store(state, place, batch));
            // The first pair is as good as any, until a crash has told the members apart.
            boolean isNew = state.saved > 0 || state.crashes > 0 || other == 1;
            if (place < other && state.saved < BATCHES && isNew) save(state, place, other);
        }
    }

    private void save(State state, int one, int other) {
        if (has(Rule.A_MARK_IS_JUDGED_BEFORE_IT_IS_REPLACED) && showsALoss(state)) return;
        int batch = 1 << state.saved;
        State stored = store(store(state, one, batch), other, batch);
        var serials =
                new ArrayList<>(has(Rule.A_MARK_KEEPS_THE_GREATEST_SERIALS) ? state.mark.serials : List.of(0, 0, 0));
        for (int place : List.of(one, other))
            serials.set(
                    place,
                    Math.max(serials.get(place), stored.members.get(place).disk().serial));
        var marks = new ArrayList<Mark>();
        if (has(Rule.THE_TRIO_HAS_A_WITNESS)) marks.add(new Mark(batch, serials));
        if (!has(Rule.THE_TRIO_HAS_A_WITNESS) || !has(Rule.A_RECEIPT_WAITS_FOR_THE_WITNESS)) marks.add(state.mark);
        for (Mark mark : marks)
            reach(new State(
                    stored.members, state.starts, mark, state.saved + 1, state.crashes, state.clock, state.hadTwoOld));
    }

    private static State store(State state, int place, int batch) {
        Member member = state.members.get(place);
        return state.with(place, member.syncing(member.disk().serial + 1, batch));
    }

    private boolean has(Rule rule) {
        return rules.contains(rule);
    }
}
