package dev.braid.lab.record;

import io.netty.channel.EventLoop;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** How far behind its own schedule a part of the lab ran, at worst, in each second. */
public final class ScheduleLag {
    private static final int TICK_MILLIS = 50;

    private final SortedMap<Long, Integer> worstMillis = new TreeMap<>();

    public void watch(EventLoop loop) {
        long dueMillis = System.currentTimeMillis() + TICK_MILLIS;
        Runnable tick = () -> {
            note(dueMillis);
            if (!loop.isShuttingDown()) watch(loop);
        };
        loop.schedule(tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Says that something that was due at a time is being done now. */
    public void note(long dueMillis) {
        long now = System.currentTimeMillis();
        if (now - dueMillis < 5) return;
        synchronized (this) {
            for (long second = dueMillis / 1000; second <= now / 1000; second++)
                worstMillis.merge(second, (int) (now - dueMillis), Math::max);
        }
    }

    public synchronized SortedMap<Long, Integer> bySecond() {
        return new TreeMap<>(worstMillis);
    }

    public static int worst(SortedMap<Long, Integer> bySecond, long fromMillis, long untilMillis) {
        int worst = 0;
        if (fromMillis > untilMillis) return worst;
        for (int lag :
                bySecond.subMap(fromMillis / 1000, untilMillis / 1000 + 1).values()) worst = Math.max(worst, lag);
        return worst;
    }
}
