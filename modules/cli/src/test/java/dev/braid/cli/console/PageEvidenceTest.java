package dev.braid.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the page claims, in a real browser, when scripted gateways put events in an awkward order. */
@Timeout(300)
class PageEvidenceTest extends ScriptedSite {
    private static final String TOTALS = "view=queries&query=totals";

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
    void aFeedThatLacksOtherRegionsRowsIsNotCalledExact() {
        open("", "[data-state=live]");
        run("site.lacks = [{stream: 'route_changes', sites: ['syd']}]; site.stall('anomalies')");
        tab.await(".regional:has-text('Not final for america, asia, europe: each lacks the route_changes of other')");
        assertThat(tab.page.locator(".regional").innerText()).doesNotContain("Exact");
    }

    @Test
    void duringACutTheControlsActOnTheRegionalRows() throws IOException {
        open("prefix=10.0.0.0/24", "[data-state=live]");
        run("""
                site.queries['anomalies.asia'].rows =
                  Array.from({length: 60}, (_, i) => site.anomaly('asia', `10.0.${i}.0/24`, 900 - i));
                site.stall('anomalies');
                """);
        tab.awaitText("These are the first 50 of 60 paths");
        tab.await(".prefix:has-text('by the regions that still report') .key:has-text('asia')");
        long seen = tab.shownWindow();
        tab.press("Share");
        tab.awaitText("Below is");
        long shared = tab.shownWindow();
        assertThat(shared).isGreaterThanOrEqualTo(seen);
        assertThat(tab.page.url()).endsWith("at=" + shared);
        assertThat(tab.export("Export CSV"))
                .hasSize(60)
                .allMatch(line ->
                        line.contains(Instant.ofEpochSecond(shared).toString().replace("Z", ".000Z")));
        tab.press("Go live");
        tab.await("xpath=//table[@data-window > " + shared + "]");
        tab.press("Pause");
        tab.awaitText("Below is");
        assertThat(tab.shownWindow()).isGreaterThan(shared);
    }

    @Test
    void aPartialWindowSaysSoOnScreenAndInItsExport() throws IOException {
        open("", ".bubble.calm");
        run("site.queries.anomalies.fields = site.queries.totals.fields = {partial: true}");
        tab.awaitText("No anomalies in what was counted");
        run("location.hash = '" + TOTALS + "'");
        tab.await(".rows td");
        tab.awaitText("This window is partial");
        assertThat(tab.export("Export CSV")).singleElement().asString().endsWith(",3,\"true\"");
    }

    @Test
    void theNetworkIsNeverLabelledAsThePast() {
        open("at=" + (System.currentTimeMillis() / 1000 - 600), ".badge.paused");
        tab.visit("Network");
        tab.awaitText("This view always shows the present");
        assertThat(tab.page.locator("main").innerText()).doesNotContain("Below is", "Paused");
    }

    @Test
    void theDelaySummaryKeepsEveryWindowThroughAReload() {
        open(TOTALS, ".mark.on-time");
        run("site.queries.totals.fields = {late: true}");
        tab.await(".mark.late");
        String marks = "marks => marks.map(mark => mark.title)";
        var before = (List<?>) tab.page.locator(".mark.on-time, .mark.late").evaluateAll(marks);
        tab.page.reload();
        tab.await(".mark.late");
        var after = (List<?>) tab.page.locator(".mark.on-time, .mark.late").evaluateAll(marks);
        assertThat(after.subList(0, before.size())).isEqualTo(before);
    }

    @Test
    void aLinkToALateWindowSaysSoWhereItWasNeverSeen() {
        open(TOTALS, ".mark.on-time");
        run("site.queries.totals.fields = {late: true}");
        tab.await(".mark.late");
        String link = tab.page.locator(".mark.late").first().getAttribute("href");
        String window = tab.page.locator(".mark.late").first().getAttribute("data-window");
        tab.await(".mark[data-window='" + window + "'] ~ .mark.late ~ .mark.late");
        tab.page.addInitScript("sessionStorage.removeItem('braid.arrivals')");
        tab.page.evaluate("link => location.hash = link", link);
        tab.page.reload();
        tab.awaitText("This window came late");
        assertThat(tab.page.locator(".mark.late[data-window='" + window + "']").count())
                .isZero();
    }

    @Test
    void aRecordingClaimsOnlyTheTimeThatItHas() {
        open("prefix=10.0.0.0/24&at=" + (System.currentTimeMillis() / 1000 - 600), ".prefix");
        tab.press("Record every second");
        tab.awaitText("has none of this time");
        tab.press("Go live");
        tab.await(".prefix:has-text('Recorded by'):has-text('Otherwise only seconds in which it was listed')");
    }

    @Test
    void aChangedRegionHealthIsNotKnown() {
        open("", ".bubble.calm");
        run("site.queries.region_health.rows = [{region: 'asia', n: 3}]");
        tab.await(".matrix tr:has-text('asia') td:text-is('not known')");
        assertThat(tab.page.locator("main").innerText()).doesNotContain("NaN", "no data");
    }

