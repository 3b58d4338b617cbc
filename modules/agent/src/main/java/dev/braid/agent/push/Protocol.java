package dev.braid.agent.push;

import com.google.protobuf.CodedOutputStream;
import com.sun.net.httpserver.HttpExchange;
import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsPartialSuccess;
import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** How a kind of sender is told what became of its request. Both kinds send it again after 503, and after no 4xx. */
public enum Protocol {
    REMOTE_WRITE("/api/v1/write") {
        @Override
        void acknowledge(HttpExchange exchange, Request.Outcome outcome) throws IOException {
            if (outcome.skipped() == 0) exchange.sendResponseHeaders(204, -1);
            else refuse(exchange, 400, "all but " + outcome.skipped() + " samples are saved; " + outcome.problem());
        }

        @Override
        void refuse(HttpExchange exchange, int status, String reason) throws IOException {
            reply(exchange, status, "text/plain; charset=utf-8", reason.getBytes(StandardCharsets.UTF_8));
        }
    },

    OTLP("/v1/metrics") {
        @Override
        void acknowledge(HttpExchange exchange, Request.Outcome outcome) throws IOException {
            var response = ExportMetricsServiceResponse.newBuilder();
            if (outcome.skipped() > 0)
                response.setPartialSuccess(ExportMetricsPartialSuccess.newBuilder()
                        .setRejectedDataPoints(outcome.skipped())
                        .setErrorMessage(outcome.problem()));
            reply(exchange, 200, PROTOBUF, response.build().toByteArray());
        }

        /** The body is a {@code google.rpc.Status}, whose second field is its message. */
        @Override
        void refuse(HttpExchange exchange, int status, String reason) throws IOException {
            var body = new ByteArrayOutputStream();
            var out = CodedOutputStream.newInstance(body);
            out.writeString(2, reason);
            out.flush();
            reply(exchange, status, PROTOBUF, body.toByteArray());
        }
    };

    static final String PROTOBUF = "application/x-protobuf";

    final String path;

    Protocol(String path) {
        this.path = path;
    }

    abstract void acknowledge(HttpExchange exchange, Request.Outcome outcome) throws IOException;

    abstract void refuse(HttpExchange exchange, int status, String reason) throws IOException;

    private static void reply(HttpExchange exchange, int status, String type, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", type);
        exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
        exchange.getResponseBody().write(body);
    }
}
