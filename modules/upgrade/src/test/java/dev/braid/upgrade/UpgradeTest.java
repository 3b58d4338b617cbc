package dev.braid.upgrade;

import static dev.braid.upgrade.Recording.PLANNER;
import static dev.braid.upgrade.Recording.contents;
import static dev.braid.upgrade.Recording.converted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.catalog.Query;
import dev.braid.cluster.paxos.Acceptor;
import dev.braid.cluster.paxos.Ballot;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Move;
import dev.braid.control.lifecycle.ScriptEditor;
import dev.braid.control.table.TableChoice;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Store;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.platform.AtomicFile;
import dev.braid.wire.Digest;
import dev.braid.wire.Formats;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The step by itself. {@code ReleasedDataTest} runs nodes on what it leaves. */
class UpgradeTest {
    private static final class Killed extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @TempDir
    Path folder;

    @ParameterizedTest
    @MethodSource("dev.braid.upgrade.Recording#all")
    void allNodesComeToOneCatalogInWhichEveryQueryHasTodaysPlan(String recording) throws IOException {
        var catalogs = new HashMap<Long, Digest>();
        for (String node : List.of("ams-0", "ams-1", "ams-2")) {
            Path directory = Recording.unpack(recording, node, folder.resolve(node));
            Map<String, Digest> before = contents(directory);
            long version = Recording.stored(directory).version();
            Upgrade.prepare(directory, PLANNER);
            assertThat(contents(directory)).isEqualTo(before);

            Upgrade.run(directory, PLANNER);

            assertThat(converted(directory).version()).isEqualTo(version);
            Digest catalog = contents(directory).get("catalog/edition");
            assertThat(catalogs.computeIfAbsent(version, _ -> catalog)).isEqualTo(catalog);
        }
        assertThat(catalogs).hasSizeLessThan(3);
        ClusterState state = converted(folder.resolve("ams-0")).state();
        for (Query query : state.existingQueries()) {
            Query next = state.findHandover(query.name()) instanceof Handover handover ? handover.successor() : query;
            if (next == null || next.isRegionalFeed()) continue;
            int place = state.definitions().bindings().get(Definitions.key(next));
            var today = (Planner.DeclaredQuery) PLANNER.reading(state.results())
                    .planStored(state.definitions().texts().subList(0, place), next.sql())
                    .getFirst();
            assertThat(ScriptEditor.isSame(next, today)).as(next.name()).isTrue();
            assertThat(next.tables())
                    .allMatch(use -> use.table().isKeyed()
                            || use.table().id().equals(use.in(next.plan()).id()));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"c73b1ab", "7e0386d6", "583111f9"})
    void aKillAfterAnyWriteLeavesTheOldDirectoryOrOneThatTheNextStartFinishes(String recording) throws IOException {
        Path whole = Recording.unpack(recording, "ams-0", folder.resolve("whole"));
        Map<String, Digest> before = contents(whole);
        int[] writes = {0};
        Upgrade.run(new Staging(whole, () -> writes[0]++), whole, PLANNER, () -> {});
        assertThat(writes[0]).isGreaterThan(8);

        for (int last = 1; last <= writes[0]; last++) {
            Path directory = Recording.unpack(recording, "ams-0", folder.resolve("killed-" + last));
            int[] left = {last};
            var staging = new Staging(directory, () -> {
                if (--left[0] == 0) throw new Killed();
            });
            assertThatThrownBy(() -> Upgrade.run(staging, directory, PLANNER, () -> {}))
                    .isInstanceOf(Killed.class);
            if (OwnerMark.read(directory.resolve(OwnerMark.FILE)).format() < Formats.STORAGE)
                assertThat(contents(directory)).containsAllEntriesOf(before);

            Upgrade.run(directory, PLANNER);

            assertThat(contents(directory)).as("killed after %d writes", last).isEqualTo(contents(whole));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"7e0386d6", "7e0386d6-sites", "583111f9", "583111f9-sites", "583111f9-readers"})
    void noQueryOfTheLastReleaseIsHeldUp(String recording) throws IOException {
        assertThat(Upgrade.prepare(Recording.unpack(recording, "ams-0", folder), PLANNER)
                        .notes())
                .allMatch(note -> note.endsWith("is called off"));
    }

