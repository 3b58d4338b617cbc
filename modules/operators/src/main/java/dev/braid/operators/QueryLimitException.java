package dev.braid.operators;

/** A query needs more than a node can give it. That query stops, with this reason, and no other does. */
public sealed class QueryLimitException extends RuntimeException permits TooBigException {
    private static final long serialVersionUID = 1;

    public QueryLimitException(String reason) {
        super(reason);
    }

    /** For a cause that another node may be spared, such as a missing jar or a full heap. */
    public static QueryLimitException ofThisNode(String message, Throwable cause) {
        var failure = new QueryLimitException(message);
        failure.initCause(cause);
        return failure;
    }

    public boolean isOfThisNode() {
        return getCause() != null;
    }
}
