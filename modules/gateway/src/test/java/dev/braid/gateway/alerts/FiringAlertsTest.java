package dev.braid.gateway.alerts;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.frame.Schema;
import dev.braid.gateway.live.MemoryFeed;
import dev.braid.gateway.live.WindowSubscriptions;
import dev.braid.operators.TenantLayout;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.results.ResultWindow;
import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Windows;
import dev.braid.wire.WireWriter;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FiringAlertsTest {
    private static final long FIRST = Windows.of(World.START_MILLIS);

    private final World world = new World(1);
    private final Map<String, Long> leaseEnds = new HashMap<>();
    private final List<JsonNode> notifications = new ArrayList<>();
    private final AlertBudget budget = new AlertBudget(new Heap(192 << 20).room(HeapUse.ALERTS), () -> 1);
    private final Machine node;
    private int largestPost;
    private boolean reachable = true;
    private long skipped;
    private Loop loop;

    FiringAlertsTest() {
        node = world.add("node", "node:1", platform -> loop = platform.loop());
        node.start();
    }

    @Test
    void aLastingRowNotifiesOnceFromManyNodesThoughItsScoreChanges() {
        List<MemoryFeed> feeds = List.of(sender(), sender(), sender());
        for (int second = 0; second < 300; second++) {
            world.runFor(ofSeconds(1));
            for (MemoryFeed feed : feeds) feed.add(second % 20 < 3 ? row(second) : "[]");
        }
        assertThat(notifications).hasSize(1);
        assertThat(notifications.getFirst().get("labels"))
                .hasToString("{\"alertname\":\"incidents\",\"the_prefix\":\"192.0.2.0/24\"}");
        assertThat(notifications.getFirst().get("annotations")).hasToString("{\"score\":\"0\"}");
    }

    @Test
    void rowsThatDifferOnlyInNumbersAreAlertsOfTheirOwn() {
        run(sender(), 40, "[{\"origin_as\":64500},{\"origin_as\":64501}]");
        assertThat(notifications)
                .map(alert -> alert.get("annotations").get("origin_as").asText())
                .containsExactly("64500", "64501");
    }

    @Test
    void aRowThatComesOnceAMinuteStaysOneAlert() {
        MemoryFeed feed = sender();
        run(feed, 1, row(1));
        for (int lateSeconds : new int[] {1, 0, 2, 0}) {
            run(feed, 59, "[]");
            world.runFor(ofSeconds(lateSeconds));
            run(feed, 1, row(1));
        }
        run(feed, 1, "[]");
        assertThat(notifications).hasSize(1);
    }

    @Test
    void alsoThroughAStallLateInTheMinute() {
        MemoryFeed feed = sender();
        run(feed, 1, row(1));
        run(feed, 55, "[]");
        world.runFor(ofSeconds(30));
        for (int i = 0; i < 30; i++) feed.add(i == 4 ? row(1) : "[]");
        run(feed, 20, "[]");
        assertThat(notifications).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 14, 30, 44, 50, 54, 56, 58, 59})
    void orThroughAStallOfAnyLengthAtAnyTime(int quietSeconds) {
        MemoryFeed feed = sender();
        for (int stall = 1; stall < 60; stall++) {
            run(feed, 1, row(1));
            run(feed, quietSeconds, "[]");
            world.runFor(ofSeconds(stall));
            for (int i = 1; i <= stall; i++) feed.add(quietSeconds + i == 60 ? row(1) : "[]");
            run(feed, Math.max(0, 59 - quietSeconds - stall), "[]");
        }
        assertThat(notifications).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 26, 42, 50})
    void aBriefStallProlongsNoAlert(int quietSeconds) {
        assertThat(leaseAfterStall(quietSeconds, 8)).isLessThanOrEqualTo(75_000);
    }

    @Test
    @ExpectedToFail(
            because = "A hold must outlast a restart, and Alertmanager keeps the longest lease",
            with = "prolonged")
    void norDoesALongOne() {
        assertThat(leaseAfterStall(20, 30)).as("prolonged").isLessThanOrEqualTo(75_000);
    }

    /** From the alert's only row. */
    private long leaseAfterStall(int quietSeconds, int stallSeconds) {
        MemoryFeed feed = sender();
        run(feed, 1, row(1));
        long seen = world.millis();
        run(feed, quietSeconds, "[]");
        world.runFor(ofSeconds(stallSeconds));
        for (int i = 0; i < stallSeconds; i++) feed.add("[]");
        run(feed, 90, "[]");
        return leaseEnds.values().iterator().next() - seen;
    }

    @Test
    void anAlertLapsesAfterItsRowAndCanFireAgain() {
        MemoryFeed feed = sender();
        run(feed, 20, row(1));
        run(feed, 80, "[]");
        assertThat(leaseEnds.values()).singleElement().matches(end -> end < world.millis());
        run(feed, 2, row(1));
        assertThat(notifications).hasSize(2);
    }

    @Test
    void staleResultsKeepAnAlertFiring() {
        MemoryFeed feed = sender();
        run(feed, 5, row(1));
        world.runFor(ofSeconds(300));
        for (int i = 0; i < 300; i++) feed.add(row(1));
        run(feed, 30, row(1));
        assertThat(notifications).hasSize(1);
    }

    @Test
    void aNodeThatCatchesUpDoesNotRepeatWhatOthersSent() {
        MemoryFeed prompt = sender();
        MemoryFeed cutOff = sender();
        run(prompt, 5, row(1));
        run(prompt, 200, "[]");
        for (int i = 0; i < 205; i++) cutOff.add(i < 5 ? row(1) : "[]");
        world.runFor(ofSeconds(5));
        assertThat(notifications).hasSize(1);
    }

    @Test
    void aBriefRowIsSentOnceAlertmanagerIsBack() {
        MemoryFeed feed = sender();
        reachable = false;
        run(feed, 1, row(1));
        run(feed, 30, "[]");
        reachable = true;
        run(feed, 3, "[]");
        assertThat(notifications).hasSize(1);
    }

    @Test
    void aBriefRowIsSentAgainToAnAlertmanagerThatHasRestarted() {
        MemoryFeed feed = sender();
        run(feed, 1, row(1));
        run(feed, 3, "[]");
        Map<String, Long> forgotten = Map.copyOf(leaseEnds);
        leaseEnds.clear();
        run(feed, 16, "[]");
        assertThat(leaseEnds).hasSize(1).isEqualTo(forgotten);
    }

    @Test
    void aSlowClockResolvesNothing() {
        MemoryFeed feed = sender();
        run(feed, 20, row(1));
        node.stepClock(-90_000);
        for (int second = 0; second < 200; second++) {
            run(feed, 1, row(1));
            assertThat(firing()).isOne();
        }
        run(feed, 80, "[]");
        assertThat(firing()).isZero();
        assertThat(notifications).hasSize(1);
    }

    @Test
    void aFastClockDoesNotHoldAnAlertWhoseRowHasGone() {
        node.stepClock(10_000);
        MemoryFeed feed = sender();
        run(feed, 20, row(1));
        assertThat(firing()).isOne();
        run(feed, 130, "[]");
        assertThat(firing()).isZero();
    }

    @Test
    void norDoesItLengthenTheLease() {
        node.stepClock(40_000);
        var feed = new MemoryFeed(loop, FIRST);
        var alertmanager = new FiringAlerts.Destination() {
            @Override
            public void post(byte[] json, Consumer<Boolean> taken) {
                receive(json, taken);
            }

            @Override
            public long latestMillis() {
                return world.millis() + 1000;
            }
        };
        new WindowSubscriptions(loop)
                .subscribe(feed, FIRST, new FiringAlerts(loop, "incidents", alertmanager, _ -> {}, budget));
        run(feed, 5, row(1));
        run(feed, 55, "[]");
        assertThat(firing()).isOne();
        run(feed, 22, "[]");
        assertThat(firing()).isZero();
    }

    @Test
    void eachColumnKeepsALabelOfItsOwn() {
        run(sender(), 2, """
                [{"город":"Oslo","линия":"L1","a b":null,"a-b":"dash","a_b":"plain","alertname":"x","braid_row":"y"}]""");
        assertThat(notifications.getFirst().get("labels")).hasToString("""
                {"_____":"Oslo","______2":"L1","a_b":"plain","a_b_3":"dash",\
                "alertname":"incidents","alertname_2":"x","braid_row_2":"y"}""");
    }

    @Test
    void theLimitHoldsUntilLeasesEndAndEverySkippedRowIsCounted() {
        MemoryFeed feed = sender();
        run(feed, 1, links(0, 30_000));
        run(feed, 50, "[]");
        run(feed, 1, links(30_000, 60_000));
        run(feed, 1, "[]");
        assertThat(firing()).isEqualTo(10_000);
        assertThat(skipped).isEqualTo(50_000);
        run(feed, 20, "[]");
        run(feed, 2, links(30_000, 30_005));
        assertThat(firing()).isEqualTo(5);
    }

    @Test
    void rowsThatWereCutOffAreCounted() {
        new FiringAlerts(loop, "incidents", this::receive, n -> skipped += n, budget)
                .window(
                        new ResultWindow(
                                FIRST,
                                0,
                                List.of(),
                                "[]".getBytes(StandardCharsets.UTF_8),
                                7,
                                false,
                                0,
                                null,
                                Schema.of()),
                        false);
        assertThat(skipped).isEqualTo(7);
    }

    @Test
    void anAlertFromAPartialWindowSaysSo() {
        byte[] rows = "[{\"site\":\"ams\"}]".getBytes(StandardCharsets.UTF_8);
        for (boolean partial : List.of(true, false))
            assertThat(AlertRow.of(rows, partial))
                    .map(row -> Alert.of("q", row))
                    .singleElement()
                    .matches(alert -> alert.annotations().containsKey("braid_partial") == partial);
    }

    @Test
    void anAlertGoesOnThoughItsRowMovesFarDown() {
        MemoryFeed feed = sender();
        run(feed, 1, links(10_499, 10_500));
        run(feed, 90, links(0, 10_500));
        assertThat(leaseEnds.get("{\"alertname\":\"incidents\",\"link\":\"10499\"}"))
                .isGreaterThan(world.millis());
    }

    @Test
    void aMutedRowFiresNothing() {
        run(sender(), 3, "[{\"rule\":\"a\",\"braid_muted\":true},{\"rule\":\"b\",\"braid_muted\":false}]");
        assertThat(leaseEnds).containsOnlyKeys("{\"alertname\":\"incidents\",\"rule\":\"b\"}");
    }

    @Test
    void tenantsWithTooManyAlertsLeaveRoomForOthers() {
        var alerts = new FiringAlerts(loop, "incidents", this::receive, n -> skipped += n, budget);
        for (int tenant = 0; tenant < 7; tenant++)
            alerts.window(windowOf("big" + tenant, links(tenant * 10_000, (tenant + 1) * 10_000)), false);
        alerts.window(windowOf("small", links(-100, 0)), false);
        alerts.flush();
        world.runFor(ofSeconds(1));
        assertThat(leaseEnds.keySet())
                .filteredOn(labels -> labels.contains("-"))
                .hasSize(100);
        assertThat(firing()).isEqualTo(70_100 - skipped).isBetween(50_000L, 60_000L);
    }

    @Test
    void longTextsAreBoundedByTheirBytesAndLeaveRoomForOtherQueries() {
        MemoryFeed wordy = sender();
        MemoryFeed plain = sender();
        run(wordy, 1, links(0, 3000).replace("\"}", "x".repeat(10_000) + "\"}"));
        run(plain, 1, links(-100, 0));
        run(plain, 1, "[]");
        assertThat(firing()).isEqualTo(3100 - skipped).isBetween(1000L, 1400L);
        assertThat(leaseEnds.keySet())
                .filteredOn(labels -> labels.contains("-"))
                .hasSize(100);
        assertThat(largestPost).isLessThan(2 << 20);
    }

    @Test
    void staleResultsDoNotHoldAnAlertThatWasMuted() {
        MemoryFeed feed = sender();
        run(feed, 5, "[{\"rule\":\"a\",\"braid_muted\":false}]");
        run(feed, 5, "[{\"rule\":\"a\",\"braid_muted\":true}]");
        world.runFor(ofSeconds(80));
        assertThat(firing()).isZero();
    }

    private static ResultWindow windowOf(String tenant, String rows) {
        byte[] run = new WireWriter().varint(1).varint(rows.length() - 2).toBytes();
        var layout = new TenantLayout(
                new WireWriter().text(tenant).varint(0).bytes(run).toBytes());
        return new ResultWindow(
                FIRST, 0, List.of(), rows.getBytes(StandardCharsets.UTF_8), 0, false, 0, layout, Schema.of());
    }

    private long firing() {
        return leaseEnds.values().stream().filter(end -> end > world.millis()).count();
    }

    private static String links(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(link -> "{\"link\":\"" + link + "\"}")
                .toList()
                .toString();
    }

    private void run(MemoryFeed feed, int seconds, String rows) {
        for (int i = 0; i < seconds; i++) {
            world.runFor(ofSeconds(1));
            feed.add(rows);
        }
    }

    private static String row(int score) {
        return "[{\"the prefix\":\"192.0.2.0/24\",\"score\":" + score + ",\"path\":null}]";
    }

    private MemoryFeed sender() {
        var feed = new MemoryFeed(loop, FIRST);
        new WindowSubscriptions(loop)
                .subscribe(feed, FIRST, new FiringAlerts(loop, "incidents", this::receive, n -> skipped += n, budget));
        return feed;
    }

    /** Alertmanager's rule: an alert is new if no lease on its labels is running. */
    private void receive(byte[] json, Consumer<Boolean> taken) {
        largestPost = Math.max(largestPost, json.length);
        boolean reached = reachable;
        loop.defer(() -> taken.accept(reached));
        if (!reachable) return;
        try {
            for (JsonNode alert : new ObjectMapper().readTree(json)) {
                Long earlier = leaseEnds.put(
                        alert.get("labels").toString(),
                        Instant.parse(alert.get("endsAt").asText()).toEpochMilli());
                if (earlier == null || earlier < world.millis()) notifications.add(alert);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
