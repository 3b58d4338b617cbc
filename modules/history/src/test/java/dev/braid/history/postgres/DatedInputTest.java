package dev.braid.history.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class DatedInputTest {
    @Test
    void eachStatementOfASlidingPipelineIsDatedBetweenTheReplyBeforeItAndItsSending() throws IOException {
        var client = new PipedOutputStream();
        var input = new DatedInput(new PipedInputStream(client), InputStream.nullInputStream());
        var inFlight = new ArrayDeque<long[]>();
        for (int statement = 0; statement < 30; statement++) {
            long repliedNanos = System.nanoTime();
            input.noteWhatHasCome();
            while (inFlight.size() < 5) {
                client.write(new byte[10]);
                inFlight.add(new long[] {repliedNanos, System.nanoTime()});
            }
            assertThat(input.read()).isZero();
            assertThat(input.readNBytes(9)).hasSize(9);
            long[] sent = inFlight.remove();
            assertThat(input.arrivedNanos()).isBetween(sent[0], sent[1]);
        }
    }
}
