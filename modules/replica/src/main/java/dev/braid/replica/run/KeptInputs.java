package dev.braid.replica.run;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.Trio;
import dev.braid.operators.plan.Stage;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.replica.flow.Dataflow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link KeptFrames} of a node's replicas, so that leaving a site out fetches nothing twice. See journal/kept-inputs.md.
 *
 * <p>The proof that consoles agree counts on two refusals, which a kept frame would get round. A node in quarantine is refused a new epoch's
 * frames, so it keeps none: it learns of the quarantine no later than of the epoch. And what a placed replica has given counts only if that one
 * can report it, so only trios' own frames are kept.
 */
public final class KeptInputs {
    final Metrics.Counter reusedWindows;

    private final Heap.Room room;
    private final Map<Partition, KeptFrames> byPartition = new LinkedHashMap<>();
    private Map<String, List<Object>> origins = Map.of();

    public KeptInputs(Platform platform) {
        Heap heap = platform.loop().heap();
        room = heap.room(HeapUse.KEPT_INPUTS);
        heap.whenShort(platform.loop(), this::trim);
        platform.metrics()
                .gauge(
                        "braid_kept_input_bytes",
                        "The trios' frames that replicas keep for the loss of a site",
                        room::heldBytes);
        reusedWindows = platform.metrics()
                .counter("braid_kept_input_windows_total", "Windows of input that replicas took from kept frames");
    }

    /** Call with each catalog before any replica hears of it, and whenever the replicas change. */
    public void follow(Dataflow flow, Collection<Partition> running) {
        var keepers = new HashSet<Partition>();
        for (Partition variant : running)
            if (!flow.isInQuarantine()
                    && flow.leaveOutAfterMillis(variant.query()) > 0
                    && flow.query(variant.query()) instanceof Query query
                    && !query.hasUnboundedHistory()) {
                Stage stage = query.plan().stages().get(variant.stage());
                keepers.add(variant.placed());
                byPartition.computeIfAbsent(
                        variant.placed(),
                        _ -> new KeptFrames(stage.inputs().size(), stage.historyWindows(), this::count));
            }
        byPartition.forEach((placed, kept) -> {
            if (!keepers.contains(placed)) kept.clear();
        });
        byPartition.keySet().retainAll(keepers);
        Map<String, List<Object>> before = origins;
        origins = byPartition.isEmpty() ? Map.of() : originsOf(flow);
        Set<String> changed = new HashSet<>(before.keySet());
        changed.removeIf(trio -> Objects.equals(before.get(trio), origins.get(trio)));
        if (!changed.isEmpty()) for (KeptFrames kept : byPartition.values()) kept.drop(changed);
    }

    @Nullable
    KeptFrames of(Partition variant) {
        return byPartition.get(variant.placed());
    }

    /** A trio that has other members, has stopped or has begun again may no longer stand by what it gave. */
    private static Map<String, List<Object>> originsOf(Dataflow flow) {
        var origins = new HashMap<String, List<Object>>();
        for (Trio trio : flow.catalog().topology().trios()) origins.put(trio.name(), new ArrayList<>(trio.members()));
        for (TrioInput input : flow.catalog().inputs())
            if (origins.get(input.trio()) instanceof List<Object> its)
                its.addAll(Arrays.asList(
                        input.firstWindow(), input.founders(), input.lastWords(), input.removed(), input.gainedAt()));
        return origins;
    }

    private void count(long change) {
        room.add(change);
        if (change > 0) trim();
    }

    private void trim() {
        while (room.isOver())
            Collections.max(byPartition.values(), Comparator.comparingLong(KeptFrames::bytes))
                    .dropOldest();
    }
}
