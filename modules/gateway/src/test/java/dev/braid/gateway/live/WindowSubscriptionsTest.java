package dev.braid.gateway.live;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Loop;
import dev.braid.results.ResultWindow;
import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WindowSubscriptionsTest {
    private static final long FIRST = Windows.of(World.START_MILLIS);

    private record Shown(long atMillis, long window, boolean late) {}

    private record Told(long atMillis, long next, boolean stale, List<String> waitingFor) {}

    private static final class Bench implements WindowSubscriber {
        final World world;
        final List<Shown> shown = new ArrayList<>();
        final List<Told> told = new ArrayList<>();
        Loop loop;
        final MemoryFeed feed;
        final WindowSubscriptions subscriptions;
        Subscription subscription;
        long next;
        long room = Long.MAX_VALUE;
        String ended;

        Bench(long seed) {
            world = new World(seed);
            world.add("gateway", "gateway:1", platform -> loop = platform.loop())
                    .start();
            feed = new MemoryFeed(loop, FIRST);
            subscriptions = new WindowSubscriptions(loop);
        }

        Bench subscribe(long from) {
            next = from;
            subscription = subscriptions.subscribe(feed, from, this);
            return this;
        }

        void addAt(long millisFromStart) {
            world.runFor(ofMillis(Math.max(0, World.START_MILLIS + millisFromStart - world.millis())));
            feed.add("[]");
        }

        @Override
        public boolean ready() {
            return room > 0;
        }

        @Override
        public void window(ResultWindow window, boolean late) {
            room--;
            next = window.window() + 1;
            shown.add(new Shown(world.millis(), window.window(), late));
        }

        @Override
        public void status(boolean stale, List<String> waitingFor) {
            told.add(new Told(world.millis(), next, stale, waitingFor));
        }

        @Override
        public void flush() {}

        @Override
        public void end(String reason, long oldestKept) {
            ended = reason;
        }
    }

    @Property(seed = "1", tries = 100)
    void windowsComeOnceInOrderWithTruthfulFlags(@ForAll long seed) {
        var bench = new Bench(seed).subscribe(FIRST);
        var random = new SplittableRandom(seed);
        bench.feed.readNanos = random.nextBoolean() ? 0 : random.nextLong(900_000_000);
        for (int i = 1; i <= 60; i++) bench.addAt(1000L * i + random.nextInt(random.nextInt(8) == 0 ? 9000 : 600));
        bench.world.runFor(ofSeconds(10));

        assertThat(bench.shown)
                .extracting(Shown::window)
                .isEqualTo(LongStream.range(FIRST, FIRST + 60).boxed().toList());
        assertThat(bench.shown).allMatch(it -> it.late == it.atMillis > Windows.deadlineMillis(it.window));
        assertThat(bench.told).allMatch(it -> it.stale == it.atMillis > Windows.deadlineMillis(it.next));
        for (int i = 1; i < bench.told.size(); i++) {
            Told before = bench.told.get(i - 1);
            assertThat(bench.told.get(i).atMillis - before.atMillis).isLessThan(1000);
            if (!before.stale)
                assertThat(bench.told.get(i).atMillis).isLessThanOrEqualTo(Windows.deadlineMillis(before.next) + 1);
        }
    }

    @Test
    void aNodeThatStandsStillForHalfASecondStillGivesAStatusEachSecond() {
        for (int phase = 0; phase < 1000; phase += 50)
            assertThat(longestSilenceMillis(phase, 500)).as("from %d ms", phase).isLessThanOrEqualTo(1000);
    }

    @Test
    void aSecondWithAWindowTakesThreeWritesAtMost() {
        var bench = new Bench(1).subscribe(FIRST);
        for (int i = 1; i <= 20; i++) bench.addAt(1000L * i + 530);
        bench.world.runFor(ofSeconds(1));
        assertThat(bench.told).hasSizeBetween(40, 3 * 22);
    }

    @Test
    @ExpectedToFail(because = "A process that stands still sends nothing", with = "equal to: 1000L")
    void soDoesOneThatStandsStillForLonger() {
        assertThat(longestSilenceMillis(0, 1500)).isLessThanOrEqualTo(1000);
    }

    private static long longestSilenceMillis(long stallPhaseMillis, long stallMillis) {
        var bench = new Bench(1).subscribe(FIRST);
        for (int i = 1; i <= 3; i++) bench.addAt(1000L * i + 100);
        bench.world.runFor(ofMillis(stallPhaseMillis));
        bench.world.machines().forEach(Machine::pause);
        bench.world.runFor(ofMillis(stallMillis));
        bench.world.machines().forEach(Machine::resume);
        bench.world.runFor(ofSeconds(2));
        long longest = 0;
        for (int i = 1; i < bench.told.size(); i++)
            longest = Math.max(longest, bench.told.get(i).atMillis - bench.told.get(i - 1).atMillis);
        return longest;
    }

    @Test
    void aThousandReplaysTakeTurnsAtTheDiskAndALiveWindowWaitsForNone() {
        var live = new Bench(1);
        for (int window = 0; window < 100; window++) live.feed.add("[]");
        live.subscribe(FIRST + 100);
        live.feed.readNanos = 1_000_000;
        var replays = new ArrayList<Bench>();
        for (int console = 0; console < 1000; console++) {
            replays.add(new Bench(console));
            live.subscriptions.subscribe(live.feed, FIRST, replays.getLast());
        }
        live.world.runFor(ofMillis(10));
        live.feed.add("[]");
        live.world.runFor(ofMillis(2));
        assertThat(live.shown).extracting(Shown::window).containsExactly(FIRST + 100);
        assertThat(replays).filteredOn(replay -> !replay.shown.isEmpty()).hasSizeBetween(1, 100);
        live.world.runFor(ofMillis(5000));
        assertThat(replays).allMatch(replay -> replay.shown.size() == 101);
    }

    @Test
    void aStaleConsoleIsToldWhichSitesItWaitsFor() {
        var bench = new Bench(1).subscribe(FIRST);
        bench.world.runFor(ofMillis(2900));
        assertThat(bench.told).isNotEmpty().allMatch(it -> !it.stale && it.waitingFor.isEmpty());
        bench.world.runFor(ofMillis(102));
        assertThat(bench.told.getLast()).isEqualTo(new Told(World.START_MILLIS + 3001, FIRST, true, List.of("syd")));
    }

    @Test
    void aStalledSubscriberGetsNothingAndLaterCarriesOnLate() {
        var bench = new Bench(1).subscribe(FIRST);
        bench.room = 2;
        for (int i = 1; i <= 200; i++) bench.addAt(1000L * i + 300);
        assertThat(bench.shown).hasSize(2);
        assertThat(bench.told.getLast().atMillis).isLessThan(World.START_MILLIS + 3000);

        bench.room = Long.MAX_VALUE;
        bench.subscription.resume();
        bench.world.runFor(ofMillis(1));
        assertThat(bench.shown).hasSize(200);
        assertThat(bench.shown.stream().filter(Shown::late)).hasSize(196);
        assertThat(bench.told.getLast().stale).isFalse();
    }

    @Test
    void aWindowThatExpiresFirstEndsTheStreamInsteadOfLeavingAGap() {
        var bench = new Bench(1).subscribe(FIRST);
        bench.room = 1;
        for (int i = 1; i <= 20; i++) bench.addAt(1000L * i);
        bench.feed.forgetBefore(FIRST + 10);
        bench.room = 100;
        bench.world.runFor(ofSeconds(1));
        assertThat(bench.shown).hasSize(1);
        assertThat(bench.ended).contains("no longer kept");
        assertThat(bench.subscriptions.size()).isZero();
    }

    @Test
    void aDroppedQueryEndsAfterItsLastWindow() {
        var bench = new Bench(1);
        for (int i = 1; i <= 100; i++) bench.addAt(1000L * i);
        bench.feed.end("it was dropped");
        bench.subscribe(FIRST).world.runFor(ofSeconds(1));
        assertThat(bench.shown).hasSize(100);
        assertThat(bench.ended).isEqualTo("it was dropped");
    }

    @Test
    void noTimerRunsWithoutSubscribers() {
        var bench = new Bench(1).subscribe(FIRST);
        bench.subscription.cancel();
        bench.world.runFor(ofSeconds(1));
        long events = bench.world.eventCount();
        bench.world.runFor(ofSeconds(60));
        assertThat(bench.world.eventCount()).isEqualTo(events);
    }
}
