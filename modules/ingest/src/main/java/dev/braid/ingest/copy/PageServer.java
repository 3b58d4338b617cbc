package dev.braid.ingest.copy;

import dev.braid.ingest.store.BatchPiece;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.OldPages;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers a peer that compares its pages with this member's, or pulls records from one. The oldest window that is kept here
 * follows every reply, or what has been dropped would pass for never having been saved.
 */
public final class PageServer {
    /** The most pages that one comparison names, each way. */
    static final int MAX_PAGES = 512;

    private static final int REPLY_BYTES = 512 << 10, MAX_KEYS = REPLY_BYTES / 16;

    private final Loop loop;
    private final Store store;

    public PageServer(Loop loop, Store store) {
        this.loop = loop;
        this.store = store;
    }

    /** Lists the pages of a range that hold something here, and whose sums the peer didn't give. */
    public WireWriter compare(WireReader in, boolean whole) {
        long first = in.varint();
        long last = in.varint();
        var theirs = new HashMap<Long, Long>();
        for (int left = in.bounded(MAX_PAGES); left > 0; left--) theirs.put(first + in.varint(), in.i64());
        var differing = new ArrayList<Long>();
        for (long page = store.nextPage(first);
                page <= last && page != Long.MAX_VALUE;
                page = store.nextPage(page + 1)) {
            if (store.keySum(page) != theirs.getOrDefault(page, 0L)) differing.add(page);
            if (differing.size() == MAX_PAGES) last = page;
        }
        return withOldestKept(new WireWriter().bool(whole).varint(last).list(differing, WireWriter::varint));
    }

    /**
     * Lists the keys in those slices of a page whose sums differ from the peer's, in the order of the log. The reply ends
     * with the number of entries to skip next time, or 0 at the page's end.
     */
    public void list(WireReader in, Consumer<WireWriter> reply) {
        long page = in.varint();
        long skip = in.varint();
        var theirs = new long[Page.SLICES];
        Arrays.setAll(theirs, _ -> in.i64());
        store.oldPages().withWhole(page, OldPages.FOR_SAVING, () -> reply.accept(list(page, skip, theirs)));
    }

    private WireWriter list(long page, long skip, long[] theirs) {
        long[] sums = store.sliceSums(page);
        var differs = new boolean[Page.SLICES];
        for (int slice = 0; slice < differs.length; slice++) differs[slice] = theirs[slice] != sums[slice];
        var keys = new ArrayList<Digest>();
        long passed = 0;
        for (Entry entry : store.entries(page)) {
            if (keys.size() == MAX_KEYS)
                return withOldestKept(
                        new WireWriter().list(keys, WireWriter::digest).varint(passed));
            Label label = entry.label();
            if (passed++ >= skip && label.kind() != Label.Kind.VOTE && differs[Page.slice(page, label)])
                keys.add(label.key());
        }
        return withOldestKept(new WireWriter().list(keys, WireWriter::digest).varint(0));
    }

    /** Sends those of the named records of a page that are here. The reply ends with how many of the names it covers, and this node's load. */
    public void pull(WireReader in, Consumer<WireWriter> reply) {
        long window = in.varint() * Page.WINDOWS;
        List<Digest> keys = in.list(WireReader::digest);
        store.oldPages().withWhole(Page.of(window), OldPages.FOR_SAVING, () -> pull(window, keys, reply));
    }

    private void pull(long window, List<Digest> keys, Consumer<WireWriter> reply) {
        var entries = new ArrayList<Entry>();
        for (Digest key : keys) {
            Entry entry = store.find(window, key);
            if (entry != null) entries.add(entry);
        }
        Runnable unpin = store.oldPages().pin(Page.of(window));
        store.preload(entries, REPLY_BYTES, Loop.Priority.INGEST, () -> {
            unpin.run();
            reply.accept(records(window, keys));
        });
    }

    /** Sends a piece of the large batch that the request goes on to name, if it is intact. */
    public void piece(BatchPiece piece, WireReader in, Consumer<WireWriter> reply) {
        store.readPiece(
                in.varint(),
                in.digest(),
                piece,
                bytes -> reply.accept(
                        bytes == null
                                ? new WireWriter().bool(false)
                                : new WireWriter(1 + bytes.length).bool(true).raw(bytes)));
    }

    private WireWriter records(long window, List<Digest> keys) {
        var out = new WireWriter();
        int covered = 0;
        for (long bytes = 0; covered < keys.size() && Math.max(bytes, out.size()) < REPLY_BYTES; ) {
            Entry entry = store.find(window, keys.get(covered++));
            Content content = entry == null || entry.label().kind() == Label.Kind.VOTE ? null : store.content(entry);
            if (entry == null || content == null) continue;
            entry.label().write(out.bool(true));
            content.write(out);
            bytes += content.size();
        }
        return withOldestKept(out.bool(false).varint(covered).varint(Math.clamp((long) (100 * loop.load()), 0, 100)));
    }

    private WireWriter withOldestKept(WireWriter reply) {
        return reply.varint(store.progress().oldestKept());
    }
}
