package dev.braid.history.ask;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.LeftOutSpan;
import dev.braid.cluster.Site;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Caps;
import dev.braid.history.job.Damaged;
import dev.braid.history.job.Effort;
import dev.braid.history.job.Job;
import dev.braid.history.job.QuestionInputs;
import dev.braid.history.job.Split;
import dev.braid.history.job.Unanswered;
import dev.braid.history.keep.LiveResults;
import dev.braid.history.keep.Past;
import dev.braid.history.link.OnLoop;
import dev.braid.history.sites.Sites;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The steps by which one question is answered. */
record Inquiry(Relations relations, Sites sites, Seat seat, Effort effort, Asker asker, Caps caps) {
    private static final long POLL_MILLIS = 10;

    /** Of the progress of a question that reads raw rows. */
    private static final double SHARE_OF_SITES = 0.9;

    /** A full disk has many ways to fail a question: no directory can be made, no engine unpacked, or no result saved. */
    Answer answerOrRefer(Referrals.Request request, Referrals referrals) throws IOException, InterruptedException {
        Unanswered own;
        try {
            return answer(request.text(), request.wanted());
        } catch (Unanswered refusal) {
            boolean mayLackRoom =
                    refusal.why().status == 503 && !relations.archives().hasRoom();
            if (refusal.why() != Unanswered.Cause.NO_ROOM && !mayLackRoom) throw refusal;
            own = refusal;
        } catch (OnLoop.BusyException e) {
            throw e;
        } catch (IOException e) {
            own = new Unanswered(
                    Unanswered.Cause.UNAVAILABLE, "this node can't use its disk" + (asker.isTenant() ? "" : ": " + e));
        }
        seat.leave();
        return referrals.refer(request, relations.live().view(_ -> false).peers(), own, effort);
    }

    /** A name or a column is unknown only if the newest catalog lacks it. */
    Answer answer(Job.Text asked, Questions.Wanted wanted) throws IOException, InterruptedException {
        long version = relations.requireReady().version();
        QuestionInputs outline = seat.report(new Job.Check(asked), QuestionInputs.class);
        try {
            return answerByOwnCatalog(asked, outline, wanted);
        } catch (Unanswered refusal) {
            String unknown = switch (refusal.why()) {
                case UNKNOWN_NAME, NOT_VISIBLE -> "name";
                case BAD_SQL -> "column";
                default -> throw refusal;
            };
            if (outline.reads().isEmpty()) throw refusal;
            seat.leave();
            if (!sites.areAllKnown())
                throw new Unanswered(
                        Unanswered.Cause.UNAVAILABLE,
                        "this node can't reach most of the catalog's members, so it may not know every " + unknown
                                + ": " + refusal.reason());
            if (relations.requireReady().version() == version) throw refusal;
            return answerByOwnCatalog(asked, outline, wanted);
        }
    }

    private Answer answerByOwnCatalog(Job.Text asked, QuestionInputs outline, Questions.Wanted wanted)
            throws IOException, InterruptedException {
        var wish = new Relations.Wish(outline, asked.nowMillis(), wanted, asker);
        LiveResults.View before = wanted == Questions.Wanted.ROWS ? awaitNewest(wish) : relations.look(wish);
        List<Past> read = wanted == Questions.Wanted.ROWS ? Relations.queriesIn(before) : List.of();
        List<Job.LeftOut> leftOut = Relations.leftOutIn(before);
        boolean readsRawRows = readsRawRows(wish, Relations.requireReady(before));
        Answer answer = answer(new Job.Text(asked.sql(), asked.nowMillis(), leftOut), wish, readsRawRows);
        seat.leave();
        List<Job.LeftOut> afterwards = Relations.leftOutIn(relations.look(wish));
        if (!afterwards.equals(leftOut) && readsRawRows)
            throw new Unanswered(Unanswered.Cause.UNAVAILABLE, "a site was suspended or resumed meanwhile; ask again");
        if (!read.stream()
                .allMatch(past -> past.isLive() || answer.remarks().stale().containsKey(past.name())))
            requireUnchanged(read, wish);
        return answer.leavingOut(sitesIn(afterwards, outline, answer));
    }

    /** A query's past goes with it, and is no longer its tenants' once their column has changed. */
    private void requireUnchanged(List<Past> read, Relations.Wish wish) throws IOException, InterruptedException {
        if (!sites.areAllKnown())
            throw new Unanswered(
                    Unanswered.Cause.UNAVAILABLE,
                    "this node gets no new windows of the query, and can't reach most of the catalog's members, so it may have been dropped; ask at another");
        if (!newestOf(Relations.queriesIn(relations.look(wish))).equals(newestOf(read)))
            throw new Unanswered(Unanswered.Cause.UNAVAILABLE, "a query was dropped or replaced meanwhile; ask again");
    }

    private static List<Long> newestOf(List<Past> queries) {
        return queries.stream().map(past -> past.newest().id()).sorted().toList();
    }

