package dev.braid.results;

import dev.braid.catalog.Query;
import dev.braid.catalog.Timeline;
import dev.braid.cluster.Topology;
import dev.braid.frame.Schema;
import dev.braid.operators.Result;
import dev.braid.operators.ResultMarks;
import dev.braid.operators.TenantLayout;
import dev.braid.platform.Platform;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.FrameEnvelope;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.store.WindowStore;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The windows of one version that this node holds: the newest in memory, and all on disk. */
final class ResultStore {
    private static final int RECENT_WINDOWS = 16;

    private static final int READ_WINDOWS = 64;

    /** A larger window doesn't wait for a quiet time to be written, since every query may have several. */
    private static final int WAITING_BYTES = 32 << 10;

    /** Comes before the number of rows that were cut off, if any were. No JSON starts with it. */
    private static final int MORE_ROWS = 0;

    /** Comes before the layout of a result that has tenants. */
    private static final int TENANTS = 1;

    /** Comes before the marks that a window has from the results that it read, if it has any. */
    private static final int INHERITED = 2;

    /** Comes before the sites that a window leaves out, if its version began without others. */
    private static final int LEFT_OUT = 3;

    /** How many windows one search looks at, which is 16 files. */
    private static final int SEARCH_WINDOWS = 4096;

    final WindowStore store;

    private final List<String> leftOutSites;
    private final ResultMarks ofTables;
    private final long wholeFrom;
    private final long latenessWindows;
    private final Schema columns;
    private final WindowCache recent;

    /** History that found the disk full, on its way to a console. */
    private final WindowCache passing;

    ResultStore(Platform platform, WindowCache.Room room, Query query, Topology topology) {
        recent = new WindowCache(room, RECENT_WINDOWS);
        passing = new WindowCache(room, 2 * READ_WINDOWS);
        store = new WindowStore(platform, directory(query));
        leftOutSites = query.withoutTimeline().leftOutSites();
        ofTables = new ResultMarks(false, query.sitesLackingInTables(topology));
        latenessWindows = query.plan().latenessWindows();
        columns = query.plan().output();
        wholeFrom = query.wholeFromWindow();
    }

    static String directory(Query query) {
        return ResultKeeper.DIRECTORY + "/" + Dataflow.fileName(query);
    }

    /** What is stored, and passed between nodes, for a frame of the final stage. Any thread may call it. */
    static byte[] render(QueryCode code, Query epoch, byte[] frame, InputMarks.Found inherited) {
        FrameEnvelope envelope = FrameEnvelope.decode(frame);
        Result result = Result.of(code.get(), envelope.payload());
        WireWriter out = new WireWriter(result.rowsJson().length + 16)
                .varint(Math.max(envelope.coverage().totalMissing(), inherited.missingSources()));
        if (result.moreRows() > 0) out.u8(MORE_ROWS).varint(result.moreRows());
        if (result.tenants() instanceof TenantLayout layout) out.u8(TENANTS).bytes(layout.bytes());
        if (!epoch.timeline().equals(Timeline.NONE)
                && !epoch.leftOutSites().equals(epoch.timeline().firstLeftOut()))
            out.u8(LEFT_OUT).list(epoch.leftOutSites(), WireWriter::text);
        if (!inherited.marks().equals(ResultMarks.NONE))
            out.u8(INHERITED).bytes(inherited.marks().encode());
        return out.raw(result.rowsJson()).toBytes();
    }

    void addNewest(long window, byte[] stored) {
        recent.add(result(window, stored));
        put(window, stored);
    }

    void addOld(long window, byte[] stored) {
        if (store.full()) passing.add(result(window, stored));
        if (!store.has(window)) put(window, stored);
    }

    private void put(long window, byte[] stored) {
        store.put(window, stored);
        if (stored.length > WAITING_BYTES) store.flush();
    }

    /** Replies with consecutive windows below {@code end}, or with none if the first is not held. */
    void read(long from, long end, Consumer<List<ResultWindow>> reply) {
        List<ResultWindow> found = recent.read(from, end);
        if (found.isEmpty()) found = passing.read(from, end);
        if (!found.isEmpty()) reply.accept(found);
        else readStored(from, end, stored -> reply.accept(decode(from, stored)));
    }

    /** How much {@link #read} would load from the disk now. */
    long bytesToLoad(long from, long end) {
        boolean inMemory = !recent.read(from, from + 1).isEmpty()
                || !passing.read(from, from + 1).isEmpty();
        return inMemory ? 0 : storedBytes(from, end);
    }

    void readStored(long from, long end, Consumer<List<byte[]>> reply) {
        store.read(from, Math.clamp(end - from, 0, READ_WINDOWS), reply);
    }

    /** How much {@link #readStored} would read now. */
    long storedBytes(long from, long end) {
        return store.bytesToRead(from, Math.clamp(end - from, 0, READ_WINDOWS));
    }

    List<ResultWindow> decode(long from, List<byte[]> stored) {
        var results = new ArrayList<ResultWindow>();
        for (byte[] bytes : stored) results.add(result(from + results.size(), bytes));
        return results;
    }

    /** Where a stretch of windows that are all held, or all lacking, ends. It may stop short in a long one. */
    long stretchEnd(boolean held, long from, long end) {
        long last = Math.min(end, from + SEARCH_WINDOWS);
        long window = from;
        while (window < last && store.has(window) == held) window++;
        return window;
    }

    /** Frees the memory of a version that has no more live readers. */
    void rest() {
        recent.clear();
        passing.clear();
        store.rest();
    }

    void close() {
        rest();
        store.close();
    }

    private ResultWindow result(long window, byte[] stored) {
        var in = new WireReader(stored);
        int missingSources = in.bounded(Integer.MAX_VALUE);
        long moreRows = 0;
        if (stored[in.position()] == MORE_ROWS) {
            in.skip(1);
            moreRows = in.varint();
        }
        TenantLayout tenants = null;
        if (stored[in.position()] == TENANTS) {
            in.skip(1);
            tenants = new TenantLayout(in.bytes());
        }
        List<String> leftOut = leftOutSites;
        if (stored[in.position()] == LEFT_OUT) {
            in.skip(1);
            leftOut = in.list(WireReader::text);
        }
        var marks = new ResultMarks(window < wholeFrom, leftOut).and(ofTables);
        if (stored[in.position()] == INHERITED) {
            in.skip(1);
            marks = marks.and(ResultMarks.decode(in.bytes()));
        }
        return new ResultWindow(
                window,
                missingSources,
                marks.leftOutSites(),
                in.raw(in.remaining()),
                moreRows,
                marks.partial(),
                latenessWindows,
                tenants,
                columns);
    }
}
