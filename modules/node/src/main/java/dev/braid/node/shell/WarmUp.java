package dev.braid.node.shell;

import dev.braid.platform.Loop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile a new node's code before clients come. The ahead-of-time cache knows which methods will be hot, and the
 * JVM compiles each as soon as the classes that it uses are initialised. Left alone, the first requests would initialise
 * them, and would then compete with the compilers for half a minute.
 *
 * <p>It runs on the loop, since two threads that initialise the same classes in different orders can deadlock.
 */
public final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** A compiler reads its whole queue to pick each method, so the queue must be kept short. */
    private static final int CLASSES_AT_ONCE = 150;

    static final long LOOK_NANOS = 100_000_000;
    static final long LONGEST_NANOS = 90_000_000_000L;

    /** The compilers count as idle while they work less than this in a look. */
    private static final long IDLE_MILLIS = 10;

    /** A starved compiler can seem idle for a moment. */
    private static final int IDLE_LOOKS_AT_END = 4;

    private final Iterator<String> classes;
    private final LongSupplier compilingMillis;
    private long startNanos;
    private long compiledMillis;
    private int idleLooks;
    private boolean over;

    WarmUp(List<String> classes, LongSupplier compilingMillis) {
        this.classes = classes.iterator();
        this.compilingMillis = compilingMillis;
        over = classes.isEmpty();
    }

    public static WarmUp none() {
        return new WarmUp(List.of(), () -> 0);
    }

    /** The launcher may name a file, with a class on each line. */
    public static WarmUp ofThisProcess() throws IOException {
        if (!(System.getProperty("braid.warmUp") instanceof String classList)) return none();
        return new WarmUp(
                Files.readAllLines(Path.of(classList)),
                ManagementFactory.getCompilationMXBean()::getTotalCompilationTime);
    }

    public void start(Loop loop) {
        startNanos = loop.nanos();
        if (!over) look(loop);
    }

    public boolean isOver() {
        return over;
    }

    private void look(Loop loop) {
        long before = compiledMillis;
        compiledMillis = compilingMillis.getAsLong();
        idleLooks = compiledMillis - before < IDLE_MILLIS ? idleLooks + 1 : 0;
        long tookNanos = loop.nanos() - startNanos;
        over = idleLooks == IDLE_LOOKS_AT_END || tookNanos >= LONGEST_NANOS;
        if (over) LOG.info("Warmed up in {} ms", tookNanos / 1_000_000);
        else initialise(loop, idleLooks > 0 ? CLASSES_AT_ONCE : 0);
    }

    private void initialise(Loop loop, int count) {
        if (count == 0 || !classes.hasNext()) {
            loop.schedule(LOOK_NANOS, () -> look(loop));
            return;
        }
        idleLooks = 0;
        String name = classes.next();
        try {
            Class.forName(name);
        } catch (ClassNotFoundException | LinkageError absent) {
            LOG.debug("{} was made at run time, or isn't for this machine", name, absent);
        }
        loop.defer(() -> initialise(loop, count - 1));
    }
}
