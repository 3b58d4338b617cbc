#!/usr/bin/env python3
"""Adds time stamps to a scratch copy of the sources, which is the current directory. Nodes print them to their logs."""
import glob
import sys

TRACE = '''package dev.braid.wire;

import java.nio.file.*;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;

public final class Trace {
    private record Event(Instant at, String kind, Object what, long window, Object more) {}

    private static final Queue<Event> EVENTS = new ConcurrentLinkedQueue<>();
    private static final Map<List<Object>, Event> LAST = new ConcurrentHashMap<>();
    private static final Set<List<Object>> TOLD = ConcurrentHashMap.newKeySet();
    public static final Map<Object, AtomicLong> COUNTS = new ConcurrentHashMap<>();
    private static final Map<Object, Long> PRINTED = new HashMap<>();

    static {
        at("pid", "", 0, ProcessHandle.current().pid());
        Thread.ofPlatform().daemon().name("trace").start(Trace::print);
    }

    public static void at(String kind, Object what, long window, Object more) {
        EVENTS.add(new Event(Instant.now(), kind, what, window, more));
    }

    /** For what happens many times a window: only the last, with their count. */
    public static void last(String kind, Object what, long window) {
        LAST.compute(List.of(kind, what, window),
                (_, old) -> new Event(Instant.now(), kind, what, window, old == null ? 1 : (int) old.more + 1));
    }

    public static void once(String kind, Object what, Object more) {
        if (TOLD.add(List.of(kind, what, more))) at(kind, what, 0, more);
    }

    public static void count(Object what) {
        COUNTS.computeIfAbsent(what, _ -> new AtomicLong()).incrementAndGet();
    }

    private static void printCounts(StringBuilder out) {
        out.append("\\nCOUNT ").append(System.currentTimeMillis() / 1000);
        COUNTS.forEach((what, total) -> printChange(out, what, total.get()));
        for (var pool : java.lang.management.ManagementFactory.getMemoryPoolMXBeans())
            if (pool.getName().endsWith("Old Gen")) out.append(" old-heap-MiB=").append(pool.getUsage().getUsed() >> 20);
        try {
            var lines = Files.readAllLines(Path.of("/proc/net/snmp"));
            for (int i = 0; i < lines.size(); i += 2) {
                String[] names = lines.get(i).split(" "), totals = lines.get(i + 1).split(" ");
                if (names[0].equals("Tcp:") || names[0].equals("Udp:"))
                    for (int k = 1; k < names.length; k++) printChange(out, names[0] + names[k], Long.parseLong(totals[k]));
            }
            String[] ticks = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +");
            String[] uses = {"", "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"};
            for (int k = 1; k < uses.length; k++) printChange(out, "cpu:" + uses[k], Long.parseLong(ticks[k]));
        } catch (java.io.IOException e) {
            throw new java.io.UncheckedIOException(e);
        }
    }

    private static void printChange(StringBuilder out, Object what, long total) {
        long change = total - Objects.requireNonNullElse(PRINTED.put(what, total), 0L);
        if (change != 0) out.append(' ').append(what instanceof Enum<?> kind ? kind.getClass().getSimpleName() + ":" : "")
                .append(what).append('=').append(change);
    }

    /** Prints at the end of each second, when the fewest windows are under way. */
    private static void print() {
        while (true) {
            java.util.concurrent.locks.LockSupport.parkNanos((1000 - (System.currentTimeMillis() + 30) % 1000) * 1_000_000);
            for (var key : LAST.keySet()) EVENTS.add(LAST.remove(key));
            var out = new StringBuilder();
            for (Event e; (e = EVENTS.poll()) != null; )
                out.append("\\nTRACE|").append(e.at.toEpochMilli()).append('|')
                        .append(e.kind).append('|').append(e.what).append('|').append(e.window).append('|').append(e.more);
            printCounts(out);
            System.out.println(out);
        }
    }
}
'''


def edit(file, old, new):
    path, = glob.glob(f'modules/*/src/main/java/dev/braid/{file}.java')
    text = open(path).read()
    if old not in text:
        sys.exit(f'{file} no longer has: {old}')
    open(path, 'w').write(text.replace(old, new, 1))


