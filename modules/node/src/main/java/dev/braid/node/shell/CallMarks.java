package dev.braid.node.shell;

import dev.braid.replica.SuspectFunction;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A JVM that crashes has no last words, so a file says beforehand which Java functions are being called. The kernel keeps what
 * was written, and no sync is needed. A kill leaves the same trace as a crash, so one such death proves nothing.
 */
final class CallMarks {
    private static final Logger LOG = LoggerFactory.getLogger(CallMarks.class);
    private static final String FILE = "function-calls";
    /** A function that crashes does so again as soon as its window is computed. */
    private static final Duration IN_A_ROW = Duration.ofMinutes(10);

    /** A function, and how many deaths in a row it will have been there for. Only the file's first line counts. */
    private static final Pattern MARK = Pattern.compile("(\\S+):([0-9]) ");

    private final Path path;
    private final Map<String, Integer> deaths = new TreeMap<>();
    private final long startNanos = System.nanoTime();
    /** Not a channel, which an interrupt would close. */
    private @Nullable RandomAccessFile file;

    private boolean closed;

    /** Takes over what the last process left. */
    CallMarks(Path data) {
        path = data.resolve(FILE);
        if (!Files.exists(path)) return;
        try {
            String line = new String(Files.readAllBytes(path), StandardCharsets.UTF_8).split("\n", 2)[0];
            for (Matcher mark = MARK.matcher(line); mark.find(); )
                deaths.put(mark.group(1), Integer.valueOf(mark.group(2)));
            Files.delete(path);
        } catch (IOException e) {
            LOG.warn("Can't read which Java functions ran when this node last ended", e);
        }
    }

    List<SuspectFunction> suspects() {
        return deaths.entrySet().stream()
                .filter(mark -> mark.getValue() >= SuspectFunction.DEATHS_TO_PAUSE)
                .map(mark -> new SuspectFunction(mark.getKey(), mark.getValue()))
                .toList();
    }

    /** A death inside one function keeps the counts of the others, or two that crash by turns would never be found. */
    synchronized void mark(List<String> functions) {
        if (closed || (file == null && functions.isEmpty())) return;
        var counts = new TreeMap<String, Integer>();
        if (!functions.isEmpty() && System.nanoTime() - startNanos < IN_A_ROW.toNanos())
            deaths.forEach((function, count) -> counts.put(function, Math.min(count, SuspectFunction.DEATHS_TO_PAUSE)));
        for (String function : functions) counts.merge(function, 1, Integer::sum);
        String line = counts.entrySet().stream()
                .map(count -> count.getKey() + ":" + count.getValue() + " ")
                .collect(Collectors.joining("", "", "\n"));
        try {
            if (file == null) file = new RandomAccessFile(path.toFile(), "rw");
            file.seek(0);
            file.write(line.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.debug("Can't note which Java functions run", e);
        }
    }

    /** The process is ending for a reason that it knows. */
    synchronized void close() {
        mark(List.of());
        closed = true;
    }
}
