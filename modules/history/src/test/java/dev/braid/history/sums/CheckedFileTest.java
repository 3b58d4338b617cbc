package dev.braid.history.sums;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever of a reader's own reads the disk gets wrong, the reader gives the written bytes or none. */
class CheckedFileTest {
    private final Random random = new Random(60);
    private byte[] file;
    private int misreads;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anyReadMayBeTheOneThatIsWrong(boolean isParquet) {
        int given = 0, refused = 0;
        for (int round = 0; round < 2000; round++) {
            byte[] body = bytes(random.nextBoolean() ? 4096 * random.nextInt(1, 70) : random.nextInt(1, 300_000));
            byte[] footer = bytes(random.nextInt(random.nextBoolean() ? 20 : 200_000));
            var sums = new BlockSums();
            int half = random.nextInt(body.length);
            sums.add(body, half);
            sums.add(Arrays.copyOfRange(body, half, body.length), body.length - half);
            byte[] end = sums.endWith(
                    new WireWriter().raw(footer).i32(footer.length).i32(0).toBytes());
            file = new WireWriter().raw(body).raw(end).toBytes();
            var ofAll = new CRC32C();
            ofAll.update(file);
            byte[] expected = file.clone();
            if (isParquet) Arrays.fill(expected, body.length, file.length - footer.length - 16, (byte) 0);

            int from = random.nextInt(file.length), to = Math.min(file.length, from + (1 << random.nextInt(20)));
            misreads = 0;
            try {
                CheckedFile checked = isParquet
                        ? CheckedFile.parquet(this::read, file.length)
                        : CheckedFile.whole(this::read, file.length, (int) ofAll.getValue());
                assertThat(checked.read(this::read, from, to)).isEqualTo(Arrays.copyOfRange(expected, from, to));
                given++;
            } catch (IOException _) {
                assertThat(misreads).isPositive();
                refused++;
            }
        }
        assertThat(Math.min(given, refused)).isGreaterThan(300);
    }

    private int read(ByteBuffer into, long at) {
        if (at >= file.length) return -1;
        int count = (int) Math.min(random.nextInt(9) == 0 ? 1 : into.remaining(), file.length - at);
        byte[] bytes = Arrays.copyOfRange(file, (int) at, (int) at + count);
        if (random.nextInt(8) == 0) {
            bytes[random.nextInt(count)] ^= (byte) (1 << random.nextInt(8));
            misreads++;
        }
        into.put(bytes);
        return count;
    }

    private byte[] bytes(int count) {
        var bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }
}
