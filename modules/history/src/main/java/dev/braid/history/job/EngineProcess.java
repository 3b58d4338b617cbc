package dev.braid.history.job;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.store.Scratch;
import dev.braid.wire.WireReader;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** One process that runs DuckDB, for one job at a time. A job is stopped by killing the process, which can't fail. */
public final class EngineProcess {
    /** The status with which the process ends when it finds itself over its memory. */
    public static final int OUT_OF_MEMORY = 3;

    /** What a message from the process is. */
    public enum Reply {
        STARTED,
        PROGRESS,
        RESULT,
        REFUSAL,
        DAMAGE
    }

    private static final int KILLED = 137;
    private static final Duration MOST_START_TIME = Duration.ofSeconds(60);
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Process process;
    private final DataOutputStream jobs;
    private final DataInputStream replies;
    private volatile @Nullable Unanswered killedFor;
    private final long createdNanos = System.nanoTime();
    private long startNanos;
    private boolean started;

    EngineProcess(Caps caps) throws IOException {
        Path unpacked = Files.createTempDirectory("braid-engine");
        var builder = new ProcessBuilder(
                        "nice",
                        "-n",
                        "19",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-XX:+DisplayVMOutputToStderr",
                        "-Xlog:disable",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:-UsePerfData",
                        "-XX:-CreateCoredumpOnCrash",
                        "-Duser.timezone=UTC",
                        "-Djava.io.tmpdir=" + unpacked,
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        classPath(),
                        "dev.braid.history.engine.EngineMain",
                        Long.toString(caps.memoryBytes()),
                        Integer.toString(caps.threads()),
                        unpacked.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().keySet().removeIf(name -> !name.matches("PATH|LANG|LC_.*"));
        process = builder.start();
        process.onExit().thenRun(() -> sweep(unpacked));
        jobs = new DataOutputStream(process.getOutputStream());
        replies = new DataInputStream(process.getInputStream());
    }

    /** The process does that itself, unless it is killed as it starts. */
    private static void sweep(Path unpacked) {
        try {
            Scratch.deleteTree(unpacked);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** DuckDB's jar is beside this one. */
    private static String classPath() throws IOException {
        try {
            Path jar = Path.of(EngineProcess.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
            return System.getProperty("java.class.path") + File.pathSeparator + jar.resolveSibling("*");
        } catch (URISyntaxException e) {
            throw new IOException(e);
        }
    }

    /** @param progress is told now and then what share of the job is done */
    public Answer run(Job job, Duration time, DoubleConsumer progress) {
        return Answer.readFrom(exchange(job, time, progress));
    }

    public <T> T report(Job job, Duration time, Class<T> type) throws IOException {
        return JSON.readValue(exchange(job, time, _ -> {}).bytes(), type);
    }

    EngineProcess awaitStart() {
        if (started) return this;
        within(
                MOST_START_TIME,
                new Unanswered(Cause.BUSY, "this node has no CPU to spare for questions"),
                this::nextReply);
        startNanos = System.nanoTime() - createdNanos;
        started = true;
        return this;
    }

    /** How long it took to start, and so its successor will. */
    long startNanos() {
        return startNanos;
    }

    private WireReader exchange(Job job, Duration time, DoubleConsumer progress) {
        awaitStart();
        var tooLong =
                new Unanswered(Cause.TOO_COSTLY, "it took over " + time.toSeconds() + " s; ask about less at a time");
        return within(time, tooLong, () -> {
            byte[] request = JSON.writerFor(Job.class).writeValueAsBytes(job);
            jobs.writeInt(request.length);
            jobs.write(request);
            jobs.flush();
            while (true) {
                WireReader in = nextReply();
                switch (in.oneOf(Reply.values())) {
                    case STARTED -> throw new IOException("the engine started twice");
                    case PROGRESS -> progress.accept(Double.longBitsToDouble(in.i64()));
                    case REFUSAL -> throw new Unanswered(in.oneOf(Cause.values()), in.text());
                    case DAMAGE -> throw new Damaged(in.list(WireReader::text));
                    case RESULT -> {
                        return in;
                    }
                }
            }
        });
    }

    private WireReader nextReply() throws IOException {
        byte[] reply = new byte[replies.readInt()];
        replies.readFully(reply);
        return new WireReader(reply);
    }

    private interface Talk {
        WireReader reply() throws IOException;
    }

    private WireReader within(Duration time, Unanswered otherwise, Talk talk) {
        var done = new CompletableFuture<Boolean>().completeOnTimeout(false, time.toMillis(), TimeUnit.MILLISECONDS);
        done.thenAccept(inTime -> {
            if (!inTime) kill(otherwise);
        });
        try {
            return talk.reply();
        } catch (IOException _) {
            throw causeOfDeath();
        } finally {
            done.complete(true);
        }
    }

    /** Its job, if it has one, ends with this refusal. Any thread may call it. */
    public void kill(Unanswered cause) {
        killedFor = cause;
        process.destroyForcibly();
    }

    boolean isUsable() {
        return killedFor == null && process.isAlive();
    }

    private Unanswered causeOfDeath() {
        int status = process.destroyForcibly().onExit().join().exitValue();
        if (killedFor instanceof Unanswered cause) return cause;
        return switch (status) {
            case OUT_OF_MEMORY -> new Unanswered(Cause.TOO_COSTLY, "it ran out of memory; ask about less at a time");
            case KILLED ->
                new Unanswered(
                        Cause.UNAVAILABLE,
                        "the SQL engine was killed, as when the machine runs out of memory; ask again");
            default ->
                new Unanswered(
                        Cause.UNAVAILABLE, "the SQL engine ended with status " + status + "; see the node's log");
        };
    }
}
