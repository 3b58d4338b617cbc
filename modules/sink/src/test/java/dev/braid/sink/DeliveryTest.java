package dev.braid.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.Nodes;
import dev.braid.client.RefusedException;
import dev.braid.client.WindowReader;
import dev.braid.platform.FreePorts;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DeliveryTest {
    @Test
    void aDestinationThatComesBackWithLessGetsTheRestAgain() throws Exception {
        assertThat(firstWrites(OptionalLong.of(1010), OptionalLong.of(1003))).containsExactly(1011L, 1004L);
    }

    @Test
    void theFirstWindowIsNotSkippedIfItsWriteFails() throws Exception {
        assertThat(firstWrites(OptionalLong.empty(), OptionalLong.empty())).containsExactly(1019L, 1019L);
    }

    @Test
    void deliveredWindowsThatAreGoneFromBothSidesAreAwaited() throws Exception {
        try (var node = new ScriptedNode()) {
            node.end = 1020;
            var lasts = new ArrayDeque<>(List.of(1010L, 5L, 1011L));
            Destination destination = destination(
                    () -> {
                        node.dropped = lasts.element() < ScriptedNode.FIRST;
                        return lasts.remove();
                    },
                    window -> {
                        if (lasts.isEmpty()) throw new MalformedException("went on at " + window);
                        if (window > 1011) throw new IOException("being restored");
                    });
            assertThatThrownBy(delivery(node, destination)::run).hasMessage("went on at 1012");
        }
    }

    @Test
    void aWindowThatOneNodeLacksIsAwaitedFromTheOtherWhichIsDown() throws Exception {
        try (var lacking = new ScriptedNode();
                var keeping = new ScriptedNode()) {
            lacking.oldest = 1015;
            keeping.end = 1020;
            // With the reader's pauses, these outlast the 10 s after which other refusals are final.
            keeping.unservedRequests = 60;
            Destination destination = destination(() -> 1010, window -> {
                throw new MalformedException("went on at " + window);
            });
            var delivery = new Delivery(
                    Nodes.of("t", lacking.url(), keeping.url()), "q", WindowReader.NEWEST, () -> destination);
            assertThatThrownBy(delivery::run).hasMessage("went on at 1011");
        }
    }

    @Test
    void aMendedQueryIsTakenUpAgainWhileOthersRun() throws Exception {
        try (var stopped = new ScriptedNode();
                var running = new ScriptedNode()) {
            stopped.end = running.end = 1020;
            var wentOn = new CompletableFuture<Boolean>();
            var tries = new AtomicInteger();
            Destination mended = destination(
                    () -> {
                        stopped.dropped = tries.incrementAndGet() == 1;
                        return 1010;
                    },
                    _ -> {
                        wentOn.complete(true);
                        throw new MalformedException("enough");
                    });
            Destination other = destination(() -> 1010, _ -> {
                wentOn.join();
                throw new MalformedException("enough");
            });
            assertThatThrownBy(() -> Delivery.runAll(
                            List.of(delivery(stopped, mended), delivery(running, other)), Duration.ofMillis(100)))
                    .hasMessage("enough");
        }
    }

    private interface Writer {
        void write(long window) throws IOException;
    }

    private static Delivery delivery(ScriptedNode node, Destination destination) {
        return new Delivery(Nodes.of("t", node.url()), "q", WindowReader.NEWEST, () -> destination);
    }

    private static Destination destination(LongSupplier last, Writer writer) {
        return new Destination() {
            @Override
            public OptionalLong resume() {
                return OptionalLong.of(last.getAsLong());
            }

            @Override
            public void write(WindowReader.Window window) throws IOException {
                writer.write(window.window());
            }

            @Override
            public void close() {}
        };
    }

    @Test
    void aDeadNodeDoesNotKeepTheOthersRefusalFromBeingFinal() throws Exception {
        try (var one = new ScriptedNode();
                var other = new ScriptedNode()) {
            one.dropped = other.dropped = true;
            Nodes nodes = Nodes.of("t", one.url(), "http://127.0.0.1:" + FreePorts.one(), other.url());
            try (var reader = new WindowReader(nodes, "q", ScriptedNode.FIRST)) {
                assertThatThrownBy(reader::take)
                        .isInstanceOf(RefusedException.class)
                        .hasMessageContaining("dropped");
            }
        }
    }

    @Test
    void largeWindowsAreNotReadFarAheadOfAStalledDestination() throws Exception {
        try (var node = new ScriptedNode()) {
            node.end = ScriptedNode.FIRST + 70;
            node.padding = " ".repeat(3 << 20);
            try (var reader = new WindowReader(Nodes.of("t", node.url()), "q", ScriptedNode.FIRST)) {
                for (int taken = 0; taken < 3; taken++) {
                    assertThat(reader.take().window()).isEqualTo(ScriptedNode.FIRST + taken);
                    Thread.sleep(1000);
                }
                assertThat(node.asked).as("requests, of seven windows each").hasValue(1);
            }
        }
    }

    /** Each connection finds this last window, and fails at its first write. Meanwhile more windows come. */
    private static List<Long> firstWrites(OptionalLong... lasts) throws Exception {
        var toCome = new ArrayDeque<>(List.of(lasts));
        var written = new ArrayList<Long>();
        try (var node = new ScriptedNode()) {
            node.end = 1020;
            var destination = new Destination() {
                private OptionalLong last;

                @Override
                public OptionalLong resume() {
                    last = toCome.remove();
                    return last;
                }

                @Override
                public void write(WindowReader.Window window) throws IOException {
                    written.add(window.window());
                    node.end = 1030;
                    if (toCome.isEmpty()) throw new MalformedException("enough");
                    throw new IOException("failing over");
                }

                @Override
                public void close() {}
            };
            assertThatThrownBy(delivery(node, destination)::run).hasMessage("enough");
        }
        return written;
    }
}
