package dev.braid.control.post;

import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Edition;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest edition that this node knows, kept on its disk. */
public final class Shelf {
    private static final Logger LOG = LoggerFactory.getLogger(Shelf.class);
    private static final long RETRY_NANOS = Seconds.nanos(5);

    private final Loop loop;
    private final CatalogFiles files;
    private final List<Runnable> listeners = new ArrayList<>();
    private @Nullable Edition current;
    private @Nullable Edition incoming;
    private boolean durable = true;
    private boolean writing;

    public Shelf(Platform platform) {
        loop = platform.loop();
        files = new CatalogFiles(platform.disk());
        current = files.stored();
        incoming = current;
    }

    public @Nullable Edition edition() {
        return current;
    }

    /** For those who run only once the cluster has formed. */
    public ClusterState state() {
        return Objects.requireNonNull(current).state();
    }

    /** 0 until the cluster has formed. */
    public long version() {
        return current == null ? 0 : current.version();
    }

    /** The newest edition, which may still be on its way to the disk. */
    public @Nullable Edition incoming() {
        return incoming;
    }

    public long incomingVersion() {
        return incoming == null ? 0 : incoming.version();
    }

    /** False while a full disk keeps the present edition from being stored. */
    public boolean durable() {
        return durable;
    }

    public void watch(Runnable listener) {
        listeners.add(listener);
    }

    /** Takes an agreed edition, unless a newer one is known. */
    public void offer(Edition edition) {
        if (edition.version() <= incomingVersion()) return;
        incoming = edition;
        store();
    }

    /** Versions that come during a write are written as one. */
    private void store() {
        Edition edition = incoming;
        if (writing || edition == null || (durable && edition.version() == version())) return;
        writing = true;
        files.write(edition, written -> {
            if (!written && durable) LOG.warn("The disk has no room for catalog version {}", edition.version());
            durable = written;
            boolean isNew = edition.version() > version();
            current = edition;
            if (isNew) for (Runnable listener : List.copyOf(listeners)) listener.run();
            writing = false;
            if (edition.version() < incomingVersion()) loop.defer(this::store);
            else if (!written) loop.schedule(RETRY_NANOS, this::store);
        });
    }
}
