package dev.braid.ingest;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.ingest.link.Calls;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Beat;
import dev.braid.platform.Loop;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Leaves the mark of a seat's newest receipt with its {@link Witnesses}, once a second, and has those audited that they show in return. */
final class Deposits {
    /** A member with nothing new still asks, since it may have gone back to such a time. */
    private static final int IDLE_BEATS = 10;

    private static final long ANSWER_NANOS = 900_000_000;

    /** A witness that has taken longer holds nothing up, until it is prompt again. */
    private static final long PATIENCE_NANOS = 300_000_000;

    /** So that no one site's fault leaves a trio with no witness. */
    private static final int SITES = 2;

    private final Loop loop;
    private final NodeId self;
    private final Calls calls;
    private final Seat seat;

    /** The nearest comes first. */
    private List<Deposit> all = List.of();

    Deposits(Loop loop, NodeId self, Calls calls, Seat seat) {
        this.loop = loop;
        this.self = self;
        this.calls = calls;
        this.seat = seat;
        loop.defer(this::beat);
    }

    void configure(Topology topology) {
        List<Deposit> earlier = all;
        all = choose(topology, seat.trio()).stream()
                .map(node -> earlier.stream()
                        .filter(deposit -> deposit.witness.equals(node))
                        .findAny()
                        .orElseGet(() -> new Deposit(node)))
                .toList();
        noteIfAllAreHeard();
    }

    /** See {@link Ingest#whenWitnessed}. */
    void whenWitnessed(Runnable then) {
        if (all.isEmpty()) then.run();
        else all.getFirst().await(then);
        all.forEach(Deposit::ask);
    }

    private void beat() {
        if (seat.isRetired()) return;
        loop.schedule(Beat.nanosToNext(loop), this::beat);
        all.forEach(Deposit::ask);
    }

    private void noteIfAllAreHeard() {
        if (all.stream().allMatch(deposit -> deposit.isHeard))
            seat.tell(member -> {
                member.recovering.refill.oldDisks.noteWitnessesHeard();
                member.wake();
            });
    }

    /** Runs its task once, when the witness has answered or has taken too long. */
    private final class Waiter {
        private final Runnable then;
        private final Loop.Timer timer;
        private boolean hasRun;

        Waiter(Deposit deposit, Runnable then) {
            this.then = then;
            timer = loop.schedule(PATIENCE_NANOS, () -> {
                deposit.isPrompt = false;
                run();
            });
        }

        void run() {
            if (hasRun) return;
            hasRun = true;
            timer.cancel();
            then.run();
        }
    }

    /** One call is under way at a time, since each names the mark that the last one left. */
    private final class Deposit {
        final NodeId witness;
        private List<Waiter> waiting = new ArrayList<>();

        /** What the witness held when it last answered, if that shows no loss. */
        private @Nullable Mark accountedFor;

        private int quietBeats = IDLE_BEATS;
        private boolean isAsking, isHeard, isPrompt = true;

        Deposit(NodeId witness) {
            this.witness = witness;
        }

        void await(Runnable then) {
            if (isPrompt) waiting.add(new Waiter(this, then));
            else then.run();
        }

        void ask() {
            if (isAsking || seat.isRetired()) return;
            isAsking = true;
            List<Waiter> served = waiting;
            waiting = new ArrayList<>();
            seat.newestMark(newest -> leave(newest.orElse(null), served));
        }

        private void leave(@Nullable Mark newest, List<Waiter> served) {
            boolean isNews = newest != null && !newest.equals(accountedFor);
            if (!isNews && ++quietBeats < IDLE_BEATS) {
                end(served);
                return;
            }
            long sentNanos = loop.nanos();
            var priority = served.isEmpty() ? Messenger.Priority.ROUTINE : Messenger.Priority.LIVE;
            calls.call(
                    new Calls.Target(witness, seat.trio().name(), priority, ANSWER_NANOS),
                    Calls.Request.WITNESS,
                    Witnesses.write(newest, Witnesses.write(accountedFor, new WireWriter())),
                    in -> {
                        Mark holding = Witnesses.read(in);
                        isPrompt = loop.nanos() - sentNanos < PATIENCE_NANOS;
                        if (holding == null || holding.equals(newest)) {
                            note(holding, true);
                            end(served);
                        } else audit(holding, served);
                    },
                    () -> {
                        isPrompt = false;
                        end(served);
                    });
        }

        private void audit(Mark holding, List<Waiter> served) {
            seat.audit(holding, isAccountedFor -> {
                note(holding, isAccountedFor);
                if (isAccountedFor) waiting.addAll(served);
                end(isAccountedFor ? List.of() : served);
            });
        }

        private void note(@Nullable Mark holding, boolean isAccountedFor) {
            if (isAccountedFor) accountedFor = holding;
            quietBeats = isAccountedFor ? 0 : IDLE_BEATS;
            if (isHeard) return;
            isHeard = true;
            noteIfAllAreHeard();
        }

        private void end(List<Waiter> served) {
            isAsking = false;
            served.forEach(Waiter::run);
            if (!waiting.isEmpty()) ask();
        }
    }

    private List<NodeId> choose(Topology topology, Trio trio) {
        int place = trio.members().indexOf(self);
        if (place < 0) return List.of();
        return (trio.keepsTables() ? sitesForTables(topology, trio) : sitesFor(topology, trio, place))
                .map(site -> site.nodes().stream()
                        .map(Node::id)
                        .filter(node -> !trio.members().contains(node))
                        .toList())
                .filter(nodes -> !nodes.isEmpty())
                .map(nodes -> nodes.get(place % nodes.size()))
                .limit(trio.members().size())
                .toList();
    }

    /** One of the nearest, and the trio's own, for when that one is down. */
    private static Stream<Site> sitesFor(Topology topology, Trio trio, int place) {
        Site home = topology.site(trio.site());
        List<Site> near = topology.nearestTo(home).stream()
                .filter(site -> !site.nodes().isEmpty())
                .limit(SITES)
                .toList();
        return near.isEmpty() ? Stream.of(home) : Stream.of(near.get(place % near.size()), home);
    }

    /** This node's own, which a change can wait for. Then the other members', so that one is left if two sites go back whole. */
    private Stream<Site> sitesForTables(Topology topology, Trio trio) {
        Site own = topology.site(topology.node(self).site());
        Comparator<Site> membersFirst = Comparator.comparing(
                site -> site.nodes().stream().noneMatch(node -> trio.members().contains(node.id())));
        return Stream.concat(Stream.of(own), topology.nearestTo(own).stream().sorted(membersFirst));
    }
}
