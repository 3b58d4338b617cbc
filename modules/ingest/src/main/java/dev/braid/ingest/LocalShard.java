package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Trio;
import dev.braid.platform.Warning;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's member of one shard, as the node's loop sees it. */
final class LocalShard {
    private static final Logger LOG = LoggerFactory.getLogger(LocalShard.class);

    /** A loop that leaves so many checks unanswered stands still. They are counted, and not timed, since the whole node may have. */
    private static final int MOST_MISSED_CHECKS = 2;

    final String name;
    final int number;
    final long firstWindow;

    private final ShardLoop loop;

    // The shard's loop's.
    private @Nullable TrioMember member;
    private ShardState published = ShardState.UNHEARD;

    // The node's loop's.
    private ShardState reported = ShardState.UNHEARD;
    private List<Warning> warnings = List.of();
    private long rowsFromWindow;
    private int missedChecks;
    private long answeredMillis;

    LocalShard(String trio, int number, long firstWindow, ShardLoop loop) {
        this.firstWindow = firstWindow;
        name = Shard.nameOf(trio, number);
        this.number = number;
        this.loop = loop;
        answeredMillis = loop.platform.loop().wallMillis();
    }

    /** The answers are in the order of the shards. */
    static <T> void gather(
            List<LocalShard> shards, BiConsumer<TrioMember, Consumer<T>> question, Consumer<List<T>> answers) {
        var byPlace = new TreeMap<Integer, T>();
        int count = shards.size();
        if (count == 0) answers.accept(List.of());
        for (int i = 0; i < count; i++) {
            int place = i;
            shards.get(i).ask(question, answer -> {
                byPlace.put(place, answer);
                if (byPlace.size() == count) answers.accept(List.copyOf(byPlace.values()));
            });
        }
    }

    /** The same for a question that each member answers at once. */
    static <T> void askEach(List<LocalShard> shards, Function<TrioMember, T> question, Consumer<List<T>> answers) {
        LocalShard.<T>gather(shards, (member, answer) -> answer.accept(question.apply(member)), answers);
    }

    /** @param changed runs on the node's loop, at least whenever the shard has sealed more */
    void start(OtherShards others, Trio trio, Catalog catalog, Runnable changed) {
        loop.toShard(() -> {
            loop.formerLogs.joined(name);
            var started = new TrioMember(loop, others, name, trio, catalog, firstWindow);
            member = started;
            loop.members.put(name, started);
            if (loop.isNodesOwn()) started.sealed.watch(changed);
            else started.afterEachPass(() -> publish(changed));
            if (loop.common.syncedEnds().follow(started.store) && trio.heir() == null)
                started.recovering.recovery.startAsSuccessor();
            started.start();
        });
    }

    void retire() {
        tell(former -> {
            loop.members.remove(name);
            former.retire();
            loop.formerLogs.left(name, former.store);
        });
    }

    void tell(Consumer<TrioMember> news) {
        loop.toShard(() -> news.accept(member()));
    }

    <T> void ask(BiConsumer<TrioMember, Consumer<T>> question, Consumer<T> answer) {
        loop.toShard(() -> question.accept(member(), loop.onNode(answer)));
    }

    /** The same for another node's request, which gets no answer if it is malformed. */
    void serve(BiConsumer<TrioMember, Consumer<WireWriter>> request, Consumer<WireWriter> reply) {
        tell(server -> {
            try {
                request.accept(server, loop.onNode(reply));
            } catch (MalformedException e) {
                LOG.debug("A request to {} is malformed", name, e);
            }
        });
    }

    /** The same in the time that live batches leave. {@code asked} runs once the member has had the question. */
    <T> void askAtLeisure(BiConsumer<TrioMember, Consumer<T>> question, Consumer<T> answer, Runnable asked) {
        Runnable task = () -> {
            question.accept(member(), loop.onNode(answer));
            loop.toNode(asked);
        };
        // It must not overtake the member's start.
        if (reported.equals(ShardState.UNHEARD)) loop.toShard(task);
        else loop.backlogToShard(task);
    }

    void export(String stream, long first, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {
        ask(
                (exporter, answer) -> exporter.export(
                        stream,
                        first,
                        last,
                        withArrivals,
                        outcome -> answer.accept(
                                outcome instanceof ExportOutcome.Pages pages
                                        ? new MailedPages(
                                                loop, pages, pages.sealedBefore(), pages.openFrom(), pages.siteMillis())
                                        : outcome)),
                reply);
    }

    /** Only for the shard's own loop. */
    TrioMember member() {
        return Objects.requireNonNull(member);
    }

    ShardState state() {
        return loop.isNodesOwn() ? member().state() : reported;
    }

    /** See {@link dev.braid.cluster.Buckets#mayHaveRowsFrom}. */
    long rowsFromWindow() {
        return rowsFromWindow;
    }

    void mayHaveRowsFrom(long window) {
        rowsFromWindow = window;
    }

    /** A shard that has yet to get buckets holds nothing up, whatever its state. */
    boolean isUsed() {
        return rowsFromWindow != Shard.UNUSED;
    }

    /** Call it once a second, unless the shard is on the node's loop. */
    void check() {
        if (missedChecks++ > 0) return;
        this.<List<Warning>>ask((asked, answer) -> answer.accept(asked.warnings()), found -> {
            warnings = found;
            missedChecks = 0;
            answeredMillis = loop.platform.loop().wallMillis();
        });
    }

    boolean standsStill() {
        return missedChecks > MOST_MISSED_CHECKS;
    }

    List<Warning> warnings() {
        if (loop.isNodesOwn()) return member().warnings();
        if (!standsStill()) return warnings;
        return List.of(new Warning(
                "ingest-disk-stuck",
                "The thread that keeps the log of " + name + " stands still.",
                answeredMillis,
                "This node refuses batches.",
                "Check this node's disk. The node recovers by itself once the disk answers."));
    }

    private void publish(Runnable changed) {
        ShardState state = member().state();
        if (state.equals(published)) return;
        published = state;
        loop.toNode(() -> {
            reported = state;
            changed.run();
        });
    }

    private record MailedPages(
            ShardLoop loop, ExportOutcome.Pages pages, long sealedBefore, long openFrom, long siteMillis)
            implements ExportOutcome.Pages {
        @Override
        public void next(Consumer<List<ExportOutcome.SavedBatch>> page, Consumer<String> failed) {
            loop.toShard(() -> pages.next(loop.onNode(page), loop.onNode(failed)));
        }
    }
}
