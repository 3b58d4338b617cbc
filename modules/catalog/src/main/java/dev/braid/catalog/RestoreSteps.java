package dev.braid.catalog;

/**
 * A backup with rows is restored in three steps: without its queries, then its rows, and then whole. These name what the last step is told of the
 * earlier ones, as fields of the backup.
 */
public final class RestoreSteps {
    /** The names that the first step has restored, as in its answer. */
    public static final String RESTORED = "restored";

    /** The first window that sees all the rows. */
    public static final String FILLED_FROM = "from_window";

    private RestoreSteps() {}
}
