package dev.braid.ingest;

import dev.braid.cluster.Shard;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * A node's loops for shards. Every batch reaches them through the node's own, so this keeps the node one reader: a request counts as read
 * only once its shard has it, and a loop that stands still stops every shard's read-through time. It belongs to the node's loop.
 */
final class ShardLoops {
    private static final long REPORT_NANOS = 10_000_000;

    private final ShardLoop first;
    private final Loop loop;
    private final TrioIngest.Messengers messengers;
    private final List<Further> further = new ArrayList<>();
    /** Those that have been offered a batch. The others hold no request, and may sleep. */
    private final List<Further> used = new ArrayList<>();

    private List<Runnable> waiting = new ArrayList<>();
    private volatile Ingest.Readers readers;
    /** What the other loops see of the node's readers. It may leave out bodies that were read after the last marker. */
    private volatile OptionalLong oldestUntakenNanos = OptionalLong.empty();

    private boolean reportIsDue;

    private final class Further implements Ingest.Readers {
        final ShardLoop shardLoop;
        long offered;
        long taken;

        Further(int number) {
            Platform platform = first.platform.host().startLoop(number);
            shardLoop = new ShardLoop(
                    platform,
                    first.common,
                    messengers.forLoop(platform, number),
                    first.readThrough.forLoop(platform.loop(), this),
                    ShardLoop.Ways.between(loop, platform.loop()),
                    (_, _, _, _, _) -> {});
        }

        @Override
        public long oldestUntakenNanos() {
            return oldestUntakenNanos.orElseGet(loop::nanos);
        }

        @Override
        public OptionalLong oldestUnadmittedNanos() {
            return readers.oldestUnadmittedNanos();
        }

        @Override
        public void markOtherLoops(Runnable passed) {
            shardLoop.toNode(() -> first.readThrough.refresh(() -> {
                report();
                shardLoop.toShard(passed);
            }));
        }

        void confirm(Runnable confirmed) {
            long upTo = offered;
            shardLoop.toShard(() -> shardLoop.toNode(() -> {
                taken = upTo;
                confirmed.run();
            }));
        }
    }

    ShardLoops(ShardLoop first, TrioIngest.Messengers messengers) {
        this.first = first;
        this.messengers = messengers;
        loop = first.platform.loop();
        readers = loop::nanos;
        first.readThrough.readBy(new Ingest.Readers() {
            @Override
            public long oldestUntakenNanos() {
                return readers.oldestUntakenNanos();
            }

            @Override
            public OptionalLong oldestUnadmittedNanos() {
                return readers.oldestUnadmittedNanos();
            }

            @Override
            public void markOtherLoops(Runnable passed) {
                readers.markOtherLoops(() -> afterEach(used, passed));
            }
        });
    }

    void readBy(Ingest.Readers given) {
        readers = given;
    }

    /** Starts it if need be. */
    ShardLoop numbered(int number) {
        while (further.size() + Shard.FIRST < number) further.add(new Further(further.size() + Shard.FIRST + 1));
        return all().get(number - Shard.FIRST);
    }

    List<ShardLoop> all() {
        return Stream.concat(Stream.of(first), further.stream().map(each -> each.shardLoop))
                .toList();
    }

    /** Notes that a batch is on its way to the loop with this number. */
    void offeredTo(int number) {
        if (number == Shard.FIRST) return;
        Further its = further.get(number - Shard.FIRST - 1);
        if (its.offered++ == 0) used.add(its);
    }

    /** See {@link Ingest#whenTaken}. All the tasks of a pass share one round trip. */
    void whenTaken(Runnable task) {
        if (used.isEmpty()) {
            task.run();
            return;
        }
        if (waiting.isEmpty()) loop.defer(this::confirmOffers);
        waiting.add(task);
    }

    private void confirmOffers() {
        List<Runnable> tasks = waiting;
        waiting = new ArrayList<>();
        report();
        var behind = new ArrayList<>(used);
        behind.removeIf(each -> each.taken == each.offered);
        afterEach(behind, () -> {
            tasks.forEach(Runnable::run);
            report();
        });
    }

    private static void afterEach(List<Further> loops, Runnable task) {
        int[] left = {loops.size()};
        if (loops.isEmpty()) task.run();
        else
            for (Further each : loops)
                each.confirm(() -> {
                    if (--left[0] == 0) task.run();
                });
    }

    private void report() {
        long now = loop.nanos(), oldest = readers.oldestUntakenNanos();
        boolean anyWaits = oldest - now < 0;
        oldestUntakenNanos = anyWaits ? OptionalLong.of(oldest) : OptionalLong.empty();
        if (!anyWaits || reportIsDue) return;
        reportIsDue = true;
        loop.schedule(REPORT_NANOS, () -> {
            reportIsDue = false;
            report();
        });
    }
}
