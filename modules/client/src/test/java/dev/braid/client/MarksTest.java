package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A writer is a witness of its receipts for as long as it has its spool. */
class MarksTest {
    @Test
    void theNextRunEchoesTheLastMark(@TempDir Path spool) throws Exception {
        try (var site = new MockSite()) {
            String echoed = "null";
            for (String mark : new String[] {"ams:7:a-long-stub:proof", "ams:8::proof", ""}) {
                site.mark = mark;
                site.echoes.clear();
                site.writer(spool).close();
                assertThat(site.echoes).first().isEqualTo(echoed);
                echoed = mark;
            }
        }
    }
}
