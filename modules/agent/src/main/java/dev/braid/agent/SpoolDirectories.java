package dev.braid.agent;

import dev.braid.client.Leftovers;
import dev.braid.client.SpoolSite;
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
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each stream, source and site a spool of its own. Addresses only tell clusters apart, whose sites may have equal names, so a
 * spool is this cluster's if it has one in common with the run.
 */
record SpoolDirectories(Path root, String stream, String source, List<URI> nodes) {
    /** Up to 0.6: the site that the last run named, or an empty line, and then its addresses. */
    private static final String LAST_RUN = "last-run";

    private static final String LOCK = ".lock";

    /** The site that these very addresses have shown to an earlier run. A single one may be a proxy's, and lead another source elsewhere. */
    @Nullable
    String rememberedSite() throws IOException {
        List<String> shown = spools(nodes.size() > 1 ? "" : prefix()).values().stream()
                .filter(kept -> kept.isPlaced() && !kept.wasGiven() && kept.has(nodes))
                .map(SpoolSite::site)
                .distinct()
                .toList();
        return shown.size() == 1 ? shown.getFirst() : null;
    }

    /** Whether a spool may turn out to be this run's, once its site is known. */
    boolean mayHaveOne() throws IOException {
        return spools(prefix()).values().stream().anyMatch(SpoolSite::isPlaced);
    }

    /** Under a lock, since two sites' agents that start together would both find one directory free. */
    Path claim(SpoolSite run) throws IOException {
        synchronized (SpoolDirectories.class) {
            try (var lock = FileChannel.open(
                            Files.createDirectories(root).resolve(LOCK),
                            StandardOpenOption.CREATE,
                            StandardOpenOption.WRITE);
                    var _ = lock.lock()) {
                Path spool = Files.createDirectories(choose(run));
                record(spool, run);
                return spool;
            }
        }
    }

    private Path choose(SpoolSite run) throws IOException {
        var placed = new ArrayList<Path>();
        var adopted = new ArrayList<Path>();
        for (Map.Entry<Path, SpoolSite> spool : spools(prefix()).entrySet()) {
            SpoolSite kept = spool.getValue();
            if (kept.isPlaced() && kept.site().equals(run.site())) placed.add(spool.getKey());
            else if (!kept.isPlaced() && (kept.has(nodes) || isOfEarlyRelease(spool.getKey()))) {
                record(spool.getKey(), run);
                adopted.add(spool.getKey());
            }
        }
        if (!placed.isEmpty())
            return Collections.max(placed, Comparator.comparingLong(SpoolDirectories::lastUseMillis));
        if (!adopted.isEmpty()) return adopted.getFirst();
        String name = prefix() + encode(nodes.getFirst().getAuthority()) + "@" + encode(run.site());
        while (Files.exists(root.resolve(name))) name += "_";
        return root.resolve(name);
    }

    /** A writer notes each batch in that file. */
    private static long lastUseMillis(Path spool) {
        return spool.resolve("lock").toFile().lastModified();
    }

    /** Those recorded only their first address. With no rows at stake, that will do to keep their routes and offsets. */
    private static boolean isOfEarlyRelease(Path spool) throws IOException {
        return Files.notExists(spool.resolve(LAST_RUN))
                && SpoolSite.read(spool) == null
                && !StreamWriter.hasUnsentRows(spool);
    }

    /** This source's other spools that have batches and know their site. */
    List<Leftovers> beside(Path own, Consumer<String> remark) throws IOException {
        var found = new ArrayList<Leftovers>();
        for (Map.Entry<Path, SpoolSite> each : spools(prefix()).entrySet()) {
            Path spool = each.getKey();
            if (spool.equals(own) || !StreamWriter.hasUnsentBatches(spool)) continue;
            if (each.getValue().isPlaced()) found.add(new Leftovers(spool, each.getValue()));
            else if (StreamWriter.hasUnsentRows(spool))
                remark.accept(
                        spool + " has unsent rows " + each.getValue().whose() + ". To send them, run with just those"
                                + " addresses and --site, or put their site's name on the first line of "
                                + spool.resolve("site"));
        }
        return found;
    }

    private Map<Path, SpoolSite> spools(String prefix) throws IOException {
        var found = new LinkedHashMap<Path, SpoolSite>();
        if (Files.notExists(root)) return found;
        try (Stream<Path> all = Files.list(root)) {
            for (Path spool : all.filter(Files::isDirectory)
                    .filter(Files::isReadable)
                    .sorted()
                    .toList()) {
                String name = spool.getFileName().toString();
                if (!name.startsWith(prefix) || (!prefix.isEmpty() && name.indexOf('+', prefix.length()) >= 0))
                    continue;
                SpoolSite kept = siteOf(spool);
                if (kept.sharesAny(nodes)) found.put(spool, kept);
            }
        }
        return found;
    }

    private static SpoolSite siteOf(Path spool) throws IOException {
        SpoolSite kept = SpoolSite.read(spool);
        List<String> lastRun = Files.exists(spool.resolve(LAST_RUN))
                ? Files.readAllLines(spool.resolve(LAST_RUN), StandardCharsets.ISO_8859_1)
                : List.of();
        if (lastRun.size() < 2) {
            if (kept != null && !kept.addresses().isEmpty()) return kept;
            String first = spool.getFileName().toString().replaceAll("^.*\\+|@.*", "");
            lastRun = List.of("", first);
        }
        List<URI> addresses = lastRun.stream()
                .skip(1)
                .filter(address -> address.matches("[\\w.%-]+"))
                .map(address -> URI.create("http://" + decode(address)))
                .toList();
        if (!lastRun.getFirst().isEmpty()) return new SpoolSite(decode(lastRun.getFirst()), addresses, true);
        // What a run with other addresses was told says nothing of these batches.
        if (kept != null && kept.has(addresses)) return kept;
        boolean isByHand = kept != null && kept.addresses().isEmpty();
        return new SpoolSite(kept != null && isByHand ? kept.site() : "", addresses, isByHand);
    }

    private static void record(Path spool, SpoolSite site) throws IOException {
        site.write(spool);
        Files.deleteIfExists(spool.resolve(LAST_RUN));
    }

    private String prefix() {
        return encode(stream + " " + source + " ");
    }

    private static String decode(String text) {
        return URLDecoder.decode(text, StandardCharsets.UTF_8);
    }

    private static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }
}
