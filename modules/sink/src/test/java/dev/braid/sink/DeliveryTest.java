package dev.braid.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.Nodes;
import dev.braid.client.RefusedException;
import dev.braid.client.WindowReader;
import dev.braid.platform.FreePorts;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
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
                @Override
                public OptionalLong resume() {
                    return toCome.remove();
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
            var delivery = new Delivery(Nodes.of("t", node.url()), "q", WindowReader.NEWEST, () -> destination);
            assertThatThrownBy(delivery::run).hasMessage("enough");
        }
        return written;
    }
}
