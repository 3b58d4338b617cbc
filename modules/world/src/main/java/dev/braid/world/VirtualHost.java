package dev.braid.world;

import dev.braid.platform.Hardware;
import dev.braid.platform.Host;
import dev.braid.platform.Metrics;
import dev.braid.platform.Network;
import dev.braid.platform.Platform;
import dev.braid.platform.Releases;
import dev.braid.platform.Uptime;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The further loops of one start of a machine's program. */
final class VirtualHost implements Host {
    final List<PausableLoop> loops = new ArrayList<>();

    private final Machine machine;
    private final VirtualProcess process;

    VirtualHost(Machine machine, VirtualProcess process) {
        this.machine = machine;
        this.process = process;
    }

    @Override
    public Hardware hardware() {
        return machine.hardware;
    }

    @Override
    public Uptime uptime() {
        return machine.uptime();
    }

    @Override
    public Releases releases() {
        return machine.releases;
    }

    @Override
    public ByteBuffer bootMemory(String name, int bytes) {
        return machine.bootMemory.computeIfAbsent(name, _ -> ByteBuffer.allocate(bytes));
    }

    /** So that little traffic tests as much as a lot would. */
    @Override
    public int heavyMicrosPerSecond() {
        return machine.hardware.cores() > 1 ? machine.heavyMicrosPerSecond : Integer.MAX_VALUE;
    }

    @Override
    public Platform startLoop(int number) {
        var loop = new PausableLoop(process);
        loops.add(loop);
        var network = new Network.WithoutDatagrams(process.connectionsFor(loop, number));
        return new Platform(loop, network, machine.disk().mount(loop), Metrics.NONE, this);
    }
}
