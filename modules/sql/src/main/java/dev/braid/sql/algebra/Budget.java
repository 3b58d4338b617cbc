package dev.braid.sql.algebra;

import java.util.function.Supplier;

/**
 * What planning one script may cost. Work is counted and not timed, since a thread can't be stopped, and so that every
 * machine gives a script the same answer. A step is about one look at one term.
 */
public final class Budget {
    /** A new term is kept, so this price bounds a statement's memory too. */
    public static final int NEW_TERM = 10;

    private static final long STATEMENT_STEPS = 20_000_000;
    private static final long SCRIPT_STEPS = 100_000_000;
    private static final int PLAN_MEBIBYTES = 8;
    private static final ScopedValue<Budget> CURRENT = ScopedValue.newInstance();

    private long scriptSteps;
    private long statementSteps;
    private long planBytes;

    /** Does the work of one statement. */
    public <T> T statement(Supplier<T> work) {
        statementSteps = 0;
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    public static void spend(long steps) {
        if (!CURRENT.isBound()) return;
        Budget budget = CURRENT.get();
        budget.statementSteps += steps;
        budget.scriptSteps += steps;
        if (budget.statementSteps > STATEMENT_STEPS)
            throw new TooLargeException("with its views written out, this takes too much work to plan; simplify it");
        if (budget.scriptSteps > SCRIPT_STEPS)
            throw new TooLargeException("this script takes too much work to plan; divide it into several");
    }

    public static void spendPlanBytes(int bytes) {
        if (CURRENT.isBound() && (CURRENT.get().planBytes += bytes) > PLAN_MEBIBYTES << 20)
            throw new TooLargeException("with their views and tables written out, this script's plans have over "
                    + PLAN_MEBIBYTES + " MiB");
    }
}
