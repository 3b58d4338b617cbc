package dev.braid.operators.node;

/** The node of an operator that {@linkplain dev.braid.operators.plan.Operator#keepsTable keeps a table}. */
public interface Seeded {
    /** Ignores what it is pushed before this window, since its seeds have that. */
    void startAt(long first);

    /** Takes rows of earlier windows, before its first. */
    void seed(byte[] rows);

    /** All that it holds, for {@link #seed}. */
    byte[] rows();
}
