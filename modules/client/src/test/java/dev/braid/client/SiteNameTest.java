package dev.braid.client;

import static dev.braid.client.MockSite.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The nodes are ams-1 to ams-3 and rtm-1, whose trio has two of the others. */
@Timeout(120)
class SiteNameTest {
    private static final String AMS = "{\"site\": \"ams\", \"lends_to\": [\"rtm\"]}", RTM = "{\"site\": \"rtm\"}";

    @TempDir
    Path spool;

    private final List<MockSite> all = new ArrayList<>();

    @BeforeEach
    void start() throws IOException {
        for (int node = 0; node < 4; node++) {
            all.add(new MockSite());
            all.getLast().site = node == 3 ? RTM : AMS;
        }
    }

    @AfterEach
    void stop() {
        all.forEach(MockSite::close);
    }

    private Nodes nodes(Integer... numbers) {
        return new Nodes(
                List.of(numbers).stream()
                        .map(node -> URI.create("http://" + all.get(node).address()))
                        .toList(),
                "t");
    }

    @Test
    void whicheverNodesAnswerNoSenderIsGivenItsNeighboursSite() throws Exception {
        var random = new Random(60);
        int shown = 0;
        for (int draw = 0; draw < 200; draw++) {
            boolean isOfRtm = random.nextBoolean();
            var trio = new ArrayList<>(List.of(0, 1, isOfRtm ? 3 : 2));
            Collections.shuffle(trio, random);
            // A single address is a proxy's, which has led to that node.
            Nodes given = random.nextInt(3) == 0 ? nodes(trio.getFirst()) : nodes(trio.toArray(Integer[]::new));
            for (int node = 0; node < 4; node++)
                all.get(node).site = random.nextInt(4) == 0 ? "" : node == 3 ? RTM : AMS;
            if (!(SiteQuestion.ask(given, "m").site() instanceof String site)) continue;
            assertThat(site).isEqualTo(isOfRtm ? "rtm" : "ams");
            shown++;
        }
        assertThat(shown).isGreaterThan(30);
    }

    @Test
    void nothingLeavesUnlessTheNodesShowOneSite() {
        for (Nodes given : List.of(nodes(0), nodes(0, 1, 3)))
            assertThatThrownBy(() -> new BatchSender(given, null, "m", SCHEMA)
                            .send(Batch.of("probe", 0, 1, false, new Rows(SCHEMA)), _ -> {}))
                    .hasMessageContainingAll("ams or rtm", "--site");
        assertThat(all).allMatch(node -> node.requests.isEmpty());
    }

    @Test
    void everySpoolOfASenderHasTheSiteBeforeABatchLeavesAndALaterRunNeedNotAsk() throws Exception {
        var name = new SiteName(nodes(0, 1, 2), "m", null);
        List<Path> spools =
                List.of(Files.createDirectory(spool.resolve("a")), Files.createDirectory(spool.resolve("b")));
        for (Path each : spools) name.claim(each);
        name.await(_ -> {});
        for (Path each : spools) assertThat(each.resolve("site")).content().startsWith("ams\n");
        var later = new SiteName(nodes(2, 1, 0), "m", null);
        later.claim(spools.getFirst());
        assertThat(later.known()).isEqualTo("ams");
    }

    @Test
    void aSpoolsRowsGoToNoOtherSite() throws Exception {
        var rows = new Rows(SCHEMA);
        RowValues.append(rows, List.of(1L, "::1", 7L));
        Files.write(
                spool.resolve("1-2.batch"), Batch.of("probe", 1, 2, false, rows).bytes());
        for (String site : List.of("", "rtm")) {
            new SpoolSite(site, nodes(0, 1, 3).addresses(), !site.isEmpty()).write(spool);
            assertThatThrownBy(() -> writer(nodes(0, 1, 2), null)).hasMessageContaining("unsent rows");
        }
        assertThatThrownBy(() -> writer(nodes(0, 1, 3), "ams")).hasMessageContaining("of the site rtm");
        assertThat(all).allMatch(node -> node.requests.isEmpty());
        writer(nodes(3), null).close();
        assertThat(all.getLast().rows()).containsExactly("probe 7");
        assertThat(all.getLast().requests).containsOnly("site=rtm");
    }

    private StreamWriter writer(Nodes nodes, String site) throws IOException {
        return new StreamWriter(new BatchSender(nodes, site, "m", SCHEMA), "probe", SCHEMA, spool, (_, _) -> {});
    }
}
