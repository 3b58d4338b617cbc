package dev.braid.client;

import static dev.braid.client.MockSite.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import org.junit.jupiter.api.Test;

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
}
