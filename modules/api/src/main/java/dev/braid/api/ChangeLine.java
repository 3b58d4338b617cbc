package dev.braid.api;

import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Changes begin in the order in which they reach the node that makes them. One that another node has passed on keeps its place only if that
 * node then says that its client still waits. So whatever a client sends after hanging up comes later, wherever the first was held up.
 */
final class ChangeLine {
    /** For so long a change waits behind one whose node says nothing. That one comes again, if it is still wanted. */
    private static final long PATIENCE_NANOS = Seconds.nanos(1);

    private static final long FORGET_NANOS = Seconds.nanos(30);

    private static final class Place {
        final Runnable change;
        final long ticket;
        Loop.Timer timer = () -> {};
        boolean isWanted;

        Place(Runnable change, long ticket) {
            this.ticket = ticket;
            this.change = change;
        }
    }

    private final Loop loop;
    private final SequencedMap<Long, Place> places = new LinkedHashMap<>();

    ChangeLine(Loop loop) {
        this.loop = loop;
    }

    /** For a change that needs no word from another node. */
    void add(Runnable change) {
        if (places.isEmpty()) change.run();
        else {
            long id = loop.random().nextLong();
            addInDoubt(id, change);
            settle(id, true);
        }
    }

    /** Gives the ticket that an answer must name, since one to an earlier question proves nothing. */
    long addInDoubt(long id, Runnable change) {
        if (places.get(id) instanceof Place known) return known.ticket;
        var place = new Place(change, loop.random().nextLong());
        places.put(id, place);
        place.timer = loop.schedule(FORGET_NANOS, () -> settle(id, false));
        return place.ticket;
    }

    void hear(long id, long ticket, boolean isWanted) {
        if (places.get(id) instanceof Place place && place.ticket == ticket) settle(id, isWanted);
    }

    private void settle(long id, boolean isWanted) {
        if (!(places.get(id) instanceof Place place) || place.isWanted) return;
        place.timer.cancel();
        place.isWanted = isWanted;
        if (isWanted) place.timer = loop.schedule(PATIENCE_NANOS, () -> passOthers(id));
        else places.remove(id);
        while (!places.isEmpty() && places.firstEntry().getValue().isWanted) {
            Place first = places.pollFirstEntry().getValue();
            first.timer.cancel();
            first.change.run();
        }
    }

    private void passOthers(long id) {
        while (places.containsKey(id)) settle(places.firstEntry().getKey(), false);
    }
}
