package dev.braid.operators;

import dev.braid.operators.plan.Expr;
import java.util.function.Supplier;

/** Hears, on the calling thread, when work is inside users' functions, which may hang or end the process. */
public interface CallWatcher {
    ScopedValue<CallWatcher> CURRENT = ScopedValue.newInstance();

    CallWatcher NOBODY = new CallWatcher() {};

    /** A run of calls of one function begins. Until it ends, {@code interrupt} may be run on any thread. */
    default void enter(Expr.UserCall function, Runnable interrupt) {}

    /** One of them has returned. */
    default void returned() {}

    default void leave() {}

    /** The call has been kept from ending the process. Whatever it does next, its query must stop. */
    default void triedToExit() {}

    default <T> T watch(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }
}
