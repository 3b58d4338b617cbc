package dev.braid.ingest;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** The exports of a site's trios, one after another. */
final class JoinedExport implements ExportOutcome.Pages {
    private final ArrayDeque<ExportOutcome.Pages> parts = new ArrayDeque<>();

    private long sealedBefore = Long.MAX_VALUE;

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

    private void openRest(Iterator<Consumer<Consumer<ExportOutcome>>> openers, Consumer<ExportOutcome> reply) {
        openers.next().accept(outcome -> {
            if (!(outcome instanceof ExportOutcome.Pages pages)) {
                reply.accept(outcome);
                return;
            }
            parts.add(pages);
            sealedBefore = Math.min(sealedBefore, pages.sealedBefore());
            if (openers.hasNext()) openRest(openers, reply);
            else reply.accept(this);
        });
    }
}
