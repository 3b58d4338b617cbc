package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.CatalogSize;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Fault;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.ClusterView;
import dev.braid.control.lifecycle.QueryLife.Event;
import dev.braid.operators.plan.Planner;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends query versions so that every console agrees where. One version of the catalog makes the gateways hold; when they
 * have said how far they got, the next fixes the end beyond that and starts the successor there.
 */
public final class Handovers {
    /** Time for two versions to be agreed and heard of, so that a planned change holds nothing up. */
    static final int LEAD_WINDOWS = 3;

    private static final Logger LOG = LoggerFactory.getLogger(Handovers.class);

    private final ClusterView view;
    private final HandoverJudge judge;
    private final Patience patience;
    private final PendingScripts scripts;
    private final Replans replans;

    public Handovers(Loop loop, ClusterView view, Planner planner) {
        this.view = view;
        judge = new HandoverJudge(view);
        replans = new Replans(loop, view);
        patience = new Patience(loop);
        scripts = new PendingScripts(loop, view, planner);
    }

    public PendingScripts scripts() {
        return scripts;
    }

    /** Holds the query's versions at the handover's earliest end. */
    public static void begin(ClusterState state, Draft draft, Handover handover) {
        Event event = switch (handover.purpose()) {
            case Handover.Replace _ -> Event.DECLARE;
            case Handover.Renew _, Handover.Recount _, Handover.Replan _ -> Event.RENEW;
            case Handover.Drop _ -> Event.DROP;
            case Handover.Stop _ -> Event.FAIL;
        };
        List<Query> chain = state.chain(handover.name());
        QueryLife.step(draft, handover.name(), event, () -> {
            draft.queries.replaceAll(query -> chain.contains(query) && query.endWindow() > handover.earliestEnd()
                    ? query.holdingAt(Math.max(handover.earliestEnd(), query.firstWindow()))
                    : query);
            draft.handovers.add(handover);
        });
    }

    /** Ends a query and its feeds. The same drop may be under way, as when its request is sent again to a new placer. */
    public static void drop(ClusterState state, Draft draft, Query newest) {
        String name = newest.name();
        switch (QueryLife.of(draft, name)) {
            case ABSENT, DROPPING -> {}
            case REPLACING, RENEWING, STOPPING -> throw QueryLife.beingChanged(name);
            case STOPPED ->
                QueryLife.step(
                        draft,
                        name,
                        Event.DROP,
                        () -> draft.changeVersion(newest.id(), stopped -> stopped.endingAt(stopped.endWindow(), null)));
            case RUNNING -> {
                begin(state, draft, Handover.urgent(state.chain(name).getFirst(), new Handover.Drop(), draft.version));
                for (Query feed : state.catalog().queries())
                    if (feed.isOpen()
                            && Query.parentName(feed.name()).equals(name)
                            && QueryLife.of(draft, feed.name()) == QueryLife.RUNNING) drop(state, draft, feed);
            }
        }
    }

    /**
     * False while consoles might miss a planned change of this query or its tables can't go on, and for a while after one was given up.
     *
     * @param admits the trios that the change would open
     */
    boolean mayPlan(ClusterState state, Query query, List<String> admits) {
        if (!patience.mayTryAgain()
                || !judge.silentConsoleSites(state, query.name()).isEmpty()) return false;
        long end = Math.max(view.ahead(state.chain(query.name()), LEAD_WINDOWS), query.firstWindow());
        var renewal = Handover.planned(query.name(), new Handover.Renew(query, admits), end, 0);
        return !query.hasUnboundedHistory()
                || new Successors(view, state, new Draft(state), renewal, end).obstacle() == null;
    }

    /** Whether consoles wait for a site to be left out, and that is about to be confirmed. Any other change would be agreed first. */
    public boolean isPressing(ClusterState state) {
        return state.handovers().stream()
                .anyMatch(handover -> handover.leavesOutAtOnce() && patience.isFresh(handover));
    }

