package dev.braid.control.catalog;

import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest version that this node knows, kept on its disk. */
public final class CatalogStore {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogStore.class);
    private static final long RETRY_NANOS = 5_000_000_000L;

    private final Loop loop;
    private final CatalogFiles files;
    private final List<Runnable> listeners = new ArrayList<>();
    private @Nullable EncodedCatalog current;
    private @Nullable EncodedCatalog incoming;
    private boolean durable = true;
    private boolean writing;

    public CatalogStore(Platform platform) {
        loop = platform.loop();
        files = new CatalogFiles(platform.disk());
        current = files.stored();
        incoming = current;
    }

    public @Nullable EncodedCatalog encoded() {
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

    /** The newest version, which may still be on its way to the disk. */
    public @Nullable EncodedCatalog incoming() {
        return incoming;
    }

    public long incomingVersion() {
        return incoming == null ? 0 : incoming.version();
    }

    /** False while a full disk keeps the present version from being stored. */
    public boolean durable() {
        return durable;
    }

    public void watch(Runnable listener) {
        listeners.add(listener);
    }

    /** Takes an agreed version, unless a newer one is known, or it would undo a recovery that it knows nothing of. */
    public void offer(EncodedCatalog encoded) {
        if (encoded.version() <= incomingVersion()) return;
        if (incoming != null
                && !encoded.state().recoveries().containsAll(incoming.state().recoveries())) return;
        incoming = encoded;
        store();
    }

    /** Versions that come during a write are written as one. */
    private void store() {
        EncodedCatalog encoded = incoming;
        if (writing || encoded == null || (durable && encoded.version() == version())) return;
        writing = true;
        files.write(encoded, written -> {
            if (!written && durable) LOG.warn("The disk has no room for catalog version {}", encoded.version());
            durable = written;
            boolean isNew = encoded.version() > version();
            current = encoded;
            if (isNew) for (Runnable listener : List.copyOf(listeners)) listener.run();
            writing = false;
            if (encoded.version() < incomingVersion()) loop.defer(this::store);
            else if (!written) loop.schedule(RETRY_NANOS, this::store);
        });
    }
}
