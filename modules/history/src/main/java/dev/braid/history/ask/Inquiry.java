package dev.braid.history.ask;

import dev.braid.history.job.Answer;
import dev.braid.history.job.Caps;
import dev.braid.history.job.Effort;
import dev.braid.history.job.Job;
import dev.braid.history.job.Outline;
import dev.braid.history.store.Scratch;
import java.io.IOException;
import java.util.List;

/** The steps by which one question is answered. */
record Inquiry(Relations relations, Seat seat, Effort effort, Asker asker, Caps caps) {
    private static final long POLL_MILLIS = 10;

    Answer answer(Job.Text text, Questions.Wanted wanted) throws IOException, InterruptedException {
        relations.requireReady();
        Outline outline = seat.report(new Job.Check(text), Outline.class);
        if (wanted == Questions.Wanted.ROWS) awaitNewest(outline, text.nowMillis());
        // Files are gathered only with an engine in hand, which bounds how many questions hold copies.
        seat.take();
        try (Scratch scratch = relations.archives().newScratch()) {
            List<Job.Relation> read =
                    relations.gather(new Relations.Wish(outline, text.nowMillis(), wanted, asker), scratch, effort);
            return seat.run(
                    new Job.Select(text, scratch.directory() + "/", read, wanted == Questions.Wanted.COLUMNS),
                    effort::reached);
        }
    }

    /** Some console may have shown any window that had ended when the question came. Those that don't come in time are a gap. */
    private void awaitNewest(Outline outline, long nowMillis) throws IOException, InterruptedException {
        long sinceNanos = System.nanoTime();
        while (relations.awaitsWindows(outline, nowMillis, asker, caps.patience())) {
            long waitedMillis = (System.nanoTime() - sinceNanos) / 1_000_000;
            if (waitedMillis > caps.patience().toMillis()) return;
            seat.leave();
            effort.stopIfCancelled();
            Thread.sleep(POLL_MILLIS + waitedMillis / 20);
        }
    }
}
