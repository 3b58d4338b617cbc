package dev.braid.replica.site;

import dev.braid.catalog.Partition;
import dev.braid.cluster.Site;
import dev.braid.operators.SiteRunner;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.resources.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes a site stage's windows on worker threads. A runner keeps its tables between windows, and they are most of a stage's
 * memory. So live and old windows share one, and a second exists only while both are being computed.
 */
final class SiteRunners {
    private record Metered(SiteRunner runner, MemoryBudget.Account account) {}

    private final QueryCode code;
    private final Partition partition;
    private final Site site;
    private final MemoryBudget memory;
    private final List<MemoryBudget.Account> accounts = new ArrayList<>();
    private @Nullable Metered idle;
    private boolean closed;

    SiteRunners(QueryCode code, Partition partition, Site site, MemoryBudget memory) {
        this.code = code;
        this.partition = partition;
        this.site = site;
        this.memory = memory;
    }

    /** Compiles the stage before its first window. */
    SiteRunners prepare() {
        giveBack(take());
        return this;
    }

    <T> T use(Function<SiteRunner, T> work) {
        Metered metered = take();
        T result = work.apply(metered.runner());
        giveBack(metered);
        return result;
    }

    /** Ends the work under way too, when that next reports its memory. */
    synchronized void close() {
        closed = true;
        idle = null;
        accounts.forEach(MemoryBudget.Account::close);
    }

    private Metered take() {
        Metered kept = takeIdle();
        if (kept != null) return kept;
        var fresh = new Metered(code.get().siteRunner(partition.stage(), site.region(), site.name()), openAccount());
        fresh.runner().meter(fresh.account());
        return fresh;
    }

    private synchronized @Nullable Metered takeIdle() {
        Metered kept = idle;
        idle = null;
        return kept;
    }

    private synchronized MemoryBudget.Account openAccount() {
        MemoryBudget.Account account = memory.open(partition, code);
        if (closed) account.close();
        accounts.add(account);
        return account;
    }

    private synchronized void giveBack(Metered metered) {
        if (idle == null) {
            idle = metered;
        } else {
            metered.account().close();
            accounts.remove(metered.account());
        }
    }
}
