package dev.braid.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.agent.sessions.BgpRoute;
import dev.braid.agent.sessions.RouteLog;
import dev.braid.frame.NetText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Closing a log writes nothing, so it stands for a kill. */
class RouteLogTest {
    private static final BgpRoute FIRST = new BgpRoute(NetText.prefix("10.0.0.0/8"), "");
    private static final BgpRoute SECOND = new BgpRoute(NetText.prefix("2001:db8::ff00/120"), "7");

    @TempDir
    Path directory;

    private long nanos;

    private RouteLog open() throws IOException {
        return new RouteLog(directory.resolve("routes"), () -> nanos);
    }

    private List<BgpRoute> afterRestart(String peer) throws IOException {
        try (var log = open()) {
            return log.of(peer);
        }
    }

    @Test
    void aKillForgetsOnlyWithdrawalsWhoseRowsMayBeLostToo() throws IOException {
        try (var log = open()) {
            log.add("a", FIRST);
            log.add("a", SECOND);
            log.add("b", FIRST);
            log.remove("a", FIRST);
            log.remove("b", FIRST);
            log.add("b", FIRST);
            nanos += Duration.ofMinutes(1).toNanos();
            log.remove("a", SECOND);
            log.flush(Duration.ZERO);
            assertThat(log.of("a")).isEmpty();
        }
        assertThat(afterRestart("a")).containsExactly(SECOND);
        assertThat(afterRestart("b")).containsExactly(FIRST);
    }

    /** Otherwise a power loss could bring the old file back, without the routes that were added since. */
    @Test
    void aRewriteSyncsTheDirectory() throws IOException {
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            open().close();
            recording.dump(directory.resolve("syncs"));
        }
        assertThat(RecordingFile.readAllEvents(directory.resolve("syncs")))
                .anyMatch(sync -> Path.of(String.valueOf(sync.getString("path")))
                        .normalize()
                        .equals(directory));
    }

    @Test
    void aTornLastEntryCostsOnlyItself() throws IOException {
        try (var log = open()) {
            log.add("a", FIRST);
            log.add("a", SECOND);
        }
        byte[] whole = Files.readAllBytes(directory.resolve("routes"));
        for (int lost = 1; lost < 20; lost++) {
            Files.write(directory.resolve("routes"), Arrays.copyOf(whole, whole.length - lost));
            assertThat(afterRestart("a")).containsExactly(FIRST);
        }
    }

    @Test
    void theFileFollowsTheTableAndNotItsHistory() throws IOException {
        try (var log = open()) {
            log.add("a", FIRST);
            for (int path = 0; path < 40_000; path++) {
                log.add("b", new BgpRoute(FIRST.prefix(), "" + path));
                log.remove("b", new BgpRoute(FIRST.prefix(), "" + path));
            }
            log.flushAll();
            log.add("b", SECOND);
        }
        assertThat(Files.size(directory.resolve("routes"))).isLessThan(200);
        assertThat(afterRestart("a")).containsExactly(FIRST);
        assertThat(afterRestart("b")).containsExactly(SECOND);
    }
}
