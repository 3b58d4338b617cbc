package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.CompiledQuery;
import dev.braid.operators.Engine;
import dev.braid.operators.StageRunner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's workers share one compiled query. */
class ConcurrentStartTest {
    private static final int WORKERS = 4;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ts, n, (SELECT MAX(x) FROM m WHERE m.n = r.n AND m.region = r.region) AS x FROM r",
                "SELECT r.ts, r.n, m.x FROM r LEFT JOIN m ON m.n = r.n AND m.region = r.region"
            })
    void replicasOfOneQueryStartAtOnce(String view) throws Exception {
        QueryPlan plan = Agreement.plan("CREATE QUERY q AS WITH v AS (" + view
                + ") SELECT * FROM LATEST(TABLE v, DESCRIPTOR(ts), DESCRIPTOR(n))");
        var together = new CyclicBarrier(WORKERS);
        try (var workers = Executors.newFixedThreadPool(WORKERS)) {
            for (int round = 0; round < 100; round++) {
                CompiledQuery query = Engine.compile(plan);
                Callable<List<StageRunner>> start = () -> {
                    together.await();
                    return IntStream.range(0, plan.stages().size())
                            .filter(stage -> plan.stages().get(stage).scope() != Stage.Scope.SITE)
                            .mapToObj(stage -> query.stageRunner(stage, TestData.FIRST))
                            .toList();
                };
                for (var runners : workers.invokeAll(Collections.nCopies(WORKERS, start)))
                    assertThat(runners.get()).isNotEmpty();
            }
        }
    }
}
