package dev.braid.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.agent.formats.Measurements;
import dev.braid.client.Leftovers;
import dev.braid.client.RowValues;
import dev.braid.client.SpoolSite;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolDirectoriesTest {
    @TempDir
    Path root;

    private final List<String> remarks = new ArrayList<>();

    private static List<URI> addresses(Integer... ports) {
        return Stream.of(ports)
                .map(port -> URI.create("http://127.0.0.1:" + port))
                .toList();
    }

    private SpoolDirectories spools(String source, Integer... ports) {
        return new SpoolDirectories(root, "m", source, addresses(ports));
    }

    /** @param site empty for a run that names none, and whose nodes don't answer */
    private Path spool(String source, String site, Integer... ports) throws IOException {
        return spools(source, ports).claim(new SpoolSite(site, addresses(ports), !site.isEmpty()));
    }

    private static Path withRow(Path spool) throws IOException {
        var rows = new Rows(Measurements.SCHEMA);
        RowValues.append(rows, List.of(1L, "::1", 7L));
        Files.write(
                Files.createDirectories(spool).resolve("1-2.batch"),
                Batch.of("p", 1, 2, false, rows).bytes());
        return spool;
    }

    /** The two sites share the nodes 1 and 2. */
    @Test
    void noDrawnSequenceOfRunsTakesRowsToTheOtherSite() throws IOException {
        var random = new Random(60);
        for (int draw = 0; draw < 40; draw++) {
            Map<Path, String> meant = new HashMap<>();
            for (int run = 0; run < 6; run++) {
                String site = random.nextBoolean() ? "ams" : "rtm";
                var trio = new ArrayList<>(List.of(1, 2, (site.equals("ams") ? 10 : 20) + random.nextInt(2)));
                Collections.shuffle(trio, random);
                Integer[] ports = trio.toArray(Integer[]::new);
                Path own = withRow(spool("p" + draw, random.nextBoolean() ? site : "", ports));
                assertThat(meant.computeIfAbsent(own, _ -> site)).isEqualTo(site);
                for (Leftovers other : spools("p" + draw, ports).beside(own, remarks::add))
                    assertThat(other.site().site()).isEqualTo(meant.get(other.spool()));
            }
        }
        assertThat(remarks).isNotEmpty();
    }

    @Test
    void aSpoolIsFoundAgainWhileOneAddressStays() throws IOException {
        Path first = spool("p", "ams", 1, 2, 3);
        assertThat(spool("p", "ams", 4, 3, 5)).isEqualTo(first);
        assertThat(spool("p", "ams", 6, 5)).isEqualTo(first);
        assertThat(List.of(spool("p", "ams", 7), spool("p", "rtm", 6, 5), spool("p q", "ams", 6, 5)))
                .doesNotContain(first);
    }

    /** Release 0.7 made a second one whenever it started in an outage with a changed address. */
    @Test
    void ofTwoForOneSiteTheLastUsedGoesOn() throws IOException {
        List<Path> both = List.of(spool("p", "ams", 1, 2, 3), spool("p", "", 1, 2, 4));
        for (Path last : List.of(both.getLast(), both.getFirst())) {
            for (Path each : both) {
                new SpoolSite("ams", addresses(1, 2, each.equals(last) ? 4 : 3), false).write(each);
                Files.setLastModifiedTime(
                        Files.write(each.resolve("lock"), new byte[0]),
                        FileTime.fromMillis(each.equals(last) ? 2000 : 1000));
            }
            assertThat(spool("p", "ams", 1, 2, 3)).isEqualTo(last);
        }
    }

    @Test
    void twoSitesAgentsThatFirstStartTogetherGetOneEach() throws Exception {
        try (var threads = Executors.newFixedThreadPool(2)) {
            for (int host = 0; host < 30; host++) {
                String source = "p" + host;
                var together = new CyclicBarrier(2);
                var spools = threads.invokeAll(Stream.of("ams", "rtm")
                        .<Callable<Path>>map(site -> () -> {
                            together.await();
                            return spool(source, site, 1);
                        })
                        .toList());
                assertThat(spools.getFirst().get())
                        .isNotEqualTo(spools.getLast().get());
            }
        }
    }

    @Test
    void oneThatCannotBePlacedWaitsForTheUsersWord() throws IOException {
        Path unplaced = withRow(spool("p", "", 1, 2, 3));
        Path own = spool("p", "ams", 1, 2, 4);
        assertThat(spools("p", 1, 2, 4).beside(own, remarks::add)).isEmpty();
        assertThat(remarks).singleElement().asString().contains(unplaced.toString());
        Files.writeString(unplaced.resolve("site"), "rtm" + Files.readString(unplaced.resolve("site")));
        assertThat(spools("p", 1, 2, 4).beside(own, remarks::add))
                .singleElement()
                .returns("rtm", left -> left.site().site());
    }

    @Test
    void thoseOfEarlierReleasesKeepTheirSites() throws IOException {
        String ports = "\n127.0.0.1%3A1\n127.0.0.1%3A2\n";
        Path named = withRow(root.resolve("m+named+127.0.0.1%3A1"));
        Files.writeString(named.resolve("last-run"), "rtm" + ports);
        Files.writeString(named.resolve("site"), "ams\n" + addresses(1, 2) + "\n");
        assertThat(spool("named", "ams", 1, 2)).isNotEqualTo(named);
        assertThat(spool("named", "rtm", 2, 3)).isEqualTo(named);

        Path told = withRow(root.resolve("m+told+127.0.0.1%3A1"));
        Files.writeString(told.resolve("last-run"), ports);
        Files.writeString(told.resolve("site"), "rtm\n" + addresses(1, 2) + "\n");
        assertThat(spools("another", 2, 1).rememberedSite()).isEqualTo("rtm");
        assertThat(spool("told", "ams", 1, 2)).isNotEqualTo(told);
        assertThat(spool("told", "rtm", 1)).isEqualTo(told);

        Path unplaced = withRow(root.resolve("m+unplaced+127.0.0.1%3A1"));
        Files.writeString(unplaced.resolve("last-run"), ports);
        Files.writeString(unplaced.resolve("site"), "ams\n" + addresses(1, 3) + "\n");
        assertThat(spool("unplaced", "ams", 1, 3)).isNotEqualTo(unplaced);
        assertThat(spool("unplaced", "rtm", 2, 1)).isEqualTo(unplaced);

        Path early = Files.createDirectory(root.resolve("m+early+127.0.0.1%3A1"));
        assertThat(spool("early", "ams", 2, 1)).isEqualTo(early);
        Path full = withRow(root.resolve("m+full+127.0.0.1%3A1"));
        assertThat(spool("full", "ams", 1, 2)).isNotEqualTo(full);
        Files.writeString(full.resolve("site"), "rtm\n");
        assertThat(spool("full", "rtm", 1, 2)).isEqualTo(full);
    }
}
