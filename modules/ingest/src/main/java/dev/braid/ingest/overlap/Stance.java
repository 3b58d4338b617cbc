package dev.braid.ingest.overlap;

/**
 * What one member itself can say of a batch in a dispute, as to whether it had a receipt on three claims. It holds for one
 * session, and is never copied. Sent by ordinal.
 */
public enum Stance {
    NEITHER,
    /** No rival comes before the batch in this member's log. */
    CLAIMS,
    /** The batch came after this member had merged, and after its rival, so no earlier disk here can have claimed it. */
    REFUTES
}
