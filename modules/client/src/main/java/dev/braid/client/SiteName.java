package dev.braid.client;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
    private final Map<URI, String> spellings = new ConcurrentHashMap<>();
    private volatile @Nullable String name;
    private volatile List<URI> listed;
    private boolean wasLearnt;

    /** Those of the writers that have begun before the site is known. */
    private final List<Path> files = new ArrayList<>();

    SiteName(Nodes nodes, @Nullable String name) {
        this.nodes = nodes;
        this.name = name;
        listed = nodes.addresses();
    }

    /** The site is that of these addresses, though requests go to only some of them. */
    void list(List<URI> addresses) {
        listed = addresses;
    }

    HttpURLConnection open(URI node, String path) throws IOException {
        if (name != null) return nodes.open(node, addressOf(path));
        HttpURLConnection connection = nodes.open(node, path);
        if (listed.size() > 1)
            connection.setRequestProperty(
                    "Braid-Nodes",
                    listed.stream()
                            .limit(MOST_LISTED_NODES)
                            .map(address -> spellings.getOrDefault(address, address.getAuthority()))
                            .collect(Collectors.joining(",")));
        return connection;
    }

    /** The path, with the site's name. */
    String addressOf(String path) throws IOException {
        if (!(name instanceof String known)) throw new IOException("no node has named the site yet");
        return path + "?site=" + URLEncoder.encode(known, StandardCharsets.UTF_8);
    }

    synchronized void learnFrom(HttpURLConnection saved) throws IOException {
        if (name != null || !(saved.getHeaderField("Braid-Site") instanceof String named)) return;
        learn(named);
    }

    private void learn(String named) throws IOException {
        name = named;
        wasLearnt = true;
        while (!files.isEmpty()) Files.writeString(files.removeLast(), record(named));
    }

    /** A node that can't tell the site lists the addresses that it knows, among which ours may be under other names. */
    void respellFrom(HttpURLConnection refused) {
        if (!(refused.getHeaderField("Braid-Nodes") instanceof String known)) return;
        var spelt = new HashMap<InetSocketAddress, String>();
        for (String address : known.split(",", -1))
            for (InetSocketAddress socket : resolve(URI.create("http://" + address))) spelt.put(socket, address);
        for (URI own : listed)
            for (InetSocketAddress socket : resolve(own))
                if (spelt.get(socket) instanceof String address) spellings.put(own, address);
    }

    private static List<InetSocketAddress> resolve(URI node) {
        if (node.getHost() == null) return List.of();
        int port = node.getPort() >= 0 ? node.getPort() : node.getScheme().equals("https") ? 443 : 80;
        try {
            return Arrays.stream(InetAddress.getAllByName(node.getHost()))
                    .map(host -> new InetSocketAddress(host, port))
                    .toList();
        } catch (UnknownHostException _) {
            return List.of();
        }
    }

    /** Remembers the site for later runs with the same addresses, which may not show it while a node is down or replaced. */
    synchronized void keepIn(Path kept) throws IOException {
        String text = keptIn(kept);
        String first = text.lines().findFirst().orElse("");
        if (name instanceof String known) {
            if (wasLearnt && !text.equals(record(known))) Files.writeString(kept, record(known));
        } else if (text.equals(record(first))) learn(first);
        else files.add(kept);
    }

    static String keptIn(Path file) throws IOException {
        return Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
    }

    private String record(String site) {
        return site + "\n" + nodes.addresses() + "\n";
    }
}
