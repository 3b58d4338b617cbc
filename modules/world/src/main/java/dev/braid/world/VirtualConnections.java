package dev.braid.world;

import dev.braid.platform.Connections;
import dev.braid.platform.Loop;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The connections of one loop of a process. */
final class VirtualConnections implements Connections {
    final VirtualProcess process;
    final Loop loop;
    final int number;

    @Nullable
    Function<Connection, Listener> acceptor;

    private final World world;
    private final Machine machine;

    VirtualConnections(World world, Machine machine, VirtualProcess process, Loop loop, int number) {
        this.world = world;
        this.machine = machine;
        this.process = process;
        this.loop = loop;
        this.number = number;
    }

    @Override
    public void accept(Function<Connection, Listener> newAcceptor) {
        acceptor = newAcceptor;
    }

    @Override
    public Connection connect(String address, Listener listener) {
        return new VirtualConnection(world, this, world.network().pathTo(machine, address), listener);
    }
}
