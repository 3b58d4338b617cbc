package dev.braid.control.catalog;

import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Warning;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells operators of the placer's work that was left undone. See journal/placer-faults.md. */
public final class PlacerFaults {
    private static final Logger LOG = LoggerFactory.getLogger(PlacerFaults.class);
    private static final long SHOWN_NANOS = 600_000_000_000L;
    private static final int MOST_SHOWN = 16;

    private record Shown(Warning warning, long lastNanos) {}

    private final Loop loop;
    private final Metrics.Counter count;
    private final Map<String, Shown> shown = new LinkedHashMap<>();

    public PlacerFaults(Loop loop, Metrics metrics) {
        this.loop = loop;
        count = metrics.counter("braid_placer_faults_total", "Steps that the placer left undone because of a bug");
    }

    public void report(Fault fault) {
        show(fault);
        if (!(fault.cause() instanceof Refusal)) count.add(1);
    }

    private void show(Fault fault) {
        forgetOld();
        if (shown.computeIfPresent(fault.work(), (_, old) -> new Shown(old.warning(), loop.nanos())) != null
                || shown.size() == MOST_SHOWN) return;
        LOG.error("The placer failed at {}", fault.work(), fault.cause());
        var warning = new Warning(
                "placer-fault",
                "The placer failed at " + fault.work() + ": "
                        + (fault.cause() instanceof Refusal refusal ? refusal.getMessage() : fault.cause()),
                loop.wallMillis(),
                "That stays undone, and all other work goes on",
                "If it lasts, replace or drop the query concerned. The placer's log has the details");
        shown.put(fault.work(), new Shown(warning, loop.nanos()));
    }

    /** Does work off the loop, and goes on with its result, or else reports its fault and goes on with a refusal. */
    public <T> void offload(
            Loop.Priority priority, String work, Supplier<T> step, Consumer<T> then, Consumer<Refusal> otherwise) {
        var results = new ArrayList<T>();
        var faults = new ArrayList<Fault>();
        loop.offload(priority, () -> Fault.contain(work, () -> results.add(step.get()), faults::add), _ -> {
            results.forEach(then);
            for (Fault fault : faults) {
                report(fault);
                otherwise.accept(fault.asRefusal());
            }
        });
    }

    public List<Warning> warnings() {
        forgetOld();
        return shown.values().stream().map(Shown::warning).toList();
    }

    private void forgetOld() {
        shown.values().removeIf(old -> loop.nanos() - old.lastNanos() > SHOWN_NANOS);
    }
}
