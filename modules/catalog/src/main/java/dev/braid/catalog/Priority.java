package dev.braid.catalog;

import java.util.Locale;

/** How much a query matters when a node is short of memory or time. The least important comes first, and gives way first. */
public enum Priority {
    LOW,
    NORMAL,
    /** The default for the cluster file's queries. It is never stopped for its size. */
    PROTECTED;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
