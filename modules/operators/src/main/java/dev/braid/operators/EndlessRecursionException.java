package dev.braid.operators;

/** A call of a Java function that no node's stack can hold. */
public final class EndlessRecursionException extends QueryLimitException {
    private static final long serialVersionUID = 1;

    public EndlessRecursionException(String reason) {
        super(reason);
    }
}
