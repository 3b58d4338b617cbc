package dev.braid.operators.node;

import java.util.List;

/** What a result's frame must say of the rows that were cut off. */
public interface ResultLimit {
    /** Notes rows that a producer has already cut off. */
    void count(long rows);

    /** How many were cut off: one number for each tenant, or one for all. None if the result is whole. */
    List<Long> moreRows();
}
