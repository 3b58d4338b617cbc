package dev.braid.operators.node;

import java.util.List;

/** What a result's frame must say of the rows that were cut off. */
public interface ResultLimit {
    /** Notes what a producer's {@link #moreRows} said. */
    void leaveOut(List<Long> moreRows);

    /** How many were cut off: one number for all, or those of {@link TenantLimitNode#moreRows}. None if the result is whole. */
    List<Long> moreRows();
}
