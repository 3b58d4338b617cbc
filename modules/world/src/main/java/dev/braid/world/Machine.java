package dev.braid.world;

import dev.braid.platform.Hardware;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.platform.Uptime;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A virtual computer with one program, and all that can go wrong with it. */
public final class Machine {
    final int index;
    final Map<String, VirtualPath> pathsByAddress = new HashMap<>();

    long chargedNanos;
    /** See {@link dev.braid.platform.Host#bootMemory}. */
    public final Map<String, ByteBuffer> bootMemory = new HashMap<>();

    private final World world;
    private final String name;
    private final SplittableRandom random;
    private final Consumer<Platform> boot;
    private final VirtualDisk disk;
    private @Nullable VirtualProcess process;
    private long boots;
    private long bootedNanos;
    private long clockOffsetNanos;
    private long driftSinceNanos;
    private double driftPartsPerMillion;

    /** The longest that offloaded work takes. Each task takes a random share of it. */
    public long workNanos = 1_000_000;

    /** What each offloaded task takes on top of that. */
    public long extraWorkNanos;

    /** Among how many tasks it divides any work that can be divided, however short. */
    public int threads = 1;

    /** What its loop is charged. Unless that is nothing, the machine has one core, which the loop and offloaded work share. */
    public CpuCosts costs = CpuCosts.FREE;

    /** The share of that core which its host withholds. It stretches all that is charged, and counts as load but not as CPU time. */
    public double withheld;

    /** What its program is told. More cores let that start more loops, and make nothing faster. */
    public Hardware hardware;

    /** With several cores, and no work to speak of, 0 has its shards filled, and 1 only started. */
    public int heavyMicrosPerSecond;

    /** The heap of each start of its program. */
    public LongSupplier heapBytes = () -> 384L << 20;

    /** What {@link Loop#load()} says, beyond what was charged. */
    public double load = 0.05;

    /** Its own link, which all its datagrams pass on their way out, and on their way in. */
    public @Nullable CappedLink uplink, downlink;

    public final VirtualReleases releases;

    Machine(World world, String name, int index, SplittableRandom random, Consumer<Platform> boot) {
        this.world = world;
        this.name = name;
        this.index = index;
        hardware = new Hardware(index, 1, 1);
        this.random = random;
        this.boot = boot;
        releases = new VirtualReleases(world, this);
        disk = new VirtualDisk(world, random.split());
    }

    public String name() {
        return name;
    }

    public VirtualDisk disk() {
        return disk;
    }

    public boolean isUp() {
        return process != null;
    }

    public boolean isPaused() {
        return process != null && process.isPaused();
    }

    /** Boots the program, unless it is running. */
    public Machine start() {
        if (process != null) return this;
        var started = new VirtualProcess(world, this, random.split());
        process = started;
        world.label(name);
        boot.accept(new Platform(started, started, disk.mount(started), Metrics.NONE, started.host));
        return this;
    }

    /** Ends the program at once. What it wrote stays in the page cache. */
    public void kill() {
        if (process != null) process.end();
        process = null;
        releases.killed();
    }

    /** Ends the program, and loses any part of what was not synced. */
    public void losePower() {
        kill();
        disk.losePower();
        bootedNanos = world.nanos();
        boots++;
        bootMemory.clear();
    }

    public void pause() {
        if (process != null) process.pause();
    }

    public void resume() {
        if (process != null) process.resume();
    }

    /** Those that the running program has started besides its own. */
    public List<PausableLoop> furtherLoops() {
        return process == null ? List.of() : List.copyOf(process.host.loops);
    }

    /** Runs a task on the program's loop: soon, after a pause, or never if this start of it ends first. */
    public void run(Runnable task) {
        if (process != null) process.schedule(0, task);
    }

    /** Keeps the loop busy, so that later events queue. Call it from the program. */
    public void charge(long nanos) {
        if (process != null) process.charge(nanos);
    }

    /** All that its core has been charged, over all starts. */
    public long chargedNanos() {
        return chargedNanos;
    }

    @Nullable
    VirtualProcess process() {
        return process;
    }

    public void stepClock(long millis) {
        clockOffsetNanos += millis * 1_000_000;
    }

    public void driftClock(double partsPerMillion) {
        clockOffsetNanos = clockErrorNanos();
        driftSinceNanos = world.nanos();
        driftPartsPerMillion = partsPerMillion;
    }

    /** Sets the clock right, and stops its drift. */
    public void mendClock() {
        driftPartsPerMillion = 0;
        clockOffsetNanos = 0;
    }

    Uptime uptime() {
        return new Uptime((boots << Integer.SIZE) + index, (world.nanos() - bootedNanos) / 1_000_000);
    }

    long wallMillis() {
        return World.START_MILLIS + Math.floorDiv(world.nanos() + clockErrorNanos(), 1_000_000);
    }

    void receive(byte[] datagram) {
        if (process != null) process.receive(datagram);
    }

    private long clockErrorNanos() {
        return clockOffsetNanos + (long) ((double) (world.nanos() - driftSinceNanos) * driftPartsPerMillion / 1e6);
    }

    @Override
    public String toString() {
        return name;
    }
}
