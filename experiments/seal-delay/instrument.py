"""Adds trace lines to ingest, and gives each window one of five variants by its number. Run it in a spare checkout."""
BASE = 'modules/ingest/src/main/java/dev/braid/ingest/'
TRACE = 'dev.braid.ingest.seal.Trace.'


def replace(name, old, new):
    text = open(BASE + name).read()
    assert old in text, (name, old)
    open(BASE + name, 'w').write(text.replace(old, new, 1))


open(BASE + 'seal/Trace.java', 'w').write('''package dev.braid.ingest.seal;

/** Notes milliseconds since a window's end, and prints them when the window is long done. */
public final class Trace {
    private static final StringBuilder LINES = new StringBuilder();

    private Trace() {}

    public static void note(long window, String what) {
        java.time.Instant now = java.time.Instant.now();
        double millis = (now.getEpochSecond() - window - 1) * 1e3 + now.getNano() / 1e6;
        LINES.append("TRACE ").append(window).append(' ').append(what).append(' ').append(millis).append('\\n');
    }

    public static void flush() {
        if (System.currentTimeMillis() % 1000 < 800) return;
        System.err.print(LINES);
        LINES.setLength(0);
    }
}
''')
replace('TrioMember.java', 'closer.tick();', 'closer.tick(); ' + TRACE + 'flush();')
replace('seal/Agreement.java', 'instance.decided = seal;', 'instance.decided = seal; Trace.note(instance.window, "decided");')

# 0 the first release's path, 1 adds the second judgement, 2 unanimity, 3 early copies, 4 is 3 without the second judgement.
replace('seal/Agreement.java', 'if (!instance.plain ||', 'if (instance.window % 5 < 2 || !instance.plain ||')
replace('closing/Closer.java', 'if (!hurried &&', 'if (window % 5 >= 3 && !hurried &&')
replace('closing/Closer.java', 'return waitingWindow ==', 'return waitingWindow % 5 >= 3 && waitingWindow ==')
replace('closing/Closer.java', 'return window < roster.peersJ', 'return window % 5 == 0 || window % 5 == 4 || window < roster.peersJ')
