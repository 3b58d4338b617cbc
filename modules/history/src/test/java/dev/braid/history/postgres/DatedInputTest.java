package dev.braid.history.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import org.junit.jupiter.api.Test;

class DatedInputTest {
    @Test
    void whatWasSentAheadKeepsItsDateAndWhatFollowsAReplyIsNew() throws IOException {
        var client = new PipedOutputStream();
        var input = new DatedInput(new PipedInputStream(client), InputStream.nullInputStream());
        client.write(new byte[30]);
        long sentByNanos = System.nanoTime();
        long repliedNanos = 0;
        for (int statement = 0; statement < 3; statement++) {
            assertThat(input.read(new byte[10])).isEqualTo(10);
            assertThat(input.arrivedNanos()).isLessThanOrEqualTo(sentByNanos);
            repliedNanos = System.nanoTime();
            input.noteIfEmpty();
        }
        client.write(new byte[10]);
        assertThat(input.read(new byte[10])).isEqualTo(10);
        assertThat(input.arrivedNanos()).isGreaterThanOrEqualTo(repliedNanos);
    }
}
