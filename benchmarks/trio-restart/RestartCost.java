package dev.braid.ingest;

import dev.braid.world.Machine;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.stream.IntStream;

/** What it costs a busy trio to be ready again after one member, or all three, were off. Compile it with ingest's tests. */
public final class RestartCost {
    public static void main(String[] args) {
        for (int round = 0; round < 3; round++) for (int down : new int[] {3, 1}) measure(round, down);
    }

    private static void measure(long seed, int down) {
        var site = new TestSite(seed).start();
        site.addProbes(2000, false).forEach(probe -> probe.rows = 100);
        site.run(22_600);
        var machines = IntStream.range(0, down).mapToObj(site::machine).toList();
        machines.forEach(Machine::losePower);
        // Silent probes leave only the trio's own work in the figures.
        site.run(down == 1 ? 5000 : 0).probes.forEach(probe -> probe.fallSilent(60_000));
        for (int node = 0; node < 3; node++) site.run(down == 1 ? 100 : 0).cutFromClients(node);
        site.run(2000);
        var threads = ManagementFactory.getThreadMXBean();
        long bytes = site.wires.bytes, millis = site.world.millis(), cpu = threads.getCurrentThreadCpuTime();
        machines.forEach(Machine::start);
        long opened = threads.getCurrentThreadCpuTime();
        site.world.runUntil(() -> IntStream.range(0, down).allMatch(node -> site.ingest(node).ready()), Duration.ofSeconds(60));
        long ready = threads.getCurrentThreadCpuTime(), readyAt = site.world.millis();
        site.run(300);
        System.out.printf(
                "%d down: open %d ms CPU, merge %d ms CPU, next 300 ms %d ms CPU, %d kB sent, ready after %d virtual ms%n",
                down, (opened - cpu) / 1_000_000, (ready - opened) / 1_000_000,
                (threads.getCurrentThreadCpuTime() - ready) / 1_000_000, (site.wires.bytes - bytes) / 1000, readyAt - millis);
    }
}
