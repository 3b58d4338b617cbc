package dev.braid.lab.record;

/** What a run is held to. A slow machine alone can break those that depend on speed. */
public enum Promise {
    EXACT("every window equals the oracle's", false),
    SITES("windows leave out only the sites that the scenario names", false),
    NO_GAP("every window arrives, in order", false),
    NO_REPEAT("no window arrives twice", false),
    NO_FALSE_ALARM("late and stale never come before the deadline", false),
    RECEIPT("every batch gets a true receipt, and the same one again", false),
    SAVED("every acknowledged batch is exported once, as sent", false),
    EXPORT("every export is answered", false),
    NODES("nodes get ready, and never exit by themselves", false),
    STEPS("the scenario's steps do what it expects", false),
    HEAP("no live heap grows past the limit", false),
    EVIDENCE("the run saw enough to judge", false),
    PROMPT_FLAGS("late and stale are shown when due, with a status each second", true),
    NO_LATE_ROWS("a source that keeps sending is never given up on", true),
    ON_TIME("enough windows meet the deadline", true),
    REPLICAS_STAY("while a site is left out, no replica of another region's stage is replaced", true),
    LIMITS("each phase's figures are within its limits", true);

    private final String wording;
    private final boolean dependsOnSpeed;

    Promise(String wording, boolean dependsOnSpeed) {
        this.wording = wording;
        this.dependsOnSpeed = dependsOnSpeed;
    }

    public String wording() {
        return wording;
    }

    public boolean dependsOnSpeed() {
        return dependsOnSpeed;
    }
}
