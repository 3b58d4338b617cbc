package dev.braid.world;

import dev.braid.platform.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Carries datagrams between machines. Paths are made on first use, so a thousand machines cost only what they use. */
public final class VirtualNetwork {
    private static final int HEADER_BYTES = 28;
    private static final long REORDER_NANOS = 10_000_000;

    private final World world;
    private final SplittableRandom random;
    private final Map<String, Machine> byAddress = new HashMap<>();
    private final Map<Long, VirtualPath> paths = new LinkedHashMap<>();
    private final List<Consumer<VirtualPath>> changes = new ArrayList<>();
    private @Nullable BiConsumer<VirtualPath, byte[]> tap;

    VirtualNetwork(World world, SplittableRandom random) {
        this.world = world;
        this.random = random;
    }

    /** Changes every path, those not yet in use too. The change must depend on nothing but the path. */
    public void change(Consumer<VirtualPath> change) {
        changes.add(change);
        paths.values().forEach(change);
    }

    /** Changes one direction: the paths from some machines to some others. */
    public void change(Predicate<Machine> from, Predicate<Machine> to, Consumer<VirtualPath> change) {
        change(path -> {
            if (from.test(path.from) && to.test(path.to)) change.accept(path);
        });
    }

    /** Cuts one direction, and returns what heals it. */
    public Runnable cutOneWay(Predicate<Machine> from, Predicate<Machine> to) {
        change(from, to, path -> path.cuts++);
        return () -> change(from, to, path -> path.cuts--);
    }

    /** Cuts both directions, and returns what heals them. */
    public Runnable cut(Predicate<Machine> one, Predicate<Machine> other) {
        Runnable healThere = cutOneWay(one, other);
        Runnable healBack = cutOneWay(other, one);
        return () -> {
            healThere.run();
            healBack.run();
        };
    }

    /** Cuts one direction for datagrams alone, as a firewall may, and returns what heals it. */
    public Runnable cutDatagrams(Predicate<Machine> from, Predicate<Machine> to) {
        change(from, to, path -> path.datagramCuts++);
        return () -> change(from, to, path -> path.datagramCuts--);
    }

    /** The same for TCP alone. */
    public Runnable cutConnections(Predicate<Machine> from, Predicate<Machine> to) {
        change(from, to, path -> path.connectionCuts++);
        return () -> change(from, to, path -> path.connectionCuts--);
    }

    public VirtualPath path(Machine from, Machine to) {
        return paths.computeIfAbsent(from.index * 1_000_003L + to.index, _ -> {
            var path = new VirtualPath(from, to);
            changes.forEach(change -> change.accept(path));
            return path;
        });
    }

    /** Those that have been used. */
    public List<VirtualPath> paths() {
        return List.copyOf(paths.values());
    }

    /** The bytes offered so far on some paths. */
    public long bytes(Predicate<VirtualPath> which) {
        return paths.values().stream()
                .filter(which)
                .mapToLong(path -> path.bytes)
                .sum();
    }

    /** Shows a listener every datagram that is sent. It may keep them, to {@link #inject} them later. Null ends that. */
    public void tap(@Nullable BiConsumer<VirtualPath, byte[]> listener) {
        tap = listener;
    }

    /** Hands a machine a datagram from nowhere. */
    public void inject(Machine to, byte[] datagram) {
        world.note(Effect.DATAGRAM_INJECTED);
        world.afterNanos(0, () -> to.receive(datagram.clone()));
    }

    void attach(String address, Machine machine) {
        byAddress.put(address, machine);
    }

    @Nullable
    VirtualPath pathTo(Machine from, String address) {
        Machine to = byAddress.get(address);
        return to == null ? null : path(from, to);
    }

    /** Whether a part of a TCP connection gets through this time. */
    boolean carriesSegment(VirtualPath path, int bytes) {
        return path.cuts == 0
                && path.connectionCuts == 0
                && Math.min(bytes, Network.MAX_DATAGRAM_BYTES) <= path.largestBytes
                && !path.losesNext(random);
    }

    void send(Machine from, String address, byte[] datagram) {
        VirtualPath path = from.pathsByAddress.get(address);
        if (path == null) {
            Machine to = byAddress.get(address);
            if (to == null) return;
            path = path(from, to);
            from.pathsByAddress.put(address, path);
        }
        path.packets++;
        path.bytes += datagram.length + HEADER_BYTES;
        if (tap != null) tap.accept(path, datagram.clone());
        if (path.dropsDatagrams()) drop(path, Effect.DATAGRAM_CUT_OFF);
        else if (datagram.length > path.largestBytes) drop(path, Effect.DATAGRAM_TOO_LARGE);
        else if (path.losesNext(random)) drop(path, Effect.DATAGRAM_LOST);
        else carry(path, datagram);
    }

    private void carry(VirtualPath path, byte[] datagram) {
        pass(path.from.uplink, path, datagram, () -> cross(path, datagram));
    }

    private void pass(@Nullable CappedLink link, VirtualPath path, byte[] datagram, Runnable then) {
        long queued = queue(link, path, datagram);
        if (link == null) then.run();
        else if (queued >= 0) world.afterNanos(queued, then);
    }

    /** How long the link holds it, or -1 if it is dropped. */
    private long queue(@Nullable CappedLink link, VirtualPath path, byte[] datagram) {
        long queued = link == null ? 0 : link.admit(world.nanos(), datagram.length + HEADER_BYTES);
        if (queued < 0) drop(path, Effect.DATAGRAM_OVERFLOWED_A_QUEUE);
        return queued;
    }

    private void cross(VirtualPath path, byte[] datagram) {
        long queued = queue(path.bottleneck, path, datagram);
        if (queued < 0) return;
        long arrival = world.nanos() + queued + path.delayNanos + random.nextLong(path.jitterNanos + 1);
        path.lastArrivalNanos = Math.max(path.lastArrivalNanos, arrival);
        long delay = path.lastArrivalNanos - world.nanos();
        boolean heldBack = strikes(path.reordering, Effect.DATAGRAM_HELD_BACK);
        byte[] repeat = path.duplication > 0 ? datagram.clone() : datagram;
        deliver(path, datagram, heldBack ? delay + random.nextLong(REORDER_NANOS) : delay);
        if (strikes(path.duplication, Effect.DATAGRAM_REPEATED))
            deliver(path, repeat, delay + random.nextLong(REORDER_NANOS));
    }

    private void deliver(VirtualPath path, byte[] datagram, long delayNanos) {
        if (datagram.length > 0 && strikes(path.corruption, Effect.DATAGRAM_CORRUPTED))
            datagram[random.nextInt(datagram.length)] ^= (byte) (1 << random.nextInt(8));
        world.afterNanos(delayNanos, () -> {
            if (path.dropsDatagrams()) drop(path, Effect.DATAGRAM_CUT_OFF);
            else pass(path.to.downlink, path, datagram, () -> path.to.receive(datagram));
        });
    }

    private void drop(VirtualPath path, Effect why) {
        path.dropped++;
        world.note(why);
    }

    private boolean strikes(double probability, Effect effect) {
        boolean strikes = probability > 0 && random.nextDouble() < probability;
        if (strikes) world.note(effect);
        return strikes;
    }
}
