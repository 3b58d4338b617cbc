package dev.braid.results;

import dev.braid.catalog.Query;
import dev.braid.replica.protocol.HoldUps;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The versions of a query name that follow each other without a gap, read as one feed. */
final class VersionChain implements ResultSeries {
    private static final String DROPPED = "the query was dropped";

    private final List<VersionResults> versions = new ArrayList<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private long expiredBefore;
    private String emptyBecause = DROPPED;

    /** Whether a version takes over exactly where this chain ends. */
    boolean continuesWith(Query query) {
        return !versions.isEmpty() && versions.getLast().query().endWindow() == query.firstWindow();
    }

    boolean wasCreatedBefore(long version) {
        return !versions.isEmpty() && versions.getLast().query().lineage().firstVersion() < version;
    }

    void add(VersionResults version) {
        versions.add(version);
    }

    void remove(VersionResults version) {
        versions.remove(version);
        expiredBefore = Math.max(expiredBefore, version.next());
    }

    /** The query may well run on. */
    void stopServing() {
        emptyBecause = "this node no longer serves consoles; go on at another";
    }

    boolean isEmpty() {
        return versions.isEmpty();
    }

    void changed() {
        for (int i = 0; i < listeners.size(); i++) listeners.get(i).run();
    }

    @Override
    public long oldestKept() {
        return oldestKeptFor(Long.MIN_VALUE);
    }

    @Override
    public long oldestKeptFor(long window) {
        long oldest = versions.isEmpty() ? expiredBefore : versions.getFirst().oldestKept();
        for (VersionResults version : versions) {
            if (version.oldestKept() > version.query().firstWindow()) oldest = version.oldestKept();
            boolean leavesGap =
                    version.complete() && version.next() < version.query().endWindow();
            if (leavesGap && Math.max(window, oldest) >= version.next() && !version.equals(versions.getLast()))
                oldest = version.query().endWindow();
        }
        return Math.min(oldest, nextWindow());
    }

    @Override
    public long nextWindow() {
        return versions.isEmpty() ? expiredBefore : current().next();
    }

    @Override
    public long latenessWindows(long window) {
        for (VersionResults version : versions)
            if (window < version.query().endWindow() || version.equals(versions.getLast()))
                return version.query().plan().latenessWindows();
        return 0;
    }

    @Override
    public @Nullable String endedBecause() {
        if (versions.isEmpty()) return emptyBecause;
        VersionResults current = current();
        // A later text may take over at the failure.
        if (!current.complete()) return current.equals(versions.getLast()) ? current.failure() : null;
        String reason =
                current.query().isOpen() ? current.failure() : current.query().stoppedBecause();
        return Objects.requireNonNullElse(reason, DROPPED);
    }

    @Override
    public @Nullable String pausedBecause() {
        return versions.isEmpty() ? null : current().query().pausedBecause();
    }

    @Override
    public void read(long from, Consumer<List<ResultWindow>> reply, Runnable gone) {
        if (holderOf(from) instanceof VersionResults version) version.read(from, reply, gone);
        else gone.run();
    }

    void readAsInput(long from, Consumer<List<ResultWindow>> reply, Runnable gone) {
        if (giverOf(from) instanceof VersionResults version) version.readAsInput(from, reply, gone);
        else gone.run();
    }

    boolean hasLost(long window) {
        return giverOf(window) instanceof VersionResults version && version.hasLost(window);
    }

    boolean accountsFor(long window) {
        return giverOf(window) instanceof VersionResults version && version.accountsFor(window);
    }

    private @Nullable VersionResults giverOf(long window) {
        for (VersionResults version : versions)
            if (window >= version.query().firstWindow() && window < version.next()) return version;
        return null;
    }

    @Override
    public long bytesToLoad(long from) {
        return holderOf(from) instanceof VersionResults version ? version.bytesToLoad(from) : 0;
    }

    private @Nullable VersionResults holderOf(long window) {
        for (VersionResults version : versions)
            if (window >= version.oldestKept() && window < version.next()) return version;
        return null;
    }

    @Override
    public List<String> waitingFor() {
        return holdUps().sites();
    }

    HoldUps holdUps() {
        return versions.isEmpty() ? HoldUps.UNKNOWN : current().holdUps();
    }

    @Override
    public void watch(Runnable listener) {
        listeners.add(listener);
    }

    private VersionResults current() {
        for (VersionResults version : versions) if (!version.complete()) return version;
        return versions.getLast();
    }
}
