package dev.braid.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.Route;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the page claims, in a real browser, when scripted gateways put events in an awkward order. */
@Timeout(300)
class PageEvidenceTest {
    private static final String TOTALS = "view=queries&query=totals";

    private static Playwright playwright;
    private static Browser browser;

    private ConsolePage tab;

    @BeforeAll
    static void start() {
        Path chromium = Programs.find("chromium");
        playwright = Programs.playwright();
        browser = Programs.browser(playwright, chromium);
    }

    @AfterAll
    static void stop() {
        if (playwright != null) playwright.close();
    }

    @AfterEach
    void nothingWentWrongInThePage() {
        tab.page.context().close();
        assertThat(tab.faults).isEmpty();
    }

    @Test
    void aRegionIsExactOnlyIfItsWindowLacksNothing() {
        open("", "[data-state=live]");
        run("site.queries['anomalies.europe'].fields = {left_out_sites: ['fra']}");
        run("site.queries['anomalies.asia'].fields = {missing_sources: 2}");
        run("site.stall('anomalies')");
        tab.await(".regional:has-text('Exact for'):not(:has-text('Missing'))");
        assertThat(tab.page.locator(".regional header").innerText())
                .contains("Exact for america.", "europe leaves out fra", "asia lacks 2 silent sources");
    }

    @Test
    void aRegionThatTheRankingLeavesOutGetsNoTick() {
        open("", ".bubble.calm:has-text('asia')");
        run("site.queries.anomalies.fields = {left_out_sites: ['sin']}");
        tab.awaitText("It leaves out the sites sin");
        tab.press("Pause");
        tab.awaitText("Paused");
        tab.await(".bubble.calm:has-text('europe')");
        assertThat(tab.page.locator(".bubble:has-text('asia') .figure").textContent())
                .isEqualTo("?");
        assertThat(tab.page.locator("tr:has-text('asia') .cells a").last().getAttribute("title"))
                .endsWith("not known");
    }

    @Test
    void aClockThatIsSetBackDoesNotKeepThePageLive() {
        open(TOTALS, "[data-state=live]");
        run("site.down = ['first.test', 'second.test']; site.stepBrowserClock(-3600_000)");
        tab.await("[data-state=stale]");
    }

    @Test
    void aClockThatJumpsAheadIsSetByAnyGateway() {
        open(TOTALS, ".gateways:text-is('2 gateways')");
        run("site.down = ['first.test']; site.stepBrowserClock(3600_000)");
        tab.awaitSecondsAhead(0);
        tab.await("[data-state=live]");
    }

    @Test
    void thePageIsNotLiveWhileEveryGatewaySaysStale() {
        open(TOTALS, "[data-state=live]");
        run("site.saysStale = true");
        tab.await("[data-state=stale]");
    }

    @Test
    void aDroppedQuerysRowsGoWhenItsNameIsUsedAgain() {
        pauseWithAnOutdatedList();
        run("site.recreate('totals', [{n: 3000}])");
        tab.await(".rows td:text-is('3000')");
    }

    @Test
    void theyGoEvenIfThePageMissedTheEnd() {
        pauseWithAnOutdatedList();
        run("site.down = ['first.test', 'second.test']");
        tab.awaitText("0 gateways");
        run("site.recreate('totals', [{n: 3000}]); site.down = []");
        tab.await(".rows td:text-is('3000')");
    }

    @Test
    void theyGoEvenIfTheNewQueryHasNoNewerWindow() {
        open(TOTALS, ".rows td:text-is('3')");
        run("site.stall('totals')");
        tab.await("[data-state=stale]");
        run("Object.assign(site.queries.totals, {id: 2, rows: [{n: 3000}]})");
        tab.await(".rows td:text-is('3000')");
    }

    @Test
    void thePageListensOnAfterAQuickWayFromAnEndedQueryToAnother() {
        open(TOTALS, ".gateways:text-is('2 gateways')");
        run("""
                const pause = () => new Promise((resolve) => setTimeout(resolve, 100));
                delete site.queries.totals;
                while (site.ends < 2) await pause();
                location.hash = 'view=queries&query=none';
                while (!document.body.innerText.includes('no query named')) await pause();
                location.hash = 'view=queries&query=other';
                """);
        tab.awaitSecondsAhead(3);
        tab.await(".gateways:text-is('2 gateways')");
    }

    @Test
    void historyComesFromAnotherGatewayIfTheFirstHasLostItsPeers() {
        open(TOTALS, ".gateways:text-is('2 gateways')");
        long earlier = System.currentTimeMillis() / 1000 - 600;
        run("site.cutOff = ['first.test']; location.hash = '" + TOTALS + "&at=" + earlier + "'");
        tab.await("table[data-window='" + earlier + "']");
    }

    private void pauseWithAnOutdatedList() {
        open(TOTALS, ".rows td:text-is('3')");
        tab.press("Pause");
        tab.awaitText("Paused");
        run("site.list = Object.values(site.queries)");
    }

    private void run(String script) {
        tab.page.evaluate("async () => {" + script + "}");
    }

    private void open(String fragment, String awaited) {
        BrowserContext context = browser.newContext();
        context.addInitScript(new String(resource("scripted-site.js"), StandardCharsets.UTF_8));
        context.route("**", PageEvidenceTest::serveFile);
        tab = new ConsolePage(context, "http://first.test/index.html", fragment);
        tab.await(awaited);
    }

    private static void serveFile(Route route) {
        String path = URI.create(route.request().url()).getPath();
        String type = path.endsWith(".js") ? "text/javascript" : "text/" + path.substring(path.lastIndexOf('.') + 1);
        route.fulfill(new Route.FulfillOptions()
                .setContentType(type + "; charset=utf-8")
                .setBodyBytes(resource((path.startsWith("/webjars/") ? "/META-INF/resources" : "/console") + path)));
    }

    private static byte[] resource(String name) {
        try (InputStream in = Objects.requireNonNull(PageEvidenceTest.class.getResourceAsStream(name), name)) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
