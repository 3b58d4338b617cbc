package dev.braid.gateway;

import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.Json;
import dev.braid.gateway.http.ReplyStream;
import dev.braid.history.ask.Question;
import dev.braid.platform.Loop;
import java.nio.charset.StandardCharsets;

/** Tells a question's progress as server-sent events, and then its answer or refusal. */
final class ProgressEvents {
    private static final long EVERY_NANOS = 500_000_000;

    private final Loop loop;
    private final Question question;
    private final ReplyStream reply;
    private boolean isOver;

    ProgressEvents(Loop loop, Exchange exchange, Question question) {
        this.loop = loop;
        this.question = question;
        reply = exchange.stream("text/event-stream", () -> {
            isOver = true;
            question.cancel();
        });
        loop.schedule(EVERY_NANOS, this::tick);
    }

    void answer(byte[] json) {
        end("answer", json);
    }

    /** One that comes before the first event gets its own status. */
    void refuse(HttpError refusal) {
        if (reply.begun())
            end("error", Json.object(out -> {
                out.writeStringField("error", refusal.getMessage());
                out.writeNumberField("status", refusal.status());
            }));
        else reply.fail(refusal);
        isOver = true;
    }

    private void tick() {
        if (isOver) return;
        if (reply.ready())
            write("progress", Json.object(out -> out.writeNumberField("percent", (int) (100 * question.progress()))));
        reply.flush();
        loop.schedule(EVERY_NANOS, this::tick);
    }

    private void end(String event, byte[] json) {
        isOver = true;
        write(event, json);
        reply.end();
    }

    private void write(String event, byte[] json) {
        reply.write(("event: " + event + "\ndata: ").getBytes(StandardCharsets.UTF_8));
        reply.write(json);
        reply.write("\n\n".getBytes(StandardCharsets.UTF_8));
    }
}
