package dev.braid.client;

import static dev.braid.client.MockSite.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog must not hold up live batches, nor the end of one run tell a site to stop waiting for the next. */
@Timeout(60)
class BacklogTest {
    @TempDir
    Path spool;

    private MockSite site;

    @BeforeEach
    void start() throws IOException {
        site = new MockSite();
    }

    @AfterEach
    void stop() {
        site.close();
    }

    /** Of six ended runs, more than there are threads, the newest was killed or closed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEndsOfEarlierRunsGoAfterTheStartsOfTheNext(boolean killed) throws Exception {
        try (var earlier = new Spool(spool, SCHEMA)) {
            for (int run = 0; run < 6; run++) {
                earlier.add(List.of(Batch.of("probe", run * 10, run * 10 + 1, false, new Rows(SCHEMA))));
                if (run < 5 || !killed)
                    earlier.add(List.of(Batch.of("probe", run * 10 + 1, run * 10 + 2, true, new Rows(SCHEMA))));
            }
        }
        site.saves = batch -> batch.last() || site.refused.stream().anyMatch(tried -> tried.from() == batch.from());
        site.writer(spool).close();

        assertThat(site.saved.stream().filter(Batch::last).map(Batch::from).distinct())
                .hasSize(7);
        for (Batch end : site.saved)
            if (end.last() && end.from() < 100)
                assertThat(site.saved.subList(0, site.saved.indexOf(end)))
                        .anyMatch(start -> !start.last() && start.from() > end.from());
    }

    @Test
    void anEndThatIsBeingRetriedMakesWayForTheNextRun() throws Exception {
        try (var writer = site.writer(spool)) {
            // The end's first attempt is refused only once the next run has begun, so no other can be on its way then.
            // The site takes any later one, well before that run's start.
            var end = new CompletableFuture<Batch>();
            site.saves = batch -> {
                if (!batch.last() || !end.complete(batch))
                    return batch.last()
                            || !end.isDone()
                            || refusalsFrom(end.join().until()) >= 8;
                assertThatNoException().isThrownBy(() -> site.await(() -> refusalsFrom(batch.until()) >= 1));
                return false;
            };
            writer.pause();
            long endedAt = end.get().until();
            writer.resume();
            site.await(() -> site.saved.stream().anyMatch(Batch::last));
            assertThat(site.saved.stream().takeWhile(batch -> !batch.last()))
                    .anyMatch(batch -> batch.from() >= endedAt);
            site.saves = _ -> true;
        }
    }

    @Test
    void anEndDoesNotLeaveDuringAnOutage() throws Exception {
        try (var writer = site.writer(spool)) {
            site.saves = _ -> false;
            // A refused hedge of a batch that was saved leaves nothing to wait for.
            site.await(() -> site.refused.stream()
                    .anyMatch(refused -> site.saved.stream().noneMatch(saved -> saved.from() == refused.from())));
            int before = site.refused.size();
            writer.pause();
            site.await(() -> site.refused.size() >= before + 5);
            site.saves = _ -> true;
        }
        assertThat(site.refused).noneMatch(Batch::last);
        assertThat(site.saved).anyMatch(Batch::last);
    }

    @Test
    void liveBatchesPassABacklogThatTheSiteHasGivenUpOnAndTurnsAway() throws Exception {
        spoolBacklog(100);
        site.openFrom = 100_000;
        site.refusalStatus = 429;
        site.saves = batch -> batch.from() == 0 || batch.from() >= site.openFrom;
        try (var writer = site.writer(spool)) {
            writer.add("192.0.2.7", -1);
            site.await(() -> site.rows().contains("probe -1"));
            writer.pause();
            site.await(() -> site.saved.stream().anyMatch(batch -> batch.last() && batch.from() > site.openFrom));
            assertThat(site.refused)
                    .allMatch(batch -> batch.from() < 250 * 20, "is one of the few that were on their way");
            site.saves = _ -> true;
        }
        assertThat(site.rows()).hasSize(101).doesNotHaveDuplicates();
    }

    @Test
    void butNotOneThatTheSiteStillWaitsFor() throws Exception {
        spoolBacklog(100);
        site.writer(spool).close();
        assertThat(site.saved.stream().takeWhile(batch -> batch.from() < 100_000))
                .hasSizeGreaterThan(100 - 20);
    }

    @Test
    void aBacklogYieldsToLiveBatchesThatQueueButIsNeverStarved() throws Exception {
        var backlog = new Backlog();
        for (int until = 1; until <= 100; until++) backlog.add(Path.of("cut"), until);
        backlog.closedUntil(50);
        var lanes = new StringBuilder();
        for (int i = 0; i < 18; i++) {
            Backlog.Turn turn = backlog.take();
            lanes.append(turn.lane() == Backlog.Lane.LIVE ? '-' : 'L');
            backlog.settle(turn);
        }
        assertThat(lanes).hasToString("--------L--------L");
    }

    private void spoolBacklog(int batches) throws IOException {
        try (var earlier = new Spool(spool, SCHEMA)) {
            for (long i = 0; i < batches; i++) {
                var rows = new Rows(SCHEMA);
                RowValues.append(rows, List.of(250 * i, "192.0.2.7", i));
                earlier.add(List.of(Batch.of("probe", 250 * i, 250 * (i + 1), false, rows)));
            }
        }
    }

    private long refusalsFrom(long from) {
        return site.refused.stream().filter(batch -> batch.from() >= from).count();
    }
}
