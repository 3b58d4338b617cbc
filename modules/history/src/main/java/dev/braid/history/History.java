package dev.braid.history;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.NodeId;
import dev.braid.history.ask.Questions;
import dev.braid.history.ask.Referrals;
import dev.braid.history.ask.Relations;
import dev.braid.history.ask.Tables;
import dev.braid.history.job.Caps;
import dev.braid.history.job.Engines;
import dev.braid.history.keep.Archivist;
import dev.braid.history.keep.Chores;
import dev.braid.history.keep.LiveResults;
import dev.braid.history.keep.Packing;
import dev.braid.history.keep.PieceExchange;
import dev.braid.history.link.PeerRequests;
import dev.braid.history.rows.LiveLogs;
import dev.braid.history.rows.Replays;
import dev.braid.history.rows.RowKeeper;
import dev.braid.history.sites.LiveCluster;
import dev.braid.history.sites.OrderServer;
import dev.braid.history.sites.PartMaker;
import dev.braid.history.sites.Sites;
import dev.braid.history.store.Archives;
import dev.braid.ingest.ExpiredWindows;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Heap;
import dev.braid.platform.Warning;
import dev.braid.results.HistoryGaps;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's history. It has no thread, file or process until something has a retention, or someone asks a question. */
public final class History implements AutoCloseable {
    /** How often the files are looked after. */
    public static final Duration PAUSE = Duration.ofSeconds(5);

    private static final int SURVEYS_IN_A_PAUSE = 5;
    private static final Duration ENGINE_IDLE_TIME = Duration.ofMinutes(10);

    /** Long enough to pack every query's spool with one start. */
    private static final Duration PACKER_IDLE_TIME = Duration.ofSeconds(5);

    private final NodeId self;
    private final Archives archives;
    private final boolean foundResults;
    private final Engines engines;
    private final Engines packers;
    private final PeerRequests calls;
    private final Chores chores;
    private final Archivist archivist;
    private final RowKeeper rowKeeper;
    private final Survey survey;
    private final Duration pause;
    private final Replays replays;
    private final OrderServer orders;
    private final Questions questions;

    /** Call on the loop. */
    public History(
            Path directory,
            LiveResults live,
            LiveLogs logs,
            LiveCluster cluster,
            Tables tables,
            Messenger messenger,
            Caps caps,
            Heap heap,
            Duration pause) {
        self = live.self();
        archives = new Archives(directory.toAbsolutePath().normalize());
        foundResults = archives.hasResults();
        engines = new Engines(caps.engines(), caps, ENGINE_IDLE_TIME);
        packers = new Engines(2, new Caps(caps.memoryBytes(), 1, caps.time(), caps.patience()), PACKER_IDLE_TIME);
        calls = new PeerRequests(live.loop(), messenger);
        chores = new Chores(self);
        var peers = new PieceExchange(self, logs.machine(), calls, archives);
        var packing = new Packing(archives, packers);
        archivist = new Archivist(live, peers, packing, chores, pause);
        rowKeeper = new RowKeeper(logs, peers, packing, chores, pause);
        survey = new Survey(live, logs, archives);
        this.pause = pause;
        replays = new Replays(logs, rowKeeper, archives, heap);
        questions = new Questions(
                new Relations(live, archives, tables, archivist::start),
                cluster,
                new Sites(cluster, calls, archives, caps),
                new Referrals(calls, caps),
                engines,
                caps);
        orders = new OrderServer(calls, archives, logs.yieldToLiveWork());
        orders.serve(PeerRequests.Kind.PART, new PartMaker(cluster, logs, rowKeeper, archives, engines, caps));
        orders.serve(PeerRequests.Kind.QUESTION, questions::answerReferred);
    }

    /** Call on the loop. */
    public void catalog(long clusterId, Catalog catalog) {
        archives.belongTo(clusterId);
        if (!catalog.topology().contains(self)) return;
        boolean keepsResults = catalog.topology().siteOf(self).consoles()
                && catalog.queries().stream()
                        .anyMatch(query -> query.plan().options().retentionWindows() > 0);
        if (keepsResults || foundResults) archivist.start();
        rowKeeper.catalog(catalog);
        if (keepsResults || catalog.streams().stream().anyMatch(stream -> stream.retentionWindows() > 0))
            survey.start(chores, pause.dividedBy(SURVEYS_IN_A_PAUSE));
    }

    public ExpiredWindows expiredWindows() {
        return replays;
    }

    public Questions questions() {
        return questions;
    }

    public List<Warning> warnings() {
        return chores.warnings();
    }

    /** Null while the node doesn't know. */
    public @Nullable HistoryGaps gaps() {
        return survey.gaps();
    }

    /** See {@link RowKeeper#isCopying}. */
    public boolean isCopyingRows(String trio) {
        return rowKeeper.isCopying(trio);
    }

    @Override
    public void close() {
        engines.close();
        packers.close();
        calls.close();
        questions.close();
        orders.close();
        replays.close();
        chores.close();
    }
}
