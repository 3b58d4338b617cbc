package dev.braid.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HttpLimitsTest {
    @Test
    void theLargestBatchMayComeOverALinkOf64Kilobits() {
        int bytes = 16 << 20;
        assertThat(HttpLimits.forThisProcess().secondsForBody(bytes)).isGreaterThan(bytes / 8000);
    }
}