    @Test
    void aVoteIsForTheCatalogThatANodeWhichHeardOfItsSuccessComesTo() throws IOException {
        Path voter = Recording.unpack("a19d894f", "ams-0", folder.resolve("voter"));
        Path ahead = Recording.unpack("a19d894f", "ams-0", folder.resolve("ahead"));
        StoredCatalog newest = Recording.stored(ahead);
        byte[] steps = Files.readAllBytes(voter.resolve("catalog/steps")), step = {};
        int start = 0;
        for (var in = new WireReader(steps); Recording.stored(voter).version() >= newest.version(); ) {
            start = in.position();
            int length = in.i32();
            in.i32();
            step = in.raw(length);
            Files.write(voter.resolve("catalog/steps"), Arrays.copyOf(steps, in.position()));
            boolean isLast = Recording.stored(voter).version() == newest.version();
            Files.write(voter.resolve("catalog/steps"), isLast ? Arrays.copyOf(steps, start) : steps);
        }
        var ballot = Ballot.NONE.next(new Random(1));
        var vote = new WireWriter().u8(1).varint(newest.version());
        new Acceptor<>(ballot, ballot, step).write(vote, WireWriter::bytes);
        Files.write(voter.resolve("catalog/vote"), AtomicFile.contentOf(vote.toBytes()));

        Upgrade.run(voter, PLANNER);
        Upgrade.run(ahead, PLANNER);

        var in = new WireReader(StoredValue.read(voter.resolve("catalog/vote")));
        in.u8();
        assertThat(in.varint()).isEqualTo(converted(voter).version() + 1);
        Acceptor<byte[]> kept = Acceptor.read(in, WireReader::bytes);
        assertThat(kept.accepted()).isEqualTo(ballot);
        byte[] expected = converted(ahead).changesSince(0);
        assertThat(EncodedCatalog.apply(converted(voter), kept.value()).changesSince(0))
                .isEqualTo(expected);
        byte[] news = converted(ahead).changesSince(converted(voter).version());
        assertThat(EncodedCatalog.apply(converted(voter), news).changesSince(0)).isEqualTo(expected);
    }

    @Test
    void theCheckpointOfRelease02GetsItsWindowInItsName() throws IOException {
        Upgrade.run(Recording.unpack("c73b1ab", "ams-0", folder), PLANNER);

        assertThat(contents(folder).keySet())
                .anyMatch(name -> name.matches("replica/4-.*/checkpoint\\.17992\\d+\\.-1"));
    }

