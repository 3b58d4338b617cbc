package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NettyLoopTest {
    @Test
    void theClockStandsStillOnlyForOneTaskAndThread() {
        var done = new CompletableFuture<Void>();
        try (var loop = new NettyLoop(Sockets.NIO, done::completeExceptionally)) {
            loop.execute(() -> {
                long[] held = {0};
                loop.atOneMoment(() -> {
                    held[0] = loop.nanos();
                    var later = CompletableFuture.delayedExecutor(2, TimeUnit.MILLISECONDS);
                    assertThat(CompletableFuture.supplyAsync(loop::nanos, later).join())
                            .isGreaterThan(held[0]);
                    loop.atOneMoment(() -> assertThat(loop.nanos()).isEqualTo(held[0]));
                    assertThat(loop.nanos()).isEqualTo(held[0]);
                });
                assertThat(loop.nanos()).isGreaterThan(held[0]);
                done.complete(null);
            });
            done.join();
        }
    }
}
