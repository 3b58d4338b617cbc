package dev.braid.gateway.live;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeWindowsTest {
    private static final int BYTES = 1 << 20;
    private static final int LIMIT = 4 * BYTES;

    private final World world = new World(1);
    private final MemoryFeed feed;
    private final LargeWindows large;
    private Loop loop;

    LargeWindowsTest() {
        world.add("node", "node:1", platform -> loop = platform.loop()).start();
        large = new LargeWindows(loop, loop.heap().room(HeapUse.UNREAD_WINDOWS, 2L * LIMIT));
        feed = new MemoryFeed(loop, 0);
        for (int i = 0; i < 20; i++) feed.add("x".repeat(BYTES));
    }

    @Test
    void historyWaitsForRoomWhichOnlyStalledClientsMustGiveUp() {
        Console slow = new Console(0, true);
        var stalled = new ArrayList<Console>();
        for (int window = 1; window < 4; window++) stalled.add(new Console(window, false));
        Console next = new Console(10, true);
        assertThat(next.served).isFalse();
        assertThat(new Console(19, true).served).as("a live window").isTrue();
        assertThat(new Console(0, true).served).as("a window that is held").isTrue();
        world.runFor(ofSeconds(7));
        assertThat(stalled).allMatch(console -> console.wasReset);
        assertThat(slow.wasReset).isFalse();
        assertThat(next.served).isTrue();
    }

    @Test
    void clientsThatAskTogetherShareOneReadAndAreLeftAloneWhileThereIsRoom() {
        large.release(new Console(0, false));
        feed.readNanos = 1_000_000;
        var consoles = new ArrayList<Console>();
        for (int i = 0; i < 100; i++) consoles.add(new Console(5, false));
        world.runFor(ofMillis(10));
        assertThat(consoles).allMatch(console -> console.served);
        world.runFor(ofSeconds(20));
        assertThat(consoles).noneMatch(console -> console.wasReset);
        assertThat(large.heldBytes()).isEqualTo(BYTES);
    }

    @Test
    void clientsThatTakeLiveWindowsAtATrickleCanNotAddUp() {
        List<Console> consoles = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            feed.add("x".repeat(BYTES));
            consoles.add(new Console(feed.nextWindow() - 1, true));
            world.runFor(ofSeconds(1));
            assertThat(large.heldBytes()).isLessThanOrEqualTo(2 * LIMIT);
        }
        assertThat(consoles.getFirst().wasReset).isTrue();
        assertThat(consoles.getLast().wasReset).isFalse();
    }

    @Test
    void aClientOfManyQueriesLoadsALargeWindowOnlyOnceItHasSentTheLast() {
        var console = new Console(19, true);
        large.release(console);
        var feeds = new ArrayList<MemoryFeed>();
        for (int i = 0; i < 10; i++) feeds.add(onDisk(BYTES, 1_000_000));
        feeds.forEach(each -> console.read(each, 0));
        console.ready = true;
        for (int sent = 1; sent <= 9; sent++) {
            world.runFor(ofMillis(100));
            assertThat(feeds.stream().mapToInt(each -> each.reads).sum()).isEqualTo(sent);
            console.ready = true;
            if (sent == 9) large.closed(console);
            else large.release(console);
        }
        world.runFor(ofSeconds(5));
        assertThat(feeds.getLast().reads).isZero();
    }

    @Test
    void aLoadHoldsUpOnlyOtherLargeLoadsAndNotForLong() {
        new Console(onDisk(BYTES, 60_000_000_000L), 0, true);
        var next = new Console(onDisk(BYTES, 1_000_000), 0, true);
        var small = new Console(onDisk(100, 1_000_000), 0, true);
        assertThat(new Console(19, true).served).as("a window in memory").isTrue();
        world.runFor(ofMillis(100));
        assertThat(small.served).isTrue();
        assertThat(next.served).isFalse();
        world.runFor(ofSeconds(4));
        assertThat(next.served).isTrue();
    }

    private MemoryFeed onDisk(int bytes, long readNanos) {
        var stored = new MemoryFeed(loop, 0);
        stored.add("x".repeat(bytes));
        stored.readNanos = readNanos;
        return stored;
    }

    private final class Console implements LargeWindows.Client {
        boolean ready = true;
        private final boolean trickles;
        boolean served;
        boolean wasReset;

        Console(long window, boolean trickles) {
            this(feed, window, trickles);
        }

        Console(MemoryFeed from, long window, boolean trickles) {
            this.trickles = trickles;
            read(from, window);
        }

        void read(MemoryFeed from, long window) {
            large.read(
                    this,
                    from,
                    window,
                    windows -> {
                        served = large.hold(this, from, windows.getFirst()).window() == window;
                        ready = false;
                    },
                    () -> {});
        }

        @Override
        public boolean ready() {
            return ready;
        }

        @Override
        public int unsentBytes() {
            return BYTES - (trickles ? (int) (world.millis() - World.START_MILLIS) : 0);
        }

        @Override
        public void reset() {
            wasReset = true;
        }
    }
}
