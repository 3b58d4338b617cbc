package dev.braid.operators.share;

import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Outputs;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.scan.Use;
import dev.braid.wire.Formats;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A query that might share its stages, with its programs decoded. Immutable. */
public final class Candidate {
    private final QueryPlan plan;
    private final long inputFromWindow;
    private final List<Program> programs;
    private final @Nullable String family;

    /** Input from before the window counts as empty for this query. */
    public Candidate(QueryPlan plan, long inputFromWindow) {
        this.plan = plan;
        this.inputFromWindow = inputFromWindow;
        programs = plan.stages().stream()
                .map(stage -> Program.decode(stage.program()))
                .toList();
        family = mayShare() ? describeFamily() : null;
    }

    /**
     * Queries with the same family can share. They have the same allowed lateness, stages and edges, and their sites group rows by the same
     * keys, or by any that take few values, since such work is mostly the scan. Null if this one can't share.
     */
    public @Nullable String family() {
        return family;
    }

    QueryPlan plan() {
        return plan;
    }

    long inputFromWindow() {
        return inputFromWindow;
    }

    List<Operator> operators(int stage) {
        return programs.get(stage).operators();
    }

    Operator.Output output(int stage) {
        return Outputs.of(plan, stage, programs::get);
    }

    /** A table's or a sequence's state is its query's own, and a user's code or a text of many parts must not be able to harm another query. */
    private boolean mayShare() {
        if (!plan.queriesRead().isEmpty()) return false;
        for (Stage.Edge edge : plan.stages().getLast().inputs())
            if (plan.stages().get(edge.from()).scope() == Stage.Scope.SITE) return false;
        return plan.encodingVersion() == Formats.ENCODING
                && plan.stages().stream().noneMatch(Stage::callsFunctions)
                && programs.stream().allMatch(program -> program.sliceBy() == null)
                && programs.stream()
                        .flatMap(program -> program.operators().stream())
                        .noneMatch(operator -> operator.keepsTable()
                                || operator instanceof Operator.Sequence
                                || operator instanceof Operator.Unnest);
    }

    private String describeKeys(Operator.Aggregate aggregate, int stage) {
        Use use = Use.of(aggregate, operators(stage), Use.PAST_ANY_COLUMN);
        if (use == null) return aggregate.keys().toString();
        return use.hasFewKeys(Use.PAST_ANY_COLUMN) ? "few" : use.keys().toString();
    }

    private String describeFamily() {
        var parts = new ArrayList<Object>();
        if (plan.latenessWindows() > 0) parts.add(plan.latenessWindows());
        for (int index = 0; index < programs.size(); index++) {
            Stage stage = plan.stages().get(index);
            var groupings = new TreeSet<String>();
            for (Operator operator : operators(index))
                if (operator instanceof Operator.Aggregate aggregate && stage.scope() == Stage.Scope.SITE)
                    groupings.add(describeKeys(aggregate, index));
            parts.add(List.of(stage.scope(), String.valueOf(stage.stream()), stage.reach(), stage.inputs()));
            parts.add(List.of(stage.splittable(), stage.historyWindows() > 0, groupings));
        }
        return parts.toString();
    }
}
