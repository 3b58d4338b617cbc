package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.Records;
import dev.braid.agent.formats.TextInput;
import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Pings distinct addresses once in each period, with an fping for each round. A round has its own pipe, and ends with a list that
 * also has the pings that couldn't be sent, so its output can be read only one way.
 */
final class FpingRounds {
    /** A round takes at most a period and a timeout, unless fping hangs. */
    private static final int MOST_ROUNDS_AT_ONCE = 30;

    private static final int LEAST_PERIOD_MILLIS = 100;
    private static final int TIMEOUT_MILLIS = 1000;

    private final List<String> targets;
    private final int periodMillis;
    private final Format format;

    FpingRounds(Path file, int periodMillis, Format format) throws IOException {
        this.periodMillis = periodMillis;
        this.format = format;
        Map<Net, String> distinct = new LinkedHashMap<>();
        Format list = (text, _) -> Records.lines(text, line -> {
            String written = line.replaceFirst("\\s*#.*", "");
            if (!written.isEmpty()) distinct.putIfAbsent(NetText.address(written.replaceFirst("%\\S+$", "")), written);
        });
        TextInput.read(file.toString(), Files.newInputStream(file), list, _ -> {});
        targets = List.copyOf(distinct.values());
        if (targets.isEmpty()) throw new MalformedException(file + " has no address");
        // fping leaves at least a millisecond between two pings.
        if (periodMillis < Math.max(LEAST_PERIOD_MILLIS, targets.size()))
            throw new MalformedException("--period-ms must be at least " + Math.max(LEAST_PERIOD_MILLIS, targets.size())
                    + " for " + targets.size() + " targets");
    }

    /** Returns only by an exception. */
    void follow(Format.Sink sink) throws IOException, InterruptedException {
        Queue<FutureTask<@Nullable Void>> rounds = new ArrayDeque<>();
        try {
            while (true) {
                var round = new FutureTask<@Nullable Void>(() -> ping(sink));
                rounds.add(round);
                Thread.ofPlatform().daemon().name("fping").start(round);
                Thread.sleep(periodMillis - System.currentTimeMillis() % periodMillis);
                while (rounds.size() == MOST_ROUNDS_AT_ONCE
                        || (!rounds.isEmpty() && rounds.element().isDone()))
                    rounds.remove().get();
            }
        } catch (ExecutionException e) {
            throw new IOException(
                    String.valueOf(e.getCause() == null ? e : e.getCause().getMessage()), e);
        }
    }

    private @Nullable Void ping(Format.Sink sink) throws IOException, InterruptedException {
        int gapMillis = Math.clamp(periodMillis / 2 / targets.size(), 1, 10);
        // Out of reach of Ctrl-C, at which it would list the pings that are on their way as lost.
        Process fping = new ProcessBuilder(
                        "setsid", "fping", "-A", "-D", "-C1", "-t" + TIMEOUT_MILLIS, "-i" + gapMillis)
                .redirectErrorStream(true)
                .start();
        try {
            try (Writer list = fping.outputWriter()) {
                list.write(String.join("\n", targets) + "\n");
            } catch (IOException _) {
                // Its output says why it has ended.
            }
            TextInput.read("fping", fping.getInputStream(), format, sink);
            // 1 is for a target that didn't answer. A service manager's signal may end it with the agent.
            int status = fping.waitFor();
            if (status > 1 && status < 128) throw new IOException("fping failed with the status " + status);
            return null;
        } finally {
            fping.destroy();
        }
    }
}
