package dev.braid.cluster;

import java.net.InetAddress;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What names and addresses may look like. Names turn up in file names, URLs and stream keys. */
public final class Names {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");
    private static final Pattern ADDRESS = Pattern.compile("(\\[[0-9A-Fa-f:.]+]|[A-Za-z0-9_.-]{1,253}):([0-9]{1,5})");

    private Names() {}

    /** Why this can't name a site, region or node, or null if it can. */
    public static @Nullable String problemWithName(String name) {
        return NAME.matcher(name).matches()
                ? null
                : "'" + name + "' is not a name; use up to 63 letters, digits, '.', '_' and '-'";
    }

    /** Why nobody could listen here, or null if they could. */
    public static @Nullable String problemWithBind(String address) {
        var parts = ADDRESS.matcher(address);
        int port = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
        return port >= 1 && port <= 65535 && isHost(parts.group(1))
                ? null
                : "'" + address
                        + "' is not an address; write host:port, such as \"10.0.0.1:7001\" or \"[fd00::1]:7001\"";
    }

    private static boolean isHost(String host) {
        try {
            return !host.startsWith("[") || InetAddress.ofLiteral(host) != null;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    /** Why others couldn't reach a node here, or null if they could. */
    public static @Nullable String problemWithAddress(String address) {
        if (address.startsWith("0.0.0.0:") || address.startsWith("[::]:"))
            return "nobody can reach '" + address
                    + "'; give the node's own address, and put this one in peer_bind or http_bind";
        return problemWithBind(address);
    }
}
