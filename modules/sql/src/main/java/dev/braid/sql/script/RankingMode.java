package dev.braid.sql.script;

/** Whether a top N over groups that span regions finds its winners before their other columns travel. */
public enum RankingMode {
    /** If the query allows it, and where it can be told, only in regions and windows with many groups. */
    AUTO,
    /** If the query allows it. */
    ALWAYS,
    OFF
}
