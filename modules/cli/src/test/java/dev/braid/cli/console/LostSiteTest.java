package dev.braid.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.Playwright;
import dev.braid.cli.RealCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What a page at Amsterdam shows as Sydney is lost, and then every other site. */
@Timeout(900)
class LostSiteTest {
    @Test
    void wholeRegionsStayLiveAndNothingUnseenIsCalledFine(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        Path chromium = Programs.find("chromium");
        try (var cluster = new RealCluster(directory, "", 3);
                Playwright playwright = Programs.playwright();
                Browser browser = Programs.browser(playwright, chromium)) {
            cluster.startAll();
            try (var _ = new Probe(cluster, cluster.token("ingest"))) {
                var tab = new ConsolePage(browser.newContext(), cluster.url(0), "token=" + cluster.token("read"));
                tab.awaitSecondsAhead(0);
                for (int node = 6; node < 9; node++) cluster.kill(node);
                long lostAt = System.currentTimeMillis() / 1000;

                tab.await(".regional:has-text('for europe, north_america'):has-text('Missing: oceania.')");
                tab.await("xpath=//section[contains(@class, 'regional')]//table[@data-window > " + (lostAt + 5) + "]");
                String shown = (String)
                        tab.page.locator(".regional table").evaluate("it => it.dataset.window + ' ' + it.innerText");
                assertThat(shown).contains(Probe.lossyPrefix(Long.parseLong(shown.split(" ")[0])), "europe");
                assertThat(tab.page.locator("[data-state=stale]").count()).isOne();
                assertThat(tab.page.locator(".bubble.calm").count()).isZero();

                tab.visit("Network");
                tab.await(".site.critical:has-text('syd')");
                for (int node = 3; node < 6; node++) cluster.kill(node);
                tab.await(".blind");
                assertThat(tab.page.locator("main").innerText())
                        .doesNotContain("No link is in trouble", "All traffic goes directly");
                tab.await(".sites .node.up:has-text('ams-0')");
                assertThat(tab.faults).isEmpty();
            }
        }
    }
}
