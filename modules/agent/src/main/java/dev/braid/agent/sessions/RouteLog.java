package dev.braid.agent.sessions;

import dev.braid.agent.files.CheckedEntries;
import dev.braid.client.Directories;
import dev.braid.frame.Net;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * A {@link RouteTable} that outlives its process. A route withdrawn twice does a table no harm, and one never withdrawn
 * stays in it for good. So an announcement is logged before its row is sent, and a withdrawal only once its row is saved.
 */
public final class RouteLog implements SessionRoutes, AutoCloseable {
    /** Far more than a row's stamp is ahead of the clock. */
    private static final long STAMPING_NANOS = 2_000_000_000L;

    /** The file is rewritten when it has doubled, and grown by at least this. */
    static final long SLACK_BYTES = 1 << 20;

    /** Stored by ordinal. Peers are numbered in the order of their entries. */
    private enum Entry {
        PEER,
        /** Up to release 0.7, with a bit for each session and no times. */
        ANNOUNCED_UNTIMED,
        WITHDRAWN,
        ANNOUNCED
    }

    private record Withdrawal(String peer, BgpRoute route) {}

    private final Path file;

    /** Exists from when a run begins to follow a live input until a recording has been read to its end. */
    private final Path following;

    private final LongSupplier nanoTime;

    /** What the file says. */
    private final RouteTable table = new RouteTable();

    /** Those still in {@link #table}, each with its time, oldest first. */
    private final Map<Withdrawal, Long> unlogged = new LinkedHashMap<>();

    private FileOutputStream raw;
    private BufferedOutputStream out;
    private long bytes;
    private long rewrittenBytes;
    private long syncedBytes;
    private volatile boolean hasUnsyncedRoutes;

    /**
     * The caller must be the file's only user.
     *
     * @param ofRelease07 the time to give the routes that it logged with none, or a negative one
     */
    public RouteLog(Path file, long ofRelease07, LongSupplier nanoTime) throws IOException {
        this.file = file;
        following = Path.of(file + ".following");
        this.nanoTime = nanoTime;
        if (Files.exists(file))
            CheckedEntries.read(file, entry -> apply(new WireReader(entry), ofRelease07 < 0 ? UNTIMED : ofRelease07));
        raw = rewrite();
        out = new BufferedOutputStream(raw);
    }

    @Override
    public synchronized void add(String peer, BgpRoute route, long millis) throws IOException {
        unlogged.remove(new Withdrawal(peer, route));
        if (table.timeOf(peer, route) >= millis) return;
        int known = table.peers.size();
        table.add(peer, route, millis);
        if (table.peers.size() > known) write(out, peerEntry(peer));
        write(out, announcedEntry(route, RouteTable.announcement(table.number(peer), millis)));
        hasUnsyncedRoutes = true;
    }

    @Override
    public synchronized void remove(String peer, BgpRoute route, long millis) {
        if (table.isWithdrawnBy(peer, route, millis))
            unlogged.putIfAbsent(new Withdrawal(peer, route), nanoTime.getAsLong());
    }

    @Override
    public synchronized long timeOf(String peer, BgpRoute route) {
        return unlogged.containsKey(new Withdrawal(peer, route)) ? NEVER : table.timeOf(peer, route);
    }

    @Override
    public synchronized List<BgpRoute> of(String peer) {
        return table.of(peer).stream()
                .filter(route -> !unlogged.containsKey(new Withdrawal(peer, route)))
                .toList();
    }

    @Override
    public synchronized List<String> peers() {
        return table.peers();
    }

    /** Whether a run stopped while its input went on, so that any route's withdrawal may have been missed. */
    public boolean missedNews() {
        return Files.exists(following);
    }

    public void inputBegins() throws IOException {
        Files.write(following, new byte[0]);
        syncNames();
    }

    /** For when the input has ended by itself, and all its rows are saved or spooled. */
    public void inputEnded() throws IOException {
        if (Files.deleteIfExists(following)) syncNames();
    }

    /** Comes before the rows of new announcements are sent. Without any, it doesn't wait for a rewrite. */
    public void syncRoutes() throws IOException {
        if (hasUnsyncedRoutes) sync();
    }

