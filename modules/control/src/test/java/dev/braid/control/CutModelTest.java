package dev.braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Every state of the proof that consoles agree, for one window and four sites with consoles. It shares no code with the placer.
 *
 * <p>Any site may hear any other at any step, or never, which covers every cut and shift of cuts. Each learns the catalog's versions in its own
 * time. The placer may take any sites for silent. It may act on what a site knows at any later step or never, which covers lost reports and a new placer.
 *  The window's input comes from a trio that stays in touch.
 */
class CutModelTest {
    private static final int SITES = 4, ALL = (1 << SITES) - 1, MOST_VERSIONS = 3;

    enum Rule {
        /** Without it, a site is taken to have nothing if it has long been silent, as in 0.7. */
        QUARANTINE,
        /** It holds only once all others have said that they know of it. */
        KNOWN_TO_ALL,
        /** Sites that fell silent at different times don't serve each other. */
        COHORTS,
        /** A site that believes itself in quarantine says so, and is served only by those who believe that they share it. */
        TOKEN,
        /** A site leaves its quarantine only once it knows of all that stand. */
        RETURNS_INFORMED
    }

    /**
     * Sets of sites are bits.
     *
     * @param cohorts for each version and site, two bits: the version that put it in quarantine, or 0
     * @param knows for each site, two bits: its version
     * @param settled the quarantines of this version and earlier ones were known to all before the window's input existed
     */
    private record State(int version, int cohorts, int knows, int settled, boolean hasInput, int have) {
        int cohort(int inVersion, int site) {
            return get(cohorts, inVersion * SITES + site);
        }

        int cohort(int site) {
            return cohort(version, site);
        }

        State next(int sites, int cohort) {
            int changed = cohorts;
            for (int site = 0; site < SITES; site++)
                changed = set(changed, (version + 1) * SITES + site, has(sites, site) ? cohort : cohort(site));
            return new State(version + 1, changed, knows, settled, hasInput, have);
        }

        State knowing(int nowKnows) {
            return new State(version, cohorts, nowKnows, settled, hasInput, have);
        }

        State giving(int site) {
            return new State(version, cohorts, knows, settled, true, have | 1 << site);
        }
    }

    private Set<Rule> rules = EnumSet.allOf(Rule.class);
    private int states;

    @Test
    void noSiteThatTheProofPassesOverHasTheWindow() {
        assertThat(findsAWrongProof()).isFalse();
        assertThat(states).isGreaterThan(10_000);
    }

    @ParameterizedTest
    @EnumSource
    void eachRuleIsNeeded(Rule dropped) {
        rules = EnumSet.complementOf(EnumSet.of(dropped));
        assertThat(findsAWrongProof()).isTrue();
    }

    private boolean findsAWrongProof() {
        var first = new State(0, 0, 0, 0, false, 0);
        var seen = new HashSet<>(Set.of(first));
        for (var due = new ArrayDeque<>(seen); !due.isEmpty(); states++) {
            State state = due.remove();
            for (int site = 0; site < SITES; site++)
                if (has(state.have, site) && state.cohort(site) != 0 && state.cohort(site) <= state.settled)
                    return true;
            steps(state, next -> {
                if (seen.add(next)) due.add(next);
            });
        }
        return false;
    }

    private void steps(State state, Consumer<State> then) {
        int free = 0, newest = 0;
        for (int site = 0; site < SITES; site++) {
            if (state.cohort(site) == 0) free |= 1 << site;
            newest = Math.max(newest, state.cohort(site));
        }
        boolean isKnownToAll = true;
        for (int site = 0; site < SITES; site++) {
            int knows = get(state.knows, site);
            if (knows < state.version) then.accept(state.knowing(set(state.knows, site, knows + 1)));
            boolean isInformed = knows >= newest;
            isKnownToAll &= isInformed || !has(free, site);
            if (state.version < MOST_VERSIONS
                    && site > 0
                    && !has(free, site)
                    && (isInformed || lacks(Rule.RETURNS_INFORMED))) then.accept(state.next(1 << site, 0));
            for (int from = 0; from < SITES; from++)
                if (has(state.have, from) && passes(state, from, site)) then.accept(state.giving(site));
        }
        then.accept(state.giving(0));
        // Site 0 has the trio, and the proof needs one that is in no quarantine.
        if (state.version < MOST_VERSIONS)
            for (int silent = 2; silent <= ALL; silent += 2)
                if ((silent & ~free) == 0) then.accept(state.next(silent, state.version + 1));
        if (!state.hasInput && (isKnownToAll || lacks(Rule.KNOWN_TO_ALL)))
            then.accept(new State(state.version, state.cohorts, state.knows, state.version, false, 0));
    }

    /** Each end goes by the version that it knows. */
    private boolean passes(State state, int from, int to) {
        if (lacks(Rule.QUARANTINE)) return true;
        int sendersVersion = get(state.knows, from), takersVersion = get(state.knows, to);
        boolean gives = state.cohort(sendersVersion, to) == 0 || areTogether(state, sendersVersion, from, to);
        int shown = state.cohort(takersVersion, to), own = state.cohort(sendersVersion, from);
        return gives && (shown == 0 || shown == own || lacks(Rule.TOKEN));
    }

    private boolean areTogether(State state, int version, int one, int other) {
        int ones = state.cohort(version, one), others = state.cohort(version, other);
        return lacks(Rule.COHORTS) ? (ones == 0) == (others == 0) : ones == others;
    }

    private boolean lacks(Rule rule) {
        return !rules.contains(rule);
    }

    private static boolean has(int sites, int site) {
        return (sites >> site & 1) == 1;
    }

    private static int get(int packed, int place) {
        return packed >>> 2 * place & 3;
    }

    private static int set(int packed, int place, int value) {
        return packed & ~(3 << 2 * place) | value << 2 * place;
    }
}
