package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Refusal;
import java.util.Map;
import java.util.Set;

/**
 * Where a query's name stands. The catalog alone says so, by its newest version and its handover, so every placer sees the same.
 * Earlier versions may still have windows to give in any of these states.
 */
public enum QueryLife {
    /** Never created, or dropped. */
    ABSENT,
    RUNNING,
    REPLACING,
    /** Its sites are changing. */
    RENEWING,
    DROPPING,
    STOPPING,
    /** It has failed, and keeps its text and tables until it is mended or dropped. */
    STOPPED;

    public enum Event {
        /** A text is given for the name. */
        DECLARE,
        RENEW,
        DROP,
        FAIL,
        /** The console nodes have confirmed the hold, so the end can be fixed. */
        AGREE,
        GIVE_UP
    }

    /** Every transition. A failure leaves the query running if a later text takes over. */
    private Map<Event, Set<QueryLife>> transitions() {
        return switch (this) {
            case ABSENT -> Map.of(Event.DECLARE, Set.of(RUNNING));
            case RUNNING ->
                Map.of(
                        Event.DECLARE, Set.of(REPLACING),
                        Event.RENEW, Set.of(RENEWING),
                        Event.DROP, Set.of(DROPPING),
                        Event.FAIL, Set.of(STOPPING, RUNNING));
            case REPLACING, RENEWING -> Map.of(Event.AGREE, Set.of(RUNNING), Event.GIVE_UP, Set.of(RUNNING));
            case DROPPING -> Map.of(Event.AGREE, Set.of(ABSENT));
            case STOPPING -> Map.of(Event.AGREE, Set.of(STOPPED, RUNNING));
            case STOPPED -> Map.of(Event.DECLARE, Set.of(RUNNING), Event.DROP, Set.of(ABSENT));
        };
    }

    public boolean allows(Event event) {
        return transitions().containsKey(event);
    }

    public static QueryLife of(Draft draft, String name) {
        for (Handover handover : draft.handovers)
            if (handover.name().equals(name))
                return switch (handover.purpose()) {
                    case Handover.Replace _ -> REPLACING;
                    case Handover.Renew _, Handover.Recount _, Handover.Replan _ -> RENEWING;
                    case Handover.Drop _ -> DROPPING;
                    case Handover.Stop _ -> STOPPING;
                };
        for (Query newest : draft.queries.reversed())
            if (newest.name().equals(name))
                return newest.isOpen() ? RUNNING : newest.stoppedBecause() == null ? ABSENT : STOPPED;
        return ABSENT;
    }

    /** The one way to change a query's state. It refuses an event that the state doesn't allow, and checks where the edit led. */
    static void step(Draft draft, String name, Event event, Runnable edit) {
        QueryLife before = of(draft, name);
        Set<QueryLife> next = before.transitions().get(event);
        if (next == null) throw beingChanged(name);
        edit.run();
        if (!next.contains(of(draft, name)))
            throw new IllegalStateException(name + " went from " + before + " to " + of(draft, name) + " by " + event);
    }

    static Refusal beingChanged(String name) {
        return new Refusal(409, name + " is being changed; try again in a few seconds");
    }
}