    private synchronized void sync() throws IOException {
        out.flush();
        if (bytes > syncedBytes) raw.getFD().sync();
        syncedBytes = bytes;
        hasUnsyncedRoutes = false;
    }

    private void syncNames() throws IOException {
        Directories.syncNames(file.resolveSibling("."));
    }

    /** Logs the withdrawals whose rows are saved, given how far the receipts lag behind the present, and syncs. */
    public synchronized void flush(Duration lag) throws IOException {
        flushOlderThan(lag.toNanos() + STAMPING_NANOS);
    }

    /** For when every row is saved. */
    public synchronized void flushAll() throws IOException {
        flushOlderThan(0);
    }

    @Override
    public synchronized void close() throws IOException {
        try (var _ = raw) {
            sync();
        }
    }

    private void flushOlderThan(long ageNanos) throws IOException {
        long now = nanoTime.getAsLong();
        for (var oldest = unlogged.entrySet().iterator(); oldest.hasNext(); oldest.remove()) {
            Map.Entry<Withdrawal, Long> next = oldest.next();
            if (now - next.getValue() < ageNanos) break;
            table.remove(next.getKey().peer(), next.getKey().route(), UNTIMED);
            logWithdrawal(next.getKey());
        }
        sync();
        if (bytes > 2 * rewrittenBytes + SLACK_BYTES) {
            out.close();
            raw = rewrite();
            out = new BufferedOutputStream(raw);
        }
    }

    private void logWithdrawal(Withdrawal withdrawal) throws IOException {
        var session = new BitSet();
        session.set(table.number(withdrawal.peer()));
        write(
                out,
                routeEntry(Entry.WITHDRAWN, withdrawal.route())
                        .bytes(session.toByteArray())
                        .toBytes());
    }

    private FileOutputStream rewrite() throws IOException {
        Path draft = Path.of(file + ".new");
        bytes = 0;
        try (var written = new FileOutputStream(draft.toFile())) {
            var buffered = new BufferedOutputStream(written);
            for (String peer : table.peers) write(buffered, peerEntry(peer));
            for (var each : table.announcers.entrySet())
                write(buffered, announcedEntry(each.getKey(), each.getValue()));
            buffered.flush();
            written.getFD().sync();
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        syncNames();
        rewrittenBytes = syncedBytes = bytes;
        return new FileOutputStream(file.toFile(), true);
    }

    private static byte[] peerEntry(String peer) {
        return new WireWriter().u8(Entry.PEER.ordinal()).text(peer).toBytes();
    }

    private static byte[] announcedEntry(BgpRoute route, long... announcements) {
        WireWriter entry = routeEntry(Entry.ANNOUNCED, route);
        for (long announcement : announcements) entry.i64(announcement);
        return entry.toBytes();
    }

    private static WireWriter routeEntry(Entry entry, BgpRoute route) {
        Net prefix = route.prefix();
        return new WireWriter()
                .u8(entry.ordinal())
                .i64(prefix.high())
                .varint(prefix.low())
                .varint(prefix.shape())
                .text(route.pathId());
    }

    private void write(OutputStream to, byte[] entry) throws IOException {
        bytes += CheckedEntries.write(entry, to);
    }

    private void apply(WireReader in, long ofRelease07) {
        Entry entry = in.oneOf(Entry.values());
        if (entry == Entry.PEER) {
            table.number(in.text());
            return;
        }
        var route = new BgpRoute(new Net(in.i64(), in.varint(), (int) in.varint()), in.text());
        if (entry == Entry.ANNOUNCED) {
            while (in.remaining() > 0) {
                long announcement = in.i64();
                table.add(
                        table.peers.get(RouteTable.sessionOf(announcement)), route, RouteTable.millisOf(announcement));
            }
            return;
        }
        for (int session : BitSet.valueOf(in.bytes()).stream().toArray())
            if (entry == Entry.ANNOUNCED_UNTIMED) table.add(table.peers.get(session), route, ofRelease07);
            else table.remove(table.peers.get(session), route, UNTIMED);
    }
}
