package dev.braid.api;

import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.Fields;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.platform.Requests;
import dev.braid.tables.Caller;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Carries a request to another node and its answer back. It asks again until it hears, and each is served once. */
final class RpcForwarder {
    private static final long RESEND_NANOS = Seconds.nanos(1);
    private static final long LOOK_NANOS = Seconds.nanos(0.01);
    /** The change is made either way, so a node that has just been cut off or removed says so after 5 s. */
    private static final int MOST_LOOKS = 500;

    /** Changes may have as many again, and an admin as many more, so that no token shuts out one with more rights. */
    private static final int MOST_OPEN_FOR_READS = 64;

    private static final int MOST_ANSWER_BYTES = 24 << 20;
    private static final int REMEMBERED = 256;

    /** Serves a request from another node, unless this one is not the right one just now. */
    interface Server {
        boolean serve(long id, Api.Request request, long sendersVersion, Consumer<Api.Response> reply);
    }

    /** @param version the catalog of the node that answered */
    private record Answered(Api.Response response, long version) {}

    private record Open(Consumer<Answered> reply, BooleanSupplier isWanted) {}

    private final Loop loop;
    private final ChangeLine line;
    private final CatalogStore store;
    private final ControlChannel channel;
    private final Requests<Open> open;

    /** The requests taken lately, with the answers to those that changed something. */
    private final LinkedHashMap<Long, Optional<Api.Response>> served = new LinkedHashMap<>();

    RpcForwarder(Loop loop, ControlChannel channel, CatalogStore store, ChangeLine line, Server server) {
        this.line = line;
        this.store = store;
        open = new Requests<>(loop);
        this.loop = loop;
        this.channel = channel;
        channel.on(MessageKind.CALL, received -> serve(received, server));
        channel.on(MessageKind.ANSWER, received -> {
            long id = received.body().i64();
            var response = new Api.Response(
                    Fields.readInt(received.body()), received.body().bytes());
            if (open.finish(id) instanceof Open call) call.reply().accept(new Answered(response, received.version()));
        });
        channel.on(MessageKind.CALLER_CHECK, received -> {
            long id = received.body().i64(), ticket = received.body().i64();
            boolean isWanted =
                    open.peek(id) instanceof Open call && call.isWanted().getAsBoolean();
            channel.send(
                    received.from(),
                    channel.start(MessageKind.CALLER_STATE).i64(id).i64(ticket).bool(isWanted));
        });
        channel.on(MessageKind.CALLER_STATE, received -> {
            WireReader in = received.body();
            line.hear(in.i64(), in.i64(), in.bool());
        });
    }

    void call(
            Supplier<NodeId> to, Api.Request request, int seconds, Consumer<Api.Response> reply, Runnable unanswered) {
        if (request.caller().tenant() != null) throw new Refusal(403, "a tenant's request is never passed on");
        int shares = request.caller().isAdmin() ? 3 : request.method().equals("GET") ? 1 : 2;
        if (open.size() >= shares * MOST_OPEN_FOR_READS)
            throw new Refusal(429, "too many requests are waiting at this node; try again shortly");
        // Tries are counted, and a node that stood still has some left long after its caller has gone.
        long deadlineNanos = loop.nanos() + Seconds.nanos(seconds);
        BooleanSupplier abandoned = request.abandoned();
        BooleanSupplier isWanted =
                () -> loop.nanos() - deadlineNanos < 0 && (abandoned == null || !abandoned.getAsBoolean());
        int looks = request.method().equals("GET") ? 0 : MOST_LOOKS;
        open.start(
                new Open(answered -> onceLevel(answered, looks, reply), isWanted),
                seconds,
                RESEND_NANOS,
                id -> {
                    // The placer takes no change from a node that has missed a revocation, so this is the check that
                    // counts.
                    if (!request.allowed().getAsBoolean()) {
                        open.finish(id);
                        reply.accept(ApiJson.response(
                                401,
                                ApiJson.object().put("error", "the token is no longer good; the outcome is open")));
                    } else if (isWanted.getAsBoolean()) channel.send(to.get(), encode(id, request));
                },
                unanswered);
    }

    /** Passes an answer on once this node has the change too, so that its caller's next request finds it. */
    private void onceLevel(Answered answered, int looksLeft, Consumer<Api.Response> reply) {
        if (store.version() >= answered.version() || looksLeft == 0) reply.accept(answered.response());
        else loop.schedule(LOOK_NANOS, () -> onceLevel(answered, looksLeft - 1, reply));
    }

    private WireWriter encode(long id, Api.Request request) {
        WireWriter message = channel.start(MessageKind.CALL).i64(id).text(request.method());
        Fields.writeTexts(message, request.path());
        message.list(
                new TreeMap<>(request.parameters()).entrySet(),
                (out, entry) -> out.text(entry.getKey()).text(entry.getValue()));
        return message.bytes(request.body()).bool(request.caller().isAdmin()).bool(request.abandoned() != null);
    }

    private void serve(ControlChannel.Message received, Server server) {
        WireReader in = received.body();
        long id = in.i64();
        Optional<Api.Response> known = served.get(id);
        if (known != null) {
            known.ifPresent(response -> answer(received.from(), id, response));
            return;
        }
        String method = in.text();
        List<String> path = Fields.readTexts(in);
        var parameters = new TreeMap<String, String>();
        for (int left = in.bounded(in.remaining()); left > 0; left--) parameters.put(in.text(), in.text());
        byte[] body = in.bytes();
        var caller = new Caller(received.from().name(), in.bool(), null);
        var request = new Api.Request(method, path, parameters, body, caller, () -> true);
        Runnable take = () -> take(received, id, request, server);
        if (method.equals("GET")) take.run();
        else if (!in.bool()) line.add(take);
        else
            channel.send(
                    received.from(),
                    channel.start(MessageKind.CALLER_CHECK).i64(id).i64(line.addInDoubt(id, take)));
    }

    private void take(ControlChannel.Message received, long id, Api.Request request, Server server) {
        if (served.putIfAbsent(id, Optional.empty()) != null) return;
        if (served.size() > REMEMBERED) served.pollFirstEntry();
        boolean taken = server.serve(id, request, received.version(), response -> {
            if (request.method().equals("GET") || request.path().equals(List.of("explain"))) served.remove(id);
            else served.replace(id, Optional.of(response));
            answer(received.from(), id, response);
        });
        if (!taken) served.remove(id);
    }

    private void answer(NodeId to, long id, Api.Response whole) {
        Api.Response response = whole.json().length <= MOST_ANSWER_BYTES
                ? whole
                : ApiJson.response(
                        422, ApiJson.object().put("error", "the answer is over 24 MiB, which can't be passed on"));
        channel.send(
                to,
                channel.start(MessageKind.ANSWER)
                        .i64(id)
                        .varint(response.status())
                        .bytes(response.json()));
    }
}
