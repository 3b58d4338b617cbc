package dev.braid.agent;

import dev.braid.client.Leftovers;
import dev.braid.client.StreamWriter;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each stream, source and site a spool of its own. Any of a site's addresses may be replaced, so a run takes the spool
 * of an earlier one that had an address in common with it. Small sites share nodes, so both must name the same site.
 */
final class SpoolDirectories {
    /** The site that the last run named, or an empty line, and then its addresses. */
    private static final String LAST_RUN = "last-run";

    private static final String LOCK = ".lock";

    private SpoolDirectories() {}

    /** Under a lock, since two sites' agents that start together would both find one directory free. */
    static synchronized Path find(
            Path root, String stream, String source, @Nullable String site, List<URI> nodes, Consumer<String> remark)
            throws IOException {
        try (var lock = FileChannel.open(
                        Files.createDirectories(root).resolve(LOCK),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE);
                var _ = lock.lock()) {
            return claim(root, stream, source, site, nodes, remark);
        }
    }

    private static Path claim(
            Path root, String stream, String source, @Nullable String site, List<URI> nodes, Consumer<String> remark)
            throws IOException {
        String prefix = prefixOf(stream, source);
        var run = new ArrayList<>(List.of(site == null ? "" : encode(site)));
        nodes.forEach(node -> run.add(encode(node.getAuthority())));
        Path found = root.resolve(prefix + run.get(1));
        Path ofSite = Path.of(found + "@" + run.getFirst());
        boolean mayBeOwn = List.of("", run.getFirst()).contains(siteOf(found));
        if (site != null && (Files.exists(ofSite) || !mayBeOwn)) found = ofSite;
        if (!Files.exists(found))
            for (Path earlier : sharingAnAddress(root, prefix, run.subList(1, run.size()))) {
                String named = siteOf(earlier);
                if (site != null && named.equals(run.getFirst())) found = earlier;
                else if (site == null || named.isEmpty())
                    remark.accept(
                            earlier + " may be this source's spool, but its site isn't known to be this one."
                                    + " Its batches are sent. To keep its routes or Kafka offsets too, give its address first in --to");
            }
        if (!lastRun(found).equals(run))
            Files.write(
                    Files.createDirectories(found).resolve(LAST_RUN),
                    run,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
        return found;
    }

    /** The other spools whose batches may be of this run's site. */
    static List<Leftovers> beside(Path own, String stream, String source, @Nullable String site) throws IOException {
        var found = new ArrayList<Leftovers>();
        List<String> run = lastRun(own);
        String prefix = prefixOf(stream, source);
        for (Path spool : sharingAnAddress(own.resolveSibling(""), prefix, run.subList(1, run.size()))) {
            String named = decode(siteOf(spool));
            if (spool.equals(own) || !StreamWriter.hasUnsentBatches(spool)) continue;
            if (site != null && !named.isEmpty() && !named.equals(site)) continue;
            found.add(leftoversOf(spool, prefix));
        }
        return found;
    }

    /** The batches that a run would find in its own spool, if just one of it and the last run names a site and they may be of two. */
    static Optional<Leftovers> inDoubt(Path root, String stream, String source, @Nullable String site, List<URI> nodes)
            throws IOException {
        String prefix = prefixOf(stream, source);
        Path spool = root.resolve(prefix + encode(nodes.getFirst().getAuthority()));
        if (!StreamWriter.hasUnsentBatches(spool) || lastRun(spool).size() == 1) return Optional.empty();
        boolean mayDiffer = site == null
                ? !lastRun(spool).getFirst().isEmpty()
                : siteOf(spool).isEmpty() && Files.notExists(Path.of(spool + "@" + encode(site)));
        return mayDiffer ? Optional.of(leftoversOf(spool, prefix)) : Optional.empty();
    }

    private static Leftovers leftoversOf(Path spool, String prefix) throws IOException {
        String named = decode(siteOf(spool));
        List<String> run = lastRun(spool);
        Stream<String> addresses = run.size() > 1
                ? run.stream().skip(1)
                : Stream.of(spool.getFileName().toString().substring(prefix.length()));
        return new Leftovers(
                spool,
                named.isEmpty() ? null : named,
                addresses
                        .map(address -> URI.create("http://" + decode(address)))
                        .toList());
    }

    private static String prefixOf(String stream, String source) {
        return encode(stream + " " + source + " ");
    }

    /** A spool's name has the first address of its first run. */
    private static List<Path> sharingAnAddress(Path root, String prefix, List<String> addresses) throws IOException {
        var sharing = new ArrayList<Path>();
        try (Stream<Path> spools = Files.list(root)) {
            for (Path spool : spools.sorted().toList()) {
                String name = spool.getFileName().toString();
                if (!name.startsWith(prefix) || name.indexOf('+', prefix.length()) >= 0) continue;
                if (addresses.contains(name.substring(prefix.length()))
                        || !Collections.disjoint(lastRun(spool), addresses)) sharing.add(spool);
            }
        }
        return sharing;
    }

    private static String siteOf(Path spool) throws IOException {
        String named = lastRun(spool).getFirst();
        return named.isEmpty() ? encode(StreamWriter.lastLearnedSite(spool)) : named;
    }

    private static List<String> lastRun(Path spool) throws IOException {
        Path file = spool.resolve(LAST_RUN);
        List<String> lines = Files.exists(file) ? Files.readAllLines(file, StandardCharsets.ISO_8859_1) : List.of();
        return lines.isEmpty() ? List.of("") : lines;
    }

    private static String decode(String text) {
        return URLDecoder.decode(text, StandardCharsets.UTF_8);
    }

    private static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }
}
