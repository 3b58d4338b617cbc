package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.SendSchedule.HeadsUp;
import dev.braid.client.SendSchedule.Offer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

class HeadsUpTest {
    private static final List<String> NODES = List.of("a", "b", "c");
    private static final long FROZEN = -1;

    /** A source that wakes only when its schedule asks, a batch is made or a reply comes. */
    private static final class Source {
        record Reply(long at, Offer<String, Long> offer, boolean saved) {}

        record Told(long at, HeadsUp<String> headsUp) {}

        final SendSchedule<String, Long> schedule;
        final PriorityQueue<Reply> replies = new PriorityQueue<>(Comparator.comparingLong(Reply::at));
        final List<Told> told = new ArrayList<>();
        final TreeMap<Long, Long> savedAt = new TreeMap<>();
        final Map<Long, List<Offer<String, Long>>> offers = new HashMap<>();
        final long span;
        long now = 100_000;
        long nextUntil;
        long clockError;

        Source(long span, long phase, long seed) {
            schedule = new SendSchedule<>(NODES, 4, 50, 500, new SplittableRandom(seed));
            this.span = span;
            nextUntil = now + phase;
        }

        Source run(long millis, ToLongFunction<String> receiptMillis) {
            for (long end = now + millis; now < end; now++) {
                boolean woken = now >= schedule.wakeMillis();
                if (now == nextUntil) {
                    schedule.add(now, now - span + clockError, now + clockError, 300);
                    nextUntil += span;
                    woken = true;
                }
                for (; !replies.isEmpty() && replies.peek().at() <= now; woken = true) answer(replies.remove());
                if (!woken) continue;
                while (schedule.next(now) instanceof Offer<String, Long> offer) {
                    offers.computeIfAbsent(offer.batch(), _ -> new ArrayList<>())
                            .add(offer);
                    long takes = receiptMillis.applyAsLong(offer.node());
                    replies.add(new Reply(now + (takes == FROZEN ? 3000 : takes), offer, takes != FROZEN));
                }
                if (schedule.headsUp(now, now + clockError) instanceof HeadsUp<String> headsUp)
                    told.add(new Told(now, headsUp));
                assertThat(schedule.wakeMillis()).isGreaterThan(now);
            }
            return this;
        }

        private void answer(Reply reply) {
            if (reply.saved()) {
                schedule.saved(reply.offer(), now);
                savedAt.putIfAbsent(reply.offer().batch(), now);
            } else schedule.failed(reply.offer(), now, false, 0);
        }
    }

    @Test
    void aCalmSiteIsToldNothingAndEveryBatchDeclaresZero() {
        var source = new Source(250, 130, 1).run(20_000, _ -> 60);
        assertThat(source.told).isEmpty();
        assertThat(source.offers.values())
                .hasSize(80)
                .allSatisfy(offers -> assertThat(offers).allMatch(offer -> offer.failoverMillis() == 0));
    }

    @Test
    void aSlowSiteIsToldOnceAWindowAndGetsNoBatchTwice() {
        var source = new Source(250, 130, 1).run(5000, _ -> 900);
        source.told.clear();
        source.offers.clear();
        source.run(20_000, _ -> 900);
        assertThat(source.told).hasSize(20).allSatisfy(told -> {
            assertThat(told.headsUp().failoverMillis()).isEqualTo(2500);
            assertThat(told.headsUp().nodes()).hasSize(2);
            assertThat(told.at() - told.headsUp().until())
                    .as("it comes with the window's last batch, so a source that dies sooner has asked for nothing")
                    .isEqualTo(130);
        });
        assertThat(source.offers.values()).allMatch(offers -> offers.size() == 1);
    }

    @Test
    void aClockThatIsSetBackStillGivesHeadsUps() {
        var source = new Source(250, 0, 1);
        source.clockError = 3_600_000;
        source.run(3000, _ -> 200).run(3010, _ -> 5);
        source.clockError = 0;
        source.told.clear();
        assertThat(source.run(5000, _ -> 200).told).hasSizeBetween(4, 6);
    }

    /**
     * The site's side of the contract: it waits a grace of 500 ms from the window's end, or from half a grace before the
     * missing batch was due, and what a heads-up has asked for by then.
     */
    @Test
    void everyBatchReachesASoundNodeWithinTheTimeThatWasAskedFor() {
        int needed = 0;
        for (int seed = 0; seed < 300; seed++) {
            var random = new SplittableRandom(seed);
            long span = List.of(100L, 250L, 250L, 500L, 1000L).get(random.nextInt(5));
            var source = new Source(span, random.nextLong(span), seed);
            long usual = random.nextLong(1, random.nextBoolean() ? 80 : Math.min(1200, 3 * span));
            source.run(random.nextLong(3000, 9000), _ -> random.nextLong(1, usual + 1));
            String frozen = NODES.get(random.nextInt(3));
            long frozeAt = source.now;
            source.run(20_000, node -> node.equals(frozen) ? FROZEN : random.nextLong(1, usual + 1));
            for (long until : source.savedAt.tailMap(frozeAt).keySet()) {
                long arrived = source.offers.get(until).stream()
                        .filter(offer -> !offer.node().equals(frozen))
                        .findFirst()
                        .orElseThrow()
                        .atMillis();
                long windowEnd = (until - span) / 1000 * 1000 + 1000;
                long graceEnd = Math.max(windowEnd, until - 250) + 500;
                long deadline = graceEnd;
                for (Source.Told told : source.told)
                    if (told.headsUp().until() >= windowEnd && told.at() + 100 < deadline)
                        deadline = Math.max(deadline, graceEnd + told.headsUp().failoverMillis());
                assertThat(arrived).as("seed %d, batch %d", seed, until).isLessThan(deadline);
                if (arrived >= graceEnd) needed++;
            }
        }
        assertThat(needed).as("batches that only a heads-up saved").isGreaterThan(10);
    }
}