    private static List<String> sitesIn(List<Job.LeftOut> leftOut, QuestionInputs outline, Answer answer) {
        var names = new TreeSet<>(answer.remarks().leftOutSites());
        for (Job.LeftOut query : leftOut)
            for (LeftOutSpan span : query.spans())
                if (outline.find(query.query()) instanceof QuestionInputs.Read read
                        && read.byWindowTime().overlaps(new Span(span.firstWindow(), span.endWindow())))
                    names.add(span.site());
        return List.copyOf(names);
    }

    private boolean readsRawRows(Relations.Wish wish, Catalog catalog) {
        return wish.wanted() == Questions.Wanted.ROWS
                && !asker.isTenant()
                && catalog.streams().stream().anyMatch(stream -> wish.outline().find(stream.name()) != null);
    }

    private Answer answer(Job.Text text, Relations.Wish wish, boolean readsRawRows)
            throws IOException, InterruptedException {
        QuestionInputs outline = wish.outline();
        if (readsRawRows) seat.leave();
        boolean knowsAllSites = readsRawRows && sites.areAllKnown();
        Catalog catalog = readsRawRows ? relations.requireReady() : null;
        // Files are gathered only with an engine in hand, which bounds how many questions hold copies.
        seat.take();
        try (Scratch scratch = relations.archives().newScratch()) {
            String directory = scratch.directory() + "/";
            Split split = null;
            List<List<String>> partFiles = List.of();
            if (catalog != null) {
                var columns = new Relations.Wish(outline, text.nowMillis(), Questions.Wanted.COLUMNS, asker);
                split = Damaged.avoiding(relations.archives(), () -> {
                    try (Scratch files = scratch.inner(0)) {
                        List<Job.Relation> empty = relations.gather(columns, files, effort);
                        return seat.report(new Job.Divide(text, directory, empty, placesIn(catalog)), Split.class);
                    }
                });
                seat.leave();
                if (!knowsAllSites) requireAllNamed(split, catalog);
                partFiles = fromSites(split, text, catalog, scratch);
                seat.take();
            }
            return select(wish, text, split, partFiles, scratch);
        }
    }

    /** What a question leaves unnamed may have been added to the catalog meanwhile. */
    private void requireAllNamed(Split split, Catalog catalog) {
        String doubt = "this node can't reach most of the catalog's members " + catalog.members()
                + ", so it may not know every ";
        if (!split.parts().stream().allMatch(Split.Part::namesItsSites))
            throw new Unanswered(
                    Unanswered.Cause.LACKS_A_SPAN,
                    doubt + "site. Name the sites to ask about, as in: site IN ('"
                            + catalog.topology().siteOf(relations.live().self()).name() + "')");
        if (!split.parts().stream().allMatch(Split.Part::namesItsColumns))
            throw new Unanswered(
                    Unanswered.Cause.LACKS_A_SPAN, doubt + "column. Name the stream's columns in place of *");
    }

    private Answer select(
            Relations.Wish wish, Job.Text text, @Nullable Split split, List<List<String>> partFiles, Scratch scratch)
            throws IOException, InterruptedException {
        double before = effort.progress();
        boolean describeOnly = wish.wanted() == Questions.Wanted.COLUMNS;
        return Damaged.avoiding(relations.archives(), () -> {
            try (Scratch files = scratch.inner(1)) {
                List<Job.Relation> read = relations.gather(wish, files, effort);
                return seat.run(
                        new Job.Select(text, scratch.directory() + "/", read, describeOnly, split, partFiles),
                        share -> effort.reached(before + (1 - before) * share));
            }
        });
    }

    private List<List<String>> fromSites(Split split, Job.Text text, Catalog catalog, Scratch scratch)
            throws IOException, InterruptedException {
        return effort.await(
                () -> sites.gather(split, text, catalog, scratch, share -> effort.reached(SHARE_OF_SITES * share)));
    }

    private static List<Job.Place> placesIn(Catalog catalog) {

        var places = new ArrayList<Job.Place>();
        for (Site site : catalog.topology().sites())
            for (String stream : site.streams()) places.add(new Job.Place(stream, site.name(), site.region()));
        return places;
    }

    /** Some console may have shown any window that had ended when the question came. Those that don't come in time are a gap. */
    private LiveResults.View awaitNewest(Relations.Wish wish) throws IOException, InterruptedException {
        long sinceNanos = System.nanoTime(), waitedMillis = 0;
        while (true) {
            LiveResults.View view = relations.look(wish);
            if (waitedMillis > caps.patience().toMillis()
                    || !Relations.awaitsWindows(view, wish, waitedMillis, caps.patience())) return view;
            seat.leave();
            effort.stopIfCancelled();
            Thread.sleep(POLL_MILLIS + waitedMillis / 20);
            waitedMillis = (System.nanoTime() - sinceNanos) / 1_000_000;
        }
    }
}
