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
 * Every state of a hold, for one window and four sites, any of which may have consoles. It shares no code with the placer.
 *
 * <p>Any site may run any stage, as a stand-in does, and hear any other at any step or never. The placer may act on the word of any sites
 * that know of the hold, so the rest may be slow, silent or lost. {@link CutModelTest} has the sites that a quarantine takes out of this.
 */
class HoldModelTest {
    private static final int SITES = 4, ALL = (1 << SITES) - 1;

    enum Rule {
        /** A site that knows of the hold computes and shows nothing more. */
        HOLD,
        /** A final replica reads no replica at its own site. */
        GUARD,
        /** Others may be passed over only if no console site is among them. */
        EVERY_CONSOLE,
        /** A console site may be passed over only if it is the only site. */
        ONE_SITE,
        /** Then the cut lies above what the others' stages have given, and not only above what their consoles have. */
        STAGES_COUNT
    }

    /**
     * Sets of sites are bits.
     *
     * @param supplied those that have given the final stage's input
     * @param isCut the catalog gives the window other sites
     */
    private record State(int consoles, int knows, int supplied, int finished, int shown, boolean isCut) {}

    private Set<Rule> rules = EnumSet.allOf(Rule.class);
    private int cuts;

    @Test
    void noConsoleShowsAWindowThatWasCutOff() {
        assertThat(findsAWrongCut()).isFalse();
        assertThat(cuts).isGreaterThan(1000);
    }

    @ParameterizedTest
    @EnumSource
    void eachRuleIsNeeded(Rule dropped) {
        rules = EnumSet.complementOf(EnumSet.of(dropped));
        assertThat(findsAWrongCut()).isTrue();
    }

    private boolean findsAWrongCut() {
        var seen = new HashSet<State>();
        for (int consoles = 1; consoles <= ALL; consoles++) seen.add(new State(consoles, 0, 0, 0, 0, false));
        for (var due = new ArrayDeque<>(seen); !due.isEmpty(); ) {
            State state = due.remove();
            if (state.isCut && state.shown != 0) return true;
            if (state.isCut) cuts++;
            steps(state, next -> {
                if (seen.add(next)) due.add(next);
            });
        }
        return false;
    }

    private void steps(State s, Consumer<State> then) {
        for (int site = 1; site <= ALL; site <<= 1) {
            then.accept(new State(s.consoles, s.knows | site, s.supplied, s.finished, s.shown, s.isCut));
            if ((s.knows & site) != 0 && !lacks(Rule.HOLD)) continue;
            then.accept(new State(s.consoles, s.knows, s.supplied | site, s.finished, s.shown, s.isCut));
            if ((s.supplied & (lacks(Rule.GUARD) ? ALL : ~site)) != 0)
                then.accept(new State(s.consoles, s.knows, s.supplied, s.finished | site, s.shown, s.isCut));
            if (s.finished != 0 && (s.consoles & site) != 0)
                then.accept(new State(s.consoles, s.knows, s.supplied, s.finished, s.shown | site, s.isCut));
        }
        for (int confirmed = 0; confirmed <= ALL; confirmed++)
            if ((confirmed & ~s.knows) == 0 && mayCut(s, confirmed))
                then.accept(new State(s.consoles, s.knows, s.supplied, s.finished, s.shown, true));
    }

    private boolean mayCut(State s, int confirmed) {
        if ((s.shown & confirmed) != 0) return false;
        int passedOver = ALL & ~confirmed;
        if (Integer.bitCount(passedOver & s.consoles) <= (lacks(Rule.EVERY_CONSOLE) ? 1 : 0)) return true;
        return Integer.bitCount(passedOver) <= (lacks(Rule.ONE_SITE) ? 2 : 1)
                && (lacks(Rule.STAGES_COUNT) || ((s.supplied | s.finished) & confirmed) == 0);
    }

    private boolean lacks(Rule rule) {
        return !rules.contains(rule);
    }
}
