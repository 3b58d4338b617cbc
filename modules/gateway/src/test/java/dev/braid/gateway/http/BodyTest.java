package dev.braid.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.wire.Digest;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BodyTest {
    private static final int BLOCK = BodyBudget.BLOCK_BYTES;

    private final BodyBudget budget = new BodyBudget(new Heap(384 << 20).room(HeapUse.BODIES, 1 << 20));
    private final Random random = new Random(1);

    @Test
    void bytesComeOutAsTheyWentInWhateverTheirPiecesAndWhateverABlockHeldBefore() {
        for (int size :
                new int[] {200_000, 0, 1, 1023, 1024, 1025, BLOCK, BLOCK + 1, BLOCK + 1024, BLOCK + 1025, 70_000})
            for (int mostPiece : new int[] {3, 5000, 100_000})
                for (long declared : new long[] {size, -1}) {
                    byte[] sent = new byte[size];
                    random.nextBytes(sent);
                    var body = new Body(budget, 1 << 20, declared);
                    for (int at = 0, length; at < size; at += length) {
                        length = Math.min(size - at, 1 + random.nextInt(mostPiece));
                        assertThat(body.append(Unpooled.wrappedBuffer(sent, at, length)))
                                .isTrue();
                    }
                    assertThat(body.digest()).isEqualTo(Digest.of(sent));
                    assertThat(body.head())
                            .hasSizeGreaterThanOrEqualTo(Math.min(size, 1000))
                            .isEqualTo(Arrays.copyOf(sent, body.head().length));
                    assertThat(body.take()).isEqualTo(sent);
                    assertThat(budget.usedBytes()).isBetween((long) size, (long) size + BLOCK);
                    body.release();
                    assertThat(budget.usedBytes()).isZero();
                }
    }

    @Test
    void bracesInTextsOpenNoObjectWhereverABlockEnds() {
        String row = "{\"t\":\"{\\\"a\\\":{}}\\\\\"},";
        for (int blanks = 0; blanks < row.length(); blanks++) {
            byte[] sent = (" ".repeat(blanks) + row.repeat(10_000)).getBytes(StandardCharsets.UTF_8);
            var body = new Body(budget, 1 << 20, sent.length);
            body.append(Unpooled.wrappedBuffer(sent));
            assertThat(body.countObjects()).isEqualTo(10_000);
            body.release();
        }
    }

    @Test
    void aBodyThatFindsNoRoomGivesBackAllThatItTook() {
        var body = new Body(budget, 16 << 20, 2 << 20);
        assertThat(body.append(Unpooled.wrappedBuffer(new byte[2 << 20]))).isFalse();
        body.release();
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void aBlockIsUsedAgainUntilItHasLainIdle() {
        byte[] block = budget.takeBlock();
        budget.giveBack(block);
        budget.trim();
        assertThat(budget.takeBlock()).isSameAs(block);
        budget.giveBack(block);
        budget.trim();
        budget.trim();
        assertThat(budget.takeBlock()).isNotSameAs(block);
    }
}
