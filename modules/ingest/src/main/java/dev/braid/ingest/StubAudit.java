package dev.braid.ingest;

import dev.braid.ingest.seal.Seal;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Looks for the batches of the {@link Mark marks} that witnesses show, and stops the shard if one is gone. Nearly always this member has it.
 * Otherwise it compares that window with its peers, as an export does, and a miss after that is proof. A witness goes on showing a mark until
 * some member has accounted for it, so nothing here needs to outlive a crash.
 */
final class StubAudit {
    /** Time for a copy that is on its way, and for a peer to answer a fetch. */
    private static final long COPY_NANOS = 250_000_000;

    /** A member that lags would otherwise compare without a break. */
    private static final long REST_NANOS = 1_000_000_000;

    private static final int MOST_OPEN = 4096;

    private final MemberCore core;
    private final MemberRecovery recovering;
    private final LinkedHashSet<Mark> open = new LinkedHashSet<>();
    private boolean isBusy;

    StubAudit(MemberCore core, MemberRecovery recovering) {
        this.core = core;
        this.recovering = recovering;
    }

    /** Whether the mark shows no loss. If that isn't plain yet, the search begins. */
    boolean accountsFor(Mark mark) {
        if (mark.givenIn() >= core.ledger.firstWindow())
            recovering.refill.oldDisks.hear(mark.stub().synced());
        if (recovering.recovery.hasGoneBack()) core.pulse.wake();
        if (isAccountedFor(mark)) return true;
        if (open.size() < MOST_OPEN) open.add(mark);
        if (!isBusy) searchIn(COPY_NANOS);
        return false;
    }

    void retire() {
        open.clear();
    }

    /** It may have expired, be from an earlier trio of this name, or be from a time that an operator has given up. */
    private boolean isAccountedFor(Mark mark) {
        Stub stub = mark.stub();
        return stub.window() < Math.max(core.ledger.oldestKept(), core.reconciler.peersKeepFrom())
                || mark.givenIn() < Math.max(core.ledger.firstWindow(), recovering.refill.lostBefore())
                || core.store.find(stub.window(), stub.key()) != null;
    }

    private void searchIn(long nanos) {
        isBusy = !open.isEmpty();
        if (isBusy) core.loop.schedule(nanos, this::search);
    }

    private void search() {
        open.removeIf(this::isAccountedFor);
        if (open.isEmpty() || !recovering.isReady()) {
            searchIn(COPY_NANOS);
            return;
        }
        Mark mark = open.removeFirst();
        open.add(mark);
        long window = mark.stub().window(), shrunkPages = core.store.shrunkPages();
        recovering.history.vouch(window, window, compared -> {
            // The comparison may have been with one peer, and damage may have taken that one's copy.
            core.fetcher.want(window, List.of(mark.stub().key()));
            core.loop.schedule(COPY_NANOS, () -> {
                if (compared && open.contains(mark) && core.store.shrunkPages() == shrunkPages && isLost(mark)) {
                    recovering.recovery.noteLossOfBatchSavedIn(mark.givenIn());
                    core.pulse.wake();
                }
                searchIn(REST_NANOS);
            });
        });
    }

    /** The loss of a batch that a seal names fails exports by itself, and a peer may yet bring it back. */
    private boolean isLost(Mark mark) {
        Stub stub = mark.stub();
        if (isAccountedFor(mark) || !recovering.isReady() || recovering.mayBeOnNoDisk(stub.window())) return false;
        return !(core.ledger.seal(stub.window()) instanceof Seal seal
                && seal.batches().contains(stub.key()));
    }
}
