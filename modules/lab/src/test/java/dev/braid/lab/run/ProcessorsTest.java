package dev.braid.lab.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProcessorsTest {
    @Test
    void nodesGetTheirsInTurn() throws IOException {
        assertThat(IntStream.range(0, 3).mapToObj(Processors.divide("0-2,7", 3, 2)::of))
                .containsExactly("0,1", "2,7", "0,1");
    }

    @Test
    void orShareThemAll() throws IOException {
        assertThat(Processors.divide("0-2", 2, 0).of(1)).isEqualTo("0-2");
        assertThat(Processors.divide(null, 2, 0).of(1)).isNull();
    }

    @Test
    void aListWithNoProcessorIsRefused() {
        for (String list : new String[] {"", "x", "3-1"})
            assertThatIOException().isThrownBy(() -> Processors.divide(list, 1, 1));
    }
}
