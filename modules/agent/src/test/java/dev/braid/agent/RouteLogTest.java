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
import java.util.HexFormat;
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
        return new RouteLog(directory.resolve("routes"), -1, () -> nanos);
    }

    private List<BgpRoute> afterRestart(String peer) throws IOException {
        try (var log = open()) {
            return log.of(peer);
        }
    }

    @Test
    void aKillForgetsOnlyWithdrawalsWhoseRowsMayBeLostToo() throws IOException {
        try (var log = open()) {
            log.add("a", FIRST, 1000);
            log.add("a", SECOND, 1000);
            log.add("b", FIRST, 1000);
            log.remove("a", FIRST, 1000);
            log.remove("b", FIRST, 1000);
            log.add("b", FIRST, 1000);
            nanos += Duration.ofMinutes(1).toNanos();
            log.remove("a", SECOND, 1000);
            log.flush(Duration.ZERO);
            assertThat(log.of("a")).isEmpty();
        }
        assertThat(afterRestart("a")).containsExactly(SECOND);
        assertThat(afterRestart("b")).containsExactly(FIRST);
    }

    @Test
    void eachRouteKeepsTheTimeOfItsNewestAnnouncement() throws IOException {
        try (var log = open()) {
            log.add("b", SECOND, 0);
            log.add("a", FIRST, 5000);
            log.add("b", FIRST, 3000);
            log.add("a", FIRST, 7000);
            log.add("a", FIRST, 6000);
            log.remove("a", FIRST, 6999);
            log.flushAll();
        }
        for (int restarts = 0; restarts < 2; restarts++)
            try (var log = open()) {
                assertThat(List.of(
                                log.timeOf("a", FIRST),
                                log.timeOf("b", FIRST),
                                log.timeOf("b", SECOND),
                                log.timeOf("a", SECOND)))
                        .containsExactly(7000L, 3000L, 0L, RouteLog.NEVER);
            }
    }

    @Test
    void theRoutesThatRelease07LoggedHaveNoTimes() throws IOException {
        writeLogOfRelease07();
        try (var log = open()) {
            assertThat(log.of("a")).containsExactly(SECOND);
            assertThat(log.of("b")).containsExactly(FIRST);
            assertThat(log.timeOf("b", FIRST)).isEqualTo(RouteLog.UNTIMED);
        }
    }

    /** Withdrawn in the present, they would beat their next announcements, which are a little old when they come. */
    @Test
    void theyKeepTheTimeThatTheSpoolGivesThem() throws IOException {
        writeLogOfRelease07();
        new RouteLog(directory.resolve("routes"), 7000, () -> nanos).close();
        try (var log = open()) {
            assertThat(log.timeOf("b", FIRST)).isEqualTo(7000);
        }
    }

    private void writeLogOfRelease07() throws IOException {
        Files.write(
                directory.resolve("routes"),
                HexFormat.of()
                        .parseHex(
                                "00000003e06b2b6c0001610000000e8e6ba2f901000000000000000a0008000101000000127d9caa410100000000b80d012080fe03f8020137010100000003f33bd8980001620000000e9d3b510d01000000000000000a00080001020000000e72625d3302000000000000000a0008000101"));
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
            log.add("a", FIRST, 1000);
            log.add("a", SECOND, 1000);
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
            log.add("a", FIRST, 1000);
            for (int path = 0; path < 40_000; path++) {
                log.add("b", new BgpRoute(FIRST.prefix(), "" + path), 1000);
                log.remove("b", new BgpRoute(FIRST.prefix(), "" + path), 1000);
            }
            log.flushAll();
            log.add("b", SECOND, 1000);
        }
        assertThat(Files.size(directory.resolve("routes"))).isLessThan(200);
        assertThat(afterRestart("a")).containsExactly(FIRST);
        assertThat(afterRestart("b")).containsExactly(SECOND);
    }
}
