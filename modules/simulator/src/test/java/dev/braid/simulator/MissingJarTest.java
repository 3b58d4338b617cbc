package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.UserFunction;
import dev.braid.simulator.client.Console;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.SortedMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Only the old text can give the windows that a restarted node may have shown, so a mend doesn't give those up for want of a jar. */
class MissingJarTest extends ScriptScenario {
    public static final class Functions {
        private Functions() {}

        @UserFunction
        public static long same(long value) {
            return value;
        }
    }

    @Test
    void aMendIsRefusedUntilTheJarIsBackAndThenLeavesNoGap() {
        stopForWantOfTheJar();

        assertThat(send("POST sql", counting("q", "measurements"))).isEqualTo(409);
        renameClass("$Missing", "$Functions");
        run(counting("q", "measurements"));

        console = new Console(cluster, site("s0"), 0, "q", console.nextWindow(), deliveries);
        keysAfter(20);
        SortedMap<Long, ?> windows = deliveries.of("q");
        assertThat(windows).hasSize((int) (windows.lastKey() - windows.firstKey() + 1));
    }

    @Test
    void everyNodeSaysForItselfThatItLacksTheJar() {
        stopForWantOfTheJar();
        world.runFor(Duration.ofSeconds(5));

        String refusal = Requests.json(Requests.send(cluster, operatorsNode, "POST sql", counting("q", "measurements")))
                .toString();

        assertThat(cluster.topology.nodes())
                .allMatch(node -> refusal.contains(node.id().name()));
    }

    @Test
    void itCanBeForced() {
        stopForWantOfTheJar();

        ok("POST sql?force=true", counting("q", "measurements"));

        assertThat(countOf("q", now() + 10)).isPositive();
    }

    private void stopForWantOfTheJar() {
        startScript(
                "CREATE FUNCTION same AS '" + Functions.class.getName() + ".same';"
                        + counting("q", "measurements WHERE same(rtt_us) > 0"),
                PLANNER);
        feed("s0");
        keysAfter(5);
        renameClass("$Functions", "$Missing");
        world.runUntil(() -> !newest().isOpen(), Duration.ofSeconds(60));
        assertThat(newest().reach()).isGreaterThan(newest().endWindow());
    }

    private void renameClass(String from, String to) {
        UnaryOperator<Stage> renamed = stage -> new Stage(
                stage.scope(),
                stage.stream(),
                stage.reach(),
                stage.inputs(),
                stage.historyWindows(),
                stage.splittable(),
                new String(stage.program(), StandardCharsets.UTF_8)
                        .replace(from, to)
                        .getBytes(StandardCharsets.UTF_8));
        rewriteCatalog(draft -> draft.queries.replaceAll(version -> {
            QueryPlan plan = version.plan();
            // Plans never change, so nodes read one again only with its version.
            Query touched =
                    version.with(version.lineage().createdIn(version.lineage().createdWindow() + 1));
            return touched.with(new QueryPlan(
                    plan.encodingVersion(),
                    plan.output(),
                    plan.stages().stream().map(renamed).toList(),
                    plan.options()));
        }));
    }
}
