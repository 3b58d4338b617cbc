package dev.braid.history.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class EffortTest {
    @Test
    void aCancelThatEndsAnEnginePaysForItsStart() throws Exception {
        var engine = new EngineProcess(new Caps(256 << 20, 1, Duration.ofSeconds(60), Duration.ZERO));
        var effort = new Effort();
        effort.on(engine, () -> {
            effort.cancel();
            return "";
        });
        assertThat(engine.isUsable()).isFalse();
        assertThat(engine.startNanos()).isPositive().isLessThanOrEqualTo(effort.workNanos());
    }
}
