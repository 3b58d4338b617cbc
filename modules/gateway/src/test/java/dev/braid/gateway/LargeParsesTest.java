package dev.braid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeParsesTest {
    @Test
    void loopsShareThePlacesInTurn() {
        var world = new World(1);
        var parses = new LargeParses(new Heap(1 << 30));
        var begun = new ArrayList<String>();
        for (String name : List.of("a", "b", "c", "d"))
            world.add(name, name + ":1", platform -> parses.enter(platform.loop(), () -> begun.add(name)))
                    .start();
        world.runFor(Duration.ofSeconds(1));
        assertThat(begun).containsExactly("a", "b");
        parses.leave();
        world.runFor(Duration.ofSeconds(1));
        assertThat(begun).containsExactly("a", "b", "c");
    }

    @Test
    void unusedSharesShutNoLargeBatchOutButFullBuffersDelayIt() {
        var heap = new Heap(384 << 20);
        var parses = new LargeParses(heap);
        heap.room(HeapUse.QUERIES).add(170 << 20);
        Heap.Room replies = heap.room(HeapUse.UNREAD_REPLIES);
        replies.set(96 << 20);
        assertThat(parses.reserve(10 << 20, 190_000, 14)).isNull();
        replies.set(0);
        assertThat(parses.reserve(10 << 20, 190_000, 14)).isNotNull();
        assertThat(parses.reserve(10 << 20, 190_000, 14)).as("a second at once").isNull();
    }
}
