package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.RouteChanges;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a live input's rows on, and keeps the agent from vouching for more than it saw. An empty batch says that nothing
 * happened, and an announced route that it hasn't been withdrawn. Neither is known while the feed can't be heard.
 */
final class VouchedInput implements Format.Sink {
    /** Starts and stops the batches that cover time. It may be told the same twice. */
    interface Claims {
        Claims NONE = _ -> {};

        void cover(boolean covering) throws IOException;
    }

    private enum State {
        COVERING,
        GAP,
        ENDED
    }

    private final Format.Sink rows;
    private final Claims claims;
    private final RouteChanges routes;
    private final Consumer<String> log;
    private State state = State.COVERING;

    VouchedInput(Format.Sink rows, Claims claims, RouteChanges routes, Consumer<String> log) {
        this.rows = rows;
        this.claims = claims;
        this.routes = routes;
        this.log = log;
    }

    @Override
    public void row(List<@Nullable Object> values) throws IOException {
        change(0, sink -> sink.row(values));
    }

    @Override
    public synchronized void retraction(List<@Nullable Object> values, long undoneMillis) throws IOException {
        resume();
        rows.retraction(values, undoneMillis);
    }

    /** Rows end a gap, since they show that the feed delivers. */
    @Override
    public synchronized void change(long millis, Format.Change change) throws IOException {
        if (state == State.ENDED) return;
        change.make(values -> {
            resume();
            rows.row(values);
        });
    }

    @Override
    public void feedFails(String message) throws IOException {
        lose();
    }

    synchronized void resume() throws IOException {
        if (state != State.GAP) return;
        claims.cover(true);
        state = State.COVERING;
    }

    /** The feed is silent, but whatever it has sent may still arrive. */
    synchronized void pause() throws IOException {
        if (state != State.COVERING) return;
        claims.cover(false);
        state = State.GAP;
    }

    /** Some of the feed's messages will never arrive, and any route's withdrawal may be among them. */
    synchronized void lose() throws IOException {
        withdrawRoutes();
        pause();
    }

    synchronized void withdrawRoutes() throws IOException {
        if (state == State.ENDED) return;
        long withdrawn = routes.withdrawAll(System.currentTimeMillis(), this);
        if (withdrawn > 0) log.accept("withdrew " + withdrawn + " routes, whose news the agent can't have heard");
    }

    /** The agent is stopping, while its feed goes on. */
    synchronized void end() throws IOException {
        lose();
        state = State.ENDED;
    }
}
