"""Stamps each step, and gives each window one of seven ways to sync, by its number. Run it in a spare checkout of 79992af."""
from stamp_steps import BASE, NOTE, SHELL, replace

T = 'dev.braid.platform.Trace.'
replace('modules/platform/src/main/java/dev/braid/platform/Trace.java', '    public static void note(', '''    public static boolean onLoop, atOnce;

    public static boolean is(int... variants) {
        for (int variant : variants) if (window() % 7 == variant) return true;
        return false;
    }

    public static void note(''')
# 1, 5: a judgement counts once its batches are synced.
replace(BASE + 'closing/Closer.java', 'long judgedBefore = roster.judgedBefore();', '''if (asked != roster.judgedBefore()) { asked = roster.judgedBefore(); ticket = ''' + T + '''is(1, 5) ? log.urgentBarrier() : 0; }
        if (log.reached(ticket)) safe = asked;
        long judgedBefore = safe;''')
replace(BASE + 'closing/Closer.java', 'private long waitingWindow;', 'private long waitingWindow, asked, ticket, safe; public dev.braid.ingest.store.Log log;')
replace(BASE + 'TrioMember.java', 'var lateness =', 'closer.log = store.log(); var lateness =')
# 2, 5, 6: what a window waits for is synced on the loop.
replace(BASE + 'store/Log.java', 'urgent = false;', T + 'onLoop = (urgent && ' + T + 'is(2, 6)) || (' + T + 'is(5) && System.currentTimeMillis() % 1000 < 100); ' + T + 'atOnce = running++ > 0; urgent = false;')
replace(SHELL + 'DataDirectory.java', 'loop.offload(syncThreads,', '''if (''' + T + '''onLoop) { ''' + T + '''onLoop = false;
            loop.execute(() -> { long nanos = force(channel, newName); ''' + NOTE + '''("force " + nanos / 1000); done.run(); });
            return; }
        loop.offload(syncThreads,''')
# 4: it starts beside a sync that is under way.
replace(BASE + 'store/Log.java', 'return !syncing && synced < wanted;', 'return (!syncing || (urgent && running == 1 && ' + T + 'is(4))) && synced < wanted;')
replace(BASE + 'store/Log.java', 'private boolean urgent;', 'private boolean urgent; private int running; public boolean isUrgent() { return urgent; }')
replace(BASE + 'store/Log.java', 'syncing = false;', 'syncing = --running > 0;')
replace(BASE + 'store/Log.java', 'synced = ticket;', 'synced = Math.max(synced, ticket);')
replace(SHELL + 'SyncedFile.java', 'waiting.add(done);', 'if (' + T + 'atOnce) { ' + T + 'atOnce = false; directory.sync(channel, null, done); return; }\n        waiting.add(done);')
# 3, 6: batches wait for the close's sync, for up to 30 ms after the window's end.
replace(BASE + 'TrioMember.java', 'boolean commit = log', '''long past = System.currentTimeMillis() % 1000;
        if (''' + T + '''is(3, 6) && past < 30 && !log.isUrgent() && ledger.closedBefore() == ''' + T + '''window() && log.wantsCommit()) {
            for (Peer peer : peers) if (peer.hasUrgentItems()) peer.flush();
            pulse.wakeAt(loop.nanos() + (30 - past) * 1_000_000);
            return;
        }
        boolean commit = log''')
