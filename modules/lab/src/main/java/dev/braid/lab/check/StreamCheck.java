package dev.braid.lab.check;

import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Following;
import dev.braid.lab.plan.Hosts;
import dev.braid.lab.record.Promise;
import dev.braid.lab.record.WatchRecord;

/** Checks each console's streams: order, gaps and repeats, and the truth of {@code late} and {@code stale}. */
final class StreamCheck {
    private static final long FIRST_STATUS_MILLIS = 1000;

    private final RunFacts evidence;
    private final int toleranceMillis;
    private final int clockErrorMillis;

    StreamCheck(RunFacts evidence) {
        this.evidence = evidence;
        toleranceMillis = evidence.scenario.expect().toleranceMs();
        boolean oneMachine =
                evidence.plan.nodes().stream().allMatch(node -> node.host().equals(Hosts.LOOPBACK));
        clockErrorMillis = oneMachine ? 0 : toleranceMillis;
    }

    void run(WatchRecord.Subscription stream, Following following) {
        String who = "console " + stream.console() + ", " + stream.query() + ": ";
        long[] windows = stream.windows();
        long next = following.firstWindow();
        for (long window : windows) {
            if (window < next)
                evidence.findings.add(Promise.NO_REPEAT, who + evidence.describe(window) + " came again");
            if (window > next)
                evidence.findings.add(Promise.NO_GAP, window - next, who + "skipped " + evidence.describe(next));
            next = Math.max(next, window + 1);
        }
        if (next <= following.lastWindow())
            evidence.findings.add(
                    Promise.NO_GAP, following.lastWindow() - next + 1, who + "never got " + evidence.describe(next));
        if (stream.connections().size() > 1) evidence.seen.add("resume");
        for (int i = 0; i < windows.length; i++) checkFlags(who, stream, windows, i);
        for (WatchRecord.Alarm alarm : stream.alarms()) {
            evidence.seen.add("stale");
            if (alarm.atMillis() < deadlineOf(alarm.awaitedWindow()) - clockErrorMillis)
                evidence.findings.add(
                        Promise.NO_FALSE_ALARM,
                        who + "stale before " + evidence.describe(alarm.awaitedWindow()) + " was due");
        }
        for (WatchRecord.Silence silence : stream.silences())
            if (silence.untilMillis() - silence.fromMillis() > 1000 + toleranceMillis)
                tardy(stream, silence.fromMillis(), silence.untilMillis(), who + "no status");
    }

    private void checkFlags(String who, WatchRecord.Subscription stream, long[] windows, int i) {
        int delay = stream.delays()[i];
        boolean late = (stream.flags()[i] & WatchRecord.LATE) != 0;
        boolean stale = (stream.flags()[i] & WatchRecord.WHILE_STALE) != 0;
        if (!late && !stale && delay <= Clock.DEADLINE_MILLIS) return;
        String what = who + evidence.describe(windows[i]);
        long arrived = Clock.endOf(windows[i]) + delay;
        long deadline = deadlineOf(windows[i]);
        long previous = i == 0 ? 0 : Clock.endOf(windows[i - 1]) + stream.delays()[i - 1];
        if (late) evidence.seen.add("late_window");
        if (late && arrived < deadline - clockErrorMillis)
            evidence.findings.add(Promise.NO_FALSE_ALARM, what + " was marked late after " + delay + " ms");
        if (!late && arrived > deadline + toleranceMillis)
            tardy(stream, deadline, arrived, what + " was not marked late");
        long opened = connectionAt(stream, arrived).openedMillis();
        long overdue = Math.max(deadline, Math.max(previous, opened + FIRST_STATUS_MILLIS));
        if (!stale && arrived > overdue + toleranceMillis)
            tardy(stream, overdue, arrived, what + " was overdue with no stale");
        long due = Math.min(arrived, deadline);
        if (stale
                && i > 0
                && due > Math.max(previous, opened) + toleranceMillis
                && !alarmedSince(stream, previous, arrived))
            tardy(stream, previous, due, what + " was not yet due, but still stale");
    }

    private static boolean alarmedSince(WatchRecord.Subscription stream, long fromMillis, long untilMillis) {
        return stream.alarms().stream()
                .anyMatch(alarm -> alarm.atMillis() >= fromMillis && alarm.atMillis() <= untilMillis);
    }

    private void tardy(WatchRecord.Subscription stream, long fromMillis, long untilMillis, String what) {
        String node = connectionAt(stream, untilMillis).node();
        if (evidence.labWasSlow(fromMillis, untilMillis) || evidence.nodeWasHit(node, fromMillis, untilMillis)) return;
        evidence.findings.add(
                Promise.PROMPT_FLAGS,
                what + " for " + (untilMillis - fromMillis) + " ms at " + node + ", from "
                        + evidence.clock.secondsAt(fromMillis) + " s");
    }

    private static WatchRecord.Connection connectionAt(WatchRecord.Subscription stream, long millis) {
        return stream.connections().reversed().stream()
                .filter(connection -> connection.openedMillis() <= millis)
                .findFirst()
                .orElse(stream.connections().getFirst());
    }

    private static long deadlineOf(long window) {
        return Clock.endOf(window) + Clock.DEADLINE_MILLIS;
    }
}
