package dev.braid.operators;

/** A call of a Java function has ended a fresh process by its own act: not as its class was set up, by a signal or from another thread. */
public final class FunctionExitException extends QueryLimitException {
    private static final long serialVersionUID = 1;

    public FunctionExitException(String reason) {
        super(reason);
    }
}
