package dev.braid.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.api.Api;
import dev.braid.frame.Schema;
import dev.braid.gateway.access.Quotas;
import dev.braid.gateway.access.Right;
import dev.braid.gateway.access.Token;
import dev.braid.gateway.http.HttpError;
import dev.braid.history.ask.Question;
import dev.braid.history.ask.Questions;
import dev.braid.history.job.Unanswered;
import dev.braid.history.postgres.Logins;
import dev.braid.history.postgres.Visit;
import dev.braid.tables.Caller;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a client of PostgreSQL's protocol what its token would get from {@code POST /v1/select} and {@code POST /v1/sql}. */
record PostgresAdmission(
        Doorkeeper doorkeeper, Quotas quotas, SelectEndpoint selects, ControlEndpoint control, Executor loop)
        implements Logins {
    @Override
    public Visit admit(String text) {
        Quotas.Hold connection = onLoop(() -> quotas.openSession(reader(text)));
        int id = ThreadLocalRandom.current().nextInt();
        return new Visit() {
            @Override
            public Question ask(String sql, Questions.Wanted wanted) {
                return onLoop(() -> {
                    Token token = reader(text);
                    return selects.ask(token, quotas.request(token), sql, wanted);
                });
            }

            @Override
            public void checkToken() {
                onLoop(() -> reader(text));
            }

            @Override
            public Schema columnsOf(String name) {
                if (knownColumnsOf(name) instanceof Schema columns) return columns;
                var isCurrent = new CompletableFuture<Boolean>();
                loop.execute(() -> control.backend().control().confirmCatalog(isCurrent::complete));
                if (!isCurrent.join()) throw unanswered(503, Api.TABLE_IN_DOUBT);
                if (knownColumnsOf(name) instanceof Schema columns) return columns;
                throw unanswered(404, "no table with a primary key is named " + name);
            }

            private @Nullable Schema knownColumnsOf(String name) {
                return onLoop(() -> {
                            Caller caller = quotas.callerOf(reader(text));
                            return Optional.ofNullable(
                                            control.backend().catalog().findTable(name))
                                    .filter(table -> caller.sees(table.tenantColumn()));
                        })
                        .map(table -> table.definition().columns())
                        .orElse(null);
            }

            @Override
            public List<Long> change(String script, long waitedNanos) {
                long arrivedNanos = System.nanoTime() - waitedNanos;
                return deletions(onLoop(() ->
                                control.runScript(text, script, new Api.Turn(id, System.nanoTime() - arrivedNanos)))
                        .join());
            }

            @Override
            public void close() {
                loop.execute(connection::release);
            }
        };
    }

    private Token reader(String text) {
        return doorkeeper.admit(text, Right.READ_ROWS).token();
    }

    private static List<Long> deletions(Api.Response response) {
        if (response.status() >= 300) throw unanswered(response.status(), ControlEndpoint.errorIn(response));
        JsonNode change = ControlEndpoint.bodyOf(response).at("/changes/0");
        return change.has("deleted_by_each")
                ? change.get("deleted_by_each")
                        .valueStream()
                        .map(JsonNode::asLong)
                        .toList()
                : List.of(change.path("deleted").asLong());
    }

    private <T> T onLoop(Supplier<T> step) {
        try {
            return CompletableFuture.supplyAsync(step, loop).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof HttpError refusal
                    ? unanswered(refusal.status(), String.valueOf(refusal.getMessage()))
                    : e;
        }
    }

    private static Unanswered unanswered(int status, String reason) {
        Unanswered.Cause cause = switch (status) {
            case 400, 409 -> Unanswered.Cause.BAD_SQL;
            case 401 -> Unanswered.Cause.NOT_ADMITTED;
            case 403 -> Unanswered.Cause.FORBIDDEN;
            case 404 -> Unanswered.Cause.NOT_VISIBLE;
            case 413, 422 -> Unanswered.Cause.TOO_COSTLY;
            case 429 -> Unanswered.Cause.BUSY;
            default -> Unanswered.Cause.UNAVAILABLE;
        };
        return new Unanswered(cause, reason);
    }
}
