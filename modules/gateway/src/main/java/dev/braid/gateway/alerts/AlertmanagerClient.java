package dev.braid.gateway.alerts;

import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.wire.MalformedException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts to one Alertmanager, and keeps a warning while that fails. */
final class AlertmanagerClient implements FiringAlerts.Destination {
    private static final Logger LOG = LoggerFactory.getLogger(AlertmanagerClient.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CLOCK_INTERVAL = Duration.ofMinutes(1);

    private final Loop loop;
    private final Executor onLoop;
    private final HttpClient http;
    private final HttpRequest.Builder request;
    private final String address;
    private @Nullable Warning warning;
    private long latestMillis = Long.MAX_VALUE;
    private long latestAtNanos;

    /** A user and password in the URL become a header, and stay out of messages. */
    AlertmanagerClient(Loop loop, Executor onLoop, HttpClient http, String url) {
        this.loop = loop;
        this.onLoop = onLoop;
        this.http = http;
        String user = parse(url).getUserInfo();
        address = url.replaceFirst("//[^/]*@", "//").replaceFirst("(/api/v2/alerts)?/*$", "");
        request = HttpRequest.newBuilder(URI.create(address + "/api/v2/alerts"))
                .timeout(TIMEOUT)
                .header("Content-Type", "application/json");
        if (user != null)
            request.header(
                    "Authorization",
                    "Basic " + Base64.getEncoder().encodeToString(user.getBytes(StandardCharsets.UTF_8)));
    }

    @Override
    public void post(byte[] json, Consumer<Boolean> taken) {
        HttpRequest post = request.copy()
                .POST(HttpRequest.BodyPublishers.ofByteArray(json))
                .build();
        http.sendAsync(post, HttpResponse.BodyHandlers.discarding())
                .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((response, failure) -> onLoop.execute(() -> {
                    if (failure != null)
                        warn(Objects.requireNonNullElse(failure.getCause(), failure)
                                .toString());
                    else if (response.statusCode() / 100 != 2) warn("it answered " + response.statusCode());
                    else warning = null;
                    taken.accept(warning == null);
                }));
    }

    /** Reads Alertmanager's clock, now and once a minute, so that even an alert's first lease is right. */
    void watchClock() {
        loop.schedule(CLOCK_INTERVAL.toNanos(), this::watchClock);
        HttpRequest question =
                request.copy().uri(URI.create(address + "/-/healthy")).build();
        var _ = http.sendAsync(question, HttpResponse.BodyHandlers.discarding())
                .thenApply(response -> ZonedDateTime.parse(
                        response.headers().firstValue("Date").orElseThrow(), DateTimeFormatter.RFC_1123_DATE_TIME))
                .thenAccept(date -> onLoop.execute(() -> {
                    // The header is rounded down to a second.
                    latestMillis = date.plusSeconds(1).toInstant().toEpochMilli();
                    latestAtNanos = loop.nanos();
                }));
    }

    @Override
    public long latestMillis() {
        if (latestMillis == Long.MAX_VALUE) return latestMillis;
        return latestMillis + TimeUnit.NANOSECONDS.toMillis(loop.nanos() - latestAtNanos);
    }

    List<Warning> warnings() {
        return warning == null ? List.of() : List.of(warning);
    }

    /** The JDK's own complaints quote the URL, password and all. */
    private static URI parse(String url) {
        var mistake = new MalformedException(
                "an Alertmanager URL is malformed; in a password, write characters such as / and ^ as %2F and %5E");
        try {
            var uri = new URI(url);
            if (uri.getHost() == null
                    || url.indexOf(
                                    '@',
                                    url.indexOf("//")
                                            + 2
                                            + uri.getRawAuthority().length())
                            >= 0) throw mistake;
            return uri;
        } catch (URISyntaxException _) {
            throw mistake;
        }
    }

    private void warn(String cause) {
        if (warning != null) return;
        String problem = "Alertmanager at " + address + " does not take alerts: " + cause;
        warning = new Warning(
                "alertmanager-failing",
                problem,
                loop.wallMillis(),
                "alerts, unless another node reaches it",
                "Check its address, and that it runs");
        LOG.warn("{}. Trying again.", problem);
    }
}
