package dev.braid.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.catalog.Switchover;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.upgrade.Readiness;
import dev.braid.platform.Releases;
import dev.braid.platform.Releases.Stage;
import dev.braid.platform.Releases.Standby;
import dev.braid.wire.Formats;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The placer's part in an upgrade. Each call takes the next step towards a release, which it works out from the nodes' reports. So the
 * caller and the placer can be replaced at any time, and nothing begins while nobody calls. See journal/live-upgrades.md.
 */
final class Rollout {
    /** An order to hand over holds for so long. */
    private static final long ORDER_MILLIS = 2000;

    /** By then each order of a wave, or of an earlier placer, has been obeyed or has lapsed. */
    private static final long LAPSED_NANOS = Seconds.nanos(3);

    /** The answer may pass through a node of the wave, so it goes first. */
    private static final long ANSWER_NANOS = Seconds.nanos(0.1);

    private static final long RETURN_NANOS = Seconds.nanos(60);

    /** Time for every node to hear of a switch. */
    private static final long NOTICE_MILLIS = 2500;

    /** The last window's results are out by then. */
    private static final long PHASE_MILLIS = 600;

    /** Warming up keeps about two cores busy. */
    private static final int CORES_FOR_A_STANDBY = 4;

    private static final int MOST_NOTES = 20;

    /** Nodes that were told to hand over together. */
    private record Wave(String release, List<NodeId> nodes, long nanos) {}

    private final ControlParts context;
    private final ClusterView view;
    private final ControlChannel channel;
    private final StopCheck stopCheck;
    private @Nullable Wave wave;
    private int turn;
    private long frozenUntilNanos;

    Rollout(ControlParts context, StopCheck stopCheck) {
        this.context = context;
        this.stopCheck = stopCheck;
        view = context.view();
        channel = context.channel();
        frozenUntilNanos = context.loop().nanos();
    }

    void advance(Call call) {
        new Step(call).take();
    }

    /** Queries that kept changing would keep a switch from ever coming, so they wait for the standbys' last check. */
    Consumer<Call> unlessChecking(Consumer<Call> change) {
        return call -> {
            if (context.loop().nanos() - frozenUntilNanos < 0)
                throw new Refusal(503, "the next release is checking the queries; try again in a moment");
            change.accept(call);
        };
    }

    private final class Step {
        private final Call call;
        private final String release;
        private final boolean isPartial;
        private final long queries = Readiness.queriesOf(context.state());
        private final ObjectNode page = ApiJson.object();
        private final List<NodeId> upgraded = new ArrayList<>(), left = new ArrayList<>();
        private final List<NodeId> away = new ArrayList<>(), unheard = new ArrayList<>();

        Step(Call call) {
            this.call = call;
            release = ApiJson.text(call.json(), "release");
            if (!Releases.isVersion(release)) throw new Refusal(400, "`release` must be a version, such as 0.7.1");
            List<NodeId> chosen = (call.json().has("nodes") ? ApiJson.texts(call.json(), "nodes") : List.<String>of())
                    .stream()
                            .map(name -> Call.node(context.state().topology(), name))
                            .distinct()
                            .toList();
            isPartial = !chosen.isEmpty();
            for (NodeId node : isPartial
                    ? chosen
                    : context.state().topology().nodes().stream().map(Node::id).toList())
                if (view.report(node) instanceof NodeReport report)
                    (report.release().equals(release) ? upgraded : left).add(node);
                else if (isPartial
                        || !context.state()
                                .isRemoved(context.state().topology().node(node).site()))
                    (view.isUp(node) || view.health(node) == Health.UNKNOWN ? unheard : away).add(node);
        }

