package dev.braid.tables;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link TableWriter}, and hands it requests. A call asks all members of the table trio until it is over, and if no writer
 * answers, it urges the first member that does to begin a term. A request that one term leaves undone goes to the next.
 */
final class WriterCalls {
    private static final long ASK_AGAIN_NANOS = Seconds.nanos(0.1);

    /** Besides a round trip, the silence after which a member is taken for failed. */
    private static final long SILENCE_NANOS = Seconds.nanos(0.2);

    /** By then a detour to a writer that the other members hear would have been found. */
    private static final long DETOUR_NANOS = Seconds.nanos(2);

    /** An older answer says too little about when a request arrived. */
    private static final long FRESH_NANOS = Seconds.nanos(2);

    /** Answers that come so soon after a request has arrived may have left before that. */
    private static final long CROSSING_NANOS = Seconds.nanos(1);

    private static final long SETTLING_NANOS = Seconds.nanos(1);

    /** A term outlasts its last call by longer than this. */
    private static final long TRUST_NANOS = Seconds.nanos(10);

    /**
     * The writer's word, and its clocks at some moment between the question and the answer.
     *
     * @param term its first window, so a later one has a higher
     * @param newest no change so far has a higher number
     * @param version all changes up to this number have ended. It is negative if the writer can't tell yet.
     */
    record Ready(
            NodeId writer,
            long askedNanos,
            long heardNanos,
            long term,
            long newest,
            long version,
            long trioMillis,
            long writersNanos) {}

    private record Word(long nanos, boolean isWilling) {}

    private final TableAccess.Parts node;
    private final Loop loop;
    private final Map<Long, Call> open = new HashMap<>();
    private @Nullable Ready lastReady;

    WriterCalls(TableAccess.Parts node) {
        this.node = node;
        loop = node.loop();
        node.channel().on(MessageKind.WRITER_ANSWER, this::receive);
    }

    int size() {
        return open.size();
    }

    /**
     * Gives a number that is lower than that of any change which a read might still miss. It waits a moment for the changes that are under way,
     * since it would otherwise be lower than some that have been acknowledged too.
     */
    void version(long deadlineNanos, LongConsumer reply, Consumer<Refusal> refused) {
        new Call(
                loop.random().nextLong(),
                deadlineNanos,
                outcome -> refused.accept(Objects.requireNonNull(outcome.refusal()))) {
            private @Nullable Ready first;

            @Override
            void take(Ready ready) {
                if (first == null) first = ready;
                boolean hasWaited = loop.nanos() - first.heardNanos() >= SETTLING_NANOS;
                if (ready.version() < (hasWaited ? 0 : first.newest())) return;
                close();
                reply.accept(ready.version());
            }
        }.ask();
    }

    /** @param allowed whether its token is still good, by this node's newest catalog */
    void change(
            long id,
            long deadlineNanos,
            BooleanSupplier allowed,
            Function<Ready, ChangeRequest> request,
            Consumer<ChangeOutcome> reply) {
        var call = new Call(id, deadlineNanos, reply) {
            private long againNanos;

            @Override
            void take(Ready ready) {
                if (ready.term() < sentToTerm || (ready.term() == sentToTerm && loop.nanos() - againNanos < 0)) return;
                if (!allowed.getAsBoolean()) {
                    giveUp(401, "the token is no longer good");
                    return;
                }
                if (ready.term() != sentToTerm) copies++;
                sentToTerm = ready.term();
                ChangeRequest made = request.apply(ready);
                WireWriter message = made.write(node.channel().start(MessageKind.CHANGE_REQUEST));
                Runnable arrived = () -> againNanos = loop.nanos() + CROSSING_NANOS;
                againNanos = deadlineNanos;
                if (made.isSmall()) {
                    node.channel().send(ready.writer(), message);
                    arrived.run();
                } else node.channel().sendBulk(ready.writer(), message, arrived);
            }
        };
        call.ask();
        // It saves a round trip.
        if (open.containsKey(id) && lastReady != null && loop.nanos() - lastReady.heardNanos() < TRUST_NANOS)
            call.take(lastReady);
    }

