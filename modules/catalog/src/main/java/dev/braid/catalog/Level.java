package dev.braid.catalog;

/**
 * What every node of the cluster understands. While nodes are upgraded one by one, an older placer would drop the fields
 * that it doesn't know, and older peers can't read new messages. So those wait for the placer to raise the level, which
 * it does once all nodes run this release. From then on, older nodes are refused.
 *
 * @param fromWindow a window that had not begun when the level was raised, for rules that all nodes must change at the
 *     same point in the data. It is 0 in a cluster that was formed at this level.
 */
public record Level(int number, long fromWindow) {
    public static final int NEWEST = 1;

    /** That of 0.3 and earlier releases, which store none. */
    public static final Level OLDEST = new Level(0, Long.MAX_VALUE);

    public static final Level OF_NEW_CLUSTER = new Level(NEWEST, 0);
}
