package dev.braid.gateway.access;

import dev.braid.cluster.TenantQuotas;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.tables.Caller;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps each tenant within its share of this node. Other tokens have no quotas. */
public final class Quotas {
    /** Few enough that one tenant fills no queue that others wait in. */
    private static final int MOST_REQUESTS = 8;

    /** A node takes 100 sessions of PostgreSQL's protocol, and half stay free for analysts. */
    private static final int MOST_SESSIONS_OF_ALL = 50;

    private static final int MOST_SESSIONS = 5;
    private static final int MOST_BODY_BYTES = 1 << 20;

    /** What a request costs the loop, which nothing measures. */
    private static final long REQUEST_NANOS = 1_000_000;

    /** However low its quota, a tenant can run up so much debt with one question. */
    private static final double LEAST_QUESTION_SECONDS = 5;

    private static final long MINUTE_NANOS = 60_000_000_000L;

    /** A place that is taken until it is first released. */
    public static final class Hold {
        private Runnable giveBack;

        private Hold(Runnable giveBack) {
            this.giveBack = giveBack;
        }

        public void release() {
            giveBack.run();
            giveBack = () -> {};
        }
    }

    private final class Account {
        /** Other threads add to it. */
        final AtomicLong chargedNanos = new AtomicLong();

        /** When its work so far will have been earned. It may be a minute ahead. */
        long earnedAtNanos = loop.nanos();

        final List<Consumer<HttpError>> stoppable = new ArrayList<>();
        int connections;
        int sessions;
        int requests;

        long owedNanos() {
            long owed = Math.max(0, earnedAtNanos - loop.nanos())
                    + (long) (60 / limits.workSeconds() * chargedNanos.getAndSet(0));
            earnedAtNanos = loop.nanos() + owed;
            return owed;
        }

        boolean isIdle() {
            return owedNanos() == 0 && connections == 0 && requests == 0;
        }
    }

    private final Loop loop;
    private final Metrics.Counter refusals;
    private final Map<String, Account> accounts = new HashMap<>();
    private TenantQuotas limits;
    private int sessionsOfAll;

    public Quotas(Loop loop, TenantQuotas limits, Metrics metrics) {
        this.loop = loop;
        this.limits = limits;
        refusals =
                metrics.counter("braid_tenant_refusals_total", "Requests over a tenant's quota of connections or work");
    }

    /** Places that are taken stay so, and the work that a tenant has had is earned at the new rate. */
    public void use(TenantQuotas changed) {
        for (Account account : accounts.values())
            account.earnedAtNanos =
                    loop.nanos() + (long) (account.owedNanos() * limits.workSeconds() / changed.workSeconds());
        limits = changed;
    }

    /** Takes a place for an event stream, or throws 429. */
    public Hold connect(Token token) {
        if (!(accountOf(token) instanceof Account account)) return new Hold(() -> {});
        if (account.connections >= limits.connections())
            throw over(token, limits.connections() + " connections", "close one");
        account.connections++;
        return new Hold(() -> account.connections--);
    }

    /** The same for a session of PostgreSQL's protocol, which are scarcer. */
    public Hold openSession(Token token) {
        if (!(accountOf(token) instanceof Account account)) return new Hold(() -> {});
        if (account.sessions >= MOST_SESSIONS) throw over(token, MOST_SESSIONS + " sessions", "close one");
        if (sessionsOfAll >= MOST_SESSIONS_OF_ALL)
            throw new HttpError(429, "this node has no more sessions for tenants; try another");
        Hold connection = connect(token);
        account.sessions++;
        sessionsOfAll++;
        return new Hold(() -> {
            connection.release();
            account.sessions--;
            sessionsOfAll--;
        });
    }

    /** Takes a place for a request until its work has ended, or throws 429. */
    public Hold request(Token token) {
        if (!(accountOf(token) instanceof Account account)) return new Hold(() -> {});
        if (account.requests >= MOST_REQUESTS)
            throw over(token, MOST_REQUESTS + " requests at once", "wait for their answers");
        if (waitNanos(token) > 0) throw overWork(token);
        account.requests++;
        return new Hold(() -> {
            account.requests--;
            charge(token, REQUEST_NANOS);
        });
    }

    /** Reads a body, for which it takes a {@link #request}'s place. The reader must release that, unless it refuses the request at once. */
    public void readBody(Exchange exchange, Token token, int mostBytes, BiConsumer<byte[], Hold> reader) {
        Hold place = request(token);
        Hold unread = new Hold(place::release);
        exchange.onOver(unread::release);
        exchange.readBody(token.tenant() == null ? mostBytes : Math.min(mostBytes, MOST_BODY_BYTES), body -> {
            reader.accept(body.take(), place);
            unread.giveBack = () -> {};
        });
    }

    public void charge(Token token, long workNanos) {
        if (!(accountOf(token) instanceof Account account)) return;
        account.chargedNanos.addAndGet(workNanos);
        if (waitNanos(token) > 0)
            for (Consumer<HttpError> stop : List.copyOf(account.stoppable)) stop.accept(overWork(token));
    }

    /** Until it is released, has long work stopped if the tenant's other requests use up the quota. */
    public Hold stopWhenSpent(Token token, Consumer<HttpError> stop) {
        if (!(accountOf(token) instanceof Account account)) return new Hold(() -> {});
        account.stoppable.add(stop);
        return new Hold(() -> account.stoppable.remove(stop));
    }

    /** How long until the token's tenant may have more work done. */
    public long waitNanos(Token token) {
        return accountOf(token) instanceof Account account ? Math.max(0, account.owedNanos() - MINUTE_NANOS) : 0;
    }

    /** Other tenants wait meanwhile, so a question may take a minute's quota and no more. */
    public Duration longestQuestion(Token token) {
        if (token.tenant() == null) return ChronoUnit.FOREVER.getDuration();
        return Duration.ofMillis((long) (1000 * Math.max(LEAST_QUESTION_SECONDS, limits.workSeconds())));
    }

    /** For a request that has a place. */
    public Caller callerOf(Token token) {
        Caller.Tenant tenant = accountOf(token) instanceof Account account
                ? new Caller.Tenant(
                        Objects.requireNonNull(token.tenant()), limits.rows(), account.chargedNanos::addAndGet)
                : null;
        return new Caller(token.label(), tenant == null && token.role() == Role.ADMIN, tenant, token::coversStream);
    }

    private @Nullable Account accountOf(Token token) {
        if (token.tenant() == null) return null;
        if (accounts.isEmpty()) loop.schedule(MINUTE_NANOS, this::forgetIdle);
        return accounts.computeIfAbsent(token.tenant(), _ -> new Account());
    }

    private void forgetIdle() {
        accounts.values().removeIf(Account::isIdle);
        if (!accounts.isEmpty()) loop.schedule(MINUTE_NANOS, this::forgetIdle);
    }

    private HttpError overWork(Token token) {
        return over(
                token,
                limits.workSeconds() + " s of work a minute",
                "try again in " + Math.ceilDiv(waitNanos(token), 1_000_000_000) + " s");
    }

    private HttpError over(Token token, String quota, String advice) {
        refusals.add(1);
        return new HttpError(429, "the quota of " + token.tenant() + " at each node is " + quota + "; " + advice);
    }
}
