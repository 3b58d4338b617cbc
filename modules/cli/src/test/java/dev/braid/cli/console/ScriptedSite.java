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
import org.junit.jupiter.api.Timeout;

/** A real browser, whose gateways are those of {@code scripted-site.js}. */
@Timeout(300)
abstract class ScriptedSite {
    private static Playwright playwright;
    private static Browser browser;

    ConsolePage tab;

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

    void run(String script) {
        tab.page.evaluate("async () => {" + script + "}");
    }

    void open(String fragment, String awaited) {
        BrowserContext context = browser.newContext();
        context.addInitScript(new String(resource("scripted-site.js"), StandardCharsets.UTF_8));
        context.route("**", ScriptedSite::serveFile);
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
        try (InputStream in = Objects.requireNonNull(ScriptedSite.class.getResourceAsStream(name), name)) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
