package dev.braid.client;

import static dev.braid.client.MockSite.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteNameTest {
    @Test
    void aSenderListsItsNodesUntilOneNamesTheSite() throws Exception {
        try (var site = new MockSite()) {
            String node = site.address();
            var sender =
                    new BatchSender(Nodes.of("t", "http://" + node + "/a", "http://" + node + "/b"), null, "m", SCHEMA);
            for (int from = 0; from < 2; from++)
                sender.send(Batch.of("probe", from, from + 1, false, new Rows(SCHEMA)), _ -> {});
            assertThat(site.requests).containsOnly(node + "," + node, "site=rtm");
        }
    }

    @Test
    void everyWriterOfOneSenderKeepsTheSite(@TempDir Path spools) throws Exception {
        try (var site = new MockSite()) {
            String node = "http://" + site.address();
            var sender = new BatchSender(Nodes.of("t", node + "/a", node + "/b"), null, "m", SCHEMA);
            sender.siteName.keepIn(spools.resolve("first"));
            sender.siteName.keepIn(spools.resolve("second"));
            sender.send(Batch.of("probe", 0, 1, false, new Rows(SCHEMA)), _ -> {});
            sender.siteName.keepIn(spools.resolve("later"));
            for (String writer : List.of("first", "second", "later"))
                assertThat(spools.resolve(writer)).content().startsWith("rtm");
        }
    }

    @Test
    void aLaterRunWithTheSameAddressesKnowsItsSite(@TempDir Path spool) throws IOException {
        Nodes given = Nodes.of("t", "http://127.0.0.1:1", "http://127.0.0.1:2");
        var first = new SiteName(given, null);
        first.keepIn(spool.resolve("site"));
        first.learnFrom(new HttpURLConnection(null) {
            @Override
            public String getHeaderField(String header) {
                return "fra";
            }

            @Override
            public void connect() {}

            @Override
            public void disconnect() {}

            @Override
            public boolean usingProxy() {
                return false;
            }
        });
        for (Nodes nodes : List.of(given, Nodes.of("t", "http://127.0.0.1:3", "http://127.0.0.1:4"))) {
            var later = new SiteName(nodes, null);
            later.keepIn(spool.resolve("site"));
            assertThat(later.open(nodes.addresses().getFirst(), "/").getURL().getQuery())
                    .isEqualTo(nodes == given ? "site=fra" : null);
        }
    }
}
