package dev.braid.ingest.store;

import dev.braid.wire.Digest;

/**
 * Says, in the pages of a late batch's own time, that a {@link Notice} names it. It is all label, so the index alone answers
 * when a batch arrived. It counts only if the seal of its window has the notice.
 */
public record Mention(Digest batch, long noticeId, long window) {
    public static Mention of(Label label) {
        long noticeId = label.marks().awaitedFrom();
        return new Mention(
                new Digest(label.key().high(), label.key().low() ^ noticeId),
                noticeId,
                label.marks().countsFrom());
    }

    /** A mention needs no marks, so they hold its window and its notice. */
    Label label(String stream, long from, long until) {
        return new Label(
                Label.Kind.MENTION,
                new Digest(batch.high(), batch.low() ^ noticeId),
                new SourceId(stream, ""),
                from,
                until,
                false,
                Label.Era.PRESENT,
                null,
                new Marks(window, window, noticeId));
    }
}
