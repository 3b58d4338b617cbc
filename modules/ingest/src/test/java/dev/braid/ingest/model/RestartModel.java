package dev.braid.ingest.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Explores every order in which one member promises, crashes, moves between two machines and gets back any earlier state of its volume, while
 * either machine boots, and its one live peer restarts or misses its word. It may go on from that peer alone only if it has forgotten no promise.
 */
final class RestartModel extends Search<RestartModel.State> {
    /** A condition of the protocol, which the model can drop to show that it is needed. */
    enum Rule {
        THE_NOTE_COMES_BEFORE_THE_PROMISE,
        THE_LOG_MUST_REACH_THE_NOTE,
        ONLY_A_WHOLE_MEMBERS_NOTE_COUNTS,
        A_PEER_MUST_HAVE_MET_THE_LINEAGE,
        ANOTHER_LINEAGE_ENDS_THAT,
        SO_DOES_A_SESSION_WITHOUT_A_WORD,
        ONLY_A_READY_LINEAGE_IS_MET
    }

    private static final int PROMISES = 2, STARTS = 4, NONE = 0, UNHEARD = -1;

    enum Phase {
        DOWN,
        STARTED,
        GREETED,
        MERGED,
        WHOLE
    }

    /** @param end names a state of the log, which its earlier states don't reach, nor those that have grown from them since */
    record Note(int lineage, int end, boolean isValid) {}

    /** @param promises one bit for each that it has */
    record Log(int end, int promises) {}

    record Peer(int heard, int steady) {}

    record Process(Phase phase, int machine, int lineage, boolean isInherited) {
        Process in(Phase next) {
            return new Process(next, machine, lineage, isInherited);
        }
    }

    /** @param volume each state that a snapshot may have, and last the present one */
    record State(Process process, List<Note> notes, List<Log> volume, Peer peer, int promised, int starts, int syncs) {
        State with(Process next) {
            return new State(next, notes, volume, peer, promised, starts, syncs);
        }

        State with(Peer next) {
            return new State(process, notes, volume, next, promised, starts, syncs);
        }

        State with(int machine, Note note) {
            var next = new ArrayList<>(notes);
            next.set(machine, note);
            return new State(process, next, volume, peer, promised, starts, syncs);
        }

        State syncing(int promises) {
            var next = new ArrayList<>(volume);
            next.add(new Log(syncs + 1, volume.getLast().promises | promises));
            return new State(process, notes, next, peer, promised | promises, starts, syncs + 1);
        }

        State noting(boolean isValid) {
            return with(process.machine, new Note(process.lineage, volume.getLast().end, isValid));
        }
    }

    private static final Note BLANK = new Note(NONE, 0, false);
    private static final Process DOWN = new Process(Phase.DOWN, 0, NONE, false);

    private final Set<Rule> rules;

    RestartModel(Set<Rule> rules) {
        super(new State(
                new Process(Phase.WHOLE, 0, 1, false),
                List.of(new Note(1, 0, true), BLANK),
                List.of(new Log(0, 0)),
                new Peer(1, 1),
                0,
                0,
                0));
        this.rules = rules;
    }

    @Override
    void leave(State state) {
        Process me = state.process;
        if (me.phase == Phase.DOWN) {
            whileDown(state);
            return;
        }
        reach(state.with(DOWN));
        if (me.phase == Phase.STARTED) {
            greet(state);
            return;
        }
        hearWord(state);
        if (me.phase == Phase.GREETED)
            reach(state.with(me.in(Phase.MERGED)).noting(!has(Rule.ONLY_A_WHOLE_MEMBERS_NOTE_COUNTS)));
        else work(state);
    }

    private void whileDown(State state) {
        reach(state.with(new Peer(NONE, NONE)));
        if (state.volume.size() > 1)
            reach(new State(
                    DOWN,
                    state.notes,
                    state.volume.subList(0, state.volume.size() - 1),
                    state.peer,
                    state.promised,
                    state.starts,
                    state.syncs));
        for (int machine = 0; machine < 2 && state.starts < STARTS; machine++) {
            reach(state.with(machine, BLANK));
            Note note = state.notes.get(machine);
            boolean reaches = state.volume.stream().anyMatch(log -> log.end == note.end);
            boolean isInherited = note.isValid && (reaches || !has(Rule.THE_LOG_MUST_REACH_THE_NOTE));
            var started =
                    new Process(Phase.STARTED, machine, isInherited ? note.lineage : state.starts + 2, isInherited);
            reach(new State(
                            started,
                            state.notes,
                            state.volume,
                            state.peer,
                            state.promised,
                            state.starts + 1,
                            state.syncs)
                    .noting(isInherited));
        }
    }

    /** The peer says which lineage it has met, before it has heard the new process's. */
    private void greet(State state) {
        Process me = state.process;
        boolean missedAWord = state.peer.heard == UNHEARD && has(Rule.SO_DOES_A_SESSION_WITHOUT_A_WORD);
        int steady = missedAWord ? NONE : state.peer.steady;
        State greeted = state.with(me.in(Phase.GREETED)).with(new Peer(UNHEARD, steady));
        reach(greeted);
        if (!me.isInherited || (steady != me.lineage && has(Rule.A_PEER_MUST_HAVE_MET_THE_LINEAGE))) return;
        if (state.volume.getLast().promises != state.promised) broken = "a member that has forgotten is excused";
        if (state.promised != 0) outcomes.add("excused");
        reach(greeted.with(me.in(Phase.WHOLE)));
    }

    private void hearWord(State state) {
        Process me = state.process;
        boolean isOther = state.peer.steady != me.lineage && has(Rule.ANOTHER_LINEAGE_ENDS_THAT);
        reach(state.with(new Peer(me.lineage, isOther ? NONE : state.peer.steady)));
        if (me.phase != Phase.GREETED || !has(Rule.ONLY_A_READY_LINEAGE_IS_MET))
            reach(state.with(new Peer(me.lineage, me.lineage)));
    }

    /** Its promises are made with the third member, from which it also gets its history back. */
    private void work(State state) {
        Process me = state.process;
        boolean isValid = state.notes.get(me.machine).isValid;
        if (me.phase == Phase.MERGED)
            reach(state.with(me.in(Phase.WHOLE)).syncing(state.promised).noting(true));
        int count = Integer.bitCount(state.promised);
        if (count == PROMISES) return;
        State promised = state.syncing(1 << count);
        reach(promised.noting(isValid));
        if (!has(Rule.THE_NOTE_COMES_BEFORE_THE_PROMISE)) reach(promised);
    }

    private boolean has(Rule rule) {
        return rules.contains(rule);
    }
}
