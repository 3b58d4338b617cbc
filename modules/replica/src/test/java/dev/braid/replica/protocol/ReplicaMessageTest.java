package dev.braid.replica.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.overlay.Messenger;
import dev.braid.wire.MalformedException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ReplicaMessageTest {
    private static final Partition PARTITION = new Partition(7, 2, "europe", 1, 3);
    private static final ReplicaMessage.StateName NAME = new ReplicaMessage.StateName(PARTITION, 98, true, 3, 6);
    private static final List<ReplicaMessage> SAMPLES = List.of(
            new ReplicaMessage.Ask(PARTITION, Long.MAX_VALUE, Messenger.Channel.RESULTS),
            new ReplicaMessage.Status(
                    PARTITION,
                    99,
                    true,
                    ReplicaMessage.Status.NO_SNAPSHOT,
                    true,
                    new HoldUps(HoldUps.Kind.SEAL, List.of("syd"))),
            new ReplicaMessage.AskPiece(NAME, 4096, true),
            new ReplicaMessage.NoPiece(NAME, true),
            new ReplicaMessage.Piece(NAME, -5, 99, 5000, 4096, new byte[] {1, 2}));

    @Test
    void messagesComeBackUnchanged() {
        for (ReplicaMessage message : SAMPLES)
            assertThat(ReplicaMessage.decode(message.encode()))
                    .usingRecursiveComparison()
                    .isEqualTo(message);
    }

    @Property(seed = "1")
    void aDamagedMessageIsReadOrRefused(@ForAll int pick, @ForAll int position, @ForAll byte value) {
        byte[] bytes = SAMPLES.get(Math.floorMod(pick, SAMPLES.size())).encode();
        bytes[Math.floorMod(position, bytes.length)] = value;
        try {
            assertThat(ReplicaMessage.decode(bytes).partition().slices()).isNotNegative();
        } catch (MalformedException refused) {
            assertThat(refused).message().isNotBlank();
        }
    }
}
