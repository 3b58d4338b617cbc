package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.frame.Field;
import dev.braid.frame.OneOff;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OneOffTest {
    private static final Schema SCHEMA =
            Schema.of(new Field("ts", Type.BIGINT, false), new Field("n", Type.BIGINT, true));

    private TestSite site = start();
    private final List<SaveOutcome> outcomes = new ArrayList<>();
    private long requests;

    @Test
    void identicalRequestsInOneMillisecondAllCountAndNobodyWaitsForTheirSource() {
        long first = site.window();
        for (int i = 0; i < 100; i++) site.send(i % 3, TestSite.STREAM, oneOff("{}", null), outcomes::add);
        site.run(5000);
        assertThat(outcomes)
                .hasSize(100)
                .allMatch(outcome -> SavingTest.late(outcome).isEmpty());
        assertThat(counted()).isEqualTo(100);
        assertThat(site.worstDelayMillis(first)).isLessThan(200);
    }

    @Test
    void aRowWithNoTimeIsNotRefusedForGoodAtASiteThatHasYetToOpen() {
        site = new TestSite(1);
        site.firstWindow += 60;
        site.start();
        for (String key : Arrays.asList(null, "a"))
            assertThat(site.save(0, oneOff("{}", key))).isInstanceOf(SaveOutcome.Unavailable.class);
        site.run(60_000);
        for (String key : Arrays.asList(null, "a"))
            assertThat(SavingTest.late(site.save(0, oneOff("{}", key)))).isEmpty();
        site.run(3000);
        assertThat(counted()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {86_400_000, 5000, -86_400_000})
    void twoClocksThatDisagreeStampNothingAndTakeNothingFromTheFuture(long stepMillis) {
        site.machine(2).kill();
        site.run(13_000).machine(0).kill();
        site.machine(1).kill();
        site.machine(1).stepClock(stepMillis);
        site.machine(0).start();
        site.machine(1).start();
        long tomorrow = site.run(3000).world.millis() + 86_400_000;
        for (int node = 0; node < 2; node++) {
            for (Batch batch :
                    List.of(oneOff("{}", null), oneOff("{}", "a"), oneOff("{\"ts\":" + tomorrow + "}", null)))
                assertThat(site.save(node, batch)).isInstanceOf(SaveOutcome.Unavailable.class);
            assertThat(site.warnings(node)).contains("ingest-clock-wrong");
        }
        site.machine(1).stepClock(-stepMillis);
        assertThat(SavingTest.late(site.run(3000).save(1, oneOff("{}", null)))).isEmpty();
        site.run(3000);
        assertThat(counted()).isEqualTo(1);
    }

    @Test
    void requestsWithTimesNeverOverlapAndARepeatCountsOnce() {
        String row = "{\"ts\":" + (site.world.millis() + 100) + "}";
        for (String rows : List.of(row, row + "," + row, row))
            assertThat(SavingTest.late(site.save(0, oneOff(rows, null)))).isEmpty();
        site.run(3000);
        assertThat(counted()).isEqualTo(2);
    }

    @Test
    void aRepeatWithItsRowsInAnotherOrderCountsOnce() {
        long ts = site.world.millis() + 5100;
        String one = "{\"ts\":" + ts + "}", two = "{\"ts\":" + (ts + 1) + "}";
        for (String key : Arrays.asList(null, "a")) {
            SavingTest.late(site.save(0, oneOff(one + "," + two, key)));
            SavingTest.late(site.save(1, oneOff(two + "," + one, key)));
        }
        SavingTest.late(site.save(0, oneOff("{\"n\":1},{\"n\":2}", "b")));
        SavingTest.late(site.save(1, oneOff("{\"n\":2},{\"n\":1}", "b")));
        SavingTest.late(site.save(2, oneOff("{\"n\":2},{\"n\":2}", "b")));
        site.run(8000);
        assertThat(counted()).isEqualTo(4);
    }

    @Test
    void aRequestThatRelease03SavedCountsOnceIfItIsSentAgainAfterTheUpgrade() {
        long ts = site.world.millis() + 5100;
        var timed = new Rows(SCHEMA);
        var untimed = new Rows(SCHEMA);
        for (int n = 2; n > 0; n--) {
            timed.longs(0).add(ts);
            untimed.longs(0).add(0);
            timed.longs(1).add(n);
            untimed.longs(1).add(n);
        }
        Batch toStamp = Batch.of("me", 0, 1, true, untimed);
        var given = new OneOff(OneOff.Timing.GIVEN, new Digest(0, 0));
        long id = Digest.of(toStamp.digest() + "a").high();
        var keyed = new OneOff(OneOff.Timing.STAMPED_ONCE, new Digest(id, id));
        SavingTest.late(site.save(0, Batch.of("me", ts, ts + 1, true, timed).asOneOff(given)));
        SaveOutcome receipt = site.save(0, toStamp.asOneOff(keyed));
        for (long waitMillis : new long[] {1000, 40_000}) {
            String rows = "{\"ts\":%d,\"n\":2},{\"ts\":%<d,\"n\":1}".formatted(ts);
            assertThat(SavingTest.late(site.run(waitMillis).save(1, oneOff(rows, null))))
                    .isEmpty();
            assertIsTheSameReceipt(site.save(2, oneOff("{\"n\":2},{\"n\":1}", "a")), receipt);
        }
        assertThat(site.run(3000).export(0, TestSite.FIRST_WINDOW, site.window()))
                .hasSize(2);
    }

    @Test
    void aNodeWithASlowClockStampsTheSitesTime() {
        site.machine(0).stepClock(-30_000);
        site.run(5000).runToPhase(500);
        long window = site.window();
        assertThat(SavingTest.late(site.save(0, oneOff("{}", null)))).isEmpty();
        assertThat(site.run(2000).windows().get(window).batches()).hasSize(1);
    }

    @Test
    void aRequestWhoseCopiesMissTheirWindowIsStampedAgain() {
        site.wires.delayNanos = 20_000_000;
        site.run(3000);
        for (int phase = 950; phase < 1000; phase += 5)
            assertThat(SavingTest.late(site.runToPhase(phase).save(0, oneOff("{}", null))))
                    .isEmpty();
        site.run(3000);
        assertThat(counted()).isEqualTo(10);
    }

    @Test
    void aKeyIsRememberedByEveryMemberAcrossRestarts() {
        long sent = site.window();
        var first = (SaveOutcome.Saved) site.save(0, oneOff("{}", "a"));
        assertThat(first).isEqualTo(new SaveOutcome.Saved(List.of(), Windows.endMillis(sent), first.stub()));
        site.machine(1).losePower();
        site.run(200_000).machine(1).start();
        site.run(10_000);
        for (int node = 0; node < 3; node++) assertIsTheSameReceipt(site.save(node, oneOff("{}", "a")), first);
        site.save(1, oneOff("{}", "b"));
        site.run(3000);
        assertThat(counted()).isEqualTo(2);
    }

    /** Only the disks' serials have moved on. */
    private static void assertIsTheSameReceipt(SaveOutcome again, SaveOutcome first) {
        assertThat(again)
                .usingRecursiveComparison()
                .ignoringFields("stub.synced")
                .isEqualTo(first);
    }

    @Test
    void aKeyOutlastsAnOutageThatHoldsItsWindow() {
        site.addProbe(0, false);
        site.run(3000).runToPhase(100).probes.getFirst().die();
        long held = site.window();
        while (!(site.save(0, oneOff("{}", "a")) instanceof SaveOutcome.Saved) && site.window() < held + 299) {}
        assertThat(site.windows().lastKey()).isLessThan(held);
        site.run(10_000);
        for (int node = 0; node < 3; node++)
            assertThat(site.save(node, oneOff("{}", "a")))
                    .usingRecursiveComparison()
                    .ignoringFields("stub")
                    .isEqualTo(new SaveOutcome.Saved(List.of(), Windows.endMillis(held), null));
    }

    @Test
    void aOneOffUnderAProbesNameLeavesItsFailoverTimeAlone() {
        site.addProbes(4, false);
        Probe probe = site.addProbe(2, false).declare(500);
        site.run(15_000).runToPhase(300).machine(2).kill();
        probe.die();
        long window = site.window();
        byte[] body = "{\"source\":\"%s\",\"rows\":[{\"ts\":%d}]}"
                .formatted(probe.name, site.world.millis())
                .getBytes(StandardCharsets.UTF_8);
        site.save(
                0, new BatchParser(SCHEMA).request(body, null, new Digest(1, 1)).batch());
        assertThat(site.run(15_000).worstDelayMillis(window)).isLessThan(1500);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'ts':-5}",
                "{'ts':5,'n':'x'}",
                "{'ts':9223372036854775807}",
                "{'ts':5,'t':'LONG'}",
                "{'ts':99999999999999,'t':'LONG'}"
            })
    void aBadRowsTimeCostsTheOthersNothing(String bad) {
        var schema = Schema.of(SCHEMA.field(0), SCHEMA.field(1), new Field("t", Type.VARCHAR, true));
        for (String good : List.of("{}", "{'ts':" + site.world.millis() + "}")) {
            byte[] body = ("{'source':'me','rows':[" + good + "," + bad.replace("LONG", "x".repeat(70_000)) + "]}")
                    .replace('\'', '"')
                    .getBytes(StandardCharsets.UTF_8);
            var parsed = new BatchParser(schema).request(body, null, new Digest(1, ++requests));
            assertThat(parsed.rejected()).hasSize(1);
            assertThat(parsed.batch().rowCount()).isOne();
            assertThat(SavingTest.late(site.save(0, parsed.batch()))).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void requestsWithKeysThatRaceThroughPausesCountOnce(long seed) {
        site = new TestSite(seed).start().run(5000);
        var random = new SplittableRandom(seed);
        for (int key = 0; key < 20; key++) {
            int paused = random.nextInt(3);
            site.machine(paused).pause();
            for (int node = 0; node < 3; node++)
                site.run(random.nextInt(700)).send(node, TestSite.STREAM, oneOff("{}", "k" + key), _ -> {});
            site.machine(paused).resume();
            site.run(random.nextInt(3000));
        }
        site.run(15_000);
        for (int key = 0; key < 20; key++)
            assertThat(SavingTest.late(site.save(key % 3, oneOff("{}", "k" + key))))
                    .isEmpty();
        site.run(3000);
        assertThat(counted()).isEqualTo(20);
    }

    private Batch oneOff(String rows, String key) {
        byte[] body = ("{\"source\":\"me\",\"rows\":[" + rows + "]}").getBytes(StandardCharsets.UTF_8);
        return new BatchParser(SCHEMA)
                .request(body, key, new Digest(1, ++requests))
                .batch();
    }

    private static TestSite start() {
        var site = new TestSite(1);
        site.streams = List.of(StreamDefinition.withDefaultGraces(TestSite.STREAM, SCHEMA));
        return site.start().run(5000);
    }

    private int counted() {
        return site.windows().values().stream()
                .mapToInt(window -> window.batches().size())
                .sum();
    }

    @Test
    void aKeyedRequestThatIsSentAgainIsSavedWhileTheSealsStayBehind() {
        site = new TestSite(1);
        site.streams = List.of(new StreamDefinition(TestSite.STREAM, TestSite.SCHEMA, 6000, 10_000, 300_000, 0));
        site.start().addProbes(6, false);
        Probe behind = site.addProbe(0, false);
        for (int step = 0; step < 16; step++) {
            site.run(500);
            behind.clockMillis -= 250;
        }
        assertThat(IntStream.range(0, 6)
                        .mapToObj(attempt -> site.run(300).save(attempt % 3, oneOff("{}", "key")))
                        .toList()
                        .getLast())
                .isInstanceOf(SaveOutcome.Saved.class);
        assertThat(site.windows().lastKey()).isLessThan(site.window() - 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aRequestWithNoKeyIsNotForwardedToADeadMember(int dead) {
        site = new TestSite(1, 4);
        site.streams = List.of(StreamDefinition.withDefaultGraces(TestSite.STREAM, SCHEMA));
        site.start().run(3000).machine(dead).kill();
        assertThat(site.run(1000).save(3, oneOff("{}", null))).isInstanceOf(SaveOutcome.Saved.class);
        site.run(3000);
        assertThat(counted()).isOne();
    }
}
