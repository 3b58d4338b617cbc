#!/usr/bin/env python3
"""Adds time stamps to a scratch copy of the sources, which is the current directory. Nodes print them to their logs."""
import glob
import sys

TRACE = '''package dev.braid.wire;

public final class Trace {
    private record Event(java.time.Instant at, String kind, Object what, long window, Object more) {}

    private static final java.util.Queue<Event> EVENTS = new java.util.concurrent.ConcurrentLinkedQueue<>();

    static {
        Thread.ofPlatform().daemon().start(Trace::print);
    }

    public static void at(String kind, Object what, long window, Object more) {
        EVENTS.add(new Event(java.time.Instant.now(), kind, what, window, more));
    }

    /** Prints late in the second, when no window is under way. */
    private static void print() {
        while (true) {
            java.util.concurrent.locks.LockSupport.parkNanos((1700 - System.currentTimeMillis() % 1000) * 1_000_000);
            var out = new StringBuilder();
            for (Event e; (e = EVENTS.poll()) != null; )
                out.append("\\nTRACE|").append(e.at.getEpochSecond() * 1_000_000 + e.at.getNano() / 1000).append('|')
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


def stamp(file, after, *words, when='true'):
    edit(file, after, f'{after} if ({when}) dev.braid.wire.Trace.at({", ".join(words)});')


open('modules/wire/src/main/java/dev/braid/wire/Trace.java', 'w').write(TRACE)
SITE = 'dev.braid.replica.flow.StreamName.whole(partition).key().name()'
RUN = 'dev.braid.replica.flow.StreamName.whole(assignment.partition).key().name()'
stamp('replica/site/SiteStage', 'last = window;', '"sealed"', SITE, 'window', '0')
stamp('replica/site/SiteStage', 'List<KeyRange> ranges) {', '"work"', SITE, 'sealed.window()', '0')
stamp('replica/run/StageRun', 'advanceOwed = false;', 'step.ending() != Computation.Ending.STAY_OPEN ? "finish" : "feed"', RUN, 'next', '0')
stamp('replica/run/StageRun', 'windowBytes = 0;', '"cpu"', RUN, 'next - 1', 'assignment.worker.nanosPerWindow() / 1000000')
stamp('replica/site/SiteStage', 'worker.endWindow();', '"cpu"', SITE, 'last', 'worker.nanosPerWindow() / 1000000')
stamp('overlay/stream/Publication', 'entry.frame = frame;', '"offer"', 'key.name()', 'window', 'bytes.length')
stamp('overlay/stream/Racer', 'void showed(long window, long now) {',
      '"shown"', 'race.key.name()', 'window', 'sender.name()', when='window > shown')
stamp('overlay/stream/Subscriptions', 'int offset = in.skip(layout.symbolBytes());',
      '"first"', 'racer.race.key.name()', 'racer.begun = window', 'from.id().name()',
      when='racer != null && window == racer.race.cursor && (racer.race.last = from.id().name()) != null && racer.begun < window')
stamp('overlay/stream/RacingSubscription', 'advanceTo(cursor + 1);', '"deliver"', 'key.name()', 'cursor - 1', 'last')
stamp('overlay/congestion/BurstRate', 'opensAt = now + headStartNanos(now);',
      '"burst"', '(detour ? "detour" : "direct")', 'window',
      'Math.max(0, opensAt - now) / 1000000 + " " + spreadNanos / 1000000 + " " + lastDemandBytes')
edit('overlay/stream/RacingSubscription', 'private final StreamKey key;', 'final StreamKey key; String last = "";')
edit('overlay/stream/RacingSubscription', 'private long cursor;', 'long cursor;')
edit('overlay/stream/Racer', 'final long id;', 'final long id; long begun;')
