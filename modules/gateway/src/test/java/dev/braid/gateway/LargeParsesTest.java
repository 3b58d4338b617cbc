package dev.braid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.BatchParser;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeParsesTest {
    private static final long MIB = 1 << 20;

    private final World world = new World(1);
    private Machine machine;
    private Loop loop;
    private LargeParses parses;
    private Heap.Room queries;

    @Test
    void loopsShareThePlacesInTurn() {
        parses = new LargeParses(new Heap(1 << 30));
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
        start(170);
        long tenMebibytes = BatchParser.heapBytes(numbers(14), 10 << 20, false, 190_000);
        Heap.Room replies = loop.heap().room(HeapUse.UNREAD_REPLIES);
        replies.set(96 * MIB);
        assertThat(reserveBytes(tenMebibytes)).isNull();
        replies.set(0);
        assertThat(reserveBytes(tenMebibytes)).isNotNull();
        assertThat(reserveBytes(tenMebibytes)).as("a second at once").isNull();
    }

    @Test
    void queriesGiveUpWhatABatchLacks() {
        start(190);
        letQueriesGiveWay();
        Runnable giveBack = reserve(120);
        assertThat(queries.heldBytes()).isBetween(167 * MIB, 168 * MIB);
        giveBack.run();
        assertThat(loop.heap().heldBytes(HeapUse.LARGE_PARSES)).isZero();
    }

    @Test
    void theyStayIfThatWouldNotBeEnough() {
        start(60);
        letQueriesGiveWay();
        loop.heap().room(HeapUse.INGEST_INDEX).set(200 * MIB);
        assertThat(reserve(120)).isNull();
        assertThat(queries.heldBytes()).isEqualTo(60 * MIB);
    }

    @Test
    void orIfAnotherBriefTaskSoonEnds() {
        start(150);
        letQueriesGiveWay();
        Heap.Room reading = loop.heap().room(HeapUse.TABLE_READS);
        reading.set(100 * MIB);
        machine.run(() -> loop.schedule(200_000_000, () -> reading.set(0)));
        assertThat(reserve(120)).isNotNull();
        assertThat(queries.heldBytes()).isEqualTo(150 * MIB);
    }

    private void start(long queryMebibytes) {
        machine = world.add("a", "a:1", platform -> loop = platform.loop());
        machine.heapBytes = () -> 384 * MIB;
        machine.start();
        world.runFor(Duration.ofSeconds(1));
        parses = new LargeParses(loop.heap());
        queries = loop.heap().room(HeapUse.QUERIES);
        queries.set(queryMebibytes * MIB);
    }

    private void letQueriesGiveWay() {
        loop.heap().takeFromQueriesWith(loop, bytes -> queries.add(-bytes));
    }

    private static Schema numbers(int columns) {
        return Schema.of(IntStream.range(0, columns)
                .mapToObj(column -> new Field("c" + column, Type.BIGINT, true))
                .toArray(Field[]::new));
    }

    private Runnable reserve(long mebibytes) {
        return reserveBytes(mebibytes * MIB);
    }

    private Runnable reserveBytes(long bytes) {
        var answers = new ArrayList<Runnable>();
        machine.run(() -> parses.reserve(loop, bytes, answers::add));
        world.runFor(Duration.ofSeconds(1));
        assertThat(answers).hasSize(1);
        return answers.getFirst();
    }
}
