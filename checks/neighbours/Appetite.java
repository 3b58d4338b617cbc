import dev.braid.operators.plan.UserFunction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Functions that misbehave. */
public final class Appetite {
    private static final List<byte[]> KEPT = Collections.synchronizedList(new ArrayList<>());

    /** Allocates by a row's value, which for some rows is more than any heap. */
    @UserFunction
    public static long gulp(long rttMicros) {
        return rttMicros < 1_000_000 ? 0 : new long[(int) Math.min(rttMicros * 1000, 2_000_000_000)].length;
    }

    /** Fills the heap for good, a little at a time. */
    @UserFunction
    public static long hoard(long rttMicros) {
        KEPT.add(new byte[1000]);
        return rttMicros;
    }

    @UserFunction
    public static long quit(long rttMicros) {
        System.exit(3);
        return rttMicros;
    }
}
