package dev.braid.simulator.cluster;

import dev.braid.frame.Batch;
import dev.braid.gateway.inlet.Inlets;
import dev.braid.gateway.inlet.MailedInlet;
import dev.braid.gateway.inlet.MovingConnections;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.HeadsUp;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.SaveOutcome;
import dev.braid.platform.Loop;
import dev.braid.world.PausableLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** The client loops of one start of a node, with the shipped hand-off to ingest. Each source's connection is on one of them. */
public final class SimulatedClientLoops {
    private static final int REQUESTS_PER_MOVE = 20;
    private static final long LONGEST_MOVE_NANOS = 3_000_000;

    private record Reader(PausableLoop loop, MailedInlet inlet, Queue<Long> untakenNanos) {}

    private final Loop loop;
    private final Ingest ingest;
    private final MovingConnections moves = new MovingConnections();
    private final List<Reader> readers = new ArrayList<>();

    SimulatedClientLoops(Loop loop, Ingest ingest, int count) {
        this.loop = loop;
        this.ingest = ingest;
        var inlets = new Inlets(loop, ingest, loop::nanos, moves);
        while (readers.size() < count) {
            var own = new PausableLoop(loop);
            var reader = new Reader(own, inlets.open(own), new ArrayDeque<>());
            reader.inlet.parsesFrom(() -> reader.untakenNanos.isEmpty() ? own.nanos() : reader.untakenNanos.element());
            readers.add(reader);
        }
    }

    /** A request has reached the machine. */
    public void save(String site, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply) {
        if (readers.isEmpty()) {
            ingest.save(site, stream, batch, declaration, reply);
            return;
        }
        Reader reader = readers.get(Math.floorMod(batch.source().hashCode(), readers.size()));
        boolean isMoving = loop.random().nextInt(REQUESTS_PER_MOVE) == 0;
        Runnable arrived = isMoving ? moves.begin() : () -> {};
        reader.loop.schedule(isMoving ? loop.random().nextLong(LONGEST_MOVE_NANOS) : 0, () -> {
            reader.untakenNanos.add(reader.loop.nanos());
            reader.inlet.save(site, stream, batch, declaration, reply);
            reader.inlet.whenTaken(reader.untakenNanos::remove);
            arrived.run();
        });
    }

    public void headsUp(String site, HeadsUp headsUp, Consumer<Boolean> passedOn) {
        Consumer<Ingest> passOn = told -> {
            told.headsUp(site, headsUp);
            passedOn.accept(true);
        };
        if (readers.isEmpty()) passOn.accept(ingest);
        else {
            Reader reader = readers.get(Math.floorMod(headsUp.source().hashCode(), readers.size()));
            reader.loop.schedule(0, () -> reader.inlet.tell(passOn));
        }
    }

    public List<PausableLoop> loops() {
        return readers.stream().map(Reader::loop).toList();
    }
}
