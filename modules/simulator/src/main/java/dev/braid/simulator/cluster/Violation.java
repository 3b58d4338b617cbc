package dev.braid.simulator.cluster;

/** A promise that a simulated run broke. The kind is a short stable name, such as {@code wrong-window}. */
public final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String kind;

    public Violation(String kind, String detail) {
        super(kind + ": " + detail, null, false, false);
        this.kind = kind;
    }

    public String kind() {
        return kind;
    }
}
