package dev.braid.node.shell;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the kernel supply the heap's new pages on a thread of little priority. A virtual machine may take 5 ms for each MiB, which
 * would otherwise fall into a collection or a request. The JVM's own option does it in a pause. See journal/round-cost.md.
 */
public final class HeapToucher {
    record Range(long from, long until) {}

    private static final Logger LOG = LoggerFactory.getLogger(HeapToucher.class);

    /** It changes no byte, so the heap may be in use meanwhile. Linux before 5.14 refuses it, which does no harm. */
    private static final int MADV_POPULATE_WRITE = 23;

    /** Each call keeps other threads from mapping memory. */
    private static final long STEP_BYTES = 2 << 20;

    /** The JVM asks for huge pages only for its heap, the collector's tables and its code, which is executable. */
    private static final Pattern HUGE_MAPPING = Pattern.compile(
            "^(\\p{XDigit}+)-(\\p{XDigit}+) rw-p .*\n(?:(?!VmFlags).*\n)*+VmFlags:.* hg", Pattern.MULTILINE);

    private long heapBytes;
    private @Nullable Thread thread;

    /** Call it once a second. */
    public void review() {
        long bytes = Runtime.getRuntime().totalMemory();
        if (bytes <= heapBytes || (thread != null && thread.isAlive())) return;
        heapBytes = bytes;
        thread = Thread.ofPlatform().daemon().name("heap-toucher").start(HeapToucher::touch);
    }

    static List<Range> heapIn(String smaps) {
        return HUGE_MAPPING
                .matcher(smaps)
                .results()
                .map(found -> new Range(Long.parseLong(found.group(1), 16), Long.parseLong(found.group(2), 16)))
                .toList();
    }

    @SuppressWarnings("restricted") // The launcher enables native access.
    private static void touch() {
        try {
            Niceness.lowerThisThread();
            List<Range> heap = heapIn(Files.readString(Path.of("/proc/self/smaps"), StandardCharsets.ISO_8859_1));
            Linker linker = Linker.nativeLinker();
            MethodHandle advise = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
            for (Range range : heap)
                for (long at = range.from; at < range.until; at += STEP_BYTES)
                    advise.invokeExact(at, Math.min(STEP_BYTES, range.until - at), MADV_POPULATE_WRITE);
        } catch (Throwable notLinux) {
            LOG.debug("The heap's pages will be supplied as they are used", notLinux);
        }
    }
}