    long extraLeadWindows() {
        return patience.extraLeadWindows();
    }

    /** The handovers that one version began end together, or not at all. A drop or a stop waits for no other. */
    public void advance(ClusterState state, Draft draft) {
        for (Handover handover : state.handovers())
            if (!handover.goesOn())
                judge.agreedEnd(state, handover).ifPresent(end -> endAlone(state, draft, handover, end));
        replans.advance(state, draft);
        Map<Long, List<Handover>> groups = state.handovers().stream()
                .filter(handover -> handover.goesOn() && !handover.isReplan())
                .collect(Collectors.groupingBy(Handover::sinceVersion, TreeMap::new, Collectors.toList()));
        patience.follow(groups.keySet());
        scripts.follow(state);
        for (List<Handover> group : groups.values()) {
            boolean hasScript = scripts.hasOne(state, group);
            if (draft.attempt("changing " + group.getFirst().name(), () -> settle(state, draft, group))
                    instanceof Fault fault) {
                // An obstacle may pass, as when the holder of a checkpoint restarts.
                if (!(fault.cause() instanceof Refusal)) draft.faults.add(fault);
                else if (!patience.hasRunOut(group)) continue;
                patience.noteGivenUp(group);
                callOff(draft, group, fault.asRefusal());
            }
            // The next script must see this one's queries in the catalog.
            if (hasScript && !draft.handovers.containsAll(group)) break;
        }
        draft.scripts.removeIf(script ->
                draft.handovers.stream().noneMatch(handover -> handover.sinceVersion() == script.sinceVersion()));
    }

    private void settle(ClusterState state, Draft draft, List<Handover> group) {
        long[] ends = agreedEnds(state, group);
        if (ends.length < group.size() || scripts.isBeingPlanned(state, group)) giveUpIfHopeless(state, draft, group);
        else if (!mayAdmit(draft, group) || !scripts.canComplete(state, draft, group))
            group.forEach(handover -> giveUp(draft, handover));
        else {
            if (patience.hasEndedInVain(group))
                throw new Refusal(503, "the catalog did not take the change; see `braid status`");
            scripts.complete(state, draft, group);
            for (String trio : group.getFirst().admits())
                draft.open(trio, firstWindowOfNewcomers(state, group, ends), view::livesOf);
            for (int i = 0; i < ends.length; i++) conclude(view, state, draft, group.get(i), ends[i]);
            if (group.stream().anyMatch(handover -> handover.purpose() instanceof Handover.Recount))
                draft.followEpochs();
            check(state, draft);
            patience.noteAgreed(
                    group, draft.queries.stream().filter(Query::isOpen).count());
            for (int i = 0; i < ends.length; i++) logEnd(group.get(i), ends[i]);
        }
    }

    private void callOff(Draft draft, List<Handover> group, Refusal reason) {
        LOG.warn("A change of {} queries is called off: {}", group.size(), reason.getMessage());
        scripts.refuse(group, reason);
        group.forEach(handover -> giveUp(draft, handover));
    }

    /** A drop or a stop can't be called off. If what should follow it fails, the query ends with nothing after it. */
    private void endAlone(ClusterState state, Draft draft, Handover handover, long end) {
        Fault fault = draft.attempt("ending " + handover.name(), () -> {
            conclude(view, state, draft, handover, end);
            check(state, draft);
        });
        if (fault != null) {
            draft.faults.add(fault);
            release(draft, handover);
            new ChainCut(view, state, draft, handover).withNothingAfter(end);
        }
        logEnd(handover, end);
    }

    static void check(ClusterState state, Draft draft) {
        VersionLife.checkStep(state, draft.asChanged(state));
        CatalogSize.check(state, draft.asChanged(state));
    }

