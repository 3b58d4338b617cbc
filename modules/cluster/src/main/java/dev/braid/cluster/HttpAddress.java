package dev.braid.cluster;

import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lets the JDK's HTTP client reach any host of a cluster file. It takes no name like {@code mon_alerts} or {@code a.1b}. */
public final class HttpAddress {
    private static final Pattern NAMED = Pattern.compile("https?://([A-Za-z0-9_.-]+)(?:[:/].*)?");

    private HttpAddress() {}

    /** The URL, with such a name replaced by its present address. That lookup may block. */
    public static URI of(String url) throws UnknownHostException {
        try {
            var plain = new URI(url);
            if (plain.getHost() != null) return plain;
            Matcher named = NAMED.matcher(url);
            if (!named.matches()) throw new UnknownHostException("the URL names no host");
            String address = InetAddress.getByName(named.group(1)).getHostAddress();
            String host = address.contains(":") ? "[" + address + "]" : address;
            return new URI(url.substring(0, named.start(1)) + host + url.substring(named.end(1)))
                    .parseServerAuthority();
        } catch (URISyntaxException e) {
            throw new UnknownHostException(e.getReason());
        }
    }
}
