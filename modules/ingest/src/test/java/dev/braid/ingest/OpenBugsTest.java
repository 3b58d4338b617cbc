package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test asserts the right behaviour, and is reported once it passes. */
class OpenBugsTest {
    @Test
    @ExpectedToFail("Nothing deletes the log of a trio that the node has left")
    void aNodeThatHasLeftATrioDeletesItsLogOnceThatHasExpired() {
        var site = new TestSite(1, 4);
        site.keepWindows = 60;
        site.start().addProbes(3, false);
        long left = site.run(10_000).window();
        site.trios.set(0, site.trio(TestSite.SITE, 0, 1, 3));
        site.publish();
        site.run(200_000);
        assertThat(site.ingest(0).sealedLog(TestSite.SITE).oldestKept()).isGreaterThan(left);
        assertThat(site.machine(2).disk().copy().keySet())
                .as("the former member's files")
                .isEmpty();
    }
}
