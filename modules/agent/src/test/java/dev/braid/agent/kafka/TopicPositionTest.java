package dev.braid.agent.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TopicPositionTest {
    @Test
    void oneThatRelease05StoredIsKnownByItsTopicsId() throws Exception {
        TopicPosition stored = TopicPosition.parse(
                        "{\"topicId\":\"x\",\"group\":\"g\",\"reader\":\"r\",\"partitions\":{}}")
                .orElseThrow();
        assertThat(stored.isOf("t", "x")).isTrue();
        assertThat(stored.isOf("other", "y")).isFalse();
    }
}
