package dev.braid.control.catalog;

/** Why a request can't be carried out, with its HTTP status. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;

    public Refusal(int status, String reason) {
        super(reason, null, false, false);
        this.status = status;
    }

    public int status() {
        return status;
    }

    public static Refusal afterStall() {
        return new Refusal(
                503,
                "this node has just stood still, so the request may be an old one; nothing was changed, so try again");
    }
}
