package dev.braid.node.release;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;

/**
 * A service manager knows a node by its first process's id. So at a handover that process turns into a small shell, which holds the other
 * ends of each successor's standard input and output. When either side ends, the other sees that and ends too.
 */
final class Keeper {
    private static final int READ_ONLY = 0, WRITE_ONLY = 1;

    /** It closes the node's files and sockets first. With no pipes it is a later process, and has nothing to keep. */
    private static final String SCRIPT = """
            (($#)) || exit 0
            input=$1 output=$2 status=70
            for fd in /proc/self/fd/*; do
              fd=${fd##*/}
              if ((fd > 2 && fd != input && fd != output)); then exec {fd}>&-; fi
            done
            trap 'status=143; exec {input}>&-' TERM INT
            while IFS= read -r -u "$output" line; do printf '%s\\n' "$line"; done
            exit $status""";

    private final MethodHandle open = function("open", ADDRESS, JAVA_INT);
    private final MethodHandle execute = function("execvp", ADDRESS, ADDRESS);

    /** Ends all threads at once, as a kill does. It returns only if the successor has died, or there is no shell. */
    void become(Process successor, boolean hasKeeper) throws IOException {
        try (var arena = Arena.ofConfined()) {
            List<String> words = hasKeeper
                    ? List.of("bash", "-c", SCRIPT)
                    : List.of(
                            "bash",
                            "-c",
                            SCRIPT,
                            "braid-keeper",
                            "" + open(arena, successor, 0, WRITE_ONLY),
                            "" + open(arena, successor, 1, READ_ONLY));
            MemorySegment arguments = arena.allocate(ADDRESS, words.size() + 1);
            for (int i = 0; i < words.size(); i++) arguments.setAtIndex(ADDRESS, i, arena.allocateFrom(words.get(i)));
            int _ = (int) execute.invokeExact(arena.allocateFrom(words.getFirst()), arguments);
        } catch (Throwable cause) {
            throw new IOException(cause.getMessage(), cause);
        }
        throw new IOException("bash can't be run");
    }

    /** Java doesn't say which descriptors its own ends of the pipes have. */
    private int open(Arena arena, Process process, int stream, int mode) throws Throwable {
        int descriptor = (int) open.invokeExact(arena.allocateFrom("/proc/" + process.pid() + "/fd/" + stream), mode);
        if (descriptor < 0) throw new IOException("the standby is out of reach");
        return descriptor;
    }

    @SuppressWarnings("restricted") // The launcher enables native access.
    private static MethodHandle function(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
