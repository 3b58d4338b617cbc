package dev.braid.node;

import dev.braid.platform.Beat;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reloads some files when one of them changes. Polling also sees a swapped symbolic link, and needs no thread. */
final class FileWatch<T> {
    private static final Logger LOG = LoggerFactory.getLogger(FileWatch.class);
    private static final long SECOND_NANOS = 1_000_000_000L;

    private final Loop loop;
    private final Function<T, List<Path>> filesOf;
    private final Callable<T> load;
    private final Consumer<T> apply;
    private List<Path> files;

    /** Empty at first, since the files may have changed since the node read them. */
    private List<Object> seen = List.of();

    private @Nullable Warning warning;

    /** {@code load} runs off the loop. If it fails, what was loaded before stays in use. */
    FileWatch(Loop loop, List<Path> files, Callable<T> load, Consumer<T> apply) {
        this(loop, files, _ -> List.of(), load, apply);
    }

    /** Also watches the files that those name. */
    FileWatch(Loop loop, List<Path> files, Function<T, List<Path>> named, Callable<T> load, Consumer<T> apply) {
        filesOf = loaded ->
                Stream.concat(files.stream(), named.apply(loaded).stream()).toList();
        this.loop = loop;
        this.files = files;
        this.load = load;
        this.apply = apply;
        pollLater();
    }

    List<Warning> warnings() {
        return warning == null ? List.of() : List.of(warning);
    }

    /** At every other beat. */
    private void pollLater() {
        loop.schedule(Beat.nanosToNext(loop) + SECOND_NANOS, this::poll);
    }

    private void poll() {
        List<Object> now = stamps(files);
        // Mending a file's owner or mode changes no stamp.
        if (now.equals(seen) && warning == null) {
            pollLater();
            return;
        }
        seen = now;
        loop.offload(Loop.Priority.INGEST, this::tryLoad, outcome -> {
            outcome.run();
            pollLater();
        });
    }

    /** Returns what the loop is to do about it. */
    private Runnable tryLoad() {
        try {
            T loaded = load.call();
            return () -> {
                warning = null;
                files = filesOf.apply(loaded);
                apply.accept(loaded);
                LOG.info("Using what is now in {}", files);
            };
        } catch (Exception cause) {
            return () -> {
                String problem = "Could not reload " + files + ": " + cause.getMessage();
                if (warning != null && warning.problem().equals(problem)) return;
                LOG.warn("{}. The earlier contents stay in use.", problem);
                warning = new Warning(
                        "reload-failed", problem, loop.wallMillis(), "this node's next start", "Fix the file");
            };
        }
    }

    private static List<Object> stamps(List<Path> files) {
        var stamps = new ArrayList<Object>();
        for (Path file : files) {
            try {
                var attributes = Files.readAttributes(file, BasicFileAttributes.class);
                Collections.addAll(stamps, attributes.lastModifiedTime(), attributes.size(), attributes.fileKey());
            } catch (IOException _) {
                stamps.add("unreadable");
            }
        }
        return stamps;
    }
}
