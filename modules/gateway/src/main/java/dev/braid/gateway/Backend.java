package dev.braid.gateway;

import dev.braid.api.Api;
import dev.braid.catalog.Catalog;
import dev.braid.cluster.NodeId;
import dev.braid.control.Control;
import dev.braid.ingest.Ingest;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.results.Results;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of a node that its gateway serves. */
public record Backend(
        Loop loop,
        NodeId self,
        Ingest ingest,
        Results results,
        Control control,
        Api api,
        BooleanSupplier ready,
        Supplier<List<Warning>> warnings)
        implements NodeView {
    @Override
    public @Nullable Catalog findCatalog() {
        return control.catalog();
    }

    @Override
    public void watch(Consumer<Catalog> listener) {
        control.watch(listener);
    }

    @Override
    public boolean isCurrent() {
        return control.isCurrent();
    }

    @Override
    public void confirmCatalog(Consumer<Optional<Catalog>> reply) {
        control.confirmCatalog(
                confirmed -> reply.accept(Optional.ofNullable(control.catalog()).filter(_ -> confirmed)));
    }

    @Override
    public boolean isReady() {
        return ready.getAsBoolean();
    }

    @Override
    public List<Warning> obstacles() {
        return warnings.get();
    }
}