    @Test
    void aBusyCatalogOfRelease02IsReadWhole() throws IOException {
        try (InputStream stored = getClass().getResourceAsStream("catalog-0.2.0.bin")) {
            ClusterState state =
                    StoredCatalog.apply(null, stored.readAllBytes()).decode();
            assertThat(state.topology().nodes()).hasSize(18);
            assertThat(state.catalog().queries())
                    .extracting(Query::name)
                    .containsExactly("anomalies", "worst", "health");
            assertThat(state.catalog().revokedTokens()).containsExactly("old");
            assertThat(state.handovers())
                    .allMatch(handover -> handover.earliestEnd() == 200 && handover.sinceVersion() == 2)
                    .extracting(handover -> handover.successor().name())
                    .containsExactly("anomalies", "worst");
            assertThat(state.moves()).extracting(Move::reason).containsExactly("nearer");
            assertThat(state.suspendedSites()).containsExactly("oceania1");
            assertThat(state.draining()).hasSize(1);
            assertThat(state.failureScores()).hasSize(1);
            assertThat(EncodedCatalog.first(1, state).state().catalog().replicas())
                    .containsExactlyInAnyOrderElementsOf(state.catalog().replicas());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a19d894f", "7e0386d6"})
    void whatASizeLimitMayHaveCutIsStillOwed(String recording) throws IOException {
        Recording.unpack(recording, "ams-0", folder);
        long cut = Recording.stored(folder).decode().catalog().firstInput() + 30;
        Recording.edit(folder, draft -> draft.keptFromWindow = draft.expiredBeforeWindow = cut);

        Upgrade.run(folder, PLANNER);

        assertThat(converted(folder).state().catalog().retainedFrom(cut + 60, cut))
                .isLessThan(cut - 30);
    }

    @Test
    void whatExpiredBeforeRelease06RaisedTheRetentionIsNot() throws IOException {
        Recording.unpack("7e0386d6", "ams-0", folder);
        long raisedIn = Recording.stored(folder).decode().catalog().firstInput() + 7200;
        Recording.edit(folder, draft -> {
            draft.keepWindows = 3600;
            draft.expiredBeforeWindow = draft.toState().oldestInput(raisedIn);
            draft.keptFromWindow = raisedIn + 5 - draft.keepWindows;
            draft.keepWindows = 86_400;
        });

        Upgrade.run(folder, PLANNER);

        assertThat(converted(folder).state().catalog().retainedFrom(raisedIn, raisedIn - 3600))
                .isEqualTo(raisedIn - 3600);
    }

    @Test
    void aPlanOf03StaysIfOnlyThatCanReadItsTable() throws IOException {
        Recording.unpack("f52223d5-tables", "ams-0", folder);
        Recording.edit(
                folder,
                draft -> draft.expiredBeforeWindow = draft.inputs.getFirst().firstWindow() + 30);

        assertThat(Upgrade.prepare(folder, PLANNER).notes())
                .anyMatch(note -> note.startsWith("filtered keeps its stored plan"))
                .anyMatch(note -> note.startsWith("A table of checkpointed may lack rows"));
    }

    @Test
    void aQueryWhoseTableLateRowsCannotReachIsStopped() throws IOException {
        Recording.unpack("7e0386d6", "ams-0", folder);
        String sql = """
                CREATE QUERY quiet AS SELECT COUNT(*) AS n FROM LATEST(
                    (SELECT MAX(ts) AS ts, target FROM measurements GROUP BY target HAVING COUNT(*) < 10), DESCRIPTOR(ts), DESCRIPTOR(target))""";
        Recording.edit(folder, draft -> {
            QueryPlan plan = ((Planner.DeclaredQuery)
                            PLANNER.plan(draft.definitions.texts(), sql).getFirst())
                    .plan();
            long first = draft.inputs.getFirst().firstWindow();
            draft.queries.add(
                    TableChoice.withEmptyTables(draft, draft.newVersion("quiet", sql, plan, first, first), first));
        });

        assertThat(Upgrade.prepare(folder, PLANNER).notes())
                .anyMatch(note -> note.startsWith("quiet is stopped: late rows could not reach"));
    }

    @Test
    void aQueryThatCannotBePlannedIsRefusedByName() throws IOException {
        Recording.unpack("7e0386d6", "ams-0", folder);
        Recording.edit(folder, draft -> draft.definitions = draft.definitions.without("announced"));

        assertIsRefused("the query checkpointed can't be planned");
    }

    @Test
    void aCatalogThatCannotBeReadIsRefusedByName() throws IOException {
        Recording.unpack("7e0386d6", "ams-0", folder);
        Files.write(folder.resolve("catalog/edition"), AtomicFile.contentOf(new byte[] {9}));

        assertIsRefused("catalog/edition can't be read");
    }

    @ParameterizedTest
    @CsvSource({"1099, true", "1000, true", "1100, false"})
    void overlappingBatchesThatRelease02SavedAreRefused(long secondFrom, boolean overlap) throws IOException {
        var world = new World(1);
        Machine old = world.add("old", "old:1", platform -> {
            var store = new Store(platform, "ams", () -> {});
            assertThat(store.log().hasRoomForBatch(1000)).isTrue();
            for (long[] span : new long[][] {{1000, 1100}, {5000, 5100}, {secondFrom, 1200}}) {
                long from = span[0];
                var batch = Batch.of("probe", from, span[1], false, rows(from));
                Label now = Label.of("s", Digest.of("s"), batch);
                store.add(
                        new Label(
                                now.kind(),
                                now.key(),
                                now.source(),
                                from,
                                now.until(),
                                false,
                                Label.Era.UNENDORSED,
                                null,
                                now.marks()),
                        batch.bytes());
            }
            store.log().commit();
        });
        old.start();
        world.runFor(Duration.ofMillis(100));
        for (var file : old.disk().copy().entrySet()) {
            Files.createDirectories(folder.resolve(file.getKey()).getParent());
            Files.write(folder.resolve(file.getKey()), file.getValue());
        }
        Files.writeString(folder.resolve(OwnerMark.FILE), new OwnerMark(1, "old").text());

        if (overlap) assertIsRefused(".v1 has a batch that overlaps another");
        else assertThat(Upgrade.prepare(folder, PLANNER).notes()).isEmpty();
    }

    private static Rows rows(long millis) {
        var rows = new Rows(Schema.parse("ts TIMESTAMP NOT NULL"));
        rows.longs(0).add(millis);
        return rows;
    }

    private void assertIsRefused(String reason) throws IOException {
        Map<String, Digest> before = contents(folder);
        assertThatThrownBy(() -> Upgrade.run(folder, PLANNER))
                .isInstanceOf(Upgrade.Refused.class)
                .hasMessageContaining(reason);
        assertThat(contents(folder)).isEqualTo(before);
    }
}