    /** Ends replacements that have just begun, in a copy of their draft, so that what would call them off refuses them at once. */
    static void rehearse(ClusterView view, ClusterState state, Draft draft, List<Handover> begun) {
        var trial = new Draft(draft.toState());
        for (Handover handover : begun)
            conclude(
                    view,
                    state,
                    trial,
                    handover,
                    Math.max(handover.earliestEnd(), new HandoverJudge(view).cut(state, handover.name())));
    }

    /** Empty unless all can end. A query and its feeds end at one window, if that is planned. */
    private long[] agreedEnds(ClusterState state, List<Handover> group) {
        long[] ends = new long[group.size()];
        for (int i = 0; i < ends.length; i++) {
            OptionalLong end = judge.agreedEnd(state, group.get(i));
            if (end.isEmpty()) return new long[0];
            ends[i] = end.getAsLong();
        }
        var planned = new HashMap<String, Long>();
        for (int i = 0; i < ends.length; i++)
            if (!group.get(i).urgent())
                planned.merge(Query.parentName(group.get(i).name()), ends[i], Math::max);
        for (int i = 0; i < ends.length; i++) {
            Handover handover = group.get(i);
            if (!handover.urgent()) ends[i] = planned.getOrDefault(Query.parentName(handover.name()), ends[i]);
        }
        return ends;
    }

    /** Replacements that were asked for together fail together, and before their caller is answered. */
    private void giveUpIfHopeless(ClusterState state, Draft draft, List<Handover> group) {
        if (!patience.hasRunOut(group)) return;
        List<Handover> hopeless = group.stream()
                .filter(handover -> !handover.urgent()
                        || (handover.isReplacement() && patience.hasRunOutForPaused(handover))
                        || judge.obstacle(state, draft, handover) != null)
                .toList();
        if (hopeless.isEmpty()) return;
        patience.noteGivenUp(group);
        for (Handover handover : group) {
            if (!hopeless.contains(handover) && !handover.isReplacement()) continue;
            LOG.warn("Some gateway did not confirm the change of {} in time, so it stays as it was", handover.name());
            giveUp(draft, handover);
        }
    }

    /** False if a query that reads the group's new trios has been created meanwhile, and is not part of it. */
    private static boolean mayAdmit(Draft draft, List<Handover> group) {
        List<String> names = group.stream().map(Handover::name).toList();
        return draft.readersOf(group.getFirst().admits()).stream().allMatch(query -> names.contains(query.name()));
    }

    /** From there on every query counts the group's new trios. One that is still to start counts them in all its windows. */
    private long firstWindowOfNewcomers(ClusterState state, List<Handover> group, long[] ends) {
        long first = Windows.of(view.millis());
        for (int i = 0; i < ends.length; i++) {
            List<Query> chain = state.chain(group.get(i).name());
            if (ends[i] > chain.getFirst().inputFromWindow())
                first = Math.max(first, ends[i] + chain.getLast().plan().latenessWindows());
        }
        return first;
    }

    private static void conclude(ClusterView view, ClusterState state, Draft draft, Handover handover, long agreedEnd) {
        QueryLife.step(draft, handover.name(), Event.AGREE, () -> {
            release(draft, handover);
            if (handover.purpose() instanceof Handover.Recount recount)
                new Recounts(view, state, draft).conclude(handover, recount, agreedEnd);
            else new ChainCut(view, state, draft, handover).at(agreedEnd);
        });
    }

    private static void logEnd(Handover handover, long agreedEnd) {
        if (!(handover.purpose() instanceof Handover.Recount))
            LOG.info("The present version of {} ends before window {}", handover.name(), agreedEnd);
    }

    private static void giveUp(Draft draft, Handover handover) {
        QueryLife.step(draft, handover.name(), Event.GIVE_UP, () -> release(draft, handover));
    }

    static void release(Draft draft, Handover handover) {
        draft.handovers.remove(handover);
        draft.queries.replaceAll(query -> query.name().equals(handover.name()) && query.holdWindow() != Query.OPEN
                ? query.holdingAt(Query.OPEN)
                : query);
    }
}
