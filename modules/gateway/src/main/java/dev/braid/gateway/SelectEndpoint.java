package dev.braid.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.control.Control;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.Json;
import dev.braid.gateway.http.Refusal;
import dev.braid.history.ask.Asker;
import dev.braid.history.ask.Question;
import dev.braid.history.ask.Questions;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.ValueType;
import dev.braid.history.postgres.Admission;
import dev.braid.history.postgres.Visit;
import dev.braid.wire.WireReader;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/select}. A client cancels its question by hanging up. */
record SelectEndpoint(Questions questions, Control control, Doorkeeper doorkeeper, Executor loop) implements Admission {
    /** Every row repeats the columns' names. */
    private static final long MOST_NAME_BYTES = 2L * Answer.MOST_BYTES;

    private static final ObjectMapper JSON = new ObjectMapper();

    @Override
    public Visit admit(String token) {
        onLoop(() -> {
            requireReader(doorkeeper.check(token));
            return token;
        });
        return new Visit() {
            @Override
            public Question ask(String sql, Questions.Wanted wanted) {
                return onLoop(() -> {
                    requireReader(doorkeeper.check(token));
                    return questions.ask(sql, wanted, Asker.STAFF);
                });
            }

            @Override
            public long change(String script) {
                return rowsChanged(
                        onLoop(() -> send(script, doorkeeper.check(token))).join());
            }

            @Override
            public void close() {}
        };
    }

    /** As {@code POST /v1/sql} does. */
    private CompletableFuture<Control.Response> send(String script, Doorkeeper.Pass pass) {
        pass.require(Role.ANALYST).requireAllSites();
        var reply = new CompletableFuture<Control.Response>();
        control.handle(
                new Control.Request(
                        "POST",
                        List.of("sql"),
                        Map.of(),
                        script.getBytes(StandardCharsets.UTF_8),
                        () -> doorkeeper.stillAdmits(pass)),
                reply::complete);
        return reply;
    }

    private static long rowsChanged(Control.Response response) {
        try {
            JsonNode reply = JSON.readTree(response.json());
            if (response.status() >= 300)
                throw unanswered(response.status(), reply.path("error").asText());
            return reply.path("changes")
                    .valueStream()
                    .mapToLong(change -> change.path("inserted").asLong()
                            + change.path("deleted").asLong())
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private <T> T onLoop(Supplier<T> step) {
        try {
            return CompletableFuture.supplyAsync(step, loop).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof Refusal refusal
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

    private static void requireReader(Doorkeeper.Pass pass) {
        pass.require(Role.READ).requireAllSites();
    }

    void serve(Exchange exchange, Doorkeeper.Pass pass) {
        requireReader(pass);
        if (!exchange.request().method().equals("POST")) throw Gateway.onlyMethods(exchange, "POST");
        exchange.header(HttpHeaderNames.CACHE_CONTROL, "no-store").readBody(Questions.MOST_SQL_BYTES, body -> {
            Question question = questions.ask(textOf(body.take()), Questions.Wanted.ROWS, Asker.STAFF);
            exchange.onClientLeft(question::cancel);
            // Asynchronously, since an answer that has already come would be rendered on the loop.
            question.answer
                    .thenApplyAsync(SelectEndpoint::render)
                    .whenCompleteAsync((json, failure) -> reply(exchange, pass, json, failure), loop);
        });
    }

    private void reply(Exchange exchange, Doorkeeper.Pass pass, byte[] json, @Nullable Throwable failure) {
        if (!doorkeeper.stillAdmits(pass)) exchange.refuse(new Refusal(401, "the token is no longer good"));
        else if (failure == null) exchange.reply(200, Json.CONTENT_TYPE, json);
        else if (failure.getCause() instanceof Unanswered cause)
            exchange.refuse(new Refusal(cause.why().status, cause.reason()));
        else exchange.refuse(new Refusal(422, "the answer can't be written as JSON: " + failure.getCause()));
    }

    private static String textOf(byte[] body) {
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(body))
                    .toString();
            return text.startsWith("\uFEFF") ? text.substring(1) : text;
        } catch (CharacterCodingException _) {
            throw new Refusal(400, "the statement is not UTF-8");
        }
    }

    private static byte[] render(Answer answer) {
        List<String> names = distinctNames(answer);
        if (names.stream().mapToLong(name -> name.length() + 8).sum() * answer.rowCount() > MOST_NAME_BYTES)
            throw new Unanswered(
                    Unanswered.Cause.TOO_COSTLY,
                    answer.rowCount() + " such rows are too many for one answer; ask for a shorter time, or sum it up");
        var values = new WireReader(answer.values());
        return Json.object(out -> {
            Json.texts(out, "columns", names);
            Json.texts(
                    out,
                    "types",
                    answer.columns().stream()
                            .map(column -> column.type().sqlName)
                            .toList());
            out.writeArrayFieldStart("rows");
            for (int row = 0; row < answer.rowCount(); row++) {
                out.writeStartObject();
                for (int column = 0; column < names.size(); column++) {
                    out.writeFieldName(names.get(column));
                    if (Answer.readValue(values) instanceof String text)
                        write(out, answer.columns().get(column).type(), text);
                    else out.writeNull();
                }
                out.writeEndObject();
            }
            out.writeEndArray();
        });
    }

    /** An object can hold a name only once. */
    private static List<String> distinctNames(Answer answer) {
        var names = new LinkedHashSet<String>();
        for (Answer.Column column : answer.columns()) {
            String name = column.name();
            for (int repeat = 2; !names.add(name); repeat++) name = column.name() + "_" + repeat;
        }
        return List.copyOf(names);
    }

    /** Each value as a window's event has it. */
    private static void write(JsonGenerator out, ValueType type, String text) throws IOException {
        switch (type) {
            case BOOL -> out.writeBoolean(text.equals("t"));
            case INT2, INT4, INT8, NUMERIC -> out.writeNumber(text);
            case FLOAT8 -> out.writeNumber(Double.parseDouble(text));
            case TIMESTAMP, TIMESTAMPTZ ->
                out.writeNumber(ValueType.timeOf(text).toInstant(ZoneOffset.UTC).toEpochMilli());
            case TEXT, DATE, INTERVAL -> out.writeString(text);
        }
    }
}
