package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SectorsTest {
    private final byte[] content = new byte[Sectors.LARGEST_RECORD_BYTES + 10_000];

    @Test
    void anUnreadableSectorReadsAsZerosAndItsNeighboursAsTheyAre() throws IOException {
        new SplittableRandom(1).nextBytes(content);
        for (int bad : new int[] {0, 5 * Sectors.BYTES, content.length / Sectors.BYTES * Sectors.BYTES}) {
            byte[] expected = content.clone();
            Arrays.fill(expected, bad, Math.min(content.length, bad + Sectors.BYTES), (byte) 0);
            assertThat(readAll(bad, bad + Sectors.BYTES)).isEqualTo(expected);
        }
    }

    @Test
    void aDiskThatGivesNothingIsNotTakenForDamage() {
        assertThatThrownBy(() -> readAll(0, content.length)).isInstanceOf(IOException.class);
    }

    @Test
    void aSmallFileIsTakenForDamagedOnlyWhileItsDiskAnswers() throws IOException {
        boolean[] out = {true};
        Sectors.Source file = (into, _) -> {
            if (out[0]) throw new IOException("Input/output error");
            into.put((byte) 7);
            return 1;
        };
        Sectors.Probe dead = () -> {
            throw new IOException("Input/output error");
        };
        byte[] read = {1};
        assertThatThrownBy(() -> Sectors.read(file, dead, 1, ByteBuffer.wrap(read), 0))
                .isInstanceOf(IOException.class);
        Sectors.read(file, () -> {}, 1, ByteBuffer.wrap(read), 0);
        assertThat(read).containsExactly(0);
        Sectors.read(file, () -> out[0] = false, 1, ByteBuffer.wrap(read), 0);
        assertThat(read).containsExactly(7);
    }

    private byte[] readAll(int badFrom, int badUntil) throws IOException {
        Sectors.Source file = (into, position) -> {
            int count = (int) Math.min(into.remaining(), content.length - position);
            if (position < badUntil && position + count > badFrom) throw new IOException("Input/output error");
            into.put(content, (int) position, count);
            return count;
        };
        var read = new byte[content.length];
        Arrays.fill(read, (byte) 1);
        for (int done = 0; done < read.length; )
            done += Sectors.read(
                    file,
                    () -> {},
                    content.length,
                    ByteBuffer.wrap(read, done, Math.min(10_000, read.length - done)),
                    done);
        return read;
    }
}
