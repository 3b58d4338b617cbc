package dev.braid.replica.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpareLaneTest {
    private final World world = new World(1);
    private final List<Long> workedMillis = new ArrayList<>();
    private SpareLane spareLane;
    private final Machine machine = world.add("one", "one:1", platform -> spareLane = new SpareLane(platform.loop()))
            .start();

    @Test
    void spareWorkKeepsClearOfTheStartOfEachSecond() {
        machine.workNanos = 20_000_000;
        for (int run = 0; run < 16; run++) machine.run(this::replay);
        world.runFor(Duration.ofSeconds(10));
        assertThat(workedMillis).hasSizeGreaterThan(500).noneMatch(millis -> millis % 1000 > 20 && millis % 1000 < 200);
    }

    @Test
    void sixteenReplaysTakeAFifthOfABusyNodesTime() {
        machine.workNanos = 20_000_000;
        machine.load = 0.7;
        for (int run = 0; run < 16; run++) machine.run(this::replay);
        world.runFor(Duration.ofSeconds(10));
        assertThat(workedMillis.size() * 10).as("milliseconds of work").isBetween(1500, 2500);
    }

    @Test
    void workOnInputThatHasBeenReadGoesBeforeFurtherReads() {
        var order = new ArrayList<String>();
        machine.run(() -> {
            for (String name : List.of("a", "b"))
                spareLane.prepare(() -> {
                    order.add("read " + name);
                    spareLane.run(() -> "compute " + name, order::add);
                });
        });
        world.runFor(Duration.ofSeconds(2));
        assertThat(order).containsExactly("read a", "compute a", "read b", "compute b");
    }

    private void replay() {
        spareLane.run(() -> workedMillis.add(world.millis()), _ -> replay());
    }
}
