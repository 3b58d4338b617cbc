package dev.braid.overlay.stream;

import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.FrameStreams.Outlet;
import dev.braid.overlay.FrameStreams.Publisher;
import dev.braid.overlay.FrameStreams.Source;
import dev.braid.overlay.StreamKey;
import dev.braid.overlay.coding.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One stream at a sender. It wants from the source what any subscriber wants and the budget has room for, and keeps each
 * answer until no subscriber wants it.
 */
final class Publication {
    private static final class Wanted {
        @Nullable
        OfferedFrame frame;

        /** Its subscribers' transfers hold it, so it counts until the frame comes. */
        @Nullable
        OfferedFrame guess;

        int guesses;
        boolean gone;

        int bytes() {
            OfferedFrame held = frame == null ? guess : frame;
            return held == null ? 0 : held.bytes().length;
        }

        @Nullable
        OfferedFrame guessOf(byte[] bytes) {
            return guess != null && Arrays.equals(guess.bytes(), bytes) ? guess : null;
        }
    }

    final StreamKey key;
    private final SendBudget budget;
    private final Runnable withdrawn;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final TreeMap<Long, Wanted> wanted = new TreeMap<>();
    private @Nullable Source source;
    private @Nullable Outlet outlet;
    private long heldBytes;

    Publication(StreamKey key, SendBudget budget, Runnable withdrawn) {
        this.key = key;
        this.budget = budget;
        this.withdrawn = withdrawn;
    }

    boolean isOpen() {
        return source != null;
    }

    boolean isFetch() {
        return source != null && source.isFetch();
    }

    void open(Publisher publisher) {
        Outlet opened = new Answers();
        outlet = opened;
        Source found = publisher.open(key, opened);
        if (!opened.equals(outlet)) return;
        source = found;
        if (found == null) outlet = null;
        else for (Subscriber subscriber : subscribers) changed(subscriber);
    }

    void add(Subscriber subscriber) {
        subscribers.add(subscriber);
    }

    /** Returns whether that was the last subscriber. */
    boolean remove(Subscriber subscriber) {
        subscriber.close();
        subscribers.remove(subscriber);
        dropUnwanted();
        if (!subscribers.isEmpty()) return false;
        outlet = null;
        if (source != null) source.close();
        return true;
    }

    void changed(Subscriber subscriber) {
        dropUnwanted();
        if (source != null && source.isPreparing()) subscriber.preparing();
        for (long window = subscriber.firstWanted(); source != null && subscriber.wants(window); window++) {
            Wanted entry = wanted.get(window);
            if (entry == null) {
                if (!mayAskFor(window)) continue;
                wanted.put(window, new Wanted());
                source.want(window);
            } else if (entry.frame != null) subscriber.offer(entry.frame);
            else if (entry.gone) subscriber.gone(window);
        }
    }

    private void dropUnwanted() {
        for (Long window : new ArrayList<>(wanted.keySet())) {
            Wanted entry = wanted.get(window);
            if (entry == null || (anyoneWants(window) && (entry.frame != null || entry.gone || mayAskFor(window))))
                continue;
            wanted.remove(window);
            hold(-entry.bytes());
            if (source != null) source.unwant(window);
        }
    }

    /** What has no room now is asked for when a subscriber next moves on, or repeats its demand. */
    private boolean mayAskFor(long window) {
        if (budget.hasRoom(heldBytes)) return true;
        for (Subscriber subscriber : subscribers) if (subscriber.wantsNext(window)) return true;
        return false;
    }

    private void hold(long bytes) {
        heldBytes += bytes;
        budget.add(bytes);
    }

    private boolean anyoneWants(long window) {
        for (Subscriber subscriber : subscribers) if (subscriber.wants(window)) return true;
        return false;
    }

    private final class Answers implements Outlet {
        @Override
        public void offer(long window, byte[] bytes) {
            Wanted entry = unanswered(window);
            if (entry == null) return;
            OfferedFrame frame =
                    entry.guessOf(bytes) instanceof OfferedFrame guess ? guess : OfferedFrame.of(window, bytes);
            hold(bytes.length - entry.bytes());
            entry.frame = frame;
            entry.guess = null;
            for (Subscriber subscriber : subscribers) {
                if (entry.gone) subscriber.forgetGone();
                subscriber.offer(frame);
            }
            if (!budget.hasRoom(heldBytes)) dropUnwanted();
        }

        @Override
        public void guess(long window, byte[] bytes) {
            Wanted entry = unanswered(window);
            if (entry == null || entry.guesses == FrameStreams.MOST_GUESSES || entry.guessOf(bytes) != null) return;
            if (bytes.length > Layout.MAX_FRAME_BYTES || !budget.hasRoom(heldBytes + bytes.length)) return;
            OfferedFrame guess = OfferedFrame.of(window, bytes);
            hold(bytes.length - entry.bytes());
            entry.guess = guess;
            entry.guesses++;
            for (Subscriber subscriber : subscribers) subscriber.guess(guess);
        }

        @Override
        public boolean needed(long window) {
            for (Subscriber subscriber : subscribers)
                if (subscriber.wants(window) && subscriber.awaits(window)) return true;
            return false;
        }

        @Override
        public void gone(long window) {
            Wanted entry = unanswered(window);
            if (entry == null) return;
            entry.gone = true;
            for (Subscriber subscriber : subscribers) subscriber.gone(window);
        }

        @Override
        public void close() {
            if (!equals(outlet)) return;
            outlet = null;
            source = null;
            wanted.clear();
            hold(-heldBytes);
            subscribers.forEach(Subscriber::forgetGone);
            withdrawn.run();
        }

        private @Nullable Wanted unanswered(long window) {
            Wanted entry = equals(outlet) ? wanted.get(window) : null;
            return entry == null || entry.frame != null ? null : entry;
        }
    }
}
