package dev.braid.simulator;

import dev.braid.simulator.client.Traffic;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.CappedLink;
import dev.braid.world.Machine;
import dev.braid.world.VirtualPath;
import dev.braid.world.World;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Runs a simulated cluster through faults, and prints each node's traffic and memory, and the delays. */
public final class ClusterSize {
    private static final int SPAN = 20;

    private final SimulatedCluster cluster;
    private final World world;
    private final Map<?, Long> delays;
    private final Map<Machine, Use> uses = new HashMap<>();
    private final Map<String, Long> bytesByRegions = new TreeMap<>();
    private final Map<Machine, String> roles = new HashMap<>();
    private long counted;
    private Machine busiest;

    private static final class Use {
        long sent, received, packets;
        final Map<Machine, Long> peers = new HashMap<>();
    }

    private ClusterSize(Simulation simulation) {
        cluster = (SimulatedCluster) read(simulation, "cluster");
        world = cluster.world;
        @SuppressWarnings("unchecked")
        var firstDelays = (Map<?, Long>) read(read(simulation, "deliveries"), "delays");
        delays = firstDelays;
    }

    /** See the README for the settings, which are system properties. */
    public static void main(String[] args) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        int sites = Integer.getInteger("sites", 15);
        int settle = Integer.getInteger("settle", 70);
        List<String> faults = List.of(System.getProperty("faults", "cut").split(","));
        Traffic.rowsPerBatch = Integer.getInteger("rows", 64 * sites) / (16.0 * sites);
        Traffic.changesPerBatch = Integer.getInteger("changes", 10) / (4.0 * (1 + (sites + 4) / 7));
        String sql = Files.readString(Path.of(System.getProperty("sql", "examples/lanternet.sql")));
        int seconds = settle + SPAN + faults.stream().mapToInt(fault -> length(fault) + SPAN).sum();
        var settings = new Simulation.Settings(sql, sites, 0, Duration.ofSeconds(seconds), false);
        var simulation = new Simulation(Long.getLong("seed", 1), settings, new RememberingPlanner());
        // The seed draws further queries, and one that reads every site from its final stage would swamp the rest.
        var drawn = ((dev.braid.cluster.ClusterFile) read(read(simulation, "cluster"), "file")).scripts().getFirst().text();
        if (!drawn.strip().endsWith("WHERE rtt_us > 50000 GROUP BY region;")) throw new IllegalArgumentException("try another seed");
        new ClusterSize(simulation).schedule(settle, faults);
        simulation.run();
        System.out.println("every promise held");
    }

    private static int length(String fault) {
        return fault.equals("pause") ? 30 : SPAN;
    }

    private void schedule(int settle, List<String> faults) {
        world.network().tap(this::count);
        cap(Integer.getInteger("mbit", 0));
        for (String order : System.getProperty("slices", "").split(","))
            if (!order.isEmpty()) at(settle / 2, () -> slice(order.split(":")));
        at(settle / 2, () -> report("forming", settle / 2));
        at(settle, () -> report("settling", settle - settle / 2));
        int time = settle + SPAN;
        at(time, () -> {
            report("healthy", SPAN);
            weigh();
        });
        for (String fault : faults) {
            at(time, () -> {
                Runnable heal = inject(fault);
                at(length(fault), () -> {
                    report(fault, length(fault));
                    heal.run();
                });
            });
            time += length(fault) + SPAN;
            at(time, () -> {
                report("after the " + fault, SPAN);
                weigh();
            });
        }
    }

    private void slice(String[] order) {
        byte[] body = ("{\"stage\": " + order[1] + ", \"slices\": " + order[2] + "}").getBytes();
        var node = cluster.topology.nodes().getFirst().id();
        var request = new dev.braid.api.Api.Request("PUT", List.of("slices", order[0]), new TreeMap<>(), body);
        cluster.machine(node).run(() -> cluster.running(node).member().api().handle(request, answer -> System.out.println(new String(answer.json()))));
    }

    /** A node's fault hits the one that receives the most. */
    private Runnable inject(String fault) {
        Machine victim = busiest;
        if (fault.equals("cut")) return world.network().cut(in("r0"), in("r1"));
        System.out.println(fault + " of " + victim.name());
        if (fault.equals("pause")) {
            victim.pause();
            return victim::resume;
        }
        victim.losePower();
        return victim::start;
    }

    /** Each direction between two regions shares one link. */
    private void cap(int mbit) {
        var links = new HashMap<String, CappedLink>();
        world.network().change(path -> {
            if (mbit > 0 && crossesRegions(path))
                path.bottleneck = links.computeIfAbsent(regions(path), _ -> new CappedLink(mbit, Duration.ofMillis(100)));
        });
    }

    private boolean crossesRegions(VirtualPath path) {
        return !cluster.siteOf(path.from).region().equals(cluster.siteOf(path.to).region());
    }

    private String regions(VirtualPath path) {
        return cluster.siteOf(path.from).region() + ">" + cluster.siteOf(path.to).region();
    }

    private void at(int seconds, Runnable task) {
        world.after(Duration.ofSeconds(seconds), task);
    }

    private Predicate<Machine> in(String region) {
        return machine -> cluster.siteOf(machine).region().equals(region);
    }

    private void count(VirtualPath path, byte[] datagram) {
        if (cluster.siteOf(path.from) == cluster.siteOf(path.to)) return;
        if (crossesRegions(path)) bytesByRegions.merge(regions(path), datagram.length + 28L, Long::sum);
        Use from = uses.computeIfAbsent(path.from, _ -> new Use());
        from.sent += datagram.length + 28;
        from.packets++;
        from.peers.merge(path.to, 1L, Long::sum);
        uses.computeIfAbsent(path.to, _ -> new Use()).received += datagram.length + 28;
    }

    private void report(String phase, double seconds) {
        System.out.printf("%s, catalog version %d; between sites, a node's median / p99 / most:%n", phase, cluster.catalog().version());
        spread("kbit/s sent", use -> use.sent * 8e-3 / seconds);
        spread("kbit/s received", use -> use.received * 8e-3 / seconds);
        spread("packets/s sent", use -> use.packets / seconds);
        spread("peers", use -> use.peers.size());
        var nodesByRole = new TreeMap<String, Integer>();
        for (Machine machine : uses.keySet()) nodesByRole.merge(role(machine), 1, Integer::sum);
        nodesByRole.forEach((role, nodes) -> {
            var byReceiver = new TreeMap<String, Long>();
            uses.forEach((machine, use) -> {
                if (role(machine).equals(role)) use.peers.forEach((to, packets) -> byReceiver.merge(role(to), packets, Long::sum));
            });
            byReceiver.replaceAll((_, packets) -> Math.round(packets / seconds / nodes));
            System.out.printf("  %4d %-11s mean packets/s to %s%n", nodes, role, byReceiver);
        });
        roles.clear();
        long[] sorted = delays.values().stream().skip(counted).mapToLong(Long::longValue).sorted().toArray();
        counted = delays.size();
        if (sorted.length > 0)
            System.out.printf("  delay ms         %d / %d / %d%n", sorted[sorted.length / 2], sorted[sorted.length * 99 / 100], sorted[sorted.length - 1]);
        var fullest = Collections.max(bytesByRegions.entrySet(), Map.Entry.comparingByValue());
        System.out.printf(
                "  Mbit/s           %.1f between regions, %.1f on %s; %.1f between sites%n",
                bytesByRegions.values().stream().mapToLong(Long::longValue).sum() * 8e-6 / seconds,
                fullest.getValue() * 8e-6 / seconds,
                fullest.getKey(),
                uses.values().stream().mapToLong(use -> use.sent).sum() * 8e-6 / seconds);
        busiest = Collections.max(uses.keySet(), Comparator.comparingLong(machine -> uses.get(machine).received));
        bytesByRegions.clear();
        uses.clear();
    }

    private String role(Machine machine) {
        return roles.computeIfAbsent(machine, _ -> {
            var catalog = cluster.catalog();
            var here = catalog.placement().on(new dev.braid.cluster.NodeId(machine.name()));
            boolean finals = here.stream()
                    .anyMatch(replica -> catalog.queries().stream().anyMatch(query -> query.finalPartition().equals(replica.partition())));
            return finals ? "final" : cluster.siteOf(machine).consoles() ? "console" : here.isEmpty() ? "ingest" : "stage";
        });
    }

    private void spread(String name, ToDoubleFunction<Use> figure) {
        var sorted = new ArrayList<>(uses.entrySet());
        sorted.sort(Comparator.comparingDouble(entry -> figure.applyAsDouble(entry.getValue())));
        System.out.printf(
                "  %-16s %.1f / %.1f / %.1f (%s)%n",
                name,
                figure.applyAsDouble(sorted.get(sorted.size() / 2).getValue()),
                figure.applyAsDouble(sorted.get(sorted.size() * 99 / 100).getValue()),
                figure.applyAsDouble(sorted.getLast().getValue()),
                sorted.getLast().getKey().name());
    }

    private void weigh() {
        record Weight(String node, long bytes, Map<String, Long> byOwner) {}
        var weights = new ArrayList<Weight>();
        for (var node : cluster.topology.nodes()) {
            Map<String, Long> byOwner = reachable(cluster.running(node.id()).member());
            weights.add(new Weight(node.id().name(), byOwner.values().stream().mapToLong(Long::longValue).sum(), byOwner));
        }
        weights.sort(Comparator.comparingLong(Weight::bytes));
        for (Weight weight : List.of(weights.get(weights.size() / 2), weights.getLast()))
            System.out.printf(
                    "  heap KiB         %d (%s): %s%n",
                    weight.bytes >> 10,
                    weight.node,
                    weight.byOwner.entrySet().stream()
                            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                            .limit(6)
                            .map(entry -> entry.getKey() + " " + (entry.getValue() >> 10))
                            .collect(Collectors.joining(", ")));
    }

    /** Estimated bytes, short of the virtual world, by the nearest of Braid's classes that holds them. */
    private static Map<String, Long> reachable(Object root) {
        record Held(Object object, String owner) {}
        var bytes = new HashMap<String, Long>();
        var seen = Collections.newSetFromMap(new IdentityHashMap<>());
        var queue = new ArrayDeque<>(List.of(new Held(root, "")));
        while (!queue.isEmpty()) {
            Held held = queue.remove();
            Class<?> type = held.object.getClass();
            String name = type.getName();
            if (name.startsWith("dev.braid.world") || name.startsWith("dev.braid.simulator")
                    || held.object instanceof Class || held.object instanceof java.security.Provider
                    || held.object instanceof java.security.Provider.Service || !seen.add(held.object)) continue;
            String owner = name.startsWith("dev.braid") ? name.substring(name.lastIndexOf('.') + 1) : held.owner;
            long size = 8;
            if (type.isArray()) {
                size += 8 + (long) Array.getLength(held.object) * width(type.componentType());
                if (held.object instanceof Object[] elements)
                    for (Object element : elements) if (element != null) queue.add(new Held(element, owner));
            } else
                for (Field field : FIELDS.computeIfAbsent(type, ClusterSize::fields)) {
                    size += width(field.getType());
                    Object value = field.getType().isPrimitive() ? null : read(field, held.object);
                    if (value != null) queue.add(new Held(value, owner));
                }
            bytes.merge(owner, (size + 7) & -8, Long::sum);
        }
        return bytes;
    }

    private static final Map<Class<?>, List<Field>> FIELDS = new HashMap<>();

    private static List<Field> fields(Class<?> type) {
        var fields = new ArrayList<Field>();
        for (; type != null; type = type.getSuperclass())
            for (Field field : type.getDeclaredFields())
                if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) fields.add(field);
        return fields;
    }

    private static int width(Class<?> type) {
        if (type == long.class || type == double.class) return 8;
        return type == byte.class || type == boolean.class ? 1 : 4;
    }

    private static Object read(Object holder, String name) {
        return read(fields(holder.getClass()).stream().filter(field -> field.getName().equals(name)).findFirst().orElseThrow(), holder);
    }

    private static Object read(Field field, Object holder) {
        try {
            return field.get(holder);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
