package dev.braid.agent;

import dev.braid.wire.MalformedException;
import java.net.Authenticator;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.ProxySelector;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The forward proxy that the usual variables name for a live feed. The JDK reads none of them. */
final class FeedProxy {
    static {
        // By default the JDK gives no password to a proxy that it tunnels through. It reads this when its first client
        // is made.
        System.setProperty("jdk.http.auth.tunneling.disabledSchemes", "");
    }

    private FeedProxy() {}

    static HttpClient.Builder clientFor(URI feed, Map<String, String> variables) {
        HttpClient.Builder client = HttpClient.newBuilder();
        String name = "wss".equals(feed.getScheme()) ? "https_proxy" : "http_proxy";
        Optional<String> named = variable(variables, name).or(() -> variable(variables, "all_proxy"));
        if (named.isEmpty() || isExempt(feed, variable(variables, "no_proxy").orElse(""))) return client;
        URI proxy = parse(named.get());
        client.proxy(ProxySelector.of(
                InetSocketAddress.createUnresolved(proxy.getHost(), proxy.getPort() < 0 ? 80 : proxy.getPort())));
        if (proxy.getUserInfo() instanceof String login) client.authenticator(forProxyOnly(login.split(":", 2)));
        return client;
    }

    private static Optional<String> variable(Map<String, String> variables, String name) {
        return Stream.of(name, name.toUpperCase(Locale.ROOT))
                .map(each -> variables.getOrDefault(each, "").strip())
                .filter(value -> !value.isEmpty())
                .findFirst();
    }

    /** A proxy's loopback is not this machine's. Any other entry stands for a host and for those under it. */
    private static boolean isExempt(URI feed, String noProxy) {
        String host = Objects.toString(feed.getHost(), "").toLowerCase(Locale.ROOT);
        if (host.matches("localhost|127\\.[\\d.]+|\\[::1]")) return true;
        return Stream.of(noProxy.toLowerCase(Locale.ROOT).split("[, ]+"))
                .map(entry -> entry.replaceFirst("^\\*?\\.", ""))
                .anyMatch(entry -> entry.equals("*")
                        || ("." + host).endsWith("." + entry)
                        || entry.equals(host + ":" + feed.getPort()));
    }

    /** The JDK's own complaints quote the address, password and all. */
    private static URI parse(String text) {
        var mistake = new MalformedException("the proxy variable must name an HTTP proxy, such as http://proxy:3128");
        try {
            var proxy = new URI(text.contains("://") ? text : "http://" + text);
            if (proxy.getHost() == null || proxy.getPort() > 65_535 || !"http".equals(proxy.getScheme())) throw mistake;
            return proxy;
        } catch (URISyntaxException _) {
            throw mistake;
        }
    }

    private static Authenticator forProxyOnly(String[] login) {
        return new Authenticator() {
            @Override
            protected @Nullable PasswordAuthentication getPasswordAuthentication() {
                if (getRequestorType() != RequestorType.PROXY) return null;
                return new PasswordAuthentication(login[0], (login.length > 1 ? login[1] : "").toCharArray());
            }
        };
    }
}
