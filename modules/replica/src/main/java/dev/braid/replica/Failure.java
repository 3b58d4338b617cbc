package dev.braid.replica;

import dev.braid.catalog.Query;

/**
 * Why a node doesn't run some work that it should.
 *
 * @param causeWindow the window whose own input makes the stage fail on any node, or {@link Query#OPEN} if another node might get past it
 */
public record Failure(Kind kind, String reason, long causeWindow) {

    /** Sent by ordinal. */
    public enum Kind {
        /** Running it again would fail again, so its query must stop. */
        BROKEN,
        /** It has passed one of the engine's limits on size. Its query must stop unless the stage is split. */
        OVER_LIMIT,
        /** It is paused until there is room, which a split may make. */
        SHORT_OF_MEMORY,
        /** It is paused while more important work needs the processors. */
        SHORT_OF_CPU,
        /** It is paused until its turn among the {@link Suspects}. */
        SUSPECTED
    }

    public Failure(Kind kind, String reason) {
        this(kind, reason, Query.OPEN);
    }

    public static Failure broken(String reason) {
        return new Failure(Kind.BROKEN, reason);
    }

    public boolean isPause() {
        return kind == Kind.SHORT_OF_MEMORY || kind == Kind.SHORT_OF_CPU || kind == Kind.SUSPECTED;
    }

    /** Whether more slices might cure it. */
    public boolean isOfSize() {
        return kind == Kind.OVER_LIMIT || kind == Kind.SHORT_OF_MEMORY;
    }

    /** Ends the reason of a pause that says nothing of the stage's size. */
    public static final String BESIDE_A_BATCH = " beside a large batch";

    public boolean isForABatch() {
        return reason.endsWith(BESIDE_A_BATCH);
    }
}