def stamp(file, before, code):
    edit(file, before, code.replace('Trace.', 'dev.braid.wire.Trace.') + ' ' + before)


open('modules/wire/src/main/java/dev/braid/wire/Trace.java', 'w').write(TRACE)
stamp('replica/flow/SharedStreams', 'limited.release();',
      'for (var q : changed.catalog().queriesAndJobs()) { Trace.once("query", q.name(), q.id());'
      ' if (changed.catalog().jobServing(q.id()) instanceof SharedJob job) Trace.once("query", q.name(), job.id()); }')
stamp('ingest/copy/Admission', 'Entry entry = store.add(own, content);',
      'if (held == null && batch.lastWindow() >= ledger.sealedBefore()) Trace.last("batch", "", batch.lastWindow());')
stamp('ingest/serve/SealedWindows', 'announcedBefore = ledger.sealedBefore();',
      'for (long w = Math.max(announcedBefore, ledger.sealedBefore() - 99); announcedBefore > 0 && w < ledger.sealedBefore(); w++)'
      ' Trace.at("seal", "", w, ledger.seal(w) instanceof Seal seal ? seal.missing().size() : 0);')
stamp('node/shell/DataDirectory', 'return System.nanoTime() - start;', 'Trace.at("sync", "", 0, (System.nanoTime() - start) / 100_000);')
stamp('overlay/stream/Publication', 'entry.frame = frame;', 'Trace.at("offer", key.name(), window, bytes.length);')
stamp('overlay/stream/RacingSubscription', 'private long cursor;', 'private final java.util.Map<Long, String> lastSender = new java.util.HashMap<>();')
stamp('overlay/stream/RacingSubscription', 'racer.showed(window,', 'if (window >= cursor) lastSender.put(window, racer.sender.name());')
stamp('overlay/stream/RacingSubscription', 'advanceTo(cursor + 1);', 'Trace.at("deliver", key.name(), cursor, lastSender.remove(cursor));')
stamp('gateway/EventStreams', '(late ? windowsLate : windowsOnTime).add(1);', 'Trace.last("write", query, held.window());')

edit('gateway/metrics/NodeMetrics', '_ -> new Total());',
     '_ -> { var total = new Total(); dev.braid.wire.Trace.COUNTS.put(name.substring(6) + ":" + String.join(":", labels), total.value); return total; });')
stamp('gateway/BatchEndpoint', 'if (exchange.request().isHeadsUp) headsUps', 'Trace.count(exchange.request().isHeadsUp ? "heads-ups" : "batches");')
stamp('gateway/http/HttpServer', 'acceptedInPass++;', 'Trace.count("accepted");')
stamp('ingest/link/TrioPeer', 'outbox.demandsAnswer |= item.demandsAnswer;', 'Trace.count(item);')
stamp('ingest/transport/MessageStream', 'connection.send(record);', 'Trace.count("site-records");')
stamp('node/shell/DataDirectory', 'return System.nanoTime() - start;', 'Trace.count("syncs");')
stamp('node/shell/NettyLoop', 'timers.runDue(System.nanoTime());', 'Trace.count("passes");')
stamp('overlay/Overlay', 'return messages.send(to, channel, priority, message);', 'Trace.count(channel);')
edit('overlay/link/Links', 'void dispatch(Link from, PacketChunk.Type type, WireReader in) {',
     'void dispatch(Link from, PacketChunk.Type type, WireReader in) { dev.braid.wire.Trace.count(type);')
edit('overlay/link/Links', 'private final Metrics.Counter regionBytes;',
     'private final Metrics.Counter regionBytes; private final Metrics traced;'
     ' private final Map<String, Metrics.Counter> toRegion = new java.util.HashMap<>();')
stamp('overlay/link/Links', 'regionBytes = metrics.counter(', 'traced = metrics;')
stamp('overlay/link/Links', 'network.send(node.peer(), buffer, offset, length);',
      'toRegion.computeIfAbsent(geography.region(node), to -> traced.counter("braid_to", "", "region", to)).add(length + UDP_AND_IP_BYTES);')
stamp('overlay/path/PrimaryPath', 'if (!next.forward.equals(path.forward)) lastChanges',
      'if (!next.forward.equals(path.forward)) Trace.count("route-change:" + hashCode());')
