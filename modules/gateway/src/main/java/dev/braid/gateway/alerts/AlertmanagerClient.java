package dev.braid.gateway.alerts;

import dev.braid.cluster.AlertmanagerSettings;
import dev.braid.cluster.HttpAddress;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.wire.Digest;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts to one Alertmanager, and keeps a warning while that fails. */
final class AlertmanagerClient {
    private static final Logger LOG = LoggerFactory.getLogger(AlertmanagerClient.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CLOCK_INTERVAL = Duration.ofMinutes(1);

    /** Longer than the pause between tries of a post, so that a refusal of its alerts stays a warning. */
    private static final Duration PROBE_AFTER = Duration.ofSeconds(5);

    private static final int MOST_BODY_BYTES = 1 << 20;
    private static final int MOST_QUOTED_CHARS = 300;
    private static final HttpResponse.BodyHandler<String> TEXT =
            HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofString(), MOST_BODY_BYTES);

    private final Loop loop;
    private final Executor onLoop;
    private volatile HttpClient http;
    private volatile AlertmanagerSettings.Receiver receiver;
    private @Nullable Warning warning;
    private String trouble = "";
    private volatile LongSupplier latestMillis = () -> Long.MAX_VALUE;
    private Loop.Timer nextLook = () -> {};
    private Loop.Timer nextProbe = () -> {};
    private int unanswered;
    private boolean closed;

    AlertmanagerClient(Loop loop, Executor onLoop, HttpClient http, AlertmanagerSettings.Receiver receiver) {
        this.loop = loop;
        this.onLoop = onLoop;
        this.http = http;
        this.receiver = receiver;
    }

    String address() {
        return receiver.address();
    }

    /** Takes up other authorities, or another login. */
    void use(HttpClient http, AlertmanagerSettings.Receiver receiver) {
        this.http = http;
        this.receiver = receiver;
    }

