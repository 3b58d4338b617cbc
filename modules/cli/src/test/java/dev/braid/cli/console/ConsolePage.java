package dev.braid.cli.console;

import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.AriaRole;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** A tab with the console in it. It waits for things to happen, and never for them to happen soon. */
final class ConsolePage {
    private static final int PATIENCE_MILLIS = 180_000;

    final Page page;

    /** Exceptions that escaped, breaches of the content security policy, and dialogs that a script opened. */
    final List<String> faults = new ArrayList<>();

    ConsolePage(BrowserContext context, String base, String fragment) {
        page = context.newPage();
        page.setDefaultTimeout(PATIENCE_MILLIS);
        page.onPageError(faults::add);
        page.onConsoleMessage(message -> {
            if (message.text().contains("Content Security Policy")) faults.add(message.text());
        });
        page.onDialog(dialog -> {
            if (!dialog.type().equals("confirm")) faults.add(dialog.message());
            dialog.accept();
        });
        page.navigate(base + "#" + fragment);
    }

    void press(String button) {
        page.getByRole(
                        AriaRole.BUTTON,
                        new Page.GetByRoleOptions().setName(button).setExact(true))
                .click();
    }

    void visit(String view) {
        page.locator(".top nav").getByText(view).click();
    }

    void await(String selector) {
        page.locator(selector).first().waitFor();
    }

    void awaitText(String text) {
        page.getByText(text).first().waitFor();
    }

    Locator field(String label) {
        return page.getByLabel(label, new Page.GetByLabelOptions().setExact(true));
    }

    long shownWindow() {
        return Long.parseLong(page.locator("table[data-window]").getAttribute("data-window"));
    }

    /** Waits until the page shows a window some seconds after the present one. */
    void awaitSecondsAhead(int seconds) {
        long window = System.currentTimeMillis() / 1000 + seconds;
        await("xpath=//table[@data-window >= " + window + "]");
    }

    /** Without the header. */
    List<String> export(String button) throws IOException {
        List<String> lines =
                Files.readAllLines(page.waitForDownload(() -> press(button)).path());
        return lines.subList(1, lines.size());
    }
}
