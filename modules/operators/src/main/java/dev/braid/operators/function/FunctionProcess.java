package dev.braid.operators.function;

import dev.braid.operators.function.Messages.Ending;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A child JVM that runs {@link FunctionMain}, for one caller at a time. Any thread may kill it. */
final class FunctionProcess {
    private static final long HEAP_MIB = Long.getLong("braid.functions.heapMiB", 256);

    /** For the JVM itself, native code and threads' stacks. The kernel refuses more, which also bounds the threads to a few hundred. */
    private static final long OTHER_MIB = 512;

    /** The options that can change what a function gives. The node's others size its heap, or name its files and ports. */
    private static final Pattern INHERITED = Pattern.compile(
            "-D(?!com\\.sun\\.management|java\\.class\\.path=).*|--(add-|enable-|sun-misc-).*|-(ea|enableassertions)(:.*)?",
            Pattern.DOTALL);

    /**
     * Messages get descriptors of their own, so that nothing a function reads or prints can be taken for one. The process is as
     * nice as a query's thread, and the first to go if the machine is out of memory.
     */
    private static final String SHELL = """
            { ulimit -c 0; ulimit -d "$0"; renice 8 $$; echo 1000 >/proc/$$/oom_score_adj; } >/dev/null 2>&1
            exec "$@" 3<&0 4>&1 </dev/null >&2""";

    /** A request got no results, and the process is of no more use. */
    static final class Failed extends Exception {
        private static final long serialVersionUID = 1;

        enum Cause {
            EXIT,
            ENDLESS_RECURSION,
            /** One that another machine might not have met. */
            OTHER
        }

        final Cause cause;

        Failed(Cause cause, String reason) {
            super(reason, null, false, false);
            this.cause = cause;
        }
    }

    record Reply(List<@Nullable Object> results, long cpuNanos) {}

    private final Process process;
    private final DataInputStream replies;
    private final Set<Signature> loaded = new HashSet<>();

    FunctionProcess() throws IOException {
        var command = new ArrayList<>(List.of("/bin/sh", "-c", SHELL, String.valueOf((HEAP_MIB + OTHER_MIB) << 10)));
        command.add(System.getProperty("java.home") + "/bin/java");
        for (String option : ManagementFactory.getRuntimeMXBean().getInputArguments())
            if (INHERITED.matcher(option).matches()) command.add(option);
        command.addAll(List.of(
                "-Xmx" + HEAP_MIB + "m",
                "-Xms8m",
                "-Xss2m",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "-XX:+ErrorFileToStderr",
                "-cp",
                String.join(File.pathSeparator, FunctionClasses.PATH),
                FunctionMain.class.getName(),
                String.valueOf(ProcessHandle.current().pid())));
        var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().keySet().removeAll(Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        process = builder.start();
        replies = new DataInputStream(process.getInputStream());
    }

    void awaitStart() throws IOException {
        if (replies.read() != Messages.STARTED) throw new IOException("its JVM did not start");
    }

    /** Makes the first few calls from this one on. */
    Reply call(FunctionCalls calls, int first) throws Failed {
        if (loaded.add(calls.function))
            try {
                exchange(new FunctionCalls(calls.function).from(0));
            } catch (Failed e) {
                // No row is to blame.
                throw new Failed(Failed.Cause.OTHER, e.getMessage() + " as its class was loaded");
            }
        Reply reply = exchange(calls.from(first));
        if (reply.results().isEmpty()) throw new Failed(Failed.Cause.OTHER, "got an answer without results");
        return reply;
    }

    private Reply exchange(WireWriter request) throws Failed {
        try {
            Messages.send(request, process.getOutputStream());
            WireReader reply = Messages.receive(replies);
            var results = new ArrayList<@Nullable Object>();
            while (reply.bool()) results.add(Messages.read(reply));
            return switch (reply.oneOf(Ending.values())) {
                case DONE -> new Reply(results, reply.i64());
                case FAILED -> throw new Failed(Failed.Cause.OTHER, "failed with " + reply.text());
                case ENDLESS_RECURSION ->
                    throw new Failed(Failed.Cause.ENDLESS_RECURSION, "failed with " + reply.text());
            };
        } catch (IOException | MalformedException e) {
            if (e instanceof EOFException && endedItself()) throw new Failed(Failed.Cause.EXIT, "ended its process");
            throw new Failed(Failed.Cause.OTHER, "lost its process to a crash, a signal or another of its threads");
        }
    }

    /** Its pipe has closed, so it is ending. If not, the pool kills it once the call is overdue. */
    private boolean endedItself() {
        try {
            return process.waitFor() < Messages.ENDED_FROM_ASIDE;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    boolean isAlive() {
        return process.isAlive();
    }

    long cpuNanos() {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    }

    /** Leaves the pipes alone, since closing one waits for whoever is using it. The JDK closes them once the process has ended. */
    void kill() {
        List<ProcessHandle> started = process.descendants().toList();
        process.toHandle().destroyForcibly();
        started.forEach(ProcessHandle::destroyForcibly);
    }
}