        void take() {
            Set<String> refusals = notes(Stage.REFUSED);
            List<NodeId> unready = left.stream().filter(node -> !isReady(node)).toList();
            page.put("release", release)
                    .put("upgraded", upgraded.size())
                    .put("left", left.size())
                    .put("prepared", left.size() - unready.size());
            ApiJson.putTexts(page, "away", away);
            if (context.isSwitching()) answer("switching", List.of());
            else if (awaitsWave()) return;
            else if (!refusals.isEmpty()) end("refused", refusals);
            else if (!unready.isEmpty()) prepare(unready);
            else if (!unheard.isEmpty())
                answer(
                        "waiting",
                        List.of("no word yet from "
                                + (unheard.size() > MOST_NOTES ? unheard.size() + " nodes" : unheard)));
            else if (left.isEmpty()) answer("done", List.of());
            else chooseWay();
        }

        private @Nullable Readiness readinessOf(NodeId node) {
            return view.report(node) instanceof NodeReport report
                            && report.readiness() instanceof Readiness readiness
                            && readiness.standby().version().equals(release)
                    ? readiness
                    : null;
        }

        private @Nullable Standby standbyOf(NodeId node, Stage stage) {
            return readinessOf(node) instanceof Readiness readiness
                            && readiness.standby().stage() == stage
                    ? readiness.standby()
                    : null;
        }

        /** A release that converts the catalog must have seen its present queries. */
        private boolean isReady(NodeId node) {
            return standbyOf(node, Stage.READY) instanceof Standby standby
                    && (context.releases().formats().equals(standby.formats())
                            || Objects.requireNonNull(readinessOf(node)).checked() == queries);
        }

        private Set<String> notes(Stage stage) {
            var notes = new LinkedHashSet<String>();
            for (NodeId node : left)
                if (notes.size() < MOST_NOTES && standbyOf(node, stage) instanceof Standby standby)
                    for (String note : standby.notes()) notes.add(stage == Stage.REFUSED ? node + ": " + note : note);
            return notes;
        }

        private void prepare(List<NodeId> unready) {
            var busy = new HashMap<Long, Integer>();
            for (NodeId node : unready)
                if (standbyOf(node, Stage.PREPARING) != null) busy.merge(view.machineOf(node), 1, Integer::sum);
            for (NodeId node : unready) {
                int cores = Objects.requireNonNull(view.report(node)).hardware().machineCores();
                if (readinessOf(node) == null
                        && busy.merge(view.machineOf(node), 1, Integer::sum)
                                <= Math.max(1, cores / CORES_FOR_A_STANDBY))
                    channel.send(
                            node, channel.start(MessageKind.PREPARE_RELEASE).text(release));
            }
            boolean areWarm = unready.stream()
                    .allMatch(node -> readinessOf(node) instanceof Readiness readiness
                            && readiness.standby().formats() != null);
            if (areWarm) frozenUntilNanos = context.loop().nanos() + LAPSED_NANOS;
            answer(
                    "preparing",
                    areWarm
                            ? List.of("the queries have changed, so they are checked again, and can't change meanwhile")
                            : List.of());
        }

        private void chooseWay() {
            List<Formats> found = left.stream()
                    .map(node ->
                            Objects.requireNonNull(standbyOf(node, Stage.READY)).formats())
                    .distinct()
                    .toList();
            Formats own = context.releases().formats(), next = Objects.requireNonNull(found.getFirst());
            String numbers = release + " has " + next + (next.equals(own) ? ", as" : ", and") + " the cluster has"
                    + (next.equals(own) ? "" : " " + own);
            if (found.size() > 1) end("refused", List.of("different builds are staged as " + release + ": " + found));
            else if (!next.equals(own) && next.protocol() <= own.protocol())
                end("refused", List.of(numbers + ". Only a higher protocol can bring other numbers"));
            else if (!next.equals(own) && isPartial)
                end("refused", List.of(numbers + ". So all nodes must switch at once, and none can go ahead"));
            else {
                page.put("way", next.equals(own) ? "node by node" : "all at once")
                        .put("why", numbers);
                ApiJson.putTexts(page, "notes", notes(Stage.READY));
                if (call.isDryRun()) end("checked", List.of());
                else if (next.equals(own)) beginWave();
                else commit(next.protocol());
            }
        }

