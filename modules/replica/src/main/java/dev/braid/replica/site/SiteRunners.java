package dev.braid.replica.site;

import dev.braid.operators.OpenWindow;
import dev.braid.operators.SiteRunner;
import dev.braid.replica.resources.MemoryBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A site stage's runners, or a group's scans, for worker threads to take. They keep their tables between windows, which are most
 * of a stage's memory. So live and old windows use the same ones, one for each share, and more exist only while both are being computed.
 */
final class SiteRunners {
    record Metered(OpenWindow window, MemoryBudget.Account account) {
        /** Of a stage's own. */
        SiteRunner runner() {
            return (SiteRunner) window;
        }
    }

    private final Supplier<? extends OpenWindow> maker;
    private final Supplier<MemoryBudget.Account> opener;
    private final List<MemoryBudget.Account> accounts = new ArrayList<>();
    private final Deque<Metered> idle = new ArrayDeque<>();
    private int mostIdle = 1;
    private boolean closed;

    SiteRunners(Supplier<? extends OpenWindow> maker, Supplier<MemoryBudget.Account> opener) {
        this.maker = maker;
        this.opener = opener;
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

    /** One that has scanned nothing. */
    Metered take() {
        if (takeIdle() instanceof Metered kept) {
            kept.window().clear();
            return kept;
        }
        var fresh = new Metered(maker.get(), openAccount());
        fresh.window().meter(fresh.account());
        return fresh;
    }

    private synchronized @Nullable Metered takeIdle() {
        return idle.pollLast();
    }

    private synchronized MemoryBudget.Account openAccount() {
        MemoryBudget.Account account = opener.get();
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
