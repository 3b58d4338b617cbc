package dev.braid.results;

import dev.braid.catalog.Query;
import dev.braid.replica.protocol.HoldUps;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The results that other queries read at this node. */
final class InputFeeds {
    /** One reader's view of one query. */
    final class Feed {
        private final String name;
        private final long reader;
        private final Runnable listener;

        private Feed(String name, long reader, Runnable listener) {
            this.name = name;
            this.reader = reader;
            this.listener = listener;
        }

        /** The first window that has not come. */
        long next() {
            return chain() instanceof VersionChain chain ? chain.nextWindow() : 0;
        }

        long oldestKept() {
            return chain() instanceof VersionChain chain ? chain.oldestKept() : 0;
        }

        HoldUps holdUps() {
            return chain() instanceof VersionChain chain ? chain.holdUps() : HoldUps.UNKNOWN;
        }

        boolean hasLost(long window) {
            return chain() instanceof VersionChain chain && chain.hasLost(window);
        }

        /** As {@link ResultSeries#read}, but with empty windows for a gap. */
        void read(long from, Consumer<List<ResultWindow>> reply, Runnable gone) {
            if (chain() instanceof VersionChain chain) chain.readAsInput(from, reply, gone);
            else gone.run();
        }

        void close() {
            open.remove(this);
        }

        /** A query that was created after the reader only has the name of the one that it read. */
        private @Nullable VersionChain chain() {
            return chains.apply(name) instanceof VersionChain chain && chain.wasCreatedBefore(reader) ? chain : null;
        }
    }

    private final Function<String, @Nullable VersionChain> chains;
    private final Set<Feed> open = new LinkedHashSet<>();

    InputFeeds(Function<String, @Nullable VersionChain> chains) {
        this.chains = chains;
    }

    /** The listener runs whenever the feed may have more. */
    Feed open(Query reader, String name, Runnable listener) {
        var feed = new Feed(name, reader.id(), listener);
        open.add(feed);
        return feed;
    }

    void changed(String name) {
        for (Feed feed : List.copyOf(open)) if (feed.name.equals(name) && open.contains(feed)) feed.listener.run();
    }
}
