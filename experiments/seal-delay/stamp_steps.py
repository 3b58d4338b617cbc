"""Stamps each step of the seal. Run it in a spare checkout."""
import os

BASE = 'modules/ingest/src/main/java/dev/braid/ingest/'
NOTE = 'dev.braid.platform.Trace.note'


def replace(name, old, new):
    text = open(name).read()
    assert old in text, (name, old)
    open(name, 'w').write(text.replace(old, new, 1))


open('modules/platform/src/main/java/dev/braid/platform/Trace.java', 'w').write('''package dev.braid.platform;

/** Notes milliseconds since the last window's end, and prints them when the window is long done. */
public final class Trace {
    private static final StringBuilder LINES = new StringBuilder();

    private Trace() {}

    public static long window() {
        return System.currentTimeMillis() / 1000 - 1;
    }

    public static void note(String what) {
        java.time.Instant now = java.time.Instant.now();
        if (now.getNano() > 240_000_000) return;
        LINES.append("TRACE ").append(now.getEpochSecond() - 1).append(' ').append(now.getNano() / 1000);
        LINES.append(' ').append(what).append('\\n');
    }

    public static void flush() {
        if (System.currentTimeMillis() % 1000 < 800) return;
        System.err.print(LINES);
        LINES.setLength(0);
    }
}
''')
replace(BASE + 'TrioMember.java', 'closer.tick();', 'closer.tick(); dev.braid.platform.Trace.flush();')
replace(BASE + 'copy/Holdings.java', 'store.add(own, bytes);', 'store.add(own, bytes); ' + NOTE + '(taker == Roster.SELF ? "take" : "copy");')
replace(BASE + 'closing/Closer.java', 'agreement.judged(window, absent);', 'agreement.judged(window, absent); ' + NOTE + '("judged");')
VOTES = 'seal/Votes.java' if os.path.exists(BASE + 'seal/Votes.java') else 'seal/Agreement.java'
replace(BASE + VOTES, 'instance.state = state;', 'instance.state = state; ' + NOTE + '(state.value() == null ? "closed" : "voted");')
replace(BASE + 'seal/Agreement.java', 'side.told = true;', 'side.told = true; ' + NOTE + '("told");')
replace(BASE + 'seal/Agreement.java', 'instance.sides[peer.slot()].stance = stance;', 'instance.sides[peer.slot()].stance = stance; ' + NOTE + '("heard");')
replace(BASE + 'seal/Agreement.java', 'instance.decided = seal;', 'instance.decided = seal; ' + NOTE + '("decided");')
replace(BASE + 'store/Log.java', 'syncing = true;', 'syncing = true; ' + NOTE + '("sync");')
replace(BASE + 'store/Log.java', 'syncing = false;', 'syncing = false; ' + NOTE + '("synced");')
SHELL = 'modules/node/src/main/java/dev/braid/node/shell/'
replace(SHELL + 'DataDirectory.java', 'syncTiming.record(nanos);', 'syncTiming.record(nanos); ' + NOTE + '("force " + nanos / 1000);')
replace(SHELL + 'NettyLoop.java', 'if (restNanos > 0) Lock', 'if (restNanos > 0) ' + NOTE + '("rest " + restNanos / 1000);\n        if (restNanos > 0) Lock')
replace(BASE + 'serve/Receipts.java', 'receiptTime.record(', NOTE + '("receipt " + (now - batch.sinceNanos) / 1000); receiptTime.record(')
