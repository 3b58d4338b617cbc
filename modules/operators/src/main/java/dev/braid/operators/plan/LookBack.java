package dev.braid.operators.plan;

import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;

/** How far back a query's text reads. Stages may keep somewhat more, since each keeps one history for all its inputs. */
public final class LookBack {
    /** Says how many windows before its query's input a long window's panes began. */
    public interface HeadStarts {
        long of(int stage, int operator);
    }

    /** How far back an operator's rows depend on the streams, and how far beyond what panes have from before the query's input. */
    private record Reach(long all, long uncovered) {
        static final Reach NONE = new Reach(0, 0);

        Reach plus(long windows) {
            return new Reach(Math.max(0, all + windows), Math.max(0, uncovered + windows));
        }

        Reach max(Reach other) {
            return new Reach(Math.max(all, other.all), Math.max(uncovered, other.uncovered));
        }
    }

    private LookBack() {}

    /**
     * The result of window W depends on input from W minus this on. A LATEST is whole from wherever it began, so its own age doesn't
     * count. The programs are decoded only if some stage keeps a past.
     */
    public static long of(QueryPlan plan) {
        return of(plan, (_, _) -> 0);
    }

    /** The same if its panes are all there. */
    public static long besidesPanes(QueryPlan plan) {
        return of(plan, (_, _) -> Integer.MAX_VALUE);
    }

    public static long of(QueryPlan plan, HeadStarts headStarts) {
        if (plan.stages().stream().noneMatch(LookBack::keepsAPast)) return 0;
        var ofStages = new ArrayList<Reach>();
        try {
            for (Stage stage : plan.stages())
                ofStages.add(ofEach(stage, ofStages, headStarts).getLast());
        } catch (MalformedException _) {
            // Such a plan gives no window: its replicas stop it, and say why.
            return 0;
        }
        return ofStages.getLast().uncovered();
    }

    /** The changes of window W to a LATEST depend on input from W minus this on. */
    public static long ofChanges(QueryPlan plan, int stage, int operator) {
        var ofStages = new ArrayList<Reach>();
        for (Stage earlier : plan.stages().subList(0, stage))
            ofStages.add(ofEach(earlier, ofStages, (_, _) -> 0).getLast());
        return ofEach(plan.stages().get(stage), ofStages, (_, _) -> 0)
                .get(operator)
                .all();
    }

    private static boolean keepsAPast(Stage stage) {
        return stage.historyWindows() > 0
                || stage.inputs().stream().anyMatch(edge -> edge.lagWindows() > 0)
                || TableBranch.mentionsTable(stage);
    }

    private static List<Reach> ofEach(Stage stage, List<Reach> ofEarlierStages, HeadStarts headStarts) {
        if (stage.scope() == Stage.Scope.SITE) return List.of(Reach.NONE);
        var reaches = new ArrayList<Reach>();
        for (Operator operator : Program.decode(stage.program()).operators()) {
            Reach below = operator.reads().stream().map(reaches::get).reduce(Reach.NONE, Reach::max);
            reaches.add(
                    switch (operator) {
                        case Operator.Input(int input) ->
                            ofEarlierStages
                                    .get(stage.inputs().get(input).from())
                                    .plus(stage.inputs().get(input).lagWindows());
                        // It takes its changes a window late, which is no look-back.
                        case Operator.Latest _ -> below.plus(-1);
                        case Operator.Panes panes -> {
                            long all = below.all() + panes.rollup().reach();
                            yield new Reach(
                                    all,
                                    Math.max(
                                            below.uncovered(),
                                            all - headStarts.of(ofEarlierStages.size(), reaches.size())));
                        }
                        default -> below.plus(operator.historyWindows());
                    });
        }
        return List.copyOf(reaches);
    }
}
