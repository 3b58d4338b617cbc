package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.operators.plan.UserFunction;
import dev.braid.replica.CrashNote;
import dev.braid.replica.SuspectFunction;
import dev.braid.replica.flow.Dataflow;
import dev.braid.world.Machine;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What nodes do with the traces of their last deaths. The queries q and r call the function, and plain doesn't. */
public class CrashingFunctionTest extends TableScenario {
    private static final String FUNCTION = CrashingFunctionTest.class.getName() + ".score";

    @UserFunction
    public static long score(long value) {
        return value % 7;
    }

    @BeforeEach
    void startQueries() {
        startScript("""
                CREATE FUNCTION score AS '%s';
                CREATE QUERY plain AS SELECT COUNT(*) AS n FROM measurements;
                CREATE QUERY q AS SELECT SUM(score(rtt_us)) AS n FROM measurements;
                CREATE QUERY r AS SELECT MAX(score(rtt_us)) AS n FROM measurements;
                """.formatted(FUNCTION), PLANNER);
        feed("s0");
    }

    @Test
    void oneNodesSuspicionPausesTheCallersThereForAWhileAndStopsNothing() {
        suspect("s0-1", 3);
        assertThat(failuresOn("s0-1")).isEqualTo(2);
        assertThat(console.isLagging()).isFalse();
        sources.getFirst().stop();
        world.runFor(Duration.ofMinutes(5));
        assertThat(failuresOn("s0-1")).isZero();
        assertThat(stopped()).isEmpty();
    }

    @Test
    void twoNodesStopEveryCaller() {
        suspect("s0-1", 3);
        suspect("s0-2", 3);
        assertThat(stopped()).containsExactlyInAnyOrder("q", "r");
    }

    @Test
    void soDoesOneThatDiesInItAgainAfterThePause() {
        suspect("s0-1", 4);
        assertThat(stopped()).containsExactlyInAnyOrder("q", "r");
    }

    @Test
    void everyNoteOfSeveralDeathsIsHeeded() {
        var notes = new ByteArrayOutputStream();
        for (Query query : cluster.catalog().queries())
            if (!query.name().equals("plain"))
                notes.writeBytes(new CrashNote(Dataflow.fileName(query), "it ended a node").encode());
        restartWith("s0-1", CrashNote.FILE, notes.toByteArray());
        assertThat(stopped()).containsExactlyInAnyOrder("q", "r");
    }

    private void suspect(String node, int deaths) {
        restartWith(node, SuspectFunction.FILE, SuspectFunction.encode(List.of(new SuspectFunction(FUNCTION, deaths))));
    }

    private void restartWith(String node, String file, byte[] content) {
        Machine machine = cluster.machine(new NodeId(node));
        machine.kill();
        Map<String, byte[]> files = machine.disk().copy();
        files.put(file, content);
        machine.disk().restore(files);
        machine.start();
        world.runFor(Duration.ofSeconds(25));
    }

    private long failuresOn(String node) {
        return cluster.running(new NodeId(node)).member().replicas().reports().stream()
                .filter(report -> report.failure() != null)
                .map(report -> report.partition().query())
                .distinct()
                .count();
    }

    private List<String> stopped() {
        return cluster.catalog().queries().stream()
                .filter(query -> query.stoppedBecause() != null)
                .map(Query::name)
                .toList();
    }
}
