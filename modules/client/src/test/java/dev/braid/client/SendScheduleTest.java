package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.SendSchedule.Offer;
import dev.braid.testing.ExpectedToFail;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendScheduleTest {
    private final SendSchedule<String, Integer> schedule =
            new SendSchedule<>(List.of("a", "b", "c"), 4, 50, 500, new SplittableRandom(1));
    private long now;
    private int made;

    private List<Offer<String, Integer>> due() {
        var offers = new ArrayList<Offer<String, Integer>>();
        while (schedule.next(now) instanceof Offer<String, Integer> offer) offers.add(offer);
        return offers;
    }

    private List<Offer<String, Integer>> addBatch() {
        schedule.add(made, made++, 0, 0);
        return due();
    }

    /** Returns the node that answered. */
    private String receiptsTake(long millis, int count) {
        String node = "";
        for (int i = 0; i < count; i++) {
            Offer<String, Integer> offer = addBatch().getFirst();
            now += millis;
            schedule.saved(offer, now);
            node = offer.node();
        }
        return node;
    }

    private long hedgeDelay() {
        Offer<String, Integer> offer = addBatch().getFirst();
        now = schedule.wakeMillis();
        assertThat(due()).singleElement().matches(hedge -> !hedge.node().equals(offer.node()));
        assertThat(schedule.wakeMillis()).isEqualTo(SendSchedule.NEVER);
        schedule.remove(offer.batch());
        return now - offer.atMillis();
    }

    @Test
    void aNodeThatFindsOneBatchExpiredGetsTheNextAtOnceButNotThatOne() {
        for (int batch = 0; batch < 100; batch++) {
            Offer<String, Integer> first = addBatch().getFirst();
            schedule.declined(first);
            Offer<String, Integer> second = due().getFirst();
            assertThat(second.node()).isNotEqualTo(first.node());
            schedule.declined(second);
            schedule.remove(second.batch());
        }
    }

    @Test
    void aNodeThatHasDeclinedIsAskedAgainWhileTheOthersFail() {
        Offer<String, Integer> first = addBatch().getFirst();
        schedule.declined(first);
        var asked = new ArrayList<String>();
        for (int turn = 0; turn < 3; turn++) {
            Offer<String, Integer> next = due().getFirst();
            asked.add(next.node());
            schedule.failed(next, now, false, 0);
        }
        assertThat(asked).contains(first.node());
    }

    @Test
    void oneBadNodeBehindAProxyPausesNothingButAnOutageDoes() {
        var proxy = new SendSchedule<String, Integer>(List.of("proxy"), 4, 50, 500, new SplittableRandom(1));
        for (int batch = 0; batch < 10; batch++) {
            proxy.add(batch, batch, 0, 0);
            if (batch > 0) proxy.failed(proxy.next(0), 0, false, 1000);
            assertThat(proxy.next(0)).isNotNull().satisfies(offer -> proxy.saved(offer, 0));
        }
        proxy.add(10, 10, 0, 0);
        int tries = 0;
        for (; tries < 100 && proxy.next(0) instanceof Offer<String, Integer> offer; tries++)
            proxy.failed(offer, 0, false, 1000);
        assertThat(tries).isLessThan(10);
        assertThat(proxy.wakeMillis()).isGreaterThanOrEqualTo(1000);
    }

    @Test
    void aSingleAddressGetsAHedgeOnlyOnceALikeBatchHasOvertaken() {
        var proxy = new SendSchedule<String, Integer>(List.of("proxy"), 4, 50, 500, new SplittableRandom(1));
        proxy.add(0, 0, 0, 3000);
        proxy.next(0);
        assertThat(proxy.next(500)).as("the link may be narrow").isNull();
        proxy.add(1, 1, 0, 100);
        proxy.saved(proxy.next(500), 510);
        assertThat(proxy.next(750))
                .as("a small batch passes on a narrow link too")
                .isNull();
        proxy.add(2, 2, 0, 2500);
        proxy.saved(proxy.next(750), 760);
        assertThat(proxy.next(760)).isNotNull().returns(0, Offer::batch);
    }

    @Test
    void aProxyThatKeepsPickingAFrozenNodeHoldsNoBatchForLong() {
        var proxy = new SendSchedule<String, Long>(List.of("proxy"), 4, 50, 500, new SplittableRandom(1));
        var picks = new SplittableRandom(2);
        var unsaved = new TreeSet<Long>();
        for (; now < 300_000; now += 10) {
            if (now % 250 == 0 && unsaved.add(now)) proxy.add(now, now, 0, 300);
            while (proxy.next(now) instanceof Offer<String, Long> offer)
                if (now < 1000 || picks.nextInt(3) > 0) {
                    proxy.saved(offer, now);
                    unsaved.remove(offer.batch());
                }
            assertThat(unsaved.headSet(now - 1200)).as("held batches").isEmpty();
        }
    }

    @Test
    @ExpectedToFail(
            because =
                    "With such slow receipts, it can't tell a silent node from a full link until a later batch passes",
            with = "held batches")
    void norDoesOneThatIsFarAway() {
        var proxy = new SendSchedule<String, Long>(List.of("proxy"), 4, 50, 500, new SplittableRandom(1));
        var picks = new SplittableRandom(2);
        var unsaved = new TreeSet<Long>();
        var answered = new ArrayDeque<Offer<String, Long>>();
        for (; now < 300_000; now += 10) {
            if (now % 250 == 0 && unsaved.add(now)) proxy.add(now, now, 0, 300);
            while (!answered.isEmpty() && now - answered.peek().atMillis() >= 150) {
                unsaved.remove(answered.peek().batch());
                proxy.saved(answered.remove(), now);
            }
            while (proxy.next(now) instanceof Offer<String, Long> offer)
                if (now < 1000 || picks.nextInt(3) > 0) answered.add(offer);
            assertThat(unsaved.headSet(now - 2000)).as("held batches").isEmpty();
        }
    }

    @Test
    void aSilentProxyGetsFewCopies() {
        var proxy = new SendSchedule<String, Long>(List.of("proxy"), 4, 50, 500, new SplittableRandom(1));
        proxy.add(-1L, -1, 0, 300);
        proxy.saved(proxy.next(0), 0);
        int requests = 0;
        for (; now < 3000; now += 10) {
            if (now % 250 == 0) proxy.add(now, now, 0, 300);
            while (proxy.next(now) != null) requests++;
        }
        assertThat(requests).as("a sound one gets 12").isLessThanOrEqualTo(13);
    }

    @Test
    void slowReceiptsPutNoMoreLargeBatchesOnALinkThatMayBeNarrow() {
        receiptsTake(900, 40);
        for (int batch = 0; batch < 20; batch++) schedule.add(made, made++, 0, 3000);
        assertThat(due()).hasSize(4);
    }

    @Test
    void aSourceKeepsUpThoughReceiptsTakeTwoSeconds() {
        var open = new ArrayDeque<Offer<String, Integer>>();
        int newestSaved = 0;
        for (; now < 120_000; now += 50) {
            if (now % 250 == 0) schedule.add(made++, now, 0, 200);
            open.addAll(due());
            while (!open.isEmpty() && now - open.peek().atMillis() >= 2000) {
                newestSaved = Math.max(newestSaved, open.peek().batch());
                schedule.saved(open.remove(), now);
            }
        }
        assertThat(made - newestSaved).isLessThan(12);
    }

    @Test
    void hedgesFollowRecentReceiptTimesUpToTheDeclaredTime() {
        receiptsTake(5, 40);
        assertThat(hedgeDelay()).isEqualTo(50);
        receiptsTake(200, 40);
        assertThat(hedgeDelay()).isBetween(200L, 250L);
        receiptsTake(3000, 1);
        assertThat(hedgeDelay()).as("a busy site's heads-ups ask for 2,500").isEqualTo(2000);
        receiptsTake(5, 16);
        assertThat(hedgeDelay()).isLessThanOrEqualTo(400);
    }

    @Test
    void aBacklogAfterAnOutageGoesToEveryNodeAndOnlyOnce() {
        for (var offers = addBatch(); !offers.isEmpty(); offers = due())
            schedule.failed(offers.getFirst(), now, false, 0);
        for (; made < 100; made++) schedule.add(made, made, 0, 0);
        now += 1000;
        var open = new ArrayList<Offer<String, Integer>>();
        var asked = new ArrayList<String>();
        for (; !schedule.isEmpty(); now += 10) {
            while (!open.isEmpty() && now - open.getFirst().atMillis() >= 700) schedule.saved(open.removeFirst(), now);
            for (var offer : due()) {
                open.add(offer);
                asked.add(offer.node());
            }
        }
        assertThat(asked).hasSizeLessThanOrEqualTo(108);
        for (String node : schedule.nodes())
            assertThat(asked).filteredOn(node::equals).hasSizeGreaterThan(20);
    }

    @Test
    void earlyHedgesRunOutAndThePromisedOneStillComes() {
        receiptsTake(5, 40);
        for (int i = 0; i < 4; i++) assertThat(hedgeDelay()).isEqualTo(50);
        assertThat(hedgeDelay()).isEqualTo(400);
        receiptsTake(5, 11);
        assertThat(hedgeDelay()).isEqualTo(50);
    }

    @Test
    void afterRefusalsItWaitsAsToldAndSendsTheOldestBatchAlone() {
        for (int i = 0; i < 3; i++) schedule.add(2 - i, 2 - i, 0, 0);
        int requests = 0;
        for (var offers = due(); !offers.isEmpty(); offers = due())
            for (var offer : offers) {
                schedule.failed(offer, now, true, 2000);
                requests++;
            }
        assertThat(requests).isEqualTo(3 + 2);
        assertThat(schedule.wakeMillis()).isBetween(2000L, 2200L);
        now = schedule.wakeMillis();
        assertThat(due().getFirst().batch()).isZero();
    }

    @Test
    void aSourceLeavesAFailedNodeAtOnceAndReturnsWhenItAnswersASpareCopy() {
        String home = receiptsTake(5, 10);
        schedule.failed(addBatch().getFirst(), now, false, 0);
        schedule.saved(due().getFirst(), now);
        assertThat(receiptsTake(5, 10)).isNotEqualTo(home);
        now += 15_000;
        var copies = addBatch();
        assertThat(copies).hasSize(2);
        copies.forEach(copy -> schedule.saved(copy, now + 5));
        assertThat(receiptsTake(5, 1)).isEqualTo(home);
    }

    @Test
    void itMovesToTheTrioThatAReceiptNames() {
        receiptsTake(5, 1);
        schedule.use(List.of("d", "e", "f"));
        assertThat(receiptsTake(5, 1)).isIn("d", "e", "f");
    }

    /**
     * Sends a backlog, four batches at a time, over a link that its requests share equally. The last 64 kB of a request that
     * timed out still leave its socket. Returns how long that took.
     */
    private long catchUp(int batches, int bytes, double bytesPerMilli, int roundTripMillis) {
        final class Upload {
            final Offer<String, Integer> offer;
            double left = bytes;
            long sentAt;
            boolean ended;

            Upload(Offer<String, Integer> offer) {
                this.offer = offer;
            }
        }
        var uploads = new ArrayList<Upload>();
        var saved = new HashSet<Integer>();
        for (; saved.size() < batches && now < 1_000_000; now += 10) {
            for (; made < Math.min(batches, saved.size() + 4); made++) schedule.add(made, made, 0, bytes);
            for (var offer : due()) uploads.add(new Upload(offer));
            var sending = uploads.stream().filter(upload -> upload.left > 0).toList();
            for (Upload upload : sending) {
                upload.left -= 10 * bytesPerMilli / sending.size();
                upload.sentAt = now;
            }
            for (Upload upload : uploads) {
                if (upload.ended) continue;
                if (upload.left <= 0 && now >= upload.sentAt + roundTripMillis) {
                    schedule.saved(upload.offer, now);
                    saved.add(upload.offer.batch());
                    upload.ended = true;
                } else if (now >= upload.offer.atMillis() + upload.offer.patienceMillis()) {
                    timeOut(upload.offer);
                    upload.left = Math.min(upload.left, 64_000);
                    upload.ended = true;
                }
            }
        }
        return now;
    }

    private void timeOut(Offer<String, Integer> offer) {
        schedule.tookTooLong(offer);
        schedule.failed(offer, now, false, 0);
    }

    @ParameterizedTest
    @CsvSource({"370000, 125", "8000000, 125", "4000000, 2500", "100000, 125", "40000, 16", "12000, 8"})
    void aBacklogGetsMostOfANarrowLink(int bytes, int bytesPerMilli) {
        long sentBeforeAnyTimeout = 8L * Math.min(bytes, 64_000);
        assertThat(catchUp(10, bytes, bytesPerMilli, 20))
                .isLessThan(15_000 + (14L * bytes + sentBeforeAnyTimeout) / bytesPerMilli);
    }

    @Test
    void aWideLinkWithALongRoundTripIsFilledAgainAfterATimeout() {
        schedule.add(-1, -1, 0, 100_000);
        timeOut(due().getFirst());
        schedule.remove(-1);
        assertThat(catchUp(100, 100_000, 10_000, 600)).isLessThan(100 * 250);
    }

    @Test
    void aBatchWithNoRoomForAHedgeDeclaresAFailoverTimeBeyondItsTimeout() {
        schedule.add(0, 0, 0, 10_000);
        timeOut(due().getFirst());
        schedule.saved(due().getFirst(), now += 1400);
        schedule.add(1, 1, 0, 10_000);
        Offer<String, Integer> alone = due().getFirst();
        now += alone.patienceMillis() - 1;
        assertThat(due()).isEmpty();
        assertThat(alone.failoverMillis()).isGreaterThan(alone.patienceMillis());
    }

    @Test
    void nothingPassesALargeBatchThatTimedOutAndACaughtUpSourceHedgesAgain() {
        schedule.add(0, 0, 0, 6_000_000);
        Offer<String, Integer> stuck = due().getFirst();
        now += stuck.patienceMillis();
        timeOut(stuck);
        schedule.add(1, 1, 0, 100);
        Offer<String, Integer> again = due().getFirst();
        now += 2500;
        assertThat(again.batch()).isZero();
        assertThat(due()).isEmpty();
        schedule.saved(again, now);
        schedule.saved(due().getFirst(), now += 5);

        schedule.add(2, 2, 0, 6_000_000);
        assertThat(due()).singleElement().matches(offer -> offer.patienceMillis() == stuck.patienceMillis());
        now += 2000;
        assertThat(due()).hasSize(1);
    }
}