        private void commit(int protocol) {
            call.change(
                    draft -> {
                        if (Readiness.queriesOf(draft.toState()) != queries) return;
                        long second = Math.ceilDiv(view.millis() + NOTICE_MILLIS - PHASE_MILLIS, 1000);
                        draft.switchover = new Switchover(release, protocol, 1000 * second + PHASE_MILLIS);
                    },
                    () -> answer(context.isSwitching() ? "switching" : "preparing", List.of()));
        }

        /** The first wave is one node, and each is at most twice all before it, so a release that fails stops few. */
        private void beginWave() {
            if (view.watchedNanos() < LAPSED_NANOS) {
                answer("waiting", List.of("the placer is new"));
                return;
            }
            var inTurn = new ArrayList<>(left);
            Collections.rotate(inTurn, turn++);
            var sites = new HashSet<String>();
            List<NodeId> candidates = inTurn.stream()
                    .filter(node ->
                            sites.add(context.state().topology().node(node).site()))
                    .limit(StopCheck.MOST_NODES)
                    .toList();
            stopCheck.choose(call, candidates, Math.max(1, 2 * upgraded.size()), (safe, objections) -> {
                // Another call may have begun one meanwhile.
                if (wave != null) answer("waiting", List.of());
                else if (!safe.isEmpty()) order(safe);
                else if (call.isForced()) order(candidates.subList(0, 1));
                else answer("waiting", objections.stream().limit(MOST_NOTES).toList());
            });
        }

        private void order(List<NodeId> nodes) {
            wave = new Wave(release, nodes, context.loop().nanos());
            answerOf(nodes);
            for (NodeId node : nodes) {
                if (!(view.report(node) instanceof NodeReport report)) continue;
                long itsMillis = report.wallMillis() + Seconds.toMillis(view.reportAgeNanos(node));
                WireWriter order =
                        channel.start(MessageKind.HAND_OVER).text(release).varint(itsMillis + ORDER_MILLIS);
                context.loop().schedule(ANSWER_NANOS, () -> channel.send(node, order));
            }
        }

        /** True if it has answered, since the last wave is not back. */
        private boolean awaitsWave() {
            if (!(wave instanceof Wave last)) return false;
            long nanos = context.loop().nanos() - last.nanos;
            if (nanos > 2 * RETURN_NANOS || (nanos > LAPSED_NANOS && !last.release.equals(release))) {
                wave = null;
                return false;
            }
            var failures = new ArrayList<String>();
            boolean isBack = true;
            for (NodeId node : last.nodes) {
                NodeReport report = view.report(node);
                boolean isSettled = report != null && nanos - view.reportAgeNanos(node) > LAPSED_NANOS;
                if (report != null && report.release().equals(last.release) && report.ready()) continue;
                if (report != null && isSettled && !report.release().equals(last.release)) {
                    // With its standby still there, it has only missed the order.
                    if (report.upMillis() < Seconds.toMillis(nanos))
                        failures.add(node + " has started again on " + report.release() + "; see its log");
                } else if (nanos > RETURN_NANOS) failures.add(node + " is not ready on " + release + "; see its log");
                else isBack = false;
            }
            if (isBack && nanos > LAPSED_NANOS) wave = null;
            else answerOf(last.nodes);
            if (wave == null && !failures.isEmpty()) end("failed", failures);
            return wave != null || !failures.isEmpty();
        }

        private void answerOf(List<NodeId> handingOver) {
            ApiJson.putTexts(page, "handing_over", handingOver);
            answer("rolling", List.of());
        }

        private void end(String stage, Iterable<String> reasons) {
            for (NodeId node : left) channel.send(node, MessageKind.DISMISS_RELEASE);
            answer(stage, reasons);
        }

        private void answer(String stage, Iterable<String> reasons) {
            reasons.forEach(page.put("stage", stage).putArray("reasons")::add);
            call.answer(page);
        }
    }
}
