package dev.braid.operators;

/** A query needs more than a node can give it. That query stops, with this reason, and no other does. */
public sealed class QueryLimitException extends RuntimeException
        permits TooBigException, EndlessRecursionException, FunctionExitException {
    private static final long serialVersionUID = 1;

    public QueryLimitException(String reason) {
        super(reason);
    }

    public QueryLimitException(String reason, Throwable cause) {
        super(reason, cause);
    }
}
