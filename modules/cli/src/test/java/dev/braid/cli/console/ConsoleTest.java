package dev.braid.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import dev.braid.cli.RealCluster;
import dev.braid.platform.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The console in a real browser, against real nodes. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ConsoleTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static final Deque<AutoCloseable> STARTED = new ArrayDeque<>();
    private static RealCluster site;
    private static Probe probe;
    private static Browser browser;
    private static String analyst;

    private final List<ConsolePage> tabs = new ArrayList<>();
    private BrowserContext context;

    @BeforeAll
    static void start() throws Exception {
        Path chromium = Programs.find("chromium");
        site = started(new RealCluster(directory, ""));
        site.startAll();
        probe = started(new Probe(site, site.token("ingest")));
        analyst = site.token("analyst");
        Playwright playwright = started(Programs.playwright());
        browser = started(Programs.browser(playwright, chromium));
    }

    @AfterAll
    static void stop() throws Exception {
        while (!STARTED.isEmpty()) STARTED.pop().close();
    }

    @BeforeEach
    void newProfile() throws Exception {
        site.startAll();
        probe.mode = Probe.Mode.MEASURING;
        context = browser.newContext(new Browser.NewContextOptions().setTimezoneId("Australia/Sydney"));
    }

    @AfterEach
    void nothingWentWrongInThePages() {
        context.close();
        for (ConsolePage tab : tabs) assertThat(tab.faults).isEmpty();
    }

    @Test
    void aLoginLastsUntilSignOutAndLeavesNoTokenAround() throws Exception {
        String reader = site.token("read");
        ConsolePage tab = open(site.url(0), "view=sql");
        tab.field("Token").fill("wrong");
        tab.press("Sign in");
        tab.awaitText("The token is not one of this cluster's");
        tab.field("Token").fill(reader);
        tab.press("Sign in");
        tab.awaitText("need the role analyst");
        tab.page.reload();
        tab.awaitText("need the role analyst");
        assertThat(tab.page.evaluate("JSON.stringify([location.href, document.cookie, localStorage, sessionStorage])"))
                .asString()
                .doesNotContain(reader, "braid_session");

        tab.press("Sign out");
        tab.await("#token");
        tab.page.reload();
        tab.await("#token");
    }

    @Test
    void anAnalystPausesFiltersSharesAndLooksCloser() throws Exception {
        ConsolePage tab = openAsAnalyst();
        assertThat(tab.page.url()).doesNotContain(analyst);
        tab.press("Pause");
        tab.awaitText("Paused");
        long window = tab.shownWindow();
        String prefix = Probe.lossyPrefix(window);
        assertThat(tab.page.locator(".ranking tbody tr").innerText()).contains(prefix, "europe", "20 ms", "50%");
        assertThat(tab.field("Time in UTC").inputValue() + ":00")
                .startsWith(Instant.ofEpochSecond(window).toString().replace("Z", ""));
        tab.await(".matrix tr:has-text('europe'):has-text('160')");

        tab.field("Address family").selectOption("IPv6");
        tab.awaitText("No listed anomaly passes the filters");
        tab.field("Address family").selectOption("IPv4");
        tab.field("Search").fill("198.18.0.0/16");
        tab.page.locator(".ranking").getByText(prefix).click();
        tab.await(".prefix canvas");

        ConsolePage shared = open(site.url(1), tab.page.url().split("#")[1]);
        shared.await(".prefix:has-text('" + prefix + "')");
        assertThat(shared.shownWindow()).isEqualTo(window);
        var refusedStreams = new ArrayList<String>();
        shared.page.onResponse(response -> {
            if (response.url().contains("/v1/windows") && !response.ok()) refusedStreams.add(response.url());
        });
        shared.press("Record every second");
        shared.awaitText("Recorded by the query");
        assertThat(refusedStreams).isEmpty();
        shared.press("Go live");
        String change = """
                {"ts": %d, "prefix": "198.18.0.0/15", "kind": "announce", "origin_as": 4200000000}
                """.formatted(System.currentTimeMillis() + 8000);
        probe.send("route_changes", "{\"source\": \"feed\", \"rows\": " + Collections.nCopies(12, change) + "}");
        shared.await(".changes:has-text('announce 198.18.0.0/15 from AS4200000000')");
        shared.awaitText("12 routing changes");
        assertThat(shared.page.locator(".changes li").count()).isEqualTo(12);
        shared.await(".ranking .routing:has-text('12')");
        shared.field("Time to chart").selectOption("All that is kept");
        shared.await(".past .changes:has-text('announce 198.18.0.0/15 from AS4200000000')");
        shared.await(".past [aria-label='Mean latency'] canvas");
        shared.await(".past [aria-label='Changes to covering routes'] canvas");
        assertThat(shared.page.locator(".past .changes li").count()).isEqualTo(12);

        shared.press("Stop recording");
        shared.awaitText("Only seconds in which it was listed");
    }

    @Test
    void aReaderAsksAboutThePastAndCancels() throws Exception {
        ConsolePage tab = open(site.url(0), "region=europe&past=86400&token=" + site.token("read"));
        tab.await(".past:has(.key:has-text('europe')) [aria-label='Mean loss'] canvas");
        tab.visit("SQL");
        tab.field("SQL").fill("SELECT sum(hash(range)) FROM range(9000000000000000)");
        tab.press("Run");
        tab.await(".answer progress");
        tab.press("Cancel");
        tab.field("SQL").fill("-- why?\nSELECT nothing FROM measurements");
        tab.press("Run");
        tab.await(".answer .refusal:has-text('nothing')");
        tab.await(".sheet mark:text-is('nothing')");
        tab.field("SQL").fill("SELECT site, region\nFROM measurements WHERE , ts");
        tab.press("Run");
        tab.await(".gutter .failure:text-is('2')");
        tab.await(".sheet mark:text-is(',')");
        tab.field("SQL")
                .fill(
                        "SELECT DISTINCT site, '=<b>' AS markup, 9007199254740993 AS big, to_timestamp(1) AS since FROM measurements");
        tab.press("Run");
        tab.await(".answer td:text-is('9007199254740993')");
        assertThat(tab.export("Export CSV"))
                .singleElement()
                .asString()
                .startsWith("\"ams\",\"'=<b>\",9007199254740993,\"1970-01-01");
    }

    @Test
    void theEditorMarksMistakesAndResultsStayText() throws Exception {
        ConsolePage tab = openAsAnalyst();
        tab.visit("SQL");
        tab.field("SQL").fill("CREATE QUERY odd AS\nSELECT sitee FROM measurements;");
        tab.await(".sheet mark:text-is('sitee')");
        tab.await("#verdict:has-text('Line 2, column 8')");

        String markup = "<img src=x onerror=alert(1)>";
        tab.field("SQL").fill("""
                CREATE QUERY odd AS
                SELECT '%s' AS markup, '=1+1' AS formula, COUNT(*) + 9007199254740833 AS big FROM measurements;
                """.formatted(markup));
        tab.press("Run");
        tab.await(".rows td:text-is('9007199254740993')");
        assertThat(tab.page.locator(".rows td").allInnerTexts()).containsExactly(markup, "=1+1", "9007199254740993");
        assertThat(tab.export("Export CSV")).singleElement().asString().endsWith(",\"'=1+1\",9007199254740993");

        tab.press("Edit");
        assertThat(tab.field("SQL").inputValue()).startsWith("CREATE OR REPLACE QUERY odd");
        tab.page.goBack();
        tab.press("Drop");
        tab.awaitText("Dropped odd");
    }

    @Test
    void theCheckRefusesWhatRunWouldAndEditKeepsTheDraft() {
        ConsolePage tab = openAsAnalyst();
        tab.visit("SQL");
        String draft = "CREATE QUERY anomalies AS SELECT COUNT(*) AS n FROM measurements;";
        tab.field("SQL").fill("CREATE STREAM other (ts TIMESTAMP NOT NULL);");
        tab.await("#verdict:has-text('Only an admin may declare')");
        tab.field("SQL").fill(draft);
        tab.await("#verdict:has-text('write CREATE OR REPLACE')");

        tab.visit("Queries");
        tab.press("Edit");
        assertThat(tab.field("SQL").inputValue()).contains("CREATE OR REPLACE QUERY");
        tab.press("Restore");
        assertThat(tab.field("SQL").inputValue()).isEqualTo(draft);
    }

    @Test
    void aReplacedQuerysEarlierWindowsKeepTheirColumns() throws Exception {
        ConsolePage tab = openAsAnalyst();
        tab.visit("SQL");
        tab.field("SQL").fill("CREATE QUERY renamed AS SELECT COUNT(*) AS earlier FROM measurements;");
        tab.press("Run");
        tab.await(".rows td:text-is('160')");
        tab.press("Pause");
        tab.awaitText("Paused");
        String paused = tab.page.url();
        tab.visit("SQL");
        tab.field("SQL").fill("CREATE OR REPLACE QUERY renamed AS SELECT COUNT(*) AS later FROM measurements;");
        tab.press("Run");
        tab.await(".rows th:text-is('later')");

        tab.page.navigate(paused);
        tab.await(".rows th:text-is('earlier')");
        assertThat(tab.page.locator(".rows td").allInnerTexts()).containsExactly("160");
        assertThat(tab.export("Export CSV")).singleElement().asString().endsWith(",160");
        tab.press("Drop");
        tab.awaitText("Dropped renamed");
    }

    @Test
    void aLongSpanExportsItsRankingAndTabsKeepThePlace() throws Exception {
        ConsolePage tab = openAsAnalyst();
        tab.awaitSecondsAhead(3);
        tab.field("Span").selectOption("Last 10 seconds");
        tab.field("Search").fill("198.18.");
        tab.press("Pause");
        tab.awaitText("Paused");
        long window = tab.shownWindow();
        tab.visit("Queries");
        tab.await(".rows[data-window='" + window + "']");
        tab.visit("Anomalies");
        tab.await(".ranking[data-window='" + window + "']");
        assertThat(tab.field("Search").inputValue()).isEqualTo("198.18.");

        List<String> exported = tab.export("Export CSV").stream()
                .map(line -> line.replace("\"", "").split(","))
                .map(fields -> fields[2] + " " + fields[4])
                .toList();
        List<String> shown = tab.page.locator(".ranking tbody tr").allInnerTexts().stream()
                .map(row -> row.replace(",", "").strip().split("\\s+"))
                .map(cells -> cells[0] + " " + cells[1])
                .toList();
        assertThat(exported).hasSizeGreaterThan(1).isEqualTo(shown);
    }

    @Test
    void smallScreensShowEverythingAndNothingMovesUnderTheUser() {
        ConsolePage tab = openAsAnalyst();
        tab.page.setViewportSize(1280, 720);
        double live = tab.field("Previous second").boundingBox().x;
        tab.page.locator(".ranking a").first().focus();
        tab.awaitText("Paused");
        assertThat(tab.field("Previous second").boundingBox().x).isEqualTo(live);
        assertThat(tab.page.evaluate("document.activeElement.textContent"))
                .isEqualTo(Probe.lossyPrefix(tab.shownWindow()));
        assertThat(tab.page.evaluate(
                        "[...document.querySelectorAll('.scroll')].every(box => box.scrollWidth <= box.clientWidth)"))
                .isEqualTo(true);

        tab.page.setViewportSize(800, 500);
        tab.page.keyboard().press("Enter");
        assertThat(tab.page.locator(".prefix h2").boundingBox().y).isBetween(0.0, 450.0);
    }

    @Test
    void pausingKeepsTheFocusAndChartsOpenInSight() {
        ConsolePage tab = openAsAnalyst();
        tab.page.setViewportSize(1280, 800);
        tab.page.locator(".pause").press("Enter");
        tab.awaitText("Paused");
        assertThat(tab.page.evaluate("document.activeElement.textContent")).isEqualTo("Go live");

        tab.page.addStyleTag(new Page.AddStyleTagOptions().setContent(".ranking { margin-top: 3000px }"));
        tab.page.locator(".ranking a.address").first().click();
        tab.await(".prefix canvas");
        assertThat(tab.page.locator(".prefix h2").boundingBox().y).isBetween(0.0, 750.0);
    }

    @Test
    void manyPagesInSightLeaveRoomForASharedLink() {
        long window = openAsAnalyst().shownWindow();
        for (int page = 0; page < 4; page++) open(site.url(0), "").await(".gateways:text-is('2 gateways')");
        tabs.getFirst().awaitSecondsAhead(1);
        ConsolePage shared = open(site.url(0), "at=" + window);
        shared.await(".ranking:has-text('" + Probe.lossyPrefix(window) + "')");
        shared.await(".gateways:text-is('2 gateways')");
    }

    @Test
    void aTabOnAnotherNodeFollowsTheLogin() throws Exception {
        ConsolePage first = openAsAnalyst();
        ConsolePage second = open(site.url(1), "token=" + site.tenantToken("read", "aurora"));
        first.await(".top:has-text('aurora')");
        assertThat(first.page.locator("body").innerText()).doesNotContain("Anomalies");
        second.press("Sign out");
        first.await("#token");
    }

    @Test
    void aPageUnderAnotherHostNameHearsTwoNodes() {
        ConsolePage tab = open(site.url(0).replace("127.0.0.1", "localhost"), "token=" + analyst);
        tab.await(".gateways:text-is('2 gateways')");
        tab.awaitSecondsAhead(0);
    }

    @Test
    void signingOutWorksWhileThePagesNodeIsDown() throws Exception {
        ConsolePage tab = openAsAnalyst();
        site.kill(0);
        tab.press("Sign out");
        tab.await("#token");
        tab.page.close();
        site.startAll();
        ConsolePage next = open(site.url(0), "");
        next.await("#token");
        next.page.waitForCondition(() -> context.cookies().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSignOutReachesTheTabsOfOtherNodesWhileOneIsDown(boolean atTheDeadNode) throws Exception {
        ConsolePage atDead = openAsAnalyst();
        ConsolePage atLiving = open(site.url(1), "");
        atLiving.await(".top");
        site.kill(0);
        (atTheDeadNode ? atDead : atLiving).press("Sign out");
        atDead.await("#token");
        atLiving.await("#token");
        atLiving.page.reload();
        atLiving.await("#token");
    }

    @Test
    void staleNamesItsCauseAndLateWindowsAreMarked() throws Exception {
        ConsolePage tab = openAsAnalyst();
        probe.mode = Probe.Mode.STALLED;
        tab.await("[data-state=stale] .cause:text-is('Waiting for ams')");
        tab.await(".mark.overdue ~ .mark.overdue");
        probe.mode = Probe.Mode.IDLE;
        tab.await(".mark.late");
        tab.awaitText("No data: no probe measured anything");
        assertThat(tab.page.locator(".bubble .figure").textContent()).isNotEqualTo("✓");

        String late = tab.page.locator(".mark.late").first().getAttribute("data-window");
        tab.page.locator(".mark[data-window='" + late + "']").click();
        tab.awaitText("This window came late");
        tab.page.reload();
        tab.awaitText("This window came late");
        tab.await(".mark.late[data-window='" + late + "']");
    }

    @Test
    void gatewaysThatFreezeOrDieCostNoWindow() throws Exception {
        ConsolePage tab = openAsAnalyst();
        tab.field("Span").selectOption("Last 5 minutes");
        tab.await(".gateways:text-is('2 gateways')");
        tab.awaitSecondsAhead(1);
        long first = tab.shownWindow();
        site.signal(1, "STOP");
        try {
            tab.await(".freshness [title*='" + site.address(2) + "']");
        } finally {
            site.signal(1, "CONT");
        }
        site.kill(0);
        tab.awaitSecondsAhead(3);
        assertEachWindowOnceSince(tab, first);
        tab.visit("Network");
        tab.await(".sites .node:not(.up):has-text('ams-0')");
        tab.await(".replicas .node");
        tab.visit("Anomalies");

        site.close();
        tab.await("[data-state=stale] .cause:text-is('No gateway answers')");
        assertThat(tab.page.locator(".bubble.calm").count()).isZero();
        site.startAll();
        tab.awaitSecondsAhead(0);
    }

    @Test
    void aDefaultNginxIsEnoughEvenIfTheNodesAreOutOfReach() throws Exception {
        int port = FreePorts.one();
        Process nginx = Programs.nginx(directory, port, List.of(site.address(0), site.address(1)));
        try {
            context.route(url -> !url.contains(":" + port + "/"), route -> route.abort());
            ConsolePage tab = open("http://127.0.0.1:" + port + "/braid/", "span=300&token=" + analyst);
            tab.awaitSecondsAhead(1);
            long first = tab.shownWindow();
            for (int node = 0; node < 2; node++) {
                site.startAll();
                site.kill(node);
                tab.awaitSecondsAhead(2);
            }
            assertEachWindowOnceSince(tab, first);
            tab.visit("SQL");
            tab.awaitText("The script is valid");
        } finally {
            nginx.destroy();
        }
    }

    private static void assertEachWindowOnceSince(ConsolePage tab, long first) throws IOException {
        long last = tab.shownWindow();
        List<String> expected = LongStream.rangeClosed(first, last)
                .mapToObj(window -> window + " " + Probe.lossyPrefix(window))
                .toList();
        List<String> exported = tab.export("Export each second").stream()
                .map(line -> line.replace("\"", "").split(","))
                .map(fields -> Instant.parse(fields[0]).getEpochSecond() + " " + fields[2])
                .toList();
        assertThat(exported).doesNotHaveDuplicates().containsSequence(expected);
        assertThat(tab.page
                        .locator(".mark[data-window='" + first + "'] ~ .mark.unheard")
                        .count())
                .isZero();
    }

    private ConsolePage openAsAnalyst() {
        ConsolePage tab = open(site.url(0), "token=" + analyst);
        tab.awaitSecondsAhead(0);
        return tab;
    }

    private ConsolePage open(String base, String fragment) {
        tabs.add(new ConsolePage(context, base, fragment));
        return tabs.getLast();
    }

    private static <T extends AutoCloseable> T started(T resource) {
        STARTED.push(resource);
        return resource;
    }
}
