package dev.braid.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.braid.gateway.access.Quotas;
import dev.braid.gateway.access.Token;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.Json;
import dev.braid.history.ask.Asker;
import dev.braid.history.ask.Question;
import dev.braid.history.ask.Questions;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.ValueType;
import dev.braid.history.values.Texts;
import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** {@code POST /v1/select}. A client cancels its question by hanging up. */
record SelectEndpoint(Questions questions, Doorkeeper doorkeeper, Quotas quotas, Loop timers, Executor loop) {
    /** Every row repeats the columns' names. */
    private static final long MOST_NAME_BYTES = 2L * Answer.MOST_BYTES;

    private static final long TOKEN_CHECK_NANOS = 400_000_000;

    /** The request's place is released once the question has ended. */
    Question ask(Token token, Quotas.Hold place, String sql, Questions.Wanted wanted) {
        Question question = questions.ask(sql, wanted, new Asker(token.tenant()), quotas.longestQuestion(token));
        Quotas.Hold watch = quotas.stopWhenSpent(
                token,
                refusal ->
                        question.refuse(new Unanswered(Unanswered.Cause.BUSY, String.valueOf(refusal.getMessage()))));
        var _ = question.answer.whenCompleteAsync(
                (_, _) -> {
                    watch.release();
                    quotas.charge(token, question.workNanos());
                    place.release();
                },
                loop);
        return question;
    }

    void serve(Exchange exchange, Doorkeeper.Pass pass) {
        if (!exchange.request().method().equals("POST")) throw Gateway.onlyMethods(exchange, "POST");
        exchange.header(HttpHeaderNames.CACHE_CONTROL, "no-store");
        boolean withProgress =
                Boolean.parseBoolean(exchange.request().parameters("progress").get("progress"));
        quotas.readBody(exchange, pass.token(), Questions.MOST_SQL_BYTES, (body, place) -> {
            Question question = ask(pass.token(), place, textOf(body), Questions.Wanted.ROWS);
            cancelWithToken(question, pass);
            if (withProgress) {
                var events = new ProgressEvents(timers, exchange, question);
                replyTo(question, pass, events::answer, events::refuse);
            } else {
                exchange.onClientLeft(question::cancel);
                replyTo(question, pass, json -> exchange.reply(200, Json.CONTENT_TYPE, json), exchange::refuse);
            }
        });
    }

    private void cancelWithToken(Question question, Doorkeeper.Pass pass) {
        if (question.answer.isDone()) return;
        if (doorkeeper.stillAdmits(pass)) timers.schedule(TOKEN_CHECK_NANOS, () -> cancelWithToken(question, pass));
        else question.cancel();
    }

    private void replyTo(Question question, Doorkeeper.Pass pass, Consumer<byte[]> answer, Consumer<HttpError> refuse) {
        // Asynchronously, since an answer that has already come would be rendered on the loop.
        question.answer
                .thenApplyAsync(SelectEndpoint::render)
                .whenCompleteAsync(
                        (json, failure) -> {
                            if (!doorkeeper.stillAdmits(pass))
                                refuse.accept(new HttpError(401, "the token is no longer good"));
                            else if (failure == null) answer.accept(json);
                            else if (failure.getCause() instanceof Unanswered cause)
                                refuse.accept(new HttpError(cause.why().status, cause.reason()));
                            else
                                refuse.accept(new HttpError(
                                        422, "the answer can't be written as JSON: " + failure.getCause()));
                        },
                        loop);
    }

    private static String textOf(byte[] body) {
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(body))
                    .toString();
            return text.startsWith("\uFEFF") ? text.substring(1) : text;
        } catch (CharacterCodingException _) {
            throw new HttpError(400, "the statement is not UTF-8");
        }
    }

    private static byte[] render(Answer answer) {
        List<String> names = distinctNames(answer);
        if (names.stream().mapToLong(name -> name.length() + 8).sum() * answer.rowCount() > MOST_NAME_BYTES)
            throw new Unanswered(
                    Unanswered.Cause.TOO_COSTLY,
                    answer.rowCount() + " such rows are too many for one answer; ask for a shorter time, or sum it up");
        var values = new WireReader(answer.values());
        var times = new LastTime();
        return Json.object(out -> {
            Json.texts(out, "columns", names);
            Json.texts(
                    out,
                    "types",
                    answer.columns().stream()
                            .map(column -> column.type().sqlName)
                            .toList());
            if (!answer.leftOutSites().isEmpty()) Json.texts(out, "left_out_sites", answer.leftOutSites());
            if (!answer.remarks().cut().isEmpty())
                Json.texts(out, "cut", answer.remarks().cut());
            if (!answer.remarks().partial().isEmpty())
                Json.texts(out, "partial", answer.remarks().partial());
            if (!answer.remarks().stale().isEmpty()) {
                out.writeObjectFieldStart("ends_at");
                for (var end : answer.remarks().stale().entrySet())
                    out.writeNumberField(end.getKey(), end.getValue() * 1000);
                out.writeEndObject();
            }
            out.writeArrayFieldStart("rows");
            for (int row = 0; row < answer.rowCount(); row++) {
                out.writeStartObject();
                for (int column = 0; column < names.size(); column++) {
                    out.writeFieldName(names.get(column));
                    if (Answer.readValue(values) instanceof String text)
                        write(out, answer.columns().get(column).type(), text, times);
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
    private static void write(JsonGenerator out, ValueType type, String text, LastTime times) throws IOException {
        switch (type) {
            case BOOL -> out.writeBoolean(text.equals("t"));
            case INT2, INT4, INT8, NUMERIC -> out.writeNumber(text);
            case FLOAT8 -> out.writeNumber(Double.parseDouble(text));
            case TIMESTAMP, TIMESTAMPTZ -> out.writeNumber(times.millisOf(type, text));
            case TEXT, TEXTS, DATE, INTERVAL, INET, CIDR -> out.writeString(text);
        }
    }

    /** A window's rows share their time, so it is parsed once. */
    private static final class LastTime {
        private String text = "";
        private long millis;

        long millisOf(ValueType type, String next) {
            if (!next.equals(text)) millis = Math.floorDiv(Long.parseLong(Texts.read(type, next)), 1000);
            text = next;
            return millis;
        }
    }
}
