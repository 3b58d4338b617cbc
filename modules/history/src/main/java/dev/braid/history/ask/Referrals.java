package dev.braid.history.ask;

import dev.braid.cluster.NodeId;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Caps;
import dev.braid.history.job.Effort;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.link.PeerRequests;
import dev.braid.history.sites.Order;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Has another console node answer a whole question for which this node's disk has no room. It writes no file. */
public record Referrals(PeerRequests calls, Caps caps) {
    private static final int MOST_TRIES = 3;
    private static final Set<Cause> OF_ONE_NODE = Set.of(Cause.UNAVAILABLE, Cause.NO_ROOM, Cause.BUSY);

    /** All that decides a question's answer. */
    record Request(Job.Text text, Questions.Wanted wanted, Asker asker, Duration time) {
        static Request read(WireReader in) {
            return new Request(
                    new Job.Text(in.text(), in.i64()),
                    in.oneOf(Questions.Wanted.values()),
                    new Asker(Answer.readValue(in)),
                    Duration.ofNanos(in.i64()));
        }

        WireWriter toWire() {
            WireWriter out =
                    new WireWriter().text(text.sql()).i64(text.nowMillis()).u8(wanted.ordinal());
            Answer.writeValue(out, asker.tenant());
            return out.i64(time.toNanos());
        }
    }

    /** @param own this node's refusal, which stands if no other node can do better */
    Answer refer(Request request, List<NodeId> others, Unanswered own, Effort effort)
            throws IOException, InterruptedException {
        for (NodeId other : others.stream().limit(MOST_TRIES).toList())
            try (var order = new Order(calls, other, caps)) {
                return effort.elsewhere(() -> {
                    var answer = new ByteArrayOutputStream();
                    order.download(order.place(PeerRequests.Kind.QUESTION, request.toWire(), _ -> {}), answer);
                    return Answer.readFrom(new WireReader(answer.toByteArray()));
                });
            } catch (Unanswered refusal) {
                if (!OF_ONE_NODE.contains(refusal.why())) throw refusal;
            }
        throw own;
    }
}
