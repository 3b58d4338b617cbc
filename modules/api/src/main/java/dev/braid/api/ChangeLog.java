package dev.braid.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cluster.TokenNames;
import dev.braid.tables.Caller;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs which token changed what, at the node that took the request. The first line is written before anything can take effect. */
final class ChangeLog {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeLog.class);
    private static final int MOST_QUOTED_BYTES = 2000;

    private long count;

    /** Gives a reply that also logs the outcome. */
    Consumer<Api.Response> record(Api.Request request, Consumer<Api.Response> reply) {
        if (request.caller().equals(Caller.NODE) || !isChange(request)) return reply;
        long number = ++count;
        String who = request.caller().label();
        String parameters = request.parameters().isEmpty() ? "" : " " + new TreeMap<>(request.parameters());
        String asked = request.method() + " /v1/" + String.join("/", request.path()) + parameters + " "
                + start(request.body());
        LOG.info("Change {} by {}: {}", number, who, forLog(asked));
        return response -> {
            LOG.info("Change {} by {} got {}: {}", number, who, response.status(), forLog(outcome(response)));
            reply.accept(response);
        };
    }

    private static boolean isChange(Api.Request request) {
        return !request.method().equals("GET") && !request.path().equals(List.of("explain"));
    }

    /** It names all that a script changed, however long that is. */
    private static String outcome(Api.Response response) {
        if (response.status() != 200 || !(ApiJson.parse(response.json()) instanceof ObjectNode answer))
            return start(response.json());
        for (JsonNode query : answer.path("queries"))
            if (query instanceof ObjectNode page) page.retain("name", "first_window");
        return answer.toString();
    }

    private static String start(byte[] text) {
        String start = new String(text, 0, Math.min(text.length, MOST_QUOTED_BYTES), StandardCharsets.UTF_8);
        return text.length <= MOST_QUOTED_BYTES ? start : start + " ... (" + text.length + " bytes)";
    }

    private static String forLog(String text) {
        return TokenNames.masked(text).replaceAll("[\\s\\p{Cc}]+", " ").strip();
    }
}
