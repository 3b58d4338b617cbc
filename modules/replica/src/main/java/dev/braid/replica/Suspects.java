package dev.braid.replica;

import dev.braid.catalog.Query;
import dev.braid.platform.Disk;
import dev.braid.platform.Loop;
import dev.braid.replica.flow.Dataflow;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a query that fills the heap with memory that nobody counts from ending its node again and again. A dying node notes all the versions
 * that were at work, and blames none. The next start lets those that were at work in every death begin one after another, so that a further
 * death tells them apart. One that is left alone after three deaths stops. See journal/full-heap-suspects.md.
 */
public final class Suspects {
    /** In the data directory, with a line for each death. The dying process writes it, since its loop may be past working. */
    public static final String FILE = "full-heaps";

    private static final int MOST_BYTES = 1 << 20, DEATHS_TO_STOP = 3, MOST_DOUBLINGS = 6;
    private static final long FIRST_TURN_NANOS = 5_000_000_000L, MEMORY_NANOS = 3_600_000_000_000L;

    private static final Failure WAITING = new Failure(
            Failure.Kind.SUSPECTED, "it was at work when this node ran out of memory, and waits for its turn");
    private static final Failure GUILTY =
            Failure.broken("it alone was at work each time that a node ran out of memory");

    private final Loop loop;
    private final Disk disk;
    private final long startedNanos;
    private final Set<String> guilty = new HashSet<>();
    private List<String> inTurn = List.of();
    private int deaths;

    Suspects(Loop loop, Disk disk) {
        this.loop = loop;
        this.disk = disk;
        startedNanos = loop.nanos();
        if (!disk.exists(FILE)) return;
        var bytes = new byte[MOST_BYTES];
        new String(bytes, 0, disk.read(FILE, 0, bytes, 0, bytes.length), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> !line.isEmpty())
                .forEach(line -> noteDeath(List.of(line.split(" "))));
    }

    /** It begins with the line break, since the line before may be torn. */
    public static byte[] noteOf(Collection<Query> atWork) {
        return atWork.stream()
                .map(Dataflow::fileName)
                .distinct()
                .sorted()
                .collect(Collectors.joining(" ", "\n", ""))
                .getBytes(StandardCharsets.UTF_8);
    }

    /** The order turns round each time, since the last to begin is never seen alone. */
    private void noteDeath(List<String> atWork) {
        var left = new ArrayList<>(inTurn.reversed());
        left.retainAll(atWork);
        deaths = left.isEmpty() ? 1 : deaths + 1;
        inTurn = left.isEmpty() ? atWork : left;
        if (inTurn.size() > 1 || deaths < DEATHS_TO_STOP) return;
        guilty.addAll(inTurn);
        inTurn = List.of();
    }

    boolean isEmpty() {
        return guilty.isEmpty() && inTurn.isEmpty();
    }

    /** Why a version may not run now, or null. */
    @Nullable
    Failure verdictOn(Query version) {
        if (isEmpty()) return null;
        String name = Dataflow.fileName(version);
        if (guilty.contains(name)) return GUILTY;
        return loop.nanos() - startedNanos < turnNanos() * (inTurn.indexOf(name) + 1) ? WAITING : null;
    }

    /** Deaths are forgotten after an hour of work without one, unless a version that they have stopped still runs. */
    void forgetUnlessNeededBy(List<Query> running) {
        if (isEmpty() || loop.nanos() - startedNanos < turnNanos() * inTurn.size() + MEMORY_NANOS) return;
        if (running.stream().anyMatch(version -> verdictOn(version) != null)) return;
        disk.delete(FILE);
        guilty.clear();
        inTurn = List.of();
    }

    private long turnNanos() {
        return FIRST_TURN_NANOS << Math.clamp(deaths - 1, 0, MOST_DOUBLINGS);
    }
}