    /** With no authorities, it trusts the system's. */
    static HttpClient trusting(List<X509Certificate> authorities) {
        HttpClient.Builder http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (authorities.isEmpty()) return http.build();
        try {
            var tls = (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(authorities)
                    .build();
            return http.sslContext(tls.context()).build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    FiringAlerts.Destination answeringOn(Executor thread) {
        return new FiringAlerts.Destination() {
            @Override
            public void post(byte[] json, Consumer<Boolean> taken) {
                onLoop.execute(() ->
                        AlertmanagerClient.this.post(json, outcome -> thread.execute(() -> taken.accept(outcome))));
            }

            @Override
            public void leaseEnds(
                    String query, Set<Digest> fingerprints, Consumer<Optional<Map<Digest, Long>>> answer) {
                onLoop.execute(() -> await(
                        askForLeases(query, fingerprints),
                        (ends, _) -> thread.execute(() -> answer.accept(Optional.ofNullable(ends)))));
            }

            @Override
            public long latestMillis() {
                return latestMillis.getAsLong();
            }
        };
    }

    void post(byte[] json, Consumer<Boolean> taken) {
        nextProbe.cancel();
        var sent = send("/api/v2/alerts", request -> request.POST(HttpRequest.BodyPublishers.ofByteArray(json)), TEXT);
        await(sent, (response, failure) -> {
            if (failure != null) warn(failure);
            else if (response.statusCode() / 100 != 2) warn("it answered " + response.statusCode(), response.body());
            else warning = null;
            taken.accept(warning == null);
        });
    }

    boolean awaitsAnswer() {
        return unanswered > 0;
    }

    private <T> void await(CompletableFuture<T> request, BiConsumer<T, Throwable> then) {
        unanswered++;
        var _ = request.whenComplete((answer, failure) -> onLoop.execute(() -> {
            unanswered--;
            then.accept(answer, failure);
        }));
    }

    private CompletableFuture<Map<Digest, Long>> askForLeases(String query, Set<Digest> fingerprints) {
        String filter = URLEncoder.encode("alertname=\"" + query + '"', StandardCharsets.UTF_8);
        return send(
                        "/api/v2/alerts?filter=" + filter,
                        HttpRequest.Builder::GET,
                        HttpResponse.BodyHandlers.ofInputStream())
                .thenApplyAsync(
                        response -> {
                            try (InputStream body = response.body()) {
                                return Alert.leaseEnds(body, fingerprints);
                            } catch (IOException e) {
                                throw new UncheckedIOException(e);
                            }
                        },
                        Thread::startVirtualThread)
                .orTimeout(4 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** On a thread of its own, since looking a name up may block. */
    private <T> CompletableFuture<HttpResponse<T>> send(
            String path, UnaryOperator<HttpRequest.Builder> method, HttpResponse.BodyHandler<T> body) {
        return CompletableFuture.supplyAsync(() -> method.apply(request(path)).build(), Thread::startVirtualThread)
                .thenCompose(request -> http.sendAsync(request, body))
                .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private HttpRequest.Builder request(String path) {
        try {
            HttpRequest.Builder request = HttpRequest.newBuilder(HttpAddress.of(receiver.address() + path))
                    .timeout(TIMEOUT)
                    .header("Content-Type", "application/json");
            return receiver.authorization() instanceof String value ? request.header("Authorization", value) : request;
        } catch (UnknownHostException e) {
            throw new CompletionException(e);
        }
    }

    /**
     * Reads Alertmanager's clock, now and once a minute, so that even an alert's first lease is right.
     *
     * @param needed whether this node has results to alert on, and so must reach it
     */
    void watch(BooleanSupplier needed) {
        nextLook = loop.schedule(CLOCK_INTERVAL.toNanos(), () -> watch(needed));
        var _ = send("/-/healthy", HttpRequest.Builder::GET, TEXT)
                .whenComplete((_, failure) -> onLoop.execute(() -> {
                    if (failure != null && warning == null && needed.getAsBoolean()) probe();
                }))
                .thenApply(response -> ZonedDateTime.parse(
                        response.headers().firstValue("Date").orElseThrow(), DateTimeFormatter.RFC_1123_DATE_TIME))
                .thenAccept(date -> onLoop.execute(() -> {
                    // The header is rounded down to a second.
                    long millis = date.plusSeconds(1).toInstant().toEpochMilli();
                    long atNanos = loop.nanos();
                    latestMillis = () -> millis + TimeUnit.NANOSECONDS.toMillis(loop.nanos() - atNanos);
                }));
    }

    /** A post of no alerts tries the address, the certificate and the login. */
    private void probe() {
        if (!closed) post(Alert.toJson(List.of()), _ -> {});
    }

    void close() {
        closed = true;
        nextLook.cancel();
    }

    List<Warning> warnings() {
        return warning == null ? List.of() : List.of(warning);
    }

    private void warn(Throwable failure) {
        Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
        warn(cause.getClass().getSimpleName(), cause.getMessage());
    }

    /** The details may differ at each try, so only another kind of trouble is news. */
    private void warn(String kind, @Nullable String details) {
        nextProbe.cancel();
        nextProbe = loop.schedule(PROBE_AFTER.toNanos(), this::probe);
        if (warning != null && kind.equals(trouble)) return;
        trouble = kind;
        String problem = "Alertmanager at " + receiver.address() + " does not take alerts: " + kind + quote(details);
        warning = new Warning(
                "alertmanager-failing",
                problem,
                loop.wallMillis(),
                "alerts, unless another node reaches it",
                "Check that it runs, and its address, certificate and login in the cluster file");
        LOG.warn("{}. Trying again.", problem);
    }

    /** A proxy's refusal may repeat the request's headers. */
    private String quote(@Nullable String details) {
        if (details == null || details.isBlank()) return "";
        String text = details.replaceAll("[\\s\\p{Cc}]+", " ").strip();
        if (receiver.authorization() instanceof String value)
            text = text.replace(value.substring(value.indexOf(' ') + 1), "...");
        return " (" + text.substring(0, Math.min(text.length(), MOST_QUOTED_CHARS)) + ")";
    }
}
