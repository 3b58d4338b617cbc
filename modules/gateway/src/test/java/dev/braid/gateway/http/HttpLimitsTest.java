package dev.braid.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpLimitsTest {
    @ParameterizedTest
    @CsvSource({"4096, 2048", "16384, 8192", "65536, 16384"})
    void clientsLeaveDescriptorsForEveryQuerysFilesEvenAsTheyAreTurnedAway(int descriptors, int left) {
        int connections = HttpLimits.of(16L << 30, descriptors).connections();
        assertThat(descriptors - connections - HttpLimits.MOST_EXCESS).isEqualTo(left);
    }

    @Test
    void theLargestBatchMayComeOverALinkOf64Kilobits() {
        int bytes = 16 << 20;
        assertThat(HttpLimits.forThisProcess().secondsForBody(bytes)).isGreaterThan(bytes / 8000);
    }
}
