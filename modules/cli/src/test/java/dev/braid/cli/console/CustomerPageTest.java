package dev.braid.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A customer's page, while others use the same browser or change the same rules. */
class CustomerPageTest extends ScriptedSite {
    private static final String AURORA = ".alerts:has-text('alert of aurora')";
    private static final String BOREALIS = ".alerts:has-text('alert of borealis')";

    @Test
    void aTabStartsAfreshWhenAnotherSignsInAsSomeoneElse() {
        open("token=aurora&search=aurora", AURORA);
        new ConsolePage(tab.page.context(), "http://first.test/index.html", "token=borealis").await(BOREALIS);
        tab.await(".top:has-text('borealis')");
        assertThat(tab.page.content() + tab.page.url()).doesNotContain("aurora");
        tab.await(BOREALIS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nothingOfOneCustomerIsLeftForTheNext(boolean expires) {
        typeEverywhere();
        if (expires) expire();
        else tab.press("Sign out");
        signIn("borealis");
        assertThat(tab.page.url()).doesNotContain("secret");
        tab.await(BOREALIS);
        assertThat(tab.page.locator(".rule-form").count()).isZero();
        tab.page.goBack();
        tab.page.waitForURL(url -> !url.contains("secret"));
        tab.visit("SQL");
        assertThat(tab.field("SQL").inputValue()).doesNotContain("secret");
    }

    @Test
    void theSameCustomerFindsItsDraftAfterAnExpiry() {
        typeEverywhere();
        expire();
        signIn("aurora");
        assertThat(tab.field("SQL").inputValue()).isEqualTo("SELECT 'secret'");
    }

    @Test
    void aWrongTokenCostsNoOtherTabItsWorkAndNamesTheLoginThatRemains() {
        typeEverywhere();
        var other = new ConsolePage(tab.page.context(), "http://first.test/index.html", "token=wrong");
        other.awaitText("Wrong token");
        other.awaitText("still signed in as aurora");
        tab.page.reload();
        assertThat(tab.field("SQL").inputValue()).isEqualTo("SELECT 'secret'");
        other.press("Sign out");
        tab.await(".sign-in");
        tab.page.reload();
        tab.await(".sign-in, .top");
        assertThat(tab.page.locator(".top").count()).isZero();
    }

    @Test
    void thatTabNamesNobodyOnceTheLoginHasEnded() {
        typeEverywhere();
        var other = new ConsolePage(tab.page.context(), "http://first.test/index.html", "token=wrong");
        other.awaitText("still signed in as aurora");
        tab.press("Sign out");
        other.await(".sign-in:not(:has-text('aurora'))");
    }

    @Test
    void mutingUndoesNoEditAndNoDeletion() {
        openWithRules("edited", "deleted");
        run("site.put({name: 'edited', threshold: 20})");
        press("edited", "Mute 1 h");
        tab.await(".rules tr:has-text('Loss over 20%'):has-text('Muted until')");
        // In one step, or the page's own poll might take the button away.
        run("site.remove('deleted'); document.querySelector('.rules tbody button').click()");
        tab.await(".rules:not(:has(td:text-is('deleted')))");
        assertThat(saved("name")).isEqualTo("edited");
    }

    @Test
    void norAnEditThatComesBetweenItsReadingAndItsWriting() {
        openWithRules("edge");
        run("""
    const send = window.fetch;
    void (window.fetch = (url, options) => {
      if (options?.method === 'POST' && String(url).includes('tables/rules/')) site.put({name: 'edge', threshold: 20});
      return send(url, options);
    })""");
        press("edge", "Mute 1 h");
        tab.await(".rules tr:has-text('Muted until')");
        assertThat(saved("threshold")).as("the edit after the reading").isEqualTo("20");
    }

    @Test
    void savingKeepsAnothersMuteAndUndoesNoEdit() {
        openWithRules("edge");
        press("edge", "Edit");
        tab.field("Percent lost").fill("7");
        run("site.put({name: 'edge', muted_until: 4e12})");
        tab.press("Save");
        tab.await(".rules:not(:has(form)) tr:has-text('Loss over 7%'):has-text('Muted until')");
        press("edge", "Edit");
        tab.field("Percent lost").fill("8");
        run("site.put({name: 'edge', threshold: 20})");
        tab.press("Save");
        tab.await(".rule-form:has-text('has been changed elsewhere')");
        assertThat(saved("threshold")).isEqualTo("20");
    }

    @Test
    void aNewRuleShowsAmongHundreds() {
        openWithRules(IntStream.range(0, 120).mapToObj(number -> "a" + number).toArray(String[]::new));
        tab.press("New rule");
        tab.field("Name").fill("zenith");
        tab.field("Prefix").fill("10.0.1.0/24");
        tab.field("Percent lost").fill("7");
        tab.press("Save");
        tab.awaitText("Saved zenith");
        assertThat(tab.page.locator(".rules td.name").first().innerText()).isEqualTo("zenith");
    }

    @Test
    void aNewRuleNeedsANameOfItsOwnAndRegionsThatExist() {
        open("token=aurora", AURORA);
        tab.press("New rule");
        tab.field("Name").fill("  ");
        tab.field("Prefix").fill("10.0.1.0/24");
        tab.field("Percent lost").fill("7");
        tab.field("Regions, at least").fill("50");
        tab.press("Save");
        tab.awaitText("Give it a name");
        tab.field("Name").fill("edge");
        tab.press("Save");
        tab.awaitText("It asks for 50 regions of 3");
        tab.field("Regions, at least").fill("3");
        run("site.put({name: 'edge'})");
        tab.press("Save");
        tab.awaitText("You already have a rule named edge");
        assertThat(saved("threshold")).isEqualTo("5");
    }

    @Test
    void aFormSavesWhatItShowsAfterAnotherView() {
        openWithRules("edge");
        press("edge", "Edit");
        tab.field("Prefix").fill("10.0.9.0/24");
        tab.field("Condition").selectOption("latency");
        tab.visit("SQL");
        tab.await(".editor");
        tab.visit("Alerts");
        assertThat(tab.field("Prefix").inputValue()).isEqualTo("10.0.9.0/24");
        assertThat(tab.field("Condition").inputValue()).isEqualTo("latency");
        tab.press("Save");
        tab.await(".rules tr:has-text('10.0.9.0/24'):has-text('Latency over 5 ms')");
    }

    @Test
    void aStaleAlertSaysSoAndAges() {
        open("token=aurora", ".alerts .critical");
        run("site.stall('customer_alerts')");
        tab.await(".alerts tr:has(.chip:text-is('stale')):has-text('s ago'):not(:has(.critical))");
    }

    @Test
    void anAddressFindsThePrefixesAroundIt() {
        open("token=aurora&search=10.0.0.77", AURORA);
        tab.await(".holdings .chip");
    }

    private void typeEverywhere() {
        open("token=aurora", AURORA);
        tab.press("New rule");
        tab.field("Name").fill("secret");
        tab.field("Search").fill("secret");
        tab.visit("SQL");
        tab.field("SQL").fill("SELECT 'secret'");
    }

    private void expire() {
        run("site.expire()");
        tab.page.reload();
    }

    private void signIn(String token) {
        tab.field("Token").fill(token);
        tab.press("Sign in");
        tab.await(".top:has-text('" + token + "')");
    }

    private void openWithRules(String... names) {
        open("token=aurora", AURORA);
        for (String name : names) run("site.put({name: '" + name + "'})");
        tab.page.reload();
        tab.await(".rules td.name");
    }

    private void press(String rule, String button) {
        tab.page
                .locator(".rules tr:has(td:text-is('" + rule + "')) button:text-is('" + button + "')")
                .click();
    }

    private Object saved(String column) {
        return tab.page.evaluate("site.rules().map((rule) => rule." + column + ").join()");
    }
}
