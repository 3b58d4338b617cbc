package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Site;
import dev.braid.results.ResultWindow;
import dev.braid.results.Results;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A console node keeps results past the cluster's retention until its history has them. */
class HeldResultsTest extends TableScenario {
    private static final String KEPT =
            "CREATE OR REPLACE QUERY q WITH (retention = '30 d') AS SELECT COUNT(*) AS %s FROM measurements;";

    @Test
    void evenThoseOfAVersionThatHasEnded() {
        startScript(KEPT.formatted("a"), PLANNER);
        Requests.ok(cluster, operatorsNode, "PUT retention", "{\"retention_s\": 60}");
        Site site = cluster.topology.sites().stream()
                .filter(Site::consoles)
                .findFirst()
                .orElseThrow();
        Results results = cluster.running(site.nodes().getFirst().id()).member().results();
        long first = results.feed("q").nextWindow();
        var unsaved = new AtomicLong(first);
        results.retain(_ -> unsaved.get());
        long ended = newest().id();
        Requests.ok(cluster, operatorsNode, "POST queries", KEPT.formatted("b"));
        world.runFor(Duration.ofSeconds(150));

        assertThat(results.feed("q").oldestKept()).isLessThanOrEqualTo(first);
        var read = new ArrayList<ResultWindow>();
        cluster.running(site.nodes().getFirst().id())
                .loop()
                .schedule(0, () -> results.feed("q").read(first, read::addAll, () -> {}));
        world.runFor(Duration.ofSeconds(1));
        assertThat(read).isNotEmpty();

        unsaved.set(first + 20);
        world.runFor(Duration.ofSeconds(20));
        assertThat(results.feed("q").oldestKept()).isEqualTo(first + 20);
        unsaved.set(results.feed("q").nextWindow());
        world.runFor(Duration.ofSeconds(20));
        assertThat(results.feed("q").oldestKept()).isGreaterThan(first + 90);
        assertThat(cluster.catalog().queries()).noneMatch(version -> version.id() == ended);
    }
}
