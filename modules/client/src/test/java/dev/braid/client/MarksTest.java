package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A writer is a witness of its receipts for as long as it has its spool. */
class MarksTest {
    @Test
    void theOldestMarksGiveWayBeforeANodeWouldRefuseTheHeader() {
        var marks = new Marks();
        for (int trio = 0; trio < 30; trio++) marks.take("ams+" + trio + ":" + "x".repeat(470));
        marks.take("ams+0:new");
        assertThat(marks.header())
                .hasSizeBetween(3500, 4096)
                .contains("ams+29:")
                .endsWith(",ams+0:new");
    }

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
