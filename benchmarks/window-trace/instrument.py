#!/usr/bin/env python3
"""Adds time stamps to a scratch copy of the sources, which is the current directory. Nodes print them to their logs."""
import glob
import sys

TRACE = '''package dev.braid.wire;

import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;

public final class Trace {
    private record Event(Instant at, String kind, Object what, long window, Object more) {}

    private static final Queue<Event> EVENTS = new ConcurrentLinkedQueue<>();
    private static final Map<List<Object>, Event> LAST = new ConcurrentHashMap<>();
    private static final Set<List<Object>> TOLD = ConcurrentHashMap.newKeySet();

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

    /** Prints at the end of each second, when the fewest windows are under way. */
    private static void print() {
        while (true) {
            java.util.concurrent.locks.LockSupport.parkNanos((1000 - (System.currentTimeMillis() + 30) % 1000) * 1_000_000);
            for (var key : LAST.keySet()) EVENTS.add(LAST.remove(key));
            var out = new StringBuilder();
            for (Event e; (e = EVENTS.poll()) != null; )
                out.append("\\nTRACE|").append(e.at.toEpochMilli()).append('|')
                        .append(e.kind).append('|').append(e.what).append('|').append(e.window).append('|').append(e.more);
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
