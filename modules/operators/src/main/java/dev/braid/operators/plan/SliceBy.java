package dev.braid.operators.plan;

/** What the hash that picks a row's slice is taken over. A <i>block</i> is an IPv4 /16 or an IPv6 /32. */
public enum SliceBy {
    /** The values of its key columns. */
    VALUES,
    /** The block in which its one key, an address or a prefix, begins. */
    ADDRESS,
    /** The same, except that a prefix of several blocks goes to every slice. So a slice has every prefix that contains its addresses. */
    COVERAGE
}
