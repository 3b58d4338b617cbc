package dev.braid.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void noPortIsGivenOutTwiceThoughNobodyListensOnItYet() {
        var ports = IntStream.range(0, 300)
                .map(_ -> FreePorts.firstOf(2))
                .flatMap(first -> IntStream.of(first, first + 1))
                .toArray();
        assertThat(ports).doesNotHaveDuplicates();
    }
}