    private void receive(ControlChannel.Message message) {
        WireReader in = message.body();
        if (!(open.get(in.i64()) instanceof Call call)) return;
        TableWriter.Answer answer = in.oneOf(TableWriter.Answer.values());
        call.heard.put(message.from(), new Word(loop.nanos(), answer == TableWriter.Answer.WILLING));
        switch (answer) {
            case WILLING, WORKING -> {}
            case READY -> {
                var ready = new Ready(
                        message.from(), in.i64(), loop.nanos(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64());
                // The answer has made this node fetch any newer catalog, which may revoke a token.
                if (loop.nanos() - ready.askedNanos() >= FRESH_NANOS
                        || catalog().version() < message.version()) return;
                if (lastReady == null || lastReady.term() <= ready.term()) lastReady = ready;
                call.take(ready);
            }
            case DONE -> call.finish(in.i64(), ChangeOutcome.read(in));
        }
    }

    private Catalog catalog() {
        return Objects.requireNonNull(node.catalog().get());
    }

    private abstract class Call {
        final Map<NodeId, Word> heard = new HashMap<>();

        /** How many terms have been sent the request. */
        int copies;

        long sentToTerm;

        private final long id;
        private final long startNanos = loop.nanos();
        private final long deadlineNanos;
        private final Consumer<ChangeOutcome> reply;
        private Loop.Timer timer = () -> {};

        Call(long id, long deadlineNanos, Consumer<ChangeOutcome> reply) {
            this.id = id;
            this.deadlineNanos = deadlineNanos;
            this.reply = reply;
        }

        abstract void take(Ready ready);

        void ask() {
            long now = loop.nanos();
            open.put(id, this);
            if (now - deadlineNanos >= 0 || (copies == 0 && now - startNanos >= ChangeSession.PATIENCE_NANOS)) {
                giveUp(503, "the trio that keeps the tables does not answer");
                return;
            }
            timer = loop.schedule(ASK_AGAIN_NANOS, this::ask);
            List<NodeId> members = catalog().topology().trio(Topology.TABLES).members();
            NodeId chosen = chooseFrom(members);
            for (NodeId member : members)
                node.channel()
                        .send(
                                member,
                                node.channel()
                                        .start(MessageKind.WRITER_CALL)
                                        .i64(id)
                                        .i64(now)
                                        .bool(member.equals(chosen))
                                        .bool(now - startNanos >= DETOUR_NANOS));
        }

        /** Null while any may be the writer. */
        private @Nullable NodeId chooseFrom(List<NodeId> members) {
            NodeId chosen = null;
            for (NodeId member : members) {
                Word last = heard.getOrDefault(member, new Word(startNanos, false));
                if (loop.nanos() - last.nanos()
                        >= SILENCE_NANOS + node.channel().roundTripNanos(member)) continue;
                if (!last.isWilling()) return null;
                if (chosen == null) chosen = member;
            }
            return chosen;
        }

        void giveUp(int status, String reason) {
            close();
            String outcome = copies > 0 ? "; the outcome is open" : "; nothing was changed";
            reply.accept(ChangeOutcome.refused(
                    status, reason + outcome + (status == 503 ? ". See `braid status`, and try again" : "")));
        }

        /** A later term may yet make what an earlier one refused. One that has not read the table can't tell what an earlier one has saved. */
        void finish(long term, ChangeOutcome outcome) {
            if (outcome.refusal() != null && term != sentToTerm) return;
            if (copies > 1 && !outcome.followsAReading()) giveUp(503, "the node that was making the change failed");
            else {
                close();
                reply.accept(outcome);
            }
        }

        void close() {
            timer.cancel();
            open.remove(id);
        }
    }
}
