package dev.braid.operators.node;

import dev.braid.frame.Batch;
import java.util.List;
import java.util.function.LongSupplier;

/** What a pipeline is running on just now. It supplies the window. */
public final class WindowContext implements LongSupplier {
    final String region;
    final String site;
    public long window;
    public List<Batch> batches = List.of();

    public WindowContext(String region, String site) {
        this.region = region;
        this.site = site;
    }

    @Override
    public long getAsLong() {
        return window;
    }
}
