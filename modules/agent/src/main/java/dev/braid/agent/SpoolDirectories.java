package dev.braid.agent;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives each stream, source and site a spool of its own. A site is known by its addresses, any of which may be replaced, so a
 * run takes the spool of an earlier one that had an address in common with it.
 */
final class SpoolDirectories {
    private static final String ADDRESSES = "addresses";

    private SpoolDirectories() {}

    static Path find(Path root, String stream, String source, List<URI> nodes) throws IOException {
        String prefix = encode(stream + " " + source + " ");
        List<String> addresses =
                nodes.stream().map(node -> encode(node.getAuthority())).toList();
        Path found = root.resolve(prefix + addresses.getFirst());
        if (!Files.exists(found))
            try (Stream<Path> spools = Files.list(Files.createDirectories(root))) {
                for (Path spool : spools.sorted().toList())
                    if (!Collections.disjoint(addressesOf(spool, prefix), addresses)) found = spool;
            }
        Files.write(Files.createDirectories(found).resolve(ADDRESSES), addresses);
        return found;
    }

    /** None for another source's spool. Its name has the first address of its first run. */
    private static List<String> addressesOf(Path spool, String prefix) throws IOException {
        String name = spool.getFileName().toString();
        if (!name.startsWith(prefix) || name.indexOf('+', prefix.length()) >= 0) return List.of();
        var addresses = new ArrayList<>(List.of(name.substring(prefix.length())));
        if (Files.exists(spool.resolve(ADDRESSES)))
            addresses.addAll(Files.readAllLines(spool.resolve(ADDRESSES), StandardCharsets.ISO_8859_1));
        return addresses;
    }

    private static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }
}
