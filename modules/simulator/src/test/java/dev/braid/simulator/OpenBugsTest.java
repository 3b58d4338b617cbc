package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.simulator.client.Console;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test asserts the right behaviour, and is reported once it passes. */
class OpenBugsTest extends TableScenario {
    @Test
    @ExpectedToFail("The feed runs the old text until it hears of the replacement")
    void aFeedThatIsCutOffDuringAReplacementGivesNoOldWindowPastTheSwitch() {
        String text =
                "CREATE OR REPLACE QUERY q WITH (regional_feeds = 'always') AS SELECT COUNT(*) AS %s FROM measurements";
        startScript(text.formatted("old_text"), PLANNER);
        // s1 is the only site of its region.
        String feed = "q." + site("s1").region();
        new Console(cluster, site("s1"), 0, feed, Windows.of(world.millis()), deliveries);
        request("POST sites/s1/suspend", "");
        run(5);
        Runnable heal = world.network().cut(at("s1"), at("s1").negate());
        run(12);
        long first = Requests.ok(cluster, new NodeId("s0-1"), "POST queries", text.formatted("new_text"))
                .at("/queries/0/first_window")
                .asLong();
        run(5);
        heal.run();
        request("POST sites/s1/resume", "");
        run(20);
        assertThat(deliveries.of(feed).tailMap(first).values())
                .extracting(window -> new String(window.rowsJson(), StandardCharsets.UTF_8))
                .as("the feed's windows from the switch on")
                .isNotEmpty()
                .allMatch(rows -> rows.contains("new_text"));
    }

    @Test
    @ExpectedToFail("The site takes the silence for an outage of its own, and waits for outage_grace")
    void theDeathOfASitesOnlySourceDoesNotHoldUpAGlobalQueryForMinutes() {
        start("measurements");
        feed("s0");
        feed("s2");
        keysAfter(10);
        sources.getLast().die();
        long died = Windows.of(world.millis());
        run(30);
        assertThat(console.nextWindow()).as("the next window, 30 s later").isGreaterThan(died + 5);
    }

    private static Predicate<Machine> at(String site) {
        return machine -> machine.name().startsWith(site + "-");
    }

    private void request(String line, String body) {
        Requests.ok(cluster, new NodeId("s0-1"), line, body);
    }

    private void run(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }
}
