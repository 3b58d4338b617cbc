package dev.braid.operators;

/** A limit on size that one runner has passed, and that a runner with a share of its keys might keep. */
public final class TooBigException extends QueryLimitException {
    private static final long serialVersionUID = 1;

    public TooBigException(String reason) {
        super(reason);
    }
}
