import dev.braid.operators.plan.UserFunction;

/** A function that misbehaves. */
public final class Appetite {
    /** Allocates by a row's value, which for some rows is more than any heap. */
    @UserFunction
    public static long gulp(long rttMicros) {
        return rttMicros < 1_000_000 ? 0 : new long[(int) Math.min(rttMicros * 1000, 2_000_000_000)].length;
    }
}
