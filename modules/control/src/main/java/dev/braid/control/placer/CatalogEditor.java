package dev.braid.control.placer;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.CatalogSize;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.control.catalog.Fault;
import dev.braid.control.catalog.PlacerFaults;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.consensus.CatalogAcceptor;
import dev.braid.control.consensus.CatalogProposer;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.placement.Families;
import dev.braid.control.placement.PlacementInput;
import dev.braid.control.placement.WorkingPlacement;
import dev.braid.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Turns edits into agreed versions, one at a time. It places any query version or shared job that an edit adds. */
public final class CatalogEditor {
    private static final int MOST_WAITING = 64;
    private static final int MOST_TRIES = 3;

    /** A change of members takes the placer out of charge: up to 3 s to merge if one is dead, and 3 s to settle. */
    private static final long PATIENCE_NANOS = Seconds.nanos(8);

    private record Job(Consumer<Draft> edit, Runnable done, Consumer<Refusal> refused, int tries, long askedNanos) {}

    private final Loop loop;
    private final PlacerFaults faults;
    private final CatalogStore store;
    private final CatalogAcceptor catalogAcceptor;
    private final CatalogProposer proposer;
    private final BooleanSupplier inCharge;
    private final Supplier<PlacementInput> factsSource;
    private final Deque<Job> waiting = new ArrayDeque<>();
    private boolean busy;

    CatalogEditor(
            Loop loop,
            PlacerFaults faults,
            CatalogStore store,
            CatalogAcceptor catalogAcceptor,
            CatalogProposer proposer,
            BooleanSupplier inCharge,
            Supplier<PlacementInput> factsSource) {
        this.loop = loop;
        this.faults = faults;
        this.store = store;
        this.catalogAcceptor = catalogAcceptor;
        this.proposer = proposer;
        this.inCharge = inCharge;
        this.factsSource = factsSource;
    }

    /**
     * Applies an edit to the newest version, perhaps more than once. The edit may throw a {@link Refusal}. When {@code
     * done} runs, its outcome is in the store.
     */
    public void change(Consumer<Draft> edit, Runnable done, Consumer<Refusal> refused) {
        if (waiting.size() >= MOST_WAITING)
            refused.accept(new Refusal(429, "too many changes are waiting; try again shortly"));
        else waiting.add(new Job(edit, done, refused, 1, loop.nanos()));
        proceed();
    }

    boolean isIdle() {
        return !busy && waiting.isEmpty() && proposer.isIdle() && store.incomingVersion() == store.version();
    }

    void proceed() {
        while (!busy && proposer.isIdle() && store.incomingVersion() == store.version() && !waiting.isEmpty()) {
            if (inCharge.getAsBoolean()) start(waiting.remove());
            else if (loop.nanos() - waiting.element().askedNanos() < PATIENCE_NANOS) return;
            else
                waiting.remove()
                        .refused()
                        .accept(
                                new Refusal(
                                        503,
                                        "the placer changed, or lost touch with most of the catalog's members; nothing was changed"));
        }
    }

    private void start(Job job) {
        EncodedCatalog base = Objects.requireNonNull(store.encoded());
        var draft = new Draft(base.state());
        Fault fault = draft.attempt("a change of the catalog", () -> job.edit().accept(draft));
        draft.faults.forEach(faults::report);
        if (fault != null) {
            if (!(fault.cause() instanceof Refusal)) faults.report(fault);
            job.refused().accept(fault.asRefusal());
            return;
        }
        // A vote left open may yet be chosen, so even an edit that changes nothing has to settle it.
        if (!draft.differsFrom(base.state()) && !catalogAcceptor.hasOpenVote()) {
            job.done().run();
            return;
        }
        busy = true;
        List<Query> added = draft.queries.stream()
                .filter(query -> query.id() >= base.state().nextQueryId())
                .toList();
        List<Query> unplaced = Stream.of(
                        draft.withReturningSites(base.state()), draft.withoutTheirJob(base.state()), added)
                .flatMap(List::stream)
                .distinct()
                .toList();
        boolean complete =
                unplaced.isEmpty() && draft.sharedJobs.stream().allMatch(shared -> draft.hasReplicas(shared.id()));
        PlacementInput facts = complete ? null : factsSource.get();
        faults.offload(
                Loop.Priority.PROTECTED_QUERY,
                "preparing the catalog's next version",
                () -> {
                    if (facts != null) {
                        Families.shareFromTheStart(draft, added);
                        WorkingPlacement.placeAll(draft, facts, unplaced);
                    }
                    CatalogSize.check(base.state(), draft.toState());
                    EncodedCatalog next = base.next(draft.toState());
                    CatalogSize.check(next);
                    return next;
                },
                next -> {
                    if (store.version() != base.version() || !proposer.isIdle())
                        finish(job, CatalogProposer.Outcome.OVERTAKEN);
                    else proposer.propose(next, outcome -> loop.defer(() -> finish(job, outcome)));
                },
                refusal -> {
                    busy = false;
                    job.refused().accept(refusal);
                    proceed();
                });
    }

    private void finish(Job job, CatalogProposer.Outcome outcome) {
        busy = false;
        switch (outcome) {
            case CHOSEN -> job.done().run();
            case OVERTAKEN -> {
                if (job.tries() < MOST_TRIES)
                    waiting.addFirst(new Job(job.edit(), job.done(), job.refused(), job.tries() + 1, job.askedNanos()));
                else job.refused().accept(new Refusal(503, "other changes kept coming first; try again"));
            }
            case UNKNOWN ->
                job.refused()
                        .accept(new Refusal(
                                503, "most of the catalog's members did not answer; the change may still take effect"));
        }
        proceed();
    }
}
