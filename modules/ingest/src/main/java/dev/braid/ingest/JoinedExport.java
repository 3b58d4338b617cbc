package dev.braid.ingest;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** The exports of a site's trios, one after another. */
final class JoinedExport implements ExportOutcome.Pages {
    private final ArrayDeque<ExportOutcome.Pages> parts = new ArrayDeque<>();

    private long sealedBefore = Long.MAX_VALUE;
    private long openFrom = Long.MAX_VALUE;
    private long siteMillis = Long.MAX_VALUE;

    /** The latest start among the parts that lack some of the range, or 0. */
    private long oldestWindow;

    private JoinedExport() {}

    /** Opens every part before it replies, so that one that can't vouch refuses the whole. */
    static void open(List<Consumer<Consumer<ExportOutcome>>> openers, Consumer<ExportOutcome> reply) {
        new JoinedExport().openRest(openers.iterator(), reply);
    }

    @Override
    public void next(Consumer<List<ExportOutcome.SavedBatch>> page, Consumer<String> failed) {
        if (parts.isEmpty()) {
            page.accept(List.of());
            return;
        }
        parts.peek()
                .next(
                        batches -> {
                            if (!batches.isEmpty()) {
                                page.accept(batches);
                                return;
                            }
                            parts.remove();
                            next(page, failed);
                        },
                        failed);
    }

    @Override
    public long sealedBefore() {
        return sealedBefore;
    }

    @Override
    public long openFrom() {
        return openFrom;
    }

    @Override
    public long siteMillis() {
        return siteMillis;
    }

    private void openRest(Iterator<Consumer<Consumer<ExportOutcome>>> openers, Consumer<ExportOutcome> reply) {
        openers.next().accept(outcome -> {
            if (outcome instanceof ExportOutcome.Gone(long oldest)) oldestWindow = Math.max(oldestWindow, oldest);
            else if (outcome instanceof ExportOutcome.Pages pages) {
                parts.add(pages);
                siteMillis = pages.siteMillis();
                sealedBefore = Math.min(sealedBefore, pages.sealedBefore());
                openFrom = Math.min(openFrom, pages.openFrom());
            } else if (oldestWindow == 0) {
                reply.accept(outcome);
                return;
            }
            if (openers.hasNext()) openRest(openers, reply);
            else reply.accept(oldestWindow == 0 ? this : new ExportOutcome.Gone(oldestWindow));
        });
    }
}
