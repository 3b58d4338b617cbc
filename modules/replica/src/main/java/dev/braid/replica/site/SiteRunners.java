package dev.braid.replica.site;

import dev.braid.catalog.Partition;
import dev.braid.cluster.Site;
import dev.braid.operators.SiteRunner;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.resources.MemoryBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes a site stage's windows on worker threads. A runner keeps its tables between windows, and they are most of a stage's
 * memory. So live and old windows use the same ones, one for each share, and more exist only while both are being computed.
 */
final class SiteRunners {
    record Metered(SiteRunner runner, MemoryBudget.Account account) {}

    private final QueryCode code;
    private final Partition partition;
    private final Site site;
    private final MemoryBudget memory;
    private final List<MemoryBudget.Account> accounts = new ArrayList<>();
    private final Deque<Metered> idle = new ArrayDeque<>();
    private int mostIdle = 1;
    private boolean closed;

    SiteRunners(QueryCode code, Partition partition, Site site, MemoryBudget memory) {
        this.code = code;
        this.partition = partition;
        this.site = site;
        this.memory = memory;
    }

    synchronized void keep(int count) {
        mostIdle = count;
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
        idle.clear();
        accounts.forEach(MemoryBudget.Account::close);
    }

    Metered take() {
        Metered kept = takeIdle();
        if (kept != null) return kept;
        var fresh = new Metered(code.get().siteRunner(partition.stage(), site.region(), site.name()), openAccount());
        fresh.runner().meter(fresh.account());
        return fresh;
    }

    private synchronized @Nullable Metered takeIdle() {
        return idle.pollLast();
    }

    private synchronized MemoryBudget.Account openAccount() {
        MemoryBudget.Account account = memory.open(partition, code);
        if (closed) account.close();
        accounts.add(account);
        return account;
    }

    synchronized void giveBack(Metered metered) {
        idle.add(metered);
        while (idle.size() > mostIdle) discard(idle.remove());
    }

    synchronized void discard(Metered metered) {
        metered.account().close();
        accounts.remove(metered.account());
    }
}
