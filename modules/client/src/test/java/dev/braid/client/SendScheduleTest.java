package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.SendSchedule.Offer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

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
        schedule.add(made, made++);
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
    void hedgesFollowRecentReceiptTimesUpToTheDeclaredTime() {
        receiptsTake(5, 40);
        assertThat(hedgeDelay()).isEqualTo(50);
        receiptsTake(200, 40);
        assertThat(hedgeDelay()).isBetween(200L, 250L);
        receiptsTake(3000, 1);
        assertThat(hedgeDelay()).isEqualTo(400);
    }

    @Test
    void aBusySiteIsToldALongerTimeWhichBindsOnlyOnceItHasAReceipt() {
        receiptsTake(3000, 1);
        Offer<String, Integer> unheard = addBatch().getFirst();
        assertThat(unheard.failoverMillis()).isEqualTo(2500);
        assertThat(schedule.wakeMillis()).isEqualTo(now + 400);
        schedule.saved(unheard, now += 3000);
        assertThat(hedgeDelay()).isEqualTo(2000);

        receiptsTake(5, 16);
        assertThat(addBatch().getFirst().failoverMillis()).isEqualTo(500);
        assertThat(schedule.wakeMillis()).isLessThanOrEqualTo(now + 400);
    }

    @Test
    void aReceiptForABatchThatAlsoDeclaredTheUsualTimeProvesNothing() {
        Offer<String, Integer> first = addBatch().getFirst();
        addBatch();
        schedule.saved(first, now += 3000);
        schedule.saved(due().getFirst(), now += 3000);
        assertThat(hedgeDelay()).isEqualTo(400);
    }

    @Test
    void aBacklogAfterAnOutageGoesToEveryNodeAndOnlyOnce() {
        for (var offers = addBatch(); !offers.isEmpty(); offers = due())
            schedule.failed(offers.getFirst(), now, false, 0);
        for (; made < 100; made++) schedule.add(made, made);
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
        for (int i = 0; i < 3; i++) schedule.add(2 - i, 2 - i);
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
}