    @Test
    void aTimeIsTheSameOnScreenInSearchAndInTheExport() throws IOException {
        open(TOTALS, ".rows td");
        run("""
                site.declare('times', [{t: 1800000000123}, {t: 0}], [{name: 't', type: 'TIMESTAMP'}]);
                location.hash = 'view=queries&query=times&search=2027-01-15T08';
                """);
        tab.await(".rows td:text-is('2027-01-15T08:00:00.123Z')");
        assertThat(tab.export("Export CSV")).singleElement().asString().endsWith(",\"2027-01-15T08:00:00.123Z\"");
        tab.page.locator(".list").getByText("other").click();
        tab.await(".rows td:text-is('7')");
    }

    @Test
    void signingOutEndsTheOtherTabsToo() {
        open(TOTALS, "[data-state=live]");
        var other = new ConsolePage(tab.page.context(), "http://first.test/index.html", TOTALS);
        other.await("[data-state=live]");
        // These gateways never end a session, so only the browser can tell the other tab.
        tab.press("Sign out");
        other.await(".sign-in");
    }

    @Test
    void theEditorDropsOldErrorsAndKeepsComments() {
        open("view=sql&search=nothing", ".editor");
        tab.field("SQL").fill("-- only this");
        tab.awaitText("The script has no statement");
        String script = "-- before\nCREATE QUERY mine AS SELECT 1; -- after";
        run("site.refusal = 'no such view'");
        tab.field("SQL").fill(script);
        tab.await("#verdict:has-text('No such view')");
        run("site.refusal = undefined");
        tab.awaitText("The script is valid");
        tab.press("Run");
        tab.await(".rows td:text-is('1')");
        tab.press("Edit");
        assertThat(tab.field("SQL").inputValue()).isEqualTo(script.replace("CREATE", "CREATE OR REPLACE"));
    }

    @Test
    void theEditorsHeadingStaysOnOneLineOnAPhone() {
        open("view=sql", ".editor");
        tab.page.setViewportSize(375, 700);
        assertThat(tab.page.locator("h2:text-is('SQL editor')").boundingBox().height)
                .isLessThan(30);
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

    @Test
    void aPausedSecondDuringACutHasTheRegionsThatReport() {
        open("", "[data-state=live]");
        long shared = cutLongAgo("");
        tab.await(".regional:has-text('Exact for america, asia, europe') table[data-window='" + shared + "']");
        tab.press("Next second");
        tab.await(".regional:has-text('Exact for america, asia, europe') table[data-window='" + (shared + 1) + "']");
    }

    @Test
    void andItsRowsHaveAPastWhoseGapsFillWhenTheCutHeals() {
        open("", "[data-state=live]");
        run("site.lacksRawRows = true");
        cutLongAgo("&prefix=10.0.0.0/24&past=3600");
        tab.await(".past:has-text('Mean latency'):has(.refusal)");
        run("site.lacksRawRows = false");
        tab.await(".past:has-text('Changes to covering routes'):not(:has(.refusal))");
    }

    /** Opens a link to a second within a cut, on a page that has none of its windows yet. */
    private long cutLongAgo(String fragment) {
        long second = System.currentTimeMillis() / 1000 - 300;
        run("""
                site.queries['anomalies.asia'].rows = [site.anomaly('asia', '10.0.0.0/24', 900)];
                site.queries.anomalies.last = %d;
                location.hash = 'token=staff&at=%d%s';
                """.formatted(second - 60, second, fragment));
        return second;
    }

    @Test
    void theEditorSaysWhatAScriptChanged() {
        open("view=sql", ".editor");
        run("site.effects = {dropped: ['old'], changes: [{table: 'owners', inserted: 2, deleted: 1}]}");
        tab.field("SQL").fill("DROP VIEW old; DELETE FROM owners; INSERT INTO owners VALUES (1), (2)");
        tab.press("Run");
        tab.awaitText("Dropped old. Inserted 2 rows into owners, and deleted 1");
    }

    @Test
    void anAnswerGoesWithItsQuestion() {
        open("view=sql", ".editor");
        tab.field("SQL").fill("SELECT 1");
        tab.press("Run");
        tab.await(".answer:has-text('0 rows')");
        tab.field("SQL").fill("SELECT 2");
        tab.await("main:not(:has(.answer))");
    }

    @Test
    void aPauseInTheFutureSaysSo() {
        open("at=" + (System.currentTimeMillis() / 1000 + 9000), ".remark:has-text('2 h from now')");
    }

    @Test
    void anAnswersExportSaysWhereItEnds() throws IOException {
        open("view=sql", ".editor");
        run("site.answer = {columns: ['n'], types: ['bigint'], rows: [{n: 7}], ends_at: {totals: 0}}");
        tab.field("SQL").fill("SELECT 1");
        tab.press("Run");
        tab.await(".answer:has-text('1 row')");
        assertThat(tab.export("Export CSV")).singleElement().asString().startsWith("7,\"totals is stale");
    }

    private void pauseWithAnOutdatedList() {
        open(TOTALS, ".rows td:text-is('3')");
        tab.press("Pause");
        tab.awaitText("Paused");
        run("site.list = Object.values(site.queries)");
    }
}
