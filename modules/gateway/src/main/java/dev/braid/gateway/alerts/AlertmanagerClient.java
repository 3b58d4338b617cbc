package dev.braid.gateway.alerts;

import dev.braid.cluster.AlertmanagerSettings;
import dev.braid.cluster.HttpAddress;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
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
    private static final int MOST_BODY_BYTES = 1 << 20;
    private static final int MOST_QUOTED_CHARS = 300;

    private final Loop loop;
    private final Executor onLoop;
    private final HttpClient http;
    private final AlertmanagerSettings.Receiver receiver;
    private @Nullable Warning warning;
    private String trouble = "";
    private volatile LongSupplier latestMillis = () -> Long.MAX_VALUE;
    private Loop.Timer nextLook = () -> {};

    AlertmanagerClient(Loop loop, Executor onLoop, HttpClient http, AlertmanagerSettings.Receiver receiver) {
        this.loop = loop;
        this.onLoop = onLoop;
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
                AlertmanagerClient.this.post(json, outcome -> thread.execute(() -> taken.accept(outcome)));
            }

            @Override
            public long latestMillis() {
                return latestMillis.getAsLong();
            }
        };
    }

    void post(byte[] json, Consumer<Boolean> taken) {
        var _ = send("/api/v2/alerts", request -> request.POST(HttpRequest.BodyPublishers.ofByteArray(json)))
                .whenComplete((response, failure) -> onLoop.execute(() -> {
                    if (failure != null) {
                        Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
                        warn(cause.getClass().getSimpleName(), cause.getMessage());
                    } else if (response.statusCode() / 100 != 2)
                        warn("it answered " + response.statusCode(), response.body());
                    else warning = null;
                    taken.accept(warning == null);
                }));
    }

    /** On a thread of its own, since looking a name up may block. */
    private CompletableFuture<HttpResponse<String>> send(String path, UnaryOperator<HttpRequest.Builder> method) {
        return CompletableFuture.supplyAsync(() -> method.apply(request(path)).build(), Thread::startVirtualThread)
                .thenCompose(request -> http.sendAsync(
                        request,
                        HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofString(), MOST_BODY_BYTES)))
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

    /** Reads Alertmanager's clock, now and once a minute, so that even an alert's first lease is right. */
    void watchClock() {
        nextLook = loop.schedule(CLOCK_INTERVAL.toNanos(), this::watchClock);
        var _ = send("/-/healthy", HttpRequest.Builder::GET)
                .thenApply(response -> ZonedDateTime.parse(
                        response.headers().firstValue("Date").orElseThrow(), DateTimeFormatter.RFC_1123_DATE_TIME))
                .thenAccept(date -> onLoop.execute(() -> {
                    // The header is rounded down to a second.
                    long millis = date.plusSeconds(1).toInstant().toEpochMilli();
                    long atNanos = loop.nanos();
                    latestMillis = () -> millis + TimeUnit.NANOSECONDS.toMillis(loop.nanos() - atNanos);
                }));
    }

    void stopWatchingClock() {
        nextLook.cancel();
    }

    List<Warning> warnings() {
        return warning == null ? List.of() : List.of(warning);
    }

    /** The details may differ at each try, so only another kind of trouble is news. */
    private void warn(String kind, @Nullable String details) {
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
