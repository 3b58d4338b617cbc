package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import dev.braid.frame.StreamDefinition;
import dev.braid.wire.Windows;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** How a shard's awaited sources stand at one moment. Those of a trio's shards add up, so an outage is the same however it is divided. */
public final class Tally {
    /** A running source that has sent nothing for so much longer than usual. */
    record Silence(long millis, StreamDefinition stream, long heardAt, long untilMillis, long spanMillis) {}

    /** A source that has sent its last batch, or gone to another shard. */
    record Ending(long heardAt, long fromMillis, long untilMillis, boolean isAMove) {}

    final List<Silence> silences = new ArrayList<>();
    final List<Ending> endings = new ArrayList<>();

    /** When running sources were last heard, and how overdue their next batches are, if at all. */
    final LongArrayList heardAts = new LongArrayList(), delays = new LongArrayList();

    int running;

    /** The one peer that answers, if the other is quiet. Only a shard that is waiting for an answer can tell. */
    @Nullable
    NodeId onlyPromptPeer;

    private int witnesses;

    static Tally sum(Tally own, List<Tally> others) {
        var sum = new Tally();
        sum.add(own);
        others.forEach(sum::add);
        sum.countWitnesses();
        return sum;
    }

    boolean isHalf(Predicate<Silence> test) {
        return isHalfOfTheRest(_ -> false, test);
    }

    /** Whether half of the sources have such a silence, once those with some others are set aside. */
    boolean isHalfOfTheRest(Predicate<Silence> aside, Predicate<Silence> test) {
        long half = half(silences.stream().filter(aside).count());
        return half > 0 && silences.stream().filter(aside.negate().and(test)).count() >= half;
    }

    boolean isHalfUnheardSince(long at) {
        return half(0) > 0
                && heardAts.longStream().filter(heardAt -> heardAt < at).count() >= half(0);
    }

    /** The delay that half of the sources reach. */
    long delayOfHalf() {
        if (half(0) == 0 || half(0) > delays.size()) return 0;
        delays.unstableSort(null);
        return delays.getLong((int) (delays.size() - half(0)));
    }

    private long half(long setAside) {
        return (running - setAside + witnesses + 1) / 2;
    }

    private void add(Tally other) {
        silences.addAll(other.silences);
        endings.addAll(other.endings);
        heardAts.addAll(other.heardAts);
        delays.addAll(other.delays);
        if (onlyPromptPeer == null) onlyPromptPeer = other.onlyPromptPeer;
        running += other.running;
    }

    private void countWitnesses() {
        Silence last = null;
        for (Silence each : silences) if (last == null || each.heardAt > last.heardAt) last = each;
        for (Ending ending : endings) if (last == null || countsBeside(last, ending)) witnesses++;
    }

    /**
     * Whether a source that has ended is one of those of which the silent ones may be half. It is if it has covered the window that they
     * lack. But any number of short jobs may come and go during an outage, and a source that has moved may be cut off at its new shard.
     */
    private boolean countsBeside(Silence last, Ending ending) {
        boolean isAlone = silences.size() == 1;
        if (ending.isAMove)
            return ending.heardAt - last.heardAt
                    >= (isAlone ? last.spanMillis / 2 : last.spanMillis + last.stream.graceMillis() / 5);
        return ending.untilMillis > Windows.startMillis(Windows.of(last.untilMillis))
                && (isAlone || ending.fromMillis + Source.NEW_MILLIS <= last.untilMillis);
    }
}
