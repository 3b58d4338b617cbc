package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.frame.Field;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Store;
import dev.braid.wire.Digest;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A request counts once, and keeps its values, whichever columns the nodes knew when it came. */
class IdentityTest {
    private static final Field TS = new Field("ts", Type.TIMESTAMP, false), V = new Field("v", Type.BIGINT, true);
    private static final Schema BEFORE = Schema.of(TS, V);
    private static final Schema AFTER = Schema.of(TS, V, new Field("errors", Type.BIGINT, true, true));

    private enum Kind {
        SPAN,
        TIMED,
        KEYED,
        TIMED_AND_KEYED
    }

    private final TestSite site = new TestSite(1);
    private final long ts = site.world.millis() + 8000;
    private long requests;

    static Stream<Arguments> requests() {
        // The later columns reject the second row of one, and the earlier ones that of another.
        return Stream.of(Kind.values())
                .flatMap(kind -> Stream.of(
                                "{TS'v':1,'errors':7}",
                                "{TS'v':1,'errors':7},{TS'v':2,'errors':'many'}",
                                "{TS'v':1,'errors':7},{TS'errors':0}",
                                "{TS'v':1,'errors':7,'source':'other','note':'x'},{TS'v':2,'errors':[]}")
                        .map(rows -> Arguments.of(kind, rows)));
    }

    @ParameterizedTest
    @MethodSource("requests")
    void aResendAcrossAnAddedColumnCountsOnce(Kind kind, String rows) {
        start(BEFORE);
        Batch first = parse(BEFORE, kind, rows);
        int saved = savedRows(first, site.save(0, first));
        alter();
        for (int node = 0; node < 3; node++) {
            Batch again = parse(AFTER, kind, rows);
            assertThat(savedRows(again, site.save(node, again))).isEqualTo(saved);
        }
        assertCountsOnce(saved);
    }

    @ParameterizedTest
    @MethodSource("requests")
    void copiesThatRaceToNodesWithOtherColumnsCountOnce(Kind kind, String rows) {
        start(BEFORE);
        site.wires.delayNanos = 5_000_000;
        var saved = new ArrayList<Integer>();
        for (int node = 0; node < 3; node++) {
            Batch batch = parse(node == 1 ? AFTER : BEFORE, kind, rows);
            site.send(node, TestSite.STREAM, batch, outcome -> saved.add(savedRows(batch, outcome)));
        }
        site.run(3000);
        assertThat(saved).hasSize(3).containsOnly(saved.getFirst());
        assertCountsOnce(saved.getFirst());
    }

    @ParameterizedTest
    @EnumSource(names = {"SPAN", "TIMED"})
    void aResendOfWhatRelease04StoredWithoutItsOtherFieldsCountsOnce(Kind kind) {
        Batch stored = parse(BEFORE, kind, "{TS'v':1},{TS'v':2}");
        storeAsRelease04(stored);
        start(AFTER);
        for (Schema schema : List.of(BEFORE, AFTER)) {
            Batch again = parse(schema, kind, "{TS'v':2,'errors':7,'source':'other'},{TS'v':1,'note':'x'}");
            assertThat(savedRows(again, site.save(1, again))).isEqualTo(2);
        }
        assertThat(exported()).singleElement().returns(stored.digest(), Batch::digest);
    }

