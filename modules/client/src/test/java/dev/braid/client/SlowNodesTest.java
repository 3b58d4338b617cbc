package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.braid.client.SendSchedule.HeadsUp;
import dev.braid.client.SendSchedule.Offer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sixty sources that send four batches a second, to nodes that each take a time of their own. */
class SlowNodesTest {
    private static final int SOURCES = 60, BATCH_MILLIS = 250;

    private final Map<String, Long> nodeMillis = new HashMap<>(Map.of("a", 30L, "b", 30L, "c", 30L));
    private final List<Source> sources =
            IntStream.range(0, SOURCES).mapToObj(Source::new).toList();
    private final Map<String, Integer> requests = new TreeMap<>();
    private long now;
    private long worstMillis;
    private int mostAskedMillis;

    @ParameterizedTest
    @ValueSource(longs = {200, 420, 1500, 2900})
    void oneSlowNodeIsLeftAndItsSourcesAreShared(long millis) {
        run(5);
        nodeMillis.put("a", millis);
        run(2);
        assertThat(worstMillis).isLessThan(100);
        assertThat(mostAskedMillis).isLessThanOrEqualTo(500);
        run(20);
        run(20);
        assertThat(worstMillis).isLessThan(50);
        assertThat(requests.get("a")).isLessThan(SOURCES);
        assertThat(requests.get("b")).isCloseTo(requests.get("c"), withinPercentage(40));

        nodeMillis.put("a", 30L);
        run(25);
        run(1);
        assertThat(requests.get("a")).isGreaterThan(SOURCES);
    }

    /** Its receipts never come late enough for a hedge. */
    @Test
    void soIsOneThatSlowsDownLittleByLittle() {
        for (long millis = 30; millis < 350; millis += 10) {
            nodeMillis.put("a", millis);
            run(1);
        }
        run(10);
        assertThat(worstMillis).isLessThan(50);
    }

    @Test
    void oneQuickReceiptBringsNoSourceBackToANodeThatStutters() {
        run(5);
        nodeMillis.put("a", 400L);
        run(1);
        for (int turn = 0; turn < 60; turn++) {
            nodeMillis.put("a", 30L);
            for (long end = now + 500; now < end; now += 10) sources.forEach(Source::step);
            nodeMillis.put("a", 400L);
            run(1);
            assertThat(worstMillis).isLessThan(50);
        }
    }

    @Test
    void aBusySiteKeepsItsBatchesFromANodeThatIsSlowerStill() {
        run(5);
        nodeMillis.putAll(Map.of("a", 2900L, "b", 500L, "c", 500L));
        run(10);
        run(60);
        assertThat(mostAskedMillis).isEqualTo(2500);
        assertThat(worstMillis).isLessThan(1400);
        assertThat(requests.getOrDefault("a", 0)).isLessThan(requests.get("b") / 10);
    }

    @Test
    void aSiteThatIsSlowThroughoutGetsFewCopies() {
        run(5);
        for (long millis : new long[] {150, 700}) {
            nodeMillis.replaceAll((_, _) -> millis);
            run(5);
            run(60);
            assertThat(requests.values().stream().mapToInt(count -> count).sum())
                    .isLessThan(SOURCES * 60 * 4 * 105 / 100);
            assertThat(requests.values()).allMatch(count -> count > SOURCES * 60 * 4 / 6);
        }
    }

    private void run(int seconds) {
        requests.clear();
        worstMillis = mostAskedMillis = 0;
        for (long end = now + 1000L * seconds; now < end; now += 10) sources.forEach(Source::step);
    }

    private record Request(Offer<String, Long> offer, long answerMillis) {}

    private final class Source {
        private final SendSchedule<String, Long> schedule;
        private final List<Request> open = new ArrayList<>();
        private final List<Long> unsaved = new ArrayList<>();

        Source(int number) {
            schedule = new SendSchedule<>(List.of("a", "b", "c"), 4, 50, 500, new SplittableRandom(number));
        }

        void step() {
            for (Request request : List.copyOf(open)) {
                if (request.answerMillis > now) continue;
                open.remove(request);
                schedule.saved(request.offer, now);
                Long batch = request.offer.batch();
                if (unsaved.remove(batch)) worstMillis = Math.max(worstMillis, now - batch);
            }
            if (now % BATCH_MILLIS == 0 && unsaved.add(now)) schedule.add(now, now - BATCH_MILLIS, now, 0);
            while (schedule.next(now) instanceof Offer<String, Long> offer) {
                requests.merge(offer.node(), 1, Integer::sum);
                open.add(new Request(offer, now + nodeMillis.get(offer.node())));
            }
            if (schedule.headsUp(now, now) instanceof HeadsUp<String> headsUp)
                mostAskedMillis = Math.max(mostAskedMillis, headsUp.failoverMillis());
        }
    }
}
