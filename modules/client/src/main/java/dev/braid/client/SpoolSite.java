package dev.braid.client;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The site that a spool's batches go to, and no other. Its file has a line for each component, so that a person can fill in the first.
 *
 * @param site empty while it isn't known
 * @param addresses those of the spool's last run
 * @param wasGiven whether that run named the site. Otherwise these addresses have shown it.
 */
public record SpoolSite(String site, List<URI> addresses, boolean wasGiven) {
    private static final String FILE = "site";
    private static final String GIVEN = "given";

    public static @Nullable SpoolSite read(Path spool) throws IOException {
        if (Files.notExists(spool.resolve(FILE))) return null;
        List<String> lines = new String(Files.readAllBytes(spool.resolve(FILE)), StandardCharsets.UTF_8)
                .lines()
                .map(String::strip)
                .toList();
        if (lines.isEmpty()) return null;
        try {
            List<URI> addresses = Stream.of(
                            lines.size() < 2 ? new String[0] : lines.get(1).split("^\\[|, |]$", -1))
                    .filter(address -> !address.isEmpty())
                    .map(URI::create)
                    .toList();
            return new SpoolSite(
                    lines.getFirst(),
                    addresses,
                    lines.size() > 2 && lines.get(2).equals(GIVEN));
        } catch (IllegalArgumentException e) {
            throw new IOException(spool.resolve(FILE) + " is damaged: " + e.getMessage(), e);
        }
    }

    /** It needs no room on the disk if nothing has changed. */
    public void write(Path spool) throws IOException {
        if (equals(read(spool))) return;
        Path draft = Files.writeString(
                spool.resolve(FILE + ".draft"),
                site + "\n" + addresses + "\n" + (wasGiven ? GIVEN + "\n" : ""),
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        Files.move(draft, spool.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
        Directories.syncNames(spool);
    }

    public boolean isPlaced() {
        return !site.isEmpty();
    }

    /** Whether it has just these addresses, in any order. */
    public boolean has(List<URI> others) {
        return authorities(addresses).equals(authorities(others));
    }

    public boolean sharesAny(List<URI> others) {
        return !Collections.disjoint(authorities(addresses), authorities(others));
    }

    public String whose() {
        return isPlaced() ? "of the site " + site : "of an unknown site, at " + addresses;
    }

    private static Set<String> authorities(List<URI> addresses) {
        return addresses.stream()
                .map(address -> String.valueOf(address.getAuthority()))
                .collect(Collectors.toSet());
    }
}