    @ParameterizedTest
    @EnumSource
    void aResendOfWhatRelease04SavedCountsOnceThoughItsFieldsAreNowColumnsThatRejectRows(Kind kind) {
        Batch stored = parse(BEFORE, kind, "{TS'v':1},{TS'v':2}");
        if (kind != Kind.KEYED) storeAsRelease04(stored);
        start(AFTER);
        if (kind == Kind.KEYED) SavingTest.late(site.save(0, stored));
        for (String values : List.of("7 8", "7 'many'", "'few' 'many'")) {
            String rows = "{TS'v':2,'errors':%s},{TS'v':1,'errors':%s}".formatted((Object[]) values.split(" ", -1));
            Batch again = parse(AFTER, kind, rows);
            assertThat(savedRows(again, site.save(1, again))).isEqualTo(2);
        }
        assertThat(exported()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void aReorderedResendGetsItsReceiptThoughALaterColumnRejectsItsRows(Kind kind) {
        start(BEFORE);
        SavingTest.late(site.save(0, parse(BEFORE, kind, "{TS'v':1,'errors':'few'},{TS'v':2,'errors':'many'}")));
        alter();
        Batch again = parse(AFTER, kind, "{TS'v':2,'errors':'many'},{TS'v':1,'errors':'few'}");
        assertThat(savedRows(again, site.save(1, again))).isEqualTo(2);
        String others = kind == Kind.SPAN ? "{TS'v':3},{TS'v':2,'errors':'many'}" : "{TS'v':3,'errors':'many'}";
        assertThat(site.save(2, parse(AFTER, kind, others))).isInstanceOf(SaveOutcome.Overlaps.class);
        assertThat(exported()).hasSize(1);
    }

    @Test
    void rowsThatDifferOnlyInAFieldThatIsNoColumnYetAreNotTheSame() {
        start(BEFORE);
        for (Kind kind : List.of(Kind.TIMED, Kind.SPAN))
            SavingTest.late(site.save(0, parse(BEFORE, kind, "{TS'v':1}")));
        SavingTest.late(site.save(0, parse(BEFORE, Kind.TIMED, "{TS'v':1,'errors':7}")));
        assertThat(site.save(0, parse(BEFORE, Kind.SPAN, "{TS'v':1,'errors':7}")))
                .isInstanceOf(SaveOutcome.Overlaps.class);
        assertThat(exported()).hasSize(3);
    }

    @Test
    void aNodeThatLacksAColumnDoesNotCallTheSameRowsAnOverlap() {
        start(BEFORE);
        SavingTest.late(site.save(0, parse(AFTER, Kind.SPAN, "{TS'v':1,'errors':7},{TS'v':2}")));
        Batch reordered = parse(BEFORE, Kind.SPAN, "{TS'v':2},{TS'v':1,'errors':7}");
        assertThat(site.save(1, reordered)).isInstanceOf(SaveOutcome.Unavailable.class);
        alter();
        assertThat(SavingTest.late(site.save(1, reordered))).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("requests")
    void anExportsLinesThatArePostedBackCountOnce(Kind kind, String rows) {
        start(BEFORE);
        SavingTest.late(site.save(0, parse(BEFORE, kind, rows)));
        SavingTest.late(site.save(0, request(BEFORE, "{'source':'me','rows':[" + rows.replace("TS", "") + "]}", null)));
        List<Batch> before = exported();
        for (Schema schema : List.of(BEFORE, AFTER)) {
            if (schema.equals(AFTER)) alter();
            for (Batch whole : before)
                for (Batch part : whole.parts())
                    assertThat(SavingTest.late(site.save(2, request(schema, lineOf(part, schema), null))))
                            .isEmpty();
        }
        assertThat(exported()).hasSize(2);
    }

    @ParameterizedTest
    @MethodSource("requests")
    void theyCountOnceWhicheverShardHasTheirRelay(Kind kind, String rows) {
        site.shards = 3;
        anExportsLinesThatArePostedBackCountOnce(kind, rows);
    }

    @Test
    void aLineFromAnotherSitesExportIsSavedAtAShardedOne() {
        site.shards = 3;
        start(BEFORE);
        Batch relayed =
                parse(BEFORE, Kind.SPAN, "{TS'v':1,'source':'other'}").parts().getFirst();
        for (int node = 0; node < 2; node++)
            SavingTest.late(site.save(node, request(BEFORE, lineOf(relayed, BEFORE), null)));
        assertThat(exported()).hasSize(1);
    }

    @Test
    void aStampedLineThatRelease04ExportedCountsOnce() {
        start(BEFORE);
        for (String key : Arrays.asList(null, "key"))
            SavingTest.late(site.save(0, request(BEFORE, "{'source':'me','rows':[{'v':2},{'v':1}]}", key)));
        for (Batch batch : exported()) {
            String line = lineOf(batch, BEFORE).replaceFirst("\"saved_as\":\"\\w+\",", "");
            assertThat(SavingTest.late(site.save(1, request(BEFORE, line, null))))
                    .isEmpty();
        }
        assertThat(exported()).hasSize(2);
    }

    @Test
    void anExportsLineWithAChangedRowIsSaved() {
        start(BEFORE);
        SavingTest.late(site.save(0, parse(BEFORE, Kind.KEYED, "{'v':1}")));
        String line = lineOf(exported().getFirst(), BEFORE).replace("\"v\":1", "\"v\":2");
        SavingTest.late(site.save(1, request(BEFORE, line, null)));
        assertThat(exported()).hasSize(2);
    }

    private void storeAsRelease04(Batch stored) {
        site.unsharded();
        Label now = Label.of(TestSite.STREAM, Digest.of(TestSite.STREAM), stored);
        var earlier = new World(1);
        Machine old = earlier.add("old", "old:1", platform -> {
            var store = new Store(platform, TestSite.SITE, () -> {});
            assertThat(store.log().hasRoomForBatch(1000)).isTrue();
            store.add(
                    new Label(
                            now.kind(),
                            now.key(),
                            now.source(),
                            now.from(),
                            now.until(),
                            true,
                            Label.Era.COLUMNS_ONLY,
                            null,
                            now.marks()),
                    stored.bytes());
            store.log().commit();
        });
        old.start();
        earlier.runFor(Duration.ofMillis(100));
        for (Machine machine : site.world.machines())
            machine.disk().restore(old.disk().copy());
    }

    private void assertCountsOnce(int saved) {
        var rows = new Rows(AFTER);
        exported().forEach(batch -> batch.appendTo(rows));
        assertThat(rows.size()).isEqualTo(saved);
        assertThat(new String(JsonRows.array(rows), StandardCharsets.UTF_8)).containsOnlyOnce("\"errors\":7");
        assertThat(site.windows().values())
                .filteredOn(window -> !window.batches().isEmpty())
                .hasSize(1);
    }

    private static int savedRows(Batch batch, SaveOutcome outcome) {
        assertThat(SavingTest.late(outcome)).isEmpty();
        return ((SaveOutcome.Saved) outcome).earlierRows().orElse(batch.rowCount());
    }

    private List<Batch> exported() {
        return site.run(6000).export(0, TestSite.FIRST_WINDOW, site.window()).stream()
                .map(ExportOutcome.SavedBatch::batch)
                .toList();
    }

    private static String lineOf(Batch batch, Schema schema) {
        return new String(JsonRows.exportLine(batch, schema, List.of()), StandardCharsets.UTF_8);
    }

    private void start(Schema schema) {
        site.streams = List.of(StreamDefinition.withDefaultGraces(TestSite.STREAM, schema));
        site.start().run(5000);
    }

    private void alter() {
        site.streams = List.of(StreamDefinition.withDefaultGraces(TestSite.STREAM, AFTER));
        site.publish();
        site.run(100);
    }

    private Batch parse(Schema schema, Kind kind, String rows) {
        String span = kind == Kind.SPAN ? "'from':" + ts + ",'until':" + (ts + 1) + ",'last':true," : "";
        String timed = rows.replace("TS", kind == Kind.KEYED ? "" : "'ts':" + ts + ",");
        boolean keyed = kind == Kind.KEYED || kind == Kind.TIMED_AND_KEYED;
        return request(schema, "{'source':'me'," + span + "'rows':[" + timed + "]}", keyed ? "key" : null);
    }

    private Batch request(Schema schema, String body, String key) {
        byte[] bytes = body.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        return new BatchParser(schema)
                .request(bytes, key, new Digest(1, ++requests))
                .batch();
    }
}
