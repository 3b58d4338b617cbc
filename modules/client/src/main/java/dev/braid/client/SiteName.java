package dev.braid.client;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A sender's site. A node takes a batch that names none for its own site's, and a small site's trio has its neighbours'
 * nodes. So until the site is known, requests list the sender's addresses, and a node works it out from those or refuses.
 */
final class SiteName {
    /** Keeps the header far below a node's limit. */
    private static final int MOST_LISTED_NODES = 24;

    private final Nodes nodes;
    private volatile @Nullable String name;

    SiteName(Nodes nodes, @Nullable String name) {
        this.nodes = nodes;
        this.name = name;
    }

    HttpURLConnection open(URI node, String path) throws IOException {
        if (name instanceof String known)
            return nodes.open(node, path + "?site=" + URLEncoder.encode(known, StandardCharsets.UTF_8));
        HttpURLConnection connection = nodes.open(node, path);
        if (nodes.count() > 1)
            connection.setRequestProperty(
                    "Braid-Nodes",
                    nodes.addresses().stream()
                            .limit(MOST_LISTED_NODES)
                            .map(URI::getAuthority)
                            .collect(Collectors.joining(",")));
        return connection;
    }

    void learnFrom(HttpURLConnection saved) {
        if (name == null && saved.getHeaderField("Braid-Site") instanceof String named) name = named;
    }
}
