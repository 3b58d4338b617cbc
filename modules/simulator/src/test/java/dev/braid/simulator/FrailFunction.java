package dev.braid.simulator;

import dev.braid.operators.plan.UserFunction;

/** A function that fails at one node, on arguments that the others get past. */
public final class FrailFunction {
    static final String DECLARATION = "CREATE FUNCTION frail AS '" + FrailFunction.class.getName() + ".same';";

    /** A world runs on one thread. */
    private static final ThreadLocal<Integer> CALLS_LEFT = ThreadLocal.withInitial(() -> 0);

    private FrailFunction() {}

    @UserFunction
    public static long same(long value) {
        int left = CALLS_LEFT.get();
        CALLS_LEFT.set(Math.max(0, left - 1));
        if (left == 1) throw new StackOverflowError();
        return value;
    }

    /** @param call 1 for the next */
    static void overflowAtCall(int call) {
        CALLS_LEFT.set(call);
    }

    static void reset() {
        CALLS_LEFT.remove();
    }
}
