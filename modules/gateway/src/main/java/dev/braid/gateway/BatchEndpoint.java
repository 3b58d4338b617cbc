package dev.braid.gateway;

import dev.braid.gateway.access.Right;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.Request;
import dev.braid.gateway.inlet.Inlet;
import dev.braid.platform.Metrics;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.function.BiConsumer;

/** Lets in the batches and heads-ups that one loop reads. */
final class BatchEndpoint {
    private final Doorkeeper doorkeeper;
    private final MarkEchoes marks;
    private final BatchIntake intake;
    private final HeadsUpIntake headsUps;
    private final BiConsumer<Exchange, HttpError> unknownNames;

    BatchEndpoint(NodeView node, Inlet inlet, LargeParses largeParses, Doorkeeper doorkeeper, Metrics metrics) {
        this.doorkeeper = doorkeeper;
        unknownNames = new UnknownNames(node)::refuse;
        marks = new MarkEchoes(node.loop(), inlet, doorkeeper::tokens);
        intake = new BatchIntake(node, inlet, marks, largeParses, metrics);
        headsUps = new HeadsUpIntake(node, inlet);
    }

    /** Of a request that is repeated, only what may have changed since is checked again. */
    void serve(Exchange exchange) {
        Request request = exchange.request();
        Gateway.allowAnyOrigin(exchange);
        Doorkeeper.Pass pass = doorkeeper.admit(exchange, Right.SEND_BATCHES).requireStream(streamOf(request));
        BatchHeaders headers = BatchHeaders.of(request, streamOf(request));
        if (request.header(HttpHeaderNames.ORIGIN) == null)
            request.routeRepeatsTo(repeat -> serve(repeat, doorkeeper.admitAgain(repeat, pass), headers));
        serve(exchange, pass, headers);
    }

    private void serve(Exchange exchange, Doorkeeper.Pass pass, BatchHeaders headers) {
        exchange.onNotFound(unknownNames);
        List<MarkEchoes.Echo> echoes = marks.hear(exchange.mark() instanceof String own ? own : headers.marks());
        if (exchange.request().isHeadsUp) headsUps.serve(exchange, pass, headers);
        else intake.serve(exchange, pass, headers, echoes);
    }

    void turnedAway(Exchange exchange) {
        intake.turnedAway(exchange, streamOf(exchange.request()));
    }

    long oldestUntakenNanos() {
        return intake.oldestUntakenNanos();
    }

    private static String streamOf(Request request) {
        return request.path().get(2);
    }
}
